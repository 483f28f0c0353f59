//! `becalm export`, on real processes.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Output};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde_json::{Value, json};
use tempfile::tempdir;

use crate::client::Client;
use crate::cluster::{Cluster, signal};
use crate::fleet::{Fleet, printed};
use crate::operations::wait_for;
use crate::runbook::{Charges, checkout, provider};

const PROGRAM: &str = r#"
type Place = { floor: Int, name: Text }
type Board = {
  tags: Set<Text>, best: Max<Int>, first: Min<Text>, open: Flag, visits: Counter,
  by_name: Map<Text, { low: Min<Int>, seen: Flag }>, by_number: Map<Int, Set<Place>>,
}
type Entry = { count: Int, last: Option<Text> }

role Wall by place: Place, replicas 3

state boards at Wall: Board
state pages at Wall: Set<Text>
state tickets at Wall: Bounded
state diary at Wall: Ordered<Entry> = { count: 0, last: none }

request tag(place: Place, text: Text) = POST "/tags"
request mark(place: Place, text: Text, number: Int, amount: Int(0..9)) = POST "/marks"
request write(place: Place, text: Text) = POST "/pages"
request print(place: Place, amount: Int(1..9)) = POST "/tickets"
request note(place: Place, text: Text) = POST "/notes"
request show(place: Place) = POST "/shown"

tag |> merge text into boards[place].tags |> reply {}
mark
  |> merge number into boards[place].best
  |> merge text into boards[place].first
  |> merge true into boards[place].open
  |> merge amount into boards[place].visits by text
  |> merge number into boards[place].by_name[text].low
  |> merge place into boards[place].by_number[number]
  |> reply {}
write |> merge text into pages[place] |> reply {}
print |> merge amount into tickets[place] by amount |> reply {}
note
  |> once text at Wall[place]
  |> fold diary[place] from entry to next = { count: entry.count + 1, last: some(text) } ordered "notes have an order"
  |> reply {}
show |> read boards[place] as board |> reply so far board
"#;

/// The lines of an export, by their keys as JSON. No key may come twice.
fn by_key(lines: &[u8]) -> BTreeMap<String, Value> {
    let lines = std::str::from_utf8(lines).unwrap().lines();
    let rows = Vec::from_iter(lines.map(|line| serde_json::from_str::<Value>(line).unwrap()));
    let all = BTreeMap::from_iter(rows.iter().map(|row| (row["key"].to_string(), row.clone())));
    assert_eq!(all.len(), rows.len(), "a key was exported twice");
    all
}

#[track_caller]
fn exported(output: Output) -> BTreeMap<String, Value> {
    assert!(output.status.success(), "{}", printed(&output));
    by_key(&output.stdout)
}

#[test]
fn every_type_is_exported_as_the_program_shows_it_and_an_export_goes_on_after_an_outage() {
    let (folder, dir) = (tempdir().unwrap(), tempdir().unwrap());
    fs::write(folder.path().join("walls.calm"), PROGRAM).unwrap();
    let cluster = Cluster::up_with(folder.path(), dir.path(), &[], &["--nodes=Wall=6"]);
    let client = Client(cluster.address);
    let export = |words: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_becalm"));
        command.current_dir(dir.path()).args(["export", ".", "--program"]).arg(folder.path());
        command.args(words.split(' ')).output().unwrap()
    };
    assert!(exported(export("boards")).is_empty());
    assert!(printed(&export("board")).contains("no state `board`. It has: `boards`, `pages`"));

    let places = Vec::from_iter((-20..20).map(|floor| json!({ "floor": floor * 100, "name": "a\u{0}\u{1}\"é\n" })));
    let post = |path: &str, place: &Value, mut body: Value| {
        body["place"] = place.clone();
        client.ok(&format!("POST /{path} {body}"))
    };
    for (index, place) in places.iter().enumerate() {
        post("tags", place, json!({ "text": "\u{1}tag" }));
        for (text, number) in [("b", -300), ("", i64::MAX), ("a\u{0}", 7)].into_iter().take(index % 4) {
            post("marks", place, json!({ "text": text, "number": number, "amount": 4 }));
        }
        post("pages", place, json!({ "text": "x".repeat(50_000) }));
        [2, 3].into_iter().for_each(|amount| _ = post("tickets", place, json!({ "amount": amount })));
        ["one", "two"].into_iter().for_each(|text| _ = post("notes", place, json!({ "text": text })));
    }
    // This one key is longer than the admin port's buffers, and than a client of it reads.
    let long = Vec::from_iter((0..220).map(|n| format!("{n:03}{}", "y".repeat(50_000))));
    long.iter().for_each(|text| _ = post("pages", &places[0], json!({ "text": text })));
    let rows = |value: &dyn Fn(&Value) -> Value| {
        BTreeMap::from_iter(places.iter().map(|key| (key.to_string(), json!({ "key": key, "value": value(key) }))))
    };
    assert_eq!(exported(export("boards")), rows(&|place| post("shown", place, json!({}))));
    assert_eq!(exported(export("tickets")), rows(&|_| json!(5)));
    // The cluster's folder has no program, so this takes it from the nodes.
    let mut plain = Command::new(env!("CARGO_BIN_EXE_becalm"));
    let plain = plain.current_dir(dir.path()).args(["export", ".", "tickets"]).output().unwrap();
    assert_eq!(exported(plain), rows(&|_| json!(5)));
    assert_eq!(exported(export("diary")), rows(&|_| json!({ "count": 2, "last": "two" })));

    let walls = Vec::from_iter(cluster.nodes.iter().filter(|node| node["role"] == "wall"));
    // Nodes are dealt out to the shards like cards, so these two are a majority of the second.
    let tell_second_shard = |name| [3, 5].iter().for_each(|&index| assert!(signal(name, &walls[index]["pid"])));
    tell_second_shard("STOP");
    let failure = export("pages --to pages.jsonl --wait 5");
    tell_second_shard("CONT");
    assert!(!failure.status.success() && printed(&failure).contains("run it again to go on"), "{}", printed(&failure));
    assert!(!dir.path().join("pages.jsonl").exists());
    assert!(printed(&export("boards --to pages.jsonl")).contains("is an export of `pages`"));
    let said = printed(&export("pages --to pages.jsonl"));
    assert!(said.contains("Going on after") && said.contains("that were exported: 40."), "{said}");
    let pages =
        |place: &Value| long.iter().filter(|_| *place == places[0]).cloned().chain(["x".repeat(50_000)]).collect();
    assert!(by_key(&fs::read(dir.path().join("pages.jsonl")).unwrap()) == rows(&pages));
    assert_eq!(fs::metadata(dir.path().join("pages.jsonl")).unwrap().permissions().mode() & 0o077, 0);
    assert!(printed(&export("pages --to pages.jsonl")).contains("overwrites nothing"));
}

/// Machine 3 misses some of the writes, and machine 1 stops as soon as that is back.
#[test]
fn an_export_under_load_with_a_replica_down_has_every_line_and_order_that_was_acknowledged_before_it() {
    let fleet = Fleet::plan_quillmart(&provider(Charges::default()));
    fleet.launch();
    let (shop, acknowledged, is_over) = (fleet.client(2), Mutex::new(Vec::new()), AtomicBool::new(false));
    shop.ok(r#"PUT /items/vase {"price_cents": 100, "version": 1}"#);
    shop.ok(r#"POST /items/vase/restocks {"id": "first", "qty": 100}"#);
    let add = |cart: &str, line: usize| {
        shop.attempt(&format!(r#"POST /carts/{cart}/lines {{"id": "l{line}", "sku": "vase", "qty": 1}}"#)).0 == 200
    };
    let buy = |cart: String| {
        wait_for(|| add(&cart, 0).then_some(()));
        let mut answers = (0..50).map(|attempt| shop.ok(&checkout(&cart, &format!("{cart}-{attempt}"))));
        (json!(cart).to_string(), answers.find(|answer| answer["status"] == "confirmed").unwrap())
    };
    let export = |state: &str| exported(fleet.becalm(&format!("export cluster.toml {state} --program program.calm")));
    let await_lines = |count: usize| wait_for(|| (acknowledged.lock().unwrap().len() >= count).then_some(()));
    let load = |thread: usize| {
        for (cart, line) in (0..).map(|n| (format!("c{thread}-{}", n % 200), n / 200)) {
            if is_over.load(Relaxed) {
                return;
            } else if add(&cart, line) {
                acknowledged.lock().unwrap().push((json!(cart).to_string(), format!("l{line}")));
            }
        }
    };
    let (orders, before, carts, units) = std::thread::scope(|scope| {
        (0..4).for_each(|thread| _ = scope.spawn(move || load(thread)));
        let outcome = scope.spawn(|| {
            let mut orders = Vec::from_iter((0..5).map(|n| buy(format!("early-{n}"))));
            await_lines(500);
            fleet.stop(3);
            orders.extend((0..5).map(|n| buy(format!("late-{n}"))));
            let so_far = acknowledged.lock().unwrap().len();
            await_lines(so_far + 1000);
            assert!(fleet.start(3).status.success());
            fleet.stop(1);
            let before = acknowledged.lock().unwrap().clone();
            (orders, before, export("contents"), export("units"))
        });
        let outcome = outcome.join();
        is_over.store(true, Relaxed);
        outcome.unwrap()
    });
    for (cart, line) in before {
        let lines = carts.get(&cart).and_then(|it| it["value"]["lines"].as_array());
        assert!(lines.is_some_and(|lines| lines.iter().any(|it| it["id"] == line)), "{cart} lacks {line}");
    }
    orders.iter().for_each(|(cart, order)| assert_eq!(carts[cart]["sealed"], *order));
    assert_eq!(carts.values().filter(|it| it.get("sealed").is_some()).count(), orders.len());
    assert_eq!(Vec::from_iter(units.into_values()), [json!({ "key": "vase", "value": 90 })]);
}
