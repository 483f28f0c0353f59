//! After a recovery, nothing erasable is served until an operator has repeated the erasures that it may have forgotten.

use std::fs;

use serde_json::json;

use crate::fleet::Fleet;
use crate::runbook::lose_and_recover;

const LOOKS: [&str; 3] =
    ["GET /pads/{}/notes", "GET /pads/{}/title", r#"POST /pads/{}/titles {"id": "1", "text": "flu"}"#];
const WRITE: &str = r#"POST /pads/{}/notes {"note": "flu"}"#;

#[test]
fn a_held_shard_serves_nothing_erasable_and_takes_an_operators_erasures_in_each_hold() {
    let fleet = Fleet::plan_named("erasable_pads");
    fleet.launch();
    let client = fleet.client(3);
    for pad in ["ada", "bob"] {
        [WRITE, LOOKS[2]].into_iter().for_each(|it| _ = client.ok(&it.replace("{}", pad)));
    }
    // A recovery loses an answer that its survivor does not know to be committed.
    fleet.await_quiescence();
    let recover = || {
        lose_and_recover(&fleet, &["pad"]);
        let resume = fleet.ok("reconcile list .").split_once("run: becalm ").unwrap().1.trim().to_owned();
        assert!(fleet.fails(&resume).contains("--waive erase:Pad"));
        resume
    };
    recover();
    for request in LOOKS.into_iter().chain([WRITE]) {
        let (status, body) = client.attempt(&request.replace("{}", "ada"));
        assert!([503, 504].contains(&status), "{request}: {body}");
    }
    fs::write(fleet.path("erased.csv"), "pad\nada\n").unwrap();
    assert!(fleet.ok("reconcile erase . Pad erased.csv").contains("1 erased"));

    let resume = recover();
    fleet.ok("reconcile erase . Pad erased.csv");
    fleet.ok(&resume);
    for request in LOOKS.into_iter().chain([WRITE]) {
        assert_eq!(client.send(&request.replace("{}", "ada")).0, 410, "{request}");
    }
    assert_eq!(LOOKS.map(|it| client.ok(&it.replace("{}", "bob"))), [json!(["flu"]), json!("flu"), json!("flu")]);
}

#[test]
fn an_operator_corrects_an_ordered_value_only_while_it_is_held_and_not_erased() {
    let fleet = Fleet::plan_named("erasable_pads");
    fleet.launch();
    fs::write(fleet.path("titles.csv"), "pad,title\nada,cold\nbob,cough\n").unwrap();
    fs::write(fleet.path("erased.csv"), "pad\nbob\n").unwrap();
    assert_eq!(fleet.fails("reconcile set . title titles.csv").matches("\tnot_held\t").count(), 2);
    lose_and_recover(&fleet, &["pad"]);
    fleet.ok("reconcile erase . Pad erased.csv");
    let said = fleet.ok("reconcile set . title titles.csv");
    assert!(said.contains("\"cold\"\tset\t") && said.contains("\"cough\"\tgone\t"), "{said}");
    fleet.resume();
    assert!(fleet.client(3).ok("GET /pads/ada/title").to_string().contains("cold"));
}

#[test]
fn an_operator_corrects_a_value_that_fills_many_requests_but_none_that_is_over_the_budget() {
    let fleet = Fleet::plan_named("erasable_pads");
    fleet.launch();
    lose_and_recover(&fleet, &["pad"]);
    let write = |title: &str| fs::write(fleet.path("titles.csv"), format!("pad,title\nada,a\nbob,{title}\ncy,c\n"));
    let long = String::from_iter((0..40_000).map(|number| format!("{number}.")));
    write(&long).unwrap();
    assert_eq!(fleet.ok("reconcile set . title titles.csv").matches("\tset\t").count(), 3);
    write(&"x".repeat(25 << 20)).unwrap();
    assert!(fleet.fails("reconcile set . title titles.csv").contains("nothing was changed, because line 3"));
    fleet.resume();
    let titles = ["ada", "bob", "cy"].map(|pad| fleet.client(3).ok(&format!("GET /pads/{pad}/title")));
    assert!(titles == [json!("a"), json!(long), json!("c")]);
}
