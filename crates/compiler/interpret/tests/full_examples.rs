//! Whatever strangers write to one key of an example, its reads are still answered.

#[allow(dead_code)]
mod support;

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
    fill(&mut chat, |reader| format!(r#"PUT /rooms/r/receipts/{reader} {{"number": 1}}"#));
    assert_eq!(write(&mut chat, &format!(r#"PUT /rooms/r/receipts/{:064} {{"number": 2}}"#, 0)), "200 {}");
    assert_eq!(read(&mut chat, "GET /rooms/r/receipts")["receipts"].as_object().unwrap().len(), MOST);
}

#[test]
fn ledger() {
    let program = load(include_str!("../../../../examples/ledger/ledger.calm")).program;
    let settings = becalm_interpret::settings(program, &[("teller_token".into(), TOKEN.into())]);
    let mut bank = Machine::new(Context { program, settings: settings.unwrap().leak() });
    let (from, to, transfers) = ("f".repeat(32), "t".repeat(32), 7500);
    write(&mut bank, &format!("POST /accounts/{from}/deposits {}", json!({ "id": "d", "amount": transfers })));
    for id in 0..transfers {
        let body = json!({ "id": format!("{id:032}"), "to": to, "amount": 1 });
        assert!(write(&mut bank, &format!("POST /accounts/{from}/transfers {body}")).starts_with("201"));
    }
    for (account, cents, entries) in [(to, transfers, transfers), (from, 0, transfers + 1)] {
        let pages = ["", "?page=1", "?page=2"].map(|page| read(&mut bank, &format!("GET /accounts/{account}{page}")));
        assert_eq!(pages[0]["cents"], cents);
        assert_eq!(pages.map(|page| page["entries"].as_array().unwrap().len()), [MOST, entries - MOST, 0]);
    }
}

#[test]
fn auction() {
    let program = load(include_str!("../../../../examples/auction/auction.calm")).program;
    let given = [("admin_token", TOKEN), ("pay_url", "http://pay"), ("pay_key", "key")];
    let settings = becalm_interpret::settings(program, &given.map(|(name, value)| (name.into(), value.into())));
    let context = Context { program, settings: settings.unwrap().leak() };
    let (mut house, lots) = (Machine::new(context), 50_000);
    for lot in (0..lots).map(|lot| format!("/lots/{lot:032}")) {
        write(&mut house, &format!(r#"PUT {lot} {{"reserve": 1}}"#));
        write(&mut house, &format!(r#"POST {lot}/bids {{"bidder": "ada", "amount": 1, "card": "good"}}"#));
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

// Expected to fail: see "Known issues" in the README.
#[test]
#[should_panic(expected = "422 out_of_range")]
fn reach() {
    // What the rules would derive from each edge is merged directly, which is much quicker here.
    let reach = include_str!("../../../../examples/reach/reach.calm");
    let derive = r#"request derive(ids: List<Id>) = POST "/derive"
        derive |> merge id into graph["a"].reaches for id in ids |> reply {}"#;
    let mut graph = Machine::new(load(&format!("{reach}{derive}")));
    for ids in Vec::from_iter((0..22_000).map(|node| format!("{node:064}"))).chunks(900) {
        assert!(write(&mut graph, &format!("POST /derive {}", json!({ "ids": ids }))) == "200 {}");
    }
    read(&mut graph, "GET /nodes/a/reaches");
}
