//! Whatever strangers write to one key of an example, its reads are still answered.

#[allow(dead_code)]
mod support;

use std::collections::BTreeSet;

use becalm_interpret::{Action, Context, EVENT_BUDGET, Next, Resumed};
use serde_json::{Value as Json, json};
use support::{Machine, TOKEN, load};

/// The most that the examples keep under one key.
const MOST: usize = 5000;

/// Gives the answer, and forgets the event so that later ones stay quick.
fn write(machine: &mut Machine, request: &str) -> String {
    let answer = machine.ask(request);
    machine.events.clear();
    answer
}

/// The body of a 200. It took at most one ordinary budget, so it also fits a key that has overshot its limit.
#[track_caller]
fn read(machine: &mut Machine, request: &str) -> Json {
    let answer = machine.ask(request);
    assert!(machine.events.pop().unwrap().spent() <= EVENT_BUDGET);
    serde_json::from_str(answer.strip_prefix("200 ").expect(&answer)).unwrap()
}

/// Makes writes that all differ, of which just one too many must be refused.
#[track_caller]
fn fill(machine: &mut Machine, request: impl Fn(String) -> String) {
    let mut answer = |number: usize| write(machine, &request(format!("{number:064}")));
    assert!((0..MOST).all(|number| answer(number) == "200 {}"));
    assert_eq!(answer(MOST), "409 full");
}

#[test]
fn poll() {
    let mut poll = Machine::new(load(include_str!("../../../../examples/poll/poll.calm")));
    fill(&mut poll, |id| format!("POST /polls/p/votes {}", json!({ "voter": id, "choice": id })));
    fill(&mut poll, |id| format!("POST /polls/p/pledges {}", json!({ "id": id, "cents": 1 })));
    assert_eq!(read(&mut poll, "GET /polls/p"), json!({ "ballots": MOST, "pledged_cents": MOST }));
    read(&mut poll, &format!("GET /polls/p/quorum?voters={MOST}"));
    let roll = Vec::from_iter((0..970).map(|voter| format!("{voter:064}")));
    assert_eq!(read(&mut poll, &format!("POST /polls/p/result {}", json!({ "roll": roll })))["winners"], json!(roll));
}

#[test]
fn chat() {
    let mut chat = Machine::new(load(include_str!("../../../../examples/chat/chat.calm")));
    fill(&mut chat, |reader| format!(r#"{{"sub": "{reader}"}} sends PUT /rooms/r/receipts {{"number": 1}}"#));
    assert_eq!(
        write(&mut chat, &format!(r#"{{"sub": "{:064}"}} sends PUT /rooms/r/receipts {{"number": 2}}"#, 0)),
        "200 {}"
    );
    assert_eq!(read(&mut chat, "GET /rooms/r/receipts")["receipts"].as_object().unwrap().len(), MOST);
}

#[test]
fn only_its_holder_sends_from_an_account_of_the_ledger_or_reads_it() {
    let mut bank = bank();
    write(&mut bank, r#"POST /accounts/ada/deposits {"id": "d", "amount": 100}"#);
    for request in [r#"POST /accounts/ada/transfers {"id": "t", "to": "bob", "amount": 60}"#, "GET /accounts/ada"] {
        assert_eq!(write(&mut bank, request), "401 unauthorized");
        assert!(write(&mut bank, &as_holder("ada", request)).starts_with("20"));
        assert_eq!(write(&mut bank, &as_holder("eve", request)), "403 forbidden");
    }
    assert_eq!(read(&mut bank, &as_holder("ada", "GET /accounts/ada"))["cents"], 40);
}

fn bank() -> Machine {
    let program = load(include_str!("../../../../examples/ledger/ledger.calm")).program;
    let given = [("teller_token", TOKEN), ("holder_keys", "keys")];
    let settings = becalm_interpret::settings(program, &given.map(|(name, value)| (name.into(), value.into())));
    Machine::new(Context { program, settings: settings.unwrap().leak() })
}

fn as_holder(account: &str, request: &str) -> String {
    format!(r#"{{"sub": "{account}"}} sends {request}"#)
}

#[test]
fn ledger() {
    let mut bank = bank();
    let (from, to, transfers) = ("f".repeat(32), "t".repeat(32), 7500);
    write(&mut bank, &format!("POST /accounts/{from}/deposits {}", json!({ "id": "d", "amount": transfers })));
    for id in 0..transfers {
        let body = json!({ "id": format!("{id:032}"), "to": to, "amount": 1 });
        assert!(
            write(&mut bank, &as_holder(&from, &format!("POST /accounts/{from}/transfers {body}"))).starts_with("201")
        );
    }
    for (account, cents, entries) in [(to, transfers, transfers), (from, 0, transfers + 1)] {
        let pages = ["", "?page=1", "?page=2"]
            .map(|page| read(&mut bank, &as_holder(&account, &format!("GET /accounts/{account}{page}"))));
        assert_eq!(pages[0]["cents"], cents);
        assert_eq!(pages.map(|page| page["entries"].as_array().unwrap().len()), [MOST, entries - MOST, 0]);
    }
}

#[test]
fn auction() {
    let program = load(include_str!("../../../../examples/auction/auction.calm")).program;
    let given = [("admin_token", TOKEN), ("pay_url", "http://pay"), ("pay_key", "key"), ("bidder_keys", "keys")];
    let settings = becalm_interpret::settings(program, &given.map(|(name, value)| (name.into(), value.into())));
    let context = Context { program, settings: settings.unwrap().leak() };
    let (mut house, lots) = (Machine::new(context), 50_000);
    for lot in (0..lots).map(|lot| format!("/lots/{lot:032}")) {
        write(&mut house, &format!(r#"PUT {lot} {{"reserve": 1}}"#));
        let bid = format!(r#"POST {lot}/bids {{"bidder": "another", "amount": 1, "card": "good"}}"#);
        assert_eq!(write(&mut house, &bid), "401 unauthorized");
        write(&mut house, &as_holder("ada", &bid));
        let hammer = house.start(&format!(r#"POST {lot}/close {{"attempt": "1"}}"#)).unwrap();
        house.settle();
        let Next::Action { action: Action::Call(call), .. } = house.events[hammer].next() else { panic!("it charges") };
        let paid = call.outcome(context, 200, br#"{"id": "r"}"#).unwrap();
        assert_eq!(house.events[hammer].resume(paid), Resumed::Moved);
        house.settle();
        house.events.clear();
    }
    for page in ["", "?page=9"] {
        assert_eq!(read(&mut house, &format!("GET /bidders/ada/wins{page}"))["lots"].as_array().unwrap().len(), MOST);
    }
    assert_eq!(read(&mut house, "GET /bidders/ada/wins?page=10"), json!({ "lots": [] }));
}

/// `reach`, with requests that merge what its rules would derive. That is much quicker here.
fn reach() -> Machine {
    let reach = include_str!("../../../../examples/reach/reach.calm");
    let derive = r#"request derive(ids: List<Id>) = POST "/derive"
        derive |> merge id into graph["a"].reaches for id in ids |> reply {}
        request fill(runs: List<Text>, id: Id) = POST "/fill"
        fill
          |> merge id into pages["b/"][run].first for run in runs
          |> merge id into pages["b/"][run].last for run in runs
          |> reply {}"#;
    Machine::new(load(&format!("{reach}{derive}")))
}

const ALPHABET: &str = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789_-";

/// The runs on a page of `reach`. The first request sets the rules going, and the second finds what they have derived.
fn runs(graph: &mut Machine, prefix: &str) -> Json {
    let query = if prefix.is_empty() { String::new() } else { format!("?prefix={prefix}") };
    write(graph, &format!("GET /nodes/a/pages{query}"));
    read(graph, &format!("GET /nodes/a/pages{query}"))["runs"].take()
}

fn with_a_long_list() -> (Machine, Vec<String>) {
    let (mut graph, all) = (reach(), Vec::from_iter((0..22_000).map(|node| format!("{node:064}"))));
    for ids in all.chunks(900) {
        assert!(write(&mut graph, &format!("POST /derive {}", json!({ "ids": ids }))) == "200 {}");
    }
    (graph, all)
}

#[test]
fn reach_lists_all_that_a_node_reaches_in_one_reply() {
    let (mut graph, all) = with_a_long_list();
    assert!(graph.ask("GET /nodes/a/reaches").contains(&json!(all).to_string()));
}

#[test]
fn reach_has_pages_of_a_list_that_is_too_long_for_one_reply() {
    let (mut graph, all) = with_a_long_list();
    assert_eq!(read(&mut graph, "GET /nodes/a/total"), json!({ "total": all.len() }));
    let last_hundred = all[21_900..].iter().map(|id| (id.clone(), json!({ "first": id, "last": id })));
    assert_eq!(runs(&mut graph, &all[21_900][..62]), Json::from_iter(last_hundred));
}

#[test]
fn reach_answers_for_the_fullest_page_that_there_can_be() {
    let starts = || ALPHABET.chars().map(|it| format!("{it:0>63}"));
    let pairs = starts().flat_map(|start| ALPHABET.chars().map(move |it| format!("{start}{it}")));
    let (mut graph, all) = (reach(), Vec::from_iter(starts().chain(pairs)));
    for runs in all.chunks(900) {
        assert!(
            write(&mut graph, &format!("POST /fill {}", json!({ "runs": runs, "id": "0".repeat(64) }))) == "200 {}"
        );
    }
    assert_eq!(read(&mut graph, "GET /nodes/b/pages")["runs"].as_object().unwrap().len(), 64 + 64 * 64);
}

#[test]
fn the_pages_of_reach_lead_to_every_id() {
    let of_each_character = ALPHABET.chars().flat_map(|it| [format!("{it}"), format!("q{it}"), format!("qq{it}")]);
    let prefixes_of_each_other = [2, 3, 4, 5, 62, 63, 64].map(|length| "z".repeat(length));
    let (mut graph, all) = (reach(), BTreeSet::from_iter(of_each_character.chain(prefixes_of_each_other)));
    assert!(write(&mut graph, &format!("POST /derive {}", json!({ "ids": all }))) == "200 {}");

    let (mut found, mut prefixes) = (BTreeSet::new(), vec![String::new()]);
    while let Some(prefix) = prefixes.pop() {
        for (start, run) in runs(&mut graph, &prefix).as_object().unwrap() {
            assert!(start.starts_with(&prefix) && start.len() <= prefix.len() + 2);
            let [first, last] = ["first", "last"].map(|end| run[end].as_str().unwrap().to_owned());
            if first != last {
                prefixes.push(first.chars().zip(last.chars()).map_while(|(a, b)| (a == b).then_some(a)).collect());
            }
            found.extend([first, last]);
        }
    }
    assert_eq!(found, all);
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the poll is full")]
fn a_stranger_cannot_fill_a_poll_for_good() {
    let mut poll = Machine::new(load(include_str!("../../../../examples/poll/poll.calm")));
    let mut vote =
        |voter: &str| write(&mut poll, &format!("POST /polls/p/votes {}", json!({ "voter": voter, "choice": "a" })));
    (0..MOST).for_each(|number| _ = vote(&format!("stranger{number}")));
    assert_eq!(vote("ada"), "200 {}", "the poll is full");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "every read carries them")]
fn pages_that_a_stranger_asks_for_add_nothing_to_each_read_of_their_node() {
    let mut graph = reach();
    (0..200).for_each(|number| _ = write(&mut graph, &format!("GET /nodes/a/pages?prefix=p{number}")));
    graph.start("GET /nodes/a/total").unwrap();
    let Next::Action { action: Action::Read { state, .. }, .. } = graph.events[0].next() else { panic!("it reads") };
    let facts: usize = graph.world.all_facts().filter(|it| it.0 == *state).map(|it| it.2.len()).sum();
    assert_eq!(facts, 0, "every read carries them");
}
