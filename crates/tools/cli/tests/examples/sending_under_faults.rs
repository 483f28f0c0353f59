//! `becalm send`, through a proxy that loses its requests and their answers.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::{Mutex, mpsc};
use std::time::Duration;

use serde_json::{Value, json};

use crate::client::Client;
use crate::restored_folders::Desk;
use crate::service::Service;

const PROGRAM: &str = r#"
role Desk by desk: Text, replicas 3
role Account by account: Text, replicas 3
state history at Account: Ordered<List<Text>> = []
state frozen at Account: Flag
request post(desk: Text, id: Text, account: Text, cents: Int, note: Text) = POST "/postings"
request pay(account: Text, id: Text) = POST "/payments"
request history_of(account: Text) = GET "/accounts/{account}"

post
  |> once id at Desk[lower(desk)] ordered "the first body counts"
  |> if cents > 9000 => error 429 "over_quota" "That is over the quota."
  |> fold history[lower(account)] from old to new = concat(old, ["{id} {cents} {note}"]) ordered "it is a history"
  |> reply {}

pay
  |> read frozen[account] as is_frozen ordered "a payment may race with the freezing"
  |> if is_frozen => error 403 "frozen" "This account is frozen."
  |> once id at Account[account]
  |> error 402 "declined" "The card is declined."

history_of |> read history[account] as all ordered "it is the history of the moment" |> reply all
"#;

/// Answers each request, on a connection of its own, with the bytes that `answer` makes of its body. Gives its URL.
fn serve(answer: impl Fn(String) -> String + Send + Sync + 'static) -> String {
    let (listener, answer) = (TcpListener::bind("127.0.0.1:0").unwrap(), &*Box::leak(Box::new(answer)));
    let url = format!("http://{}", listener.local_addr().unwrap());
    let exchange = move |stream: TcpStream| {
        let mut stream = BufReader::new(stream);
        let head = Vec::from_iter(stream.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok())?;
        let mut body = vec![0; length];
        stream.read_exact(&mut body).ok()?;
        stream.get_mut().write_all(answer(String::from_utf8(body).unwrap()).as_bytes()).ok()
    };
    std::thread::spawn(move || {
        listener.incoming().flatten().for_each(|it| _ = std::thread::spawn(move || exchange(it)))
    });
    url
}

fn response(status: u16, code: &str) -> String {
    let body = json!({ "status": status, "code": code, "detail": "" }).to_string();
    format!("HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

/// It is empty if the service has stopped.
fn forward(address: SocketAddr, body: &str) -> String {
    let head = format!("POST /postings HTTP/1.1\r\nhost: a\r\nconnection: close\r\ncontent-length: {}", body.len());
    let answer = TcpStream::connect(address).and_then(|mut stream| {
        stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes())?;
        std::io::read_to_string(stream)
    });
    answer.unwrap_or_default()
}

fn desk() -> Desk {
    let desk = Desk(tempfile::tempdir().unwrap());
    fs::write(desk.path("bank.calm"), PROGRAM).unwrap();
    desk
}

#[test]
fn an_import_that_is_killed_repeated_and_corrected_equals_each_row_sent_once_in_order() {
    std::thread::scope(|scope| (0..6).for_each(|seed| _ = scope.spawn(move || check_an_import(seed))));
}

fn check_an_import(seed: u64) {
    const ROWS: usize = 150;
    const ACCOUNTS: usize = 25;
    let (desk, mut random) = (desk(), fastrand::Rng::with_seed(seed));
    let service = Service::run(desk.path("bank.calm").to_str().unwrap(), &[]);

    let (mut file, mut wanted, mut refused) = (String::new(), BTreeMap::<String, Vec<String>>::new(), Vec::new());
    for id in 0..ROWS {
        let (office, account) = (random.usize(..60), random.usize(..ACCOUNTS));
        let [d, a] = ["dD", "aA"].map(|letters| random.choice(letters.chars().collect::<Vec<_>>()).unwrap());
        let (cents, written) = match random.usize(..25) {
            0 => (1000, "1.000".into()),
            1 => (9999, "9999".into()),
            cents => (cents, cents.to_string()),
        };
        let notes = [("café", "café"), ("a;\r\nb", "\"a;\r\nb\""), ("NULL", "\"NULL\""), ("NULL", "NULL")];
        let (note, cell) = notes[if random.usize(..30) == 0 { 3 } else { random.usize(..3) }];
        file += &format!("{d}{office};{id};{a}{account};{written};{cell}\r\n");
        match cents {
            9999 => refused.push(id.to_string()),
            _ => wanted.entry(format!("a{account}")).or_default().push(format!("{id} {cents} {note}")),
        }
    }
    let file = format!("desk;id;account;cents;note\r\n{file}");
    fs::write(desk.path("rows.csv"), encoding_rs::WINDOWS_1252.encode(&file).0).unwrap();

    // The fault is a function of the seed, the row and the attempt, whatever the order of the threads.
    let (attempts, (arrive, arrivals), address) = (Mutex::new(BTreeMap::new()), mpsc::channel(), service.address);
    let url = serve(move |body| {
        let attempt = *attempts.lock().unwrap().entry(body.clone()).and_modify(|it| *it += 1).or_insert(0);
        let mut random =
            fastrand::Rng::with_seed(xxhash_rust::xxh3::xxh3_64_with_seed(body.as_bytes(), 100 * seed + attempt));
        _ = arrive.send(());
        std::thread::sleep(Duration::from_millis(random.u64(..5)));
        match random.usize(..20) {
            0 => response(503, "refused"),
            1 => response(504, "unknown"),
            2 => (forward(address, &body), response(504, "unknown")).1,
            3 => (forward(address, &body), String::new()).1,
            4 => {
                // The request arrives only after its client has been told to repeat it.
                std::thread::spawn(move || {
                    std::thread::sleep(Duration::from_millis(random.u64(..150)));
                    forward(address, &body)
                });
                response(504, "unknown")
            }
            _ => forward(address, &body),
        }
    });
    let send =
        |file, rejects| format!("send bank.calm post {file} --encoding windows-1252 --url {url} --rejects {rejects}");
    let rejects = |name| {
        let lines = fs::read_to_string(desk.path(name)).unwrap();
        Vec::from_iter(lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()))
    };

    let mut first = Command::new(env!("CARGO_BIN_EXE_becalm"));
    first.args(send("rows.csv", "bad.jsonl").split(' ')).current_dir(&desk.0).stderr(Stdio::null());
    let mut first = first.spawn().unwrap();
    (0..random.usize(1..ROWS / 3)).for_each(|_| arrivals.recv_timeout(Duration::from_secs(120)).unwrap());
    first.kill().and_then(|()| first.wait()).unwrap();
    let said = desk.fails(&send("rows.csv", "bad.jsonl"));
    assert!(said.contains("Unknown: 0.") && !said.contains("unfinished"), "seed {seed}: {said}");

    let corrected = rejects("bad.jsonl").into_iter().map(|mut reject| {
        reject.as_object_mut().unwrap().remove("_error");
        format!("{reject}\n").replace(r#""1.000""#, "1000")
    });
    fs::write(desk.path("corrected.jsonl"), String::from_iter(corrected)).unwrap();
    let said = desk.says(&send("corrected.jsonl", "worse.jsonl"));
    let mut left = Vec::from_iter(rejects("worse.jsonl").iter().map(|it| it["id"].as_str().unwrap().to_owned()));
    left.sort_by_key(|id| id.parse::<usize>().unwrap());
    assert_eq!(left, refused, "seed {seed}: {said}");
    for account in (0..ACCOUNTS).map(|it| format!("a{it}")) {
        let stored = Client(address).ok(&format!("GET /accounts/{account}"));
        assert_eq!(stored, json!(wanted.remove(&account).unwrap_or_default()), "seed {seed}: {said}");
    }
}

#[test]
fn only_the_stored_answer_of_a_once_settles_a_row_that_may_have_run() {
    let desk = desk();
    fs::write(desk.path("rows.csv"), "account,id\na,1\n").unwrap();
    let (lost, declined, frozen) = (response(504, "unknown"), response(402, "declined"), response(403, "frozen"));
    for (answers, verdict) in [
        (vec![lost.clone(), declined.clone()], "Rejected: 1. Unknown: 0."),
        (vec![response(429, "of_a_proxy"), declined], "Rejected: 1. Unknown: 0."),
        (vec![lost.clone(), response(400, "of_a_proxy")], "Rejected: 0. Unknown: 1."),
        (vec![lost, frozen.clone()], "Rejected: 0. Unknown: 1."),
        // An earlier run may have paid it.
        (vec![frozen.clone()], "Rejected: 0. Unknown: 1."),
        (vec![frozen[..frozen.len() - 1].into(), frozen], "Rejected: 0. Unknown: 1."),
    ] {
        let left = Mutex::new(answers.clone().into_iter());
        let url = serve(move |_| left.lock().unwrap().next().unwrap());
        let said = desk.fails(&format!("send bank.calm pay rows.csv --url {url}"));
        assert!(said.contains(verdict), "{answers:?}: {said}");
    }
}

#[test]
fn the_rows_that_wait_for_one_key_hold_up_no_other() {
    let desk = desk();
    let rows = String::from_iter((0..20).map(|id| format!("slow,{id}\n")));
    fs::write(desk.path("rows.csv"), format!("account,id\n{rows}quick,0\n")).unwrap();
    let has_come = std::sync::OnceLock::new();
    let url = serve(move |body| {
        if body.contains("quick") {
            has_come.get_or_init(|| ());
        }
        response(if has_come.get().is_some() { 200 } else { 503 }, "refused")
    });
    assert!(desk.ok(&format!("send bank.calm pay rows.csv --at-once 4 --url {url}")).contains("Done: 21."));
}

#[test]
fn from_line_passes_over_no_reject() {
    let desk = desk();
    fs::write(desk.path("bad.jsonl"), r#"{"_line":900,"account":"a","id":"1"}"#).unwrap();
    assert!(desk.ok("send bank.calm pay bad.jsonl --from-line 500 --dry-run").contains("Valid: 1."));
}
