//! `seats` and `ledger` are backed up under load, restored, and reconciled by the manual. No unit is made or lost.

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use serde_json::Value;

use crate::chat;
use crate::client::{Client, TOKEN};
use crate::cluster::Cluster;
use crate::operations::wait_for;
use crate::restored_folders::Desk;
use crate::service::example;

struct Business {
    example: &'static str,
    settings: Vec<String>,
    /// The counters' state, and the name of its key.
    counters: [&'static str; 2],
    openings: Vec<String>,
    /// What the customer with this number sends, in order.
    requests: fn(usize) -> [String; 2],
    /// The names of those requests, the columns by which both are barred, and a customer's line.
    bars: ([&'static str; 2], &'static str, fn(usize) -> String),
    /// The `Ordered` state that says what is sold, if there is one.
    sales: Option<&'static str>,
}

#[test]
fn seats_that_are_restored_by_the_manual_are_neither_sold_twice_nor_lost() {
    restore_under_load(Business {
        example: "seats",
        settings: vec![format!("admin_token={TOKEN}")],
        counters: ["free", "section"],
        openings: ["a", "b"].map(|it| format!(r#"POST /sections/{it}/seats {{"id": "all", "seats": 100000}}"#)).into(),
        requests: |n| {
            let book = format!(r#"PUT /bookings/b{n} {{"seats": {{"a": 1, "b": 2}}}}"#);
            [book, format!("{} /bookings/b{n}", if n % 2 == 0 { "DELETE" } else { "GET" })]
        },
        bars: (["book", "cancel"], "booking", |n| format!("b{n}")),
        sales: Some("status"),
    });
}

#[test]
fn a_ledger_that_is_restored_by_the_manual_neither_makes_nor_loses_money() {
    let [keys] = chat::settings();
    restore_under_load(Business {
        example: "ledger",
        settings: vec![format!("teller_token={TOKEN}"), keys.replace("user_keys", "holder_keys")],
        counters: ["balance", "account"],
        openings: (0..7)
            .map(|n| format!(r#"POST /accounts/a{n}/deposits {{"id": "all", "amount": 9000000}}"#))
            .collect(),
        requests: |n| {
            let (from, to) = (format!("a{}", n % 7), format!("a{}", (n + 1 + n % 5) % 7));
            let holder = chat::signed_for("ledger", chat::SECRET, from.clone().into(), chat::now() + 3600);
            [
                format!(
                    r#"{holder}POST /accounts/{from}/transfers {{"id": "n{n}", "to": "{to}", "amount": {}}}"#,
                    1 + n % 9
                ),
                format!(r#"POST /accounts/{from}/deposits {{"id": "n{n}", "amount": 3}}"#),
            ]
        },
        bars: (["transfer", "deposit"], "from,account,id", |n| format!("a{0},a{0},n{n}", n % 7)),
        sales: None,
    });
}

fn json_lines(text: &str) -> Vec<Value> {
    text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
}

/// The old cluster's increments as CSV, which it names since an empty file lacks them.
fn stored_increments(desk: &Desk, [state, key]: [&str; 2]) -> String {
    fs::write(desk.path("none.csv"), format!("{key},identity,amount")).unwrap();
    fs::write(desk.path("any.csv"), format!("{key}\na")).unwrap();
    let said = desk.fails(&format!("reconcile counters old {state} any.csv --increments none.csv --exact-keys"));
    said.split_once("):\n").and_then(|it| it.1.split_once("error: nothing")).unwrap().0.into()
}

fn restore_under_load(
    Business { example: name, settings, counters: [state, key], openings, requests, bars, sales }: Business,
) {
    let desk = Desk(tempfile::tempdir().unwrap());
    let up = |dir| Cluster::up_with(&example(name), &desk.path(dir), &settings, &["--quiet-seconds=1"]);
    let write = |name, text: String| fs::write(desk.path(name), text).unwrap();
    let workflows = |dir| json_lines(&desk.ok(&format!("workflows {dir} --json")));
    let units = |dir| {
        wait_for(|| workflows(dir).is_empty().then_some(()));
        let lines = json_lines(&desk.ok(&format!("export {dir} {state}")));
        BTreeMap::from_iter(lines.iter().map(|it| (it["key"].as_str().unwrap().to_owned(), it["value"].clone())))
    };

    let mut old = up("old");
    let (client, customers, is_closed) = (Client(old.address), AtomicUsize::new(0), AtomicBool::new(false));
    openings.iter().for_each(|request| _ = client.ok(request));
    let await_customers = || {
        let wanted = customers.load(Relaxed) + 60;
        wait_for(|| (customers.load(Relaxed) >= wanted).then_some(()))
    };
    std::thread::scope(|scope| {
        for _ in 0..24 {
            scope.spawn(|| {
                while !is_closed.load(Relaxed) {
                    requests(customers.fetch_add(1, Relaxed)).iter().for_each(|request| _ = client.send(request));
                }
            });
        }
        let outcome = scope.spawn(|| (await_customers(), desk.ok("backup old --to place"), await_customers())).join();
        is_closed.store(true, Relaxed);
        outcome.unwrap();
    });
    let (counted, customers) = (units("old"), 0..customers.into_inner());
    let sold = sales.map(|sales| (sales, json_lines(&desk.ok(&format!("export old {sales}")))));
    let increments = stored_increments(&desk, [state, key]);
    assert!(old.stop("TERM").success());

    desk.ok("restore folder --from place --dir new");
    let new = up("new");
    assert!(desk.ok("reconcile calls new").contains("wait for your answer: 0."));
    desk.ok("reconcile abandon new");
    write("bars.csv", customers.clone().map(bars.2).fold(bars.1.into(), |all, line| format!("{all}\n{line}")));
    assert!(desk.ok("reconcile list new").contains(&format!("--waive bar:{}", bars.0[1])), "it adds to the counter");
    for request in bars.0 {
        assert!(desk.ok(&format!("reconcile bar new {request} bars.csv")).contains("\tbarred\t"));
    }
    desk.ok("reconcile takes new");
    let listed = desk.ok("reconcile list new");
    write("items.csv", counted.keys().fold(key.into(), |all, line| format!("{all}\n{line}")));
    // Each customer was answered, so the count includes every increment that the old cluster made.
    write("increments.csv", increments);
    let count = format!("reconcile counters new {state} items.csv --increments increments.csv");
    let confirmation = desk.fails(&count).rsplit('`').nth(1).unwrap().to_owned();
    let seen = desk.ok(&format!("{count} {confirmation}"));
    let fill_in = |line: &str| Some(format!("\n{line}{}", counted.get(line.split(',').next()?)?));
    write("counts.csv", format!("{key},seen,unsold{}", String::from_iter(seen.lines().filter_map(fill_in))));
    desk.ok(&format!("reconcile lower new {state} counts.csv"));
    assert_eq!(
        listed.contains("--waive set:"),
        sales.is_some(),
        "`resume` needs what is sold to be corrected: {listed}"
    );
    if let Some((sales, lines)) = &sold {
        let cell = |value: &Value| value.as_str().map_or(value.to_string().replace('"', "\"\""), str::to_owned);
        let rows = lines.iter().map(|it| format!("\n{},\"{}\"", cell(&it["key"]), cell(&it["value"])));
        write("values.csv", format!("{},{sales}{}", bars.1, String::from_iter(rows)));
        desk.ok(&format!("reconcile set new {sales} values.csv"));
    }
    let waiver = if name == "seats" { " --waive bar:reserve,waits:confirmed" } else { "" };
    desk.ok(&format!("{}{waiver}", listed.split_once("run: becalm ").unwrap().1.trim()));
    wait_for(|| {
        let left = workflows("new");
        for it in left.iter().filter(|it| it["waits_for"] == "operator" && it["may_be_abandoned"] == true) {
            let (node, digest) = (it["node"].as_str().unwrap(), it["effects_digest"].as_str().unwrap());
            let release = if it["takes"][0].is_null() { "" } else { " --release 1" };
            desk.ok(&format!(
                "cancel new {node} {} --partition {} --abandon {digest}{release}",
                it["workflow"], it["partition"]
            ));
        }
        left.is_empty().then_some(())
    });

    customers.flat_map(requests).for_each(|request| _ = Client(new.address).send(&request));
    assert_eq!(units("new"), counted);
    if let Some((sales, lines)) = sold {
        let by_key = |lines: Vec<Value>| BTreeMap::from_iter(lines.into_iter().map(|it| (it["key"].to_string(), it)));
        assert_eq!(by_key(json_lines(&desk.ok(&format!("export new {sales}")))), by_key(lines));
    }
}
