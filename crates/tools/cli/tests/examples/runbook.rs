//! The manual's steps for two lost replicas, followed on real processes.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use becalm_cluster::Cluster;
use becalm_operate::admin::Admin;
use serde_json::Value;

use crate::client::Client;
use crate::fleet::{Fleet, MACHINES};
use crate::operations::{send, wait_for};

/// The cart and the checkout of each charge, by its idempotency key.
pub type Charges = Arc<Mutex<BTreeMap<String, String>>>;

/// Serves a provider that charges once for each idempotency key. Returns its address.
pub fn provider(charges: Charges) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || listener.incoming().flatten().for_each(|stream| _ = charge(stream, &charges)));
    address
}

fn charge(stream: TcpStream, charges: &Charges) -> Option<()> {
    let mut reader = BufReader::new(&stream);
    let head = Vec::from_iter(reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    let header = |name: &str| head.iter().find_map(|line| Some(line.to_lowercase().strip_prefix(name)?.to_owned()));
    let mut body = String::new();
    reader.take(header("content-length: ")?.parse().ok()?).read_to_string(&mut body).ok()?;
    let description = body.split('&').find_map(|field| field.strip_prefix("description="))?;
    charges.lock().unwrap().insert(header("idempotency-key: ")?, description.replace("%2F", ","));
    let answer = r#"{"id": "pi_1", "status": "succeeded"}"#;
    write!(&stream, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{answer}", answer.len()).ok()
}

pub fn checkout(cart: &str, id: &str) -> String {
    format!(r#"POST /carts/{cart}/checkouts {{"id": "{id}", "payment_method": "card"}}"#)
}

/// Whether the replicas of each role, which has one shard, have the same facts.
pub fn replicas_agree(fleet: &Fleet) -> bool {
    let cluster = Cluster::load(&fleet.path("cluster.toml")).unwrap();
    let answers = Admin::new(&cluster, Duration::from_secs(30)).unwrap().ask_all();
    let mut digests = BTreeMap::new();
    cluster.nodes.iter().zip(answers).all(|(node, answer)| {
        answer.is_ok_and(|status| *digests.entry(&node.role).or_insert(status.digest) == status.digest)
    })
}

#[test]
fn an_operator_who_follows_the_manual_after_losing_two_machines_charges_no_cart_twice_and_oversells_nothing() {
    follow_the_manual("--nodes gateway=3", 3);
}

#[test]
fn the_manuals_steps_for_two_lost_machines_also_work_where_roles_share_their_nodes() {
    follow_the_manual("--nodes gateway=3 --combine", 1);
}

fn follow_the_manual(options: &str, shards: usize) {
    let charges = Charges::default();
    let fleet = Fleet::plan_quillmart_with(&provider(charges.clone()), options);
    fleet.launch();
    let shop = fleet.client(1);
    let fill = |cart: &str| shop.ok(&format!(r#"POST /carts/{cart}/lines {{"id": "a", "sku": "vase", "qty": 1}}"#));
    let restock = |id: &str, qty: u32| shop.ok(&format!(r#"POST /items/vase/restocks {{"id": "{id}", "qty": {qty}}}"#));
    // Just after a change of leader, a checkout may be rejected as unavailable.
    let buy = |cart: &str| {
        let mut answers = (0..20).map(|attempt| shop.ok(&checkout(cart, &format!("{cart}-{attempt}"))));
        answers.find(|answer| answer["reason"] != "unavailable").unwrap()
    };
    shop.ok(r#"PUT /items/vase {"price_cents": 100, "version": 1}"#);
    restock("first", 3);
    ["early", "kept", "refunded"].into_iter().for_each(|cart| _ = fill(cart));
    assert_eq!(buy("early")["status"], "confirmed");
    wait_for(|| (fleet.status()["totals"]["gauges"]["workflows_in_flight"] == 0).then_some(()));
    // The survivor need not have been in the majority that acknowledged the price or a line.
    wait_for(|| replicas_agree(&fleet).then_some(()));

    fleet.stop(3);
    restock("late", 2);
    let orders = ["kept", "refunded"].map(buy);
    assert!(orders.iter().all(|order| order["status"] == "confirmed"), "{orders:?}");
    for machine in [1, 2] {
        fleet.stop(machine);
        fs::remove_dir_all(fleet.path(&format!("m{machine}"))).unwrap();
    }

    MACHINES.into_iter().for_each(|machine| fleet.start_prepared(machine));
    for shard in 0..shards {
        let founder = wait_for(|| fleet.status()["shards"][shard]["recover_from"].as_str().map(String::from));
        fleet.ok(&format!("force-recover cluster.toml {founder} --accept-loss"));
    }
    fleet.ok("status cluster.toml --ready --wait 600");
    assert!(fleet.fails("status cluster.toml").contains("`becalm reconcile list`"));
    assert_eq!(shop.attempt(&checkout("kept", "again")).0, 503);

    let reconcile = |words: &str| fleet.ok(&format!("reconcile {words} --program program.calm"));
    reconcile("takes cluster.toml");
    let listed = fleet.ok("reconcile list cluster.toml");
    let resume = listed.split_once("run: becalm ").unwrap().1.to_owned();

    // The file is as a spreadsheet saves it, and as long as that of a busy shop.
    let paid = Vec::from_iter(charges.lock().unwrap().values().cloned());
    let lines = paid.into_iter().chain((0..20_000).map(|n| format!("other-{n},1")));
    let payments = String::from_iter(lines.map(|line| line + ",1.00\r\n"));
    fs::write(fleet.path("payments.csv"), format!("\u{feff}Cart,ID,Amount\r\n{payments}\r\n")).unwrap();
    for _ in 0..2 {
        let said = reconcile("bar cluster.toml checkout payments.csv");
        assert!(said.contains("Lines: 1 answered, 20002 barred.") && said.contains("Refund no payment whose"));
    }
    fs::write(fleet.path("kept.csv"), "cart\nearly\nkept\n").unwrap();
    assert!(reconcile("sealed cluster.toml contents kept.csv").contains("Lines: 1 known, 1 marked."));
    assert_eq!(shop.ok("GET /carts/refunded")["state"], "open");
    charges.lock().unwrap().retain(|_, paid| !paid.starts_with("refunded,"));

    restock("first", 3);
    fs::write(fleet.path("items.csv"), "sku\nvase\n").unwrap();
    let count = |restocks: &str, unsold: u32| {
        fs::write(fleet.path("restocks.csv"), format!("sku,identity,amount\n{restocks}")).unwrap();
        let counters = reconcile("counters cluster.toml units items.csv --increments restocks.csv");
        fs::write(fleet.path("counts.csv"), format!("{}{unsold}\n", counters.trim_end())).unwrap();
    };
    // A restock comes between the count and its line.
    count("vase,first,3", 0);
    restock("late", 2);
    let said = fleet.fails("reconcile lower cluster.toml units counts.csv --program program.calm");
    assert!(said.contains("\tchanged\t"), "{said}");
    assert!(fleet.fails(&resume).contains("last said `changed` or `too_many_held` (1)"));
    count("vase,first,3\nvase,late,2", 3);
    assert!(reconcile("lower cluster.toml units counts.csv").contains("\"vase\" 4 3\tlowered\tit had 4"));

    let (all_but_one, _) = resume.trim().rsplit_once(' ').unwrap();
    let refusal = if shards == 1 { "required arguments" } else { "which you have not named" };
    assert!(fleet.fails(all_but_one).contains(refusal));
    fleet.fails(&format!("{all_but_one} 0123456789abcdef"));
    fleet.ok(&resume);
    fleet.await_health();

    assert_eq!(shop.send(r#"POST /carts/kept/lines {"id": "late", "sku": "vase", "qty": 1}"#).1["code"], "lost");
    assert_eq!(shop.send(&checkout("kept", "again")).1["code"], "cart_sealed");
    assert_eq!(shop.send(&checkout("refunded", orders[1]["id"].as_str().unwrap())).1["code"], "abandoned");
    let again = shop.ok(&checkout("refunded", "again"));
    assert_eq!(again["status"], "confirmed", "{again}");
    for (cart, outcome) in [("a", "confirmed"), ("b", "confirmed"), ("c", "rejected")] {
        fill(cart);
        assert_eq!(buy(cart)["status"], outcome);
    }
    let mut carts = Vec::from_iter(charges.lock().unwrap().values().map(|it| it.split(',').next().unwrap().to_owned()));
    carts.sort();
    assert_eq!(carts, ["a", "b", "early", "kept", "refunded"], "five units are sold, each for one charge");
    assert!(fleet.fails("reconcile lower . units counts.csv").contains("not_held"));
}

/// Loses the data of these roles on the first two machines, and forces the recovery of their shards.
pub fn lose_and_recover(fleet: &Fleet, roles: &[&str]) {
    for machine in [1, 2] {
        fleet.stop(machine);
        let lose = |role| fs::remove_dir_all(fleet.path(&format!("m{machine}/data/{role}-{machine}"))).unwrap();
        roles.iter().for_each(lose);
    }
    [1, 2].into_iter().for_each(|machine| fleet.start_prepared(machine));
    force_recoveries(fleet, roles.len());
}

pub fn force_recoveries(fleet: &Fleet, shards: usize) {
    let founder = |status: Value| {
        status["shards"].as_array()?.iter().find_map(|it| it["recover_from"].as_str().map(String::from))
    };
    for _ in 0..shards {
        fleet.ok(&format!("force-recover cluster.toml {} --accept-loss", wait_for(|| founder(fleet.status()))));
    }
    fleet.ok("status cluster.toml --ready --wait 600");
}

/// The cart `slow` has one of three vases.
fn with_a_filled_cart(charges: &Charges) -> (Fleet, Client) {
    let fleet = Fleet::plan_quillmart(&provider(charges.clone()));
    fleet.launch();
    let shop = fleet.client(3);
    shop.ok(r#"PUT /items/vase {"price_cents": 100, "version": 1}"#);
    shop.ok(r#"POST /items/vase/restocks {"id": "first", "qty": 3}"#);
    shop.ok(r#"POST /carts/slow/lines {"id": "a", "sku": "vase", "qty": 1}"#);
    (fleet, shop)
}

#[test]
fn a_counter_is_not_recounted_while_a_payment_for_its_units_is_open() {
    let charges = Charges::default();
    let (fleet, shop) = with_a_filled_cart(&charges);
    let stalled_provider = charges.lock().unwrap();
    shop.assert_waits(&checkout("slow", "1"));
    lose_and_recover(&fleet, &["stock"]);

    fs::write(fleet.path("counts.csv"), "sku,seen,unsold\nvase,3,3\n").unwrap();
    for command in ["list cluster.toml", "lower cluster.toml units counts.csv --program program.calm"] {
        assert!(fleet.fails(&format!("reconcile {command}")).contains("may yet sell units of a held counter"));
    }
    drop(stalled_provider);
    assert_eq!(send(&fleet, &checkout("slow", "1"))["status"], "confirmed");
    fleet.ok("reconcile list cluster.toml");
}

#[test]
fn a_call_in_flight_at_a_forced_recovery_waits_for_the_operators_answer() {
    let charges = Charges::default();
    let (fleet, shop) = with_a_filled_cart(&charges);
    let stalled_provider = charges.lock().unwrap();
    shop.assert_waits(&checkout("slow", "1"));
    lose_and_recover(&fleet, &["checkout"]);

    let listed = fleet.ok("reconcile calls cluster.toml");
    assert!(listed.contains("Calls that wait for your answer: 1."), "{listed}");
    assert!(fleet.fails("status cluster.toml").contains("no longer retried"));
    let key = listed.lines().find_map(|line| line.split_once(",charge,")).unwrap().0;
    let body = r#""{""id"": ""pi_by_hand"", ""status"": ""succeeded""}""#;
    fs::write(fleet.path("calls.csv"), format!("idempotency_key,status,body\n{key},200,{body}\n")).unwrap();
    assert!(fleet.ok("reconcile answers cluster.toml calls.csv").contains("\tresolved\t"));
    drop(stalled_provider);
    assert_eq!(send(&fleet, &checkout("slow", "1"))["charge_id"], "pi_by_hand");
    fleet.resume();
    fleet.await_health();
}

#[test]
fn a_shard_can_be_resumed_although_a_key_with_a_reservation_is_frozen_until_then() {
    let fleet = Fleet::plan_named("frozen_lot");
    fleet.launch();
    lose_and_recover(&fleet, &["clerk"]);
    fleet.client(3).assert_waits("POST /lots/a/close");
    fleet.client(3).assert_waits(r#"POST /lots/a/bids {"id": "late", "other": "b"}"#);
    lose_and_recover(&fleet, &["clerk"]);

    let founding =
        |status: Value| status["shards"].as_array()?.iter().find_map(|it| it["held"].as_str().map(String::from));
    let resume = format!("resume cluster.toml {}", founding(fleet.status()).unwrap());
    assert!(fleet.fails(&resume).contains("`--keys-stay-frozen`"));
    fleet.resume_with_waivers(&format!("{resume} --keys-stay-frozen"));
    assert_eq!(send(&fleet, "POST /lots/a/close"), 1);
    fleet.await_health();
}
