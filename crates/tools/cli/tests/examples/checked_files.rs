//! A reconciliation compares its files with what the cluster stores: the keys that they name, and the increments of a count.

use std::fs;

use serde_json::json;

use crate::fleet::Fleet;
use crate::operations::wait_for;
use crate::runbook::lose_and_recover;

fn fill(purse: &str, id: &str, amount: u32) -> String {
    format!(r#"POST /purses/{purse} {{"id": "{id}", "amount": {amount}}}"#)
}

fn save(id: &str, amount: u32) -> String {
    format!(r#"POST /purses/ada/savings {{"id": "{id}", "jar": "0017", "amount": {amount}}}"#)
}

/// Sends the `remembered` requests and then the `forgotten` ones, and recovers the shard of `role` from a replica that missed those.
fn recovered(role: &str, remembered: &[String], forgotten: &[String]) -> Fleet {
    let fleet = Fleet::plan_named("jars");
    fleet.launch();
    let send = |requests: &[String]| {
        requests.iter().for_each(|request| assert_ne!(fleet.client(1).ok(request), json!(false), "{request}"));
        wait_for(|| (fleet.status()["totals"]["gauges"]["workflows_in_flight"] == 0).then_some(()));
    };
    send(remembered);
    wait_for(|| crate::runbook::replicas_agree(&fleet).then_some(()));
    fleet.stop(3);
    fleet.await_leaders();
    send(forgotten);
    recover_from_the_third(&fleet, role);
    fleet
}

fn recover_from_the_third(fleet: &Fleet, role: &str) {
    [1, 2].into_iter().for_each(|machine| fleet.stop(machine));
    for machine in [1, 2] {
        fs::remove_dir_all(fleet.path(&format!("m{machine}/data/{role}-{machine}"))).unwrap();
    }
    [1, 2, 3].into_iter().for_each(|machine| fleet.start_prepared(machine));
    crate::runbook::force_recoveries(fleet, 1);
}

impl Fleet {
    fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    fn await_leaders(&self) {
        let has_leaders =
            |shard: &serde_json::Value| shard["leaders"].as_array().unwrap().iter().all(|it| it.is_string());
        wait_for(|| self.status()["shards"].as_array().unwrap().iter().all(has_leaders).then_some(()));
    }

    fn resume_command(&self) -> String {
        self.ok("reconcile list .").split_once("run: becalm ").unwrap().1.trim().to_owned()
    }
}

const COUNT_COINS: &str = "reconcile counters . coins purses.csv --increments fills.csv";

#[test]
fn a_count_that_lacks_an_unanswered_increment_is_refused_and_a_forgotten_one_counts_once() {
    let fills = [fill("ada", "first", 3), fill("ada", "unheard", 1), fill("ada", "late", 2)];
    let fleet = recovered("purse", &fills[..2], &[fills[2].clone(), save("s1", 1)]);
    let resume = fleet.resume_command() + " --waive bar:save,increments:saved";
    fleet.write("purses.csv", "purse\nada\n");
    fleet.write("fills.csv", "purse,identity,amount\nada,first,3\nada,late,2\n");
    let said = fleet.fails(&format!("{COUNT_COINS} --add-forgotten 2"));
    assert!(said.contains("your file lacks (1):\npurse,identity,amount\nada,unheard,1\n"), "{said}");

    fleet.write("fills.csv", "purse,identity,amount\nada,first,3\nada,late,2\nada,unheard,1\n");
    for unconfirmed in ["", " --add-forgotten 3"] {
        let said = fleet.fails(&format!("{COUNT_COINS}{unconfirmed}"));
        assert!(said.contains("\nada,late,2\n") && said.contains("--add-forgotten 2"), "{said}");
    }
    assert_eq!(fleet.client(1).ok("GET /purses/ada"), json!(4));
    for _ in 0..2 {
        assert!(fleet.ok(&format!("{COUNT_COINS} --add-forgotten 2")).contains("purse,seen,unsold\nada,6,\n"));
    }
    fleet.write("counts.csv", "purse,seen,unsold\nada,6,5\n");
    assert!(fleet.ok("reconcile lower . coins counts.csv").contains("\tlowered\t"));

    // A list of keys still gives the units, but stands for no check.
    assert!(fleet.ok("reconcile counters . coins purses.csv").contains("ada,5,\n"));
    assert!(fleet.fails(&resume).contains("--waive increments:coins"));
    fleet.ok(COUNT_COINS);
    fleet.ok(&resume);
    fills.iter().for_each(|request| _ = fleet.client(1).ok(request));
    assert_eq!(fleet.client(1).ok("GET /purses/ada"), json!(5));
}

#[test]
fn a_forgotten_requests_increment_in_another_shard_is_named_before_its_own_shard_resumes() {
    let fleet = recovered("purse", &[fill("ada", "first", 9), save("s1", 1)], &[save("s2", 3)]);
    fleet.write("bars.csv", "purse,id\nada,s2\n");
    assert!(fleet.ok("reconcile bar . save bars.csv").contains("1 barred"));
    let resume = fleet.resume_command() + " --waive lower:coins";
    assert!(fleet.fails(&resume).contains("--waive increments:saved"));

    // The jar is neither held nor listed.
    let count = "reconcile counters . saved jars.csv --increments savings.csv";
    let line = |id, amount| format!("0017,\"{{\"\"id\"\":\"\"{id}\"\",\"\"purse\"\":\"\"ada\"\"}}\",{amount}\n");
    fleet.write("jars.csv", "jar\nother\n");
    fleet.write("savings.csv", &format!("jar,identity,amount\n{}", line("s1", 1)));
    for _ in 0..2 {
        assert!(fleet.fails(&format!("{count} --only-listed")).contains("without `--only-listed`"));
    }
    assert!(fleet.fails(&resume).contains("--waive increments:saved"));
    let said = fleet.fails(count);
    assert!(said.contains(&format!("lacks (1):\njar,identity,amount\n{}", line("s2", 3))), "{said}");
    assert!(fleet.fails(&resume).contains("--waive increments:saved"));
    fleet.ok(&format!("{count} --only-listed"));

    fleet.write("savings.csv", &format!("jar,identity,amount\n{}{}{}", line("s1", 1), line("s2", 3), line("s3", 5)));
    assert!(fleet.ok(count).contains("line 4 was never made"));
    fleet.write("counts.csv", "purse,seen,unsold\nada,8,5\n");
    fleet.ok("reconcile lower . coins counts.csv");
    fleet.ok(&format!("{resume},increments:coins"));
    assert_eq!(fleet.client(1).send(&save("s2", 3)).1["code"], "abandoned");
    assert_eq!(["GET /purses/ada", "GET /jars/0017"].map(|it| fleet.client(1).ok(it)), [json!(5), json!(4)]);
}

#[test]
fn a_forgotten_increment_of_a_running_workflow_in_another_shard_is_named_and_stored_again() {
    let fleet = Fleet::plan_named("pledges");
    fleet.launch();
    let client = fleet.client(1);
    let sign = |id| client.ok(&format!(r#"POST /purses/ada/signatures {{"id": "{id}"}}"#));
    client.ok(&fill("ada", "first", 9));
    sign("s1");
    assert_eq!(client.ok(&save("s1", 1)), json!(true));
    wait_for(|| crate::runbook::replicas_agree(&fleet).then_some(()));
    fleet.stop(3);
    fleet.await_leaders();
    [save("s2", 2), save("s3", 4)].iter().for_each(|request| client.assert_waits(request));
    client.eventually("GET /jars/0017", json!(7));
    // Until its increment has ended, a workflow would send that again.
    wait_for(|| (fleet.workflows().iter().filter(|it| it["waits_for"] == "data").count() == 2).then_some(()));
    recover_from_the_third(&fleet, "jar");
    assert_eq!(client.ok("GET /jars/0017"), json!(1));

    let resume = fleet.resume_command() + " --waive bar:spend";
    let needs = fleet.fails(&resume);
    assert!(needs.contains("--waive bar:save") && needs.contains("--waive increments:saved"), "{needs}");

    // `s2` ends between the two commands, so only the first can name it.
    fleet.write("bars.csv", "purse,id\nada,s1\nada,s2\nada,s3\n");
    let said = fleet.ok("reconcile bar . save bars.csv");
    assert!(said.contains("(2):\njar,identity,amount\n0017,s2,2\n0017,s3,4\n"), "{said}");
    sign("s2");
    assert_eq!(client.ok(&save("s2", 2)), json!(true));

    let count = "reconcile counters . saved jars.csv --increments savings.csv";
    fleet.write("jars.csv", "jar\n0017\n");
    fleet.write("savings.csv", "jar,identity,amount\n0017,s1,1\n0017,s2,2\n");
    for option in ["", "--add-forgotten 2", "--add-forgotten 2 --only-listed"] {
        let said = fleet.fails(&format!("{count} {option}"));
        assert!(said.contains("your file lacks (1):\njar,identity,amount\n0017,s3,4\n"), "{said}");
    }
    assert!(fleet.fails(&resume).contains("--waive increments:saved"));
    fleet.write("savings.csv", "jar,identity,amount\n0017,s1,1\n0017,s2,2\n0017,s3,4\n");
    assert!(fleet.fails(count).contains("--add-forgotten 6"));
    assert!(fleet.ok(&format!("{count} --add-forgotten 6")).contains("0017,7,\n"));
    fleet.write("counts.csv", "jar,seen,unsold\n0017,7,7\n");
    fleet.ok("reconcile lower . saved counts.csv");
    fleet.ok(&resume);
    sign("s3");
    assert_eq!([&save("s3", 4), "GET /jars/0017"].map(|it| client.ok(it)), [json!(true), json!(7)]);
}

#[test]
fn each_command_refuses_a_key_that_a_spreadsheet_has_changed_and_points_out_one_that_is_unknown() {
    let fleet = Fleet::plan_named("jars");
    fleet.launch();
    let requests = [&fill("ada", "first", 9), &save("s1", 2), r#"POST /jars/0017/purchases {"id": "0042"}"#];
    requests.into_iter().for_each(|request| _ = fleet.client(1).ok(request));
    fleet.client(1).ok(r#"POST /jars/Tea/notes {"text": "for the road"}"#);
    wait_for(|| crate::runbook::replicas_agree(&fleet).then_some(()));
    lose_and_recover(&fleet, &["jar"]);
    let resume = fleet.resume_command();
    let needs = fleet.fails(&resume);
    assert!(needs.contains("--waive bar:spend"), "a request that only takes needs its bars: {needs}");

    let commands = ["bar . spend", "sealed . notes", "erase . Jar", "set . label", "counters . saved", "lower . saved"];
    let list = |rows: &[[&str; 3]]| {
        let rows = rows
            .iter()
            .map(|[customer, jar, id]| format!("{customer},{jar},{id},new,{0},{0}\n", u8::from(*jar == "0017")));
        fleet.write("list.csv", &format!("customer,jar,id,label,seen,unsold\n{}", String::from_iter(rows)));
    };
    let damaged = [
        (["Ada", "17", "0042"], r#"what a spreadsheet makes of "0017""#),
        (["Ada", "18", "0042"], "may have lost leading zeros"),
        (["Ada", "tea", "0042"], r#"though it knows "Tea""#),
        (["Ada", "1-Mar", "0042"], "a date"),
        (["", "Total", "0042"], "a row of totals"),
        (["Total", "1017", "0042"], "a row of totals"),
    ];
    for (row, cause) in damaged {
        list(&[["Bob", "jam", "0043"], row]);
        for command in commands {
            let said = fleet.fails(&format!("reconcile {command} list.csv"));
            assert!(
                said.contains("nothing was changed") && said.contains("line 3 has") && said.contains(cause),
                "{said}"
            );
        }
    }
    list(&[["Ada", "0017", "42"]]);
    assert!(fleet.fails("reconcile bar . spend list.csv").contains(r#""42" for `id`, which is what a spreadsheet"#));
    assert!(fleet.ok("reconcile bar . spend list.csv --exact-keys").contains("1 barred"));
    assert_eq!(fleet.fails(&resume).matches("--waive").count(), needs.matches("--waive").count() - 1);

    for (jar, is_unknown) in [("0017", false), ("jam", true), (r#""""18""""#, true)] {
        list(&[["Ada", jar, "0043"]]);
        // A value that an operator has set makes its key known, and so that comes last.
        for command in commands.iter().filter(|it| !it.starts_with("set")).chain(&commands[3..4]) {
            let said = fleet.ok(&format!("reconcile {command} list.csv"));
            assert_eq!(
                said.contains("warning: list.csv has keys that the cluster does not know (1)"),
                is_unknown,
                "{said}"
            );
        }
    }
}

#[test]
fn a_count_is_refused_if_a_spreadsheet_has_changed_an_identity() {
    let fleet = recovered("purse", &[fill("ada", "0041", 3)], &[fill("ada", "0042", 2)]);
    fleet.write("purses.csv", "purse\nada\n");
    let damaged = [
        ("ada,41,3\nada,42,2\n", r#"line 2 has "41" for `identity`, which is what a spreadsheet makes of "0041""#),
        ("ada,0041,3\nada,42,2\n", r#"line 3 has "42" for `identity`, which may have lost leading zeros"#),
        ("ada,0041,3\nada,1-Mar,2\n", r#"line 3 has "1-Mar" for `identity`, which seems to be a date"#),
    ];
    for (rows, cause) in damaged {
        fleet.write("fills.csv", &format!("purse,identity,amount\n{rows}"));
        let said = fleet.fails(&format!("{COUNT_COINS} --add-forgotten 2"));
        assert!(said.contains("nothing was changed") && said.contains(cause), "{said}");
    }
    fleet.write("fills.csv", "purse,identity,amount\nada,0041,3\nada,0042,2\n");
    assert!(fleet.ok(&format!("{COUNT_COINS} --add-forgotten 2")).contains("ada,5,\n"));
    fleet.client(1).ok(&fill("ada", "0042", 2));
    assert_eq!(fleet.client(1).ok("GET /purses/ada"), json!(5));
}

#[test]
fn a_count_is_refused_if_it_lists_an_increment_twice() {
    let fleet = recovered("purse", &[fill("ada", "first", 3)], &[save("s1", 1)]);
    fleet.write("purses.csv", "purse\nada\n");
    fleet.write("fills.csv", "purse,identity,amount\nada,first,3\nada,first,3\n");
    let said = fleet.fails(COUNT_COINS);
    assert!(said.contains("lines 2 and 3 of fills.csv name one increment"), "{said}");
}
