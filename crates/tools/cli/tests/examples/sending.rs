//! `becalm send`, on real processes.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::process::{Command, Stdio};

use serde_json::{Value, json};

use crate::client::{Client, TOKEN};
use crate::cluster::Cluster;
use crate::fleet::Fleet;
use crate::operations::wait_for;
use crate::restored_folders::Desk;
use crate::service::{Service, example};

fn lines_of(text: &str) -> Vec<Value> {
    text.lines().filter(|line| line.starts_with('{')).map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn after_a_kill_and_a_second_run_beside_a_dead_machine_every_good_row_counts_once() {
    const ROWS: u64 = 6000;
    let fleet = Fleet::plan_quillmart("http://127.0.0.1:1");
    fleet.launch();
    let is_bad = |row: &u64| row % 1000 == 7;
    let row = |it| {
        if is_bad(&it) { format!("s{};d{it};1.000\r\n", it % 500) } else { format!("s{};d{it};{it}\r\n", it % 500) }
    };
    let file = format!("\u{feff}SKU;Delivery;Qty\r\n{}", String::from_iter((1..=ROWS).map(row)));
    fs::write(fleet.path("stock.csv"), &file).unwrap();
    let units = || {
        let lines = lines_of(&fleet.ok("export . units"));
        BTreeMap::from_iter(
            lines.iter().map(|it| (it["key"].as_str().unwrap().to_owned(), it["value"].as_u64().unwrap())),
        )
    };
    assert!(fleet.fails("send . restock stock.csv --map id=delivery --dry-run").contains("Valid: 5994. Rejected: 6."));
    assert!(units().is_empty());

    let mut first = Command::new(env!("CARGO_BIN_EXE_becalm"));
    first.args("send . restock - --map id=delivery".split(' ')).current_dir(&fleet.dir);
    let mut first = first.stdin(Stdio::piped()).spawn().unwrap();
    let half = &file[..file.find("s0;d3000;").unwrap()];
    first.stdin.as_mut().unwrap().write_all(half.as_bytes()).unwrap();
    wait_for(|| (!units().is_empty()).then_some(()));
    first.kill().and_then(|()| first.wait()).unwrap();
    fleet.stop(1);

    let said = fleet.fails("send . restock stock.csv --map id=delivery --rejects bad.jsonl");
    assert!(
        said.contains("Done: 5994. Rejected: 6. Unknown: 0.") && said.contains("line 8 is rejected: `qty`"),
        "{said}"
    );
    let mut wanted = BTreeMap::<String, u64>::new();
    (1..=ROWS).filter(|row| !is_bad(row)).for_each(|row| *wanted.entry(format!("s{}", row % 500)).or_default() += row);
    assert_eq!(units(), wanted);

    let rejects = fs::read_to_string(fleet.path("bad.jsonl")).unwrap();
    assert_eq!(
        Vec::from_iter(lines_of(&rejects).iter().map(|it| it["_line"].clone())),
        [8, 1008, 2008, 3008, 4008, 5008]
    );
    fs::write(fleet.path("bad.jsonl"), rejects.replace(r#""qty":"1.000""#, r#""qty":"1000""#)).unwrap();
    assert!(fleet.fails("send . restock bad.jsonl --rejects bad.jsonl").contains("it is the input"));
    assert!(fleet.fails("send . restock bad.jsonl --rejects stock.csv").contains("not a file of rejects"));
    assert!(fleet.fails("send . restock bad.jsonl --map id=delivery").contains("Done: 0. Rejected: 6."));
    let corrected = fs::read_to_string(fleet.path("bad.jsonl")).unwrap().replace(r#""_error""#, r#""_was""#);
    fs::write(fleet.path("bad.jsonl"), corrected).unwrap();
    fleet.ok("send . restock bad.jsonl --map id=delivery");
    fleet.fails("send . restock stock.csv --map id=delivery --rejects bad.jsonl --from-line 5000 --dry-run");
    assert_eq!(lines_of(&fs::read_to_string(fleet.path("bad.jsonl")).unwrap()).len(), 7);
    wanted.insert("s7".into(), wanted["s7"] + 6000);
    assert_eq!(units(), wanted);
}

#[test]
fn the_rows_of_one_key_keep_their_order_and_an_erased_key_is_no_reject() {
    let fleet = Fleet::plan_named("erasable_pads");
    fleet.launch();
    fleet.client(1).ok(r#"POST /pads/gone/erasures {"id":"1"}"#);
    let rows = (0..120).map(|row| format!("p{},{row},title {row}\n", row % 6));
    fs::write(fleet.path("titles.csv"), format!("pad,id,text\ngone,0,x\n{}", String::from_iter(rows))).unwrap();
    for _ in 0..2 {
        let said = fleet.fails("send . name titles.csv --rejects bad.jsonl");
        assert!(
            said.contains("Done: 120. Rejected: 0. Unknown: 1.") && said.contains("line 2 may or may not"),
            "{said}"
        );
        assert_eq!(fs::read_to_string(fleet.path("bad.jsonl")).unwrap(), "");
        for row in 114..120 {
            assert_eq!(fleet.client(1).ok(&format!("GET /pads/p{}/title", row % 6)), format!("title {row}"));
        }
    }
}

#[test]
fn an_import_that_a_restore_has_forgotten_is_sent_again_but_for_an_erased_key() {
    let desk = Desk(tempfile::tempdir().unwrap());
    fs::write(desk.path("pads.calm"), crate::showing::PROGRAM).unwrap();
    fs::write(desk.path("notes.csv"), "pad,text\nada,flu\nbob,cold\n").unwrap();
    let options = ["--quiet-seconds=1", "--allow-origin=https://app.example"];
    let original = Cluster::up_with(&desk.path("pads.calm"), &desk.path("old"), &[], &options);
    desk.ok("backup old --to place");
    desk.ok("send old write notes.csv");
    Client(original.address).ok("DELETE /pads/ada");
    drop(original);

    desk.ok("restore folder --from place --dir new");
    let restored = Cluster::up_with(&desk.path("pads.calm"), &desk.path("new"), &[], &options[..1]);
    assert!(restored.announcement.contains("https://app.example"), "a restore keeps the listed origins");
    assert!(desk.fails("send new write notes.csv --wait 2").contains("Done: 0. Rejected: 0. Unknown: 0."));
    crate::showing::erase_ada_and_resume(&desk);
    assert!(desk.fails("send new write notes.csv").contains("Done: 1. Rejected: 0. Unknown: 1."));
    assert_eq!(lines_of(&desk.ok("export new notes")), [json!({ "key": "bob", "value": [{ "text": "cold" }] })]);
}

#[test]
fn the_reference_interpreter_takes_rows_too_and_a_wrong_token_stops_all() {
    let settings = [format!("admin_token={TOKEN}"), "payments_url=http://127.0.0.1:1".into(), "payments_key=k".into()];
    let (service, desk) = (Service::run("quillmart", &settings), Desk(tempfile::tempdir().unwrap()));
    std::os::unix::fs::symlink(example("quillmart"), desk.path("shop")).unwrap();
    fs::write(desk.path("prices.csv"), "sku,Price cents\nink,900\n").unwrap();
    let send = format!("send shop set_price prices.csv --value version=1 --url http://{}", service.address);
    assert!(desk.fails(&send).contains("give --token-file"));
    fs::write(desk.path("token"), "wrong\n").unwrap();
    assert!(desk.fails(&format!("{send} --token-file token")).contains("unfinished: line 2 was answered with 401"));
    fs::write(desk.path("token"), format!("{TOKEN}\n")).unwrap();
    desk.ok(&format!("{send} --token-file token"));
    assert_eq!(Client(service.address).ok("GET /items/ink"), json!({ "price_cents": 900, "available": 0 }));
}

/// Answers each connection with the next of these statuses, or hangs up for a 0, and then stops listening.
/// Gives its URL, and the requests that it has had.
pub fn scripted_service(statuses: &'static [u16]) -> (String, std::thread::JoinHandle<Vec<String>>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let answer = move |&status: &u16| {
        let mut stream = BufReader::new(listener.accept().unwrap().0);
        let head = Vec::from_iter(stream.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()));
        let length = head.iter().find_map(|line| line.to_lowercase().strip_prefix("content-length: ")?.parse().ok());
        let mut request = head[0].clone();
        stream.by_ref().take(length.unwrap_or(0)).read_to_string(&mut request).unwrap();
        if status != 0 {
            write!(stream.get_mut(), "HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: 2\r\n\r\n{{}}")
                .unwrap();
        }
        request
    };
    (url, std::thread::spawn(move || statuses.iter().map(answer).collect()))
}

#[test]
fn a_row_is_a_reject_only_if_no_attempt_can_have_taken_effect() {
    let desk = Desk(tempfile::tempdir().unwrap());
    std::os::unix::fs::symlink(example("poll"), desk.path("poll")).unwrap();
    fs::write(desk.path("votes.csv"), "poll,voter,choice\np,a,b\n").unwrap();
    for (statuses, verdict) in [
        (&[503, 0, 504, 200][..], "Done: 1. Rejected: 0. Unknown: 0."),
        (&[503, 409], "Done: 0. Rejected: 1. Unknown: 0."),
        (&[504, 409], "Done: 0. Rejected: 0. Unknown: 1."),
        (&[0, 409], "Done: 0. Rejected: 0. Unknown: 1."),
        (&[500], "Done: 0. Rejected: 0. Unknown: 1."),
    ] {
        let (url, requests) = scripted_service(statuses);
        let said = desk.says(&format!("send poll vote votes.csv --url {url}"));
        assert!(said.contains(verdict), "{statuses:?}: {said}");
        assert!(
            requests.join().unwrap().iter().all(|it| it == r#"POST /polls/p/votes HTTP/1.1{"choice":"b","voter":"a"}"#)
        );
    }
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let said = desk.fails(&format!("send poll vote votes.csv --wait 1 --url http://{}", silent.local_addr().unwrap()));
    assert!(said.contains("--from-line 2"), "{said}");
}
