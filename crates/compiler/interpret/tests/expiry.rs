//! When keys and answers go, and what an event is told that meets one.

#[allow(dead_code)]
mod support;

use std::time::Duration;

use becalm_interpret::{Action, Anomaly, Context, Next, Outcome, Resumed, Schedule, Value};
use support::{InOrder, Machine, load};

const PROGRAM: &str = r#"
setting idle: Int(1..1000) = 100
role Box by box: Int, replicas 3
role Desk by box: Int, replicas 3
state draft at Box: Set<Int> limit 3 ordered "first come" sealed with Int for 5 minutes
  expires after idle seconds at Desk ordered "a late word saves it or not"
state tags at Box: Set<Int> expires after 100 seconds at Desk ordered "as above"
state record at Box: Set<Int> sealed with Int expires after 100 seconds at Desk ordered "as above"
state turns at Desk: Ordered<Int> = 0 expires after 100 seconds at Desk ordered "as above"
state tokens at Desk: Bounded

service notify(box: Int) = POST "https://example.com/" { json { box } retry for 1 hour answer 200 sent: {} }

request add(box: Int, n: Int) = PUT "/drafts/{box}/{n}"
request view(box: Int) = GET "/drafts/{box}"
request finish(box: Int, id: Int) = PUT "/finish/{box}/{id}"
request keep(box: Int) = PUT "/records/{box}"
request kept(box: Int) = GET "/records/{box}"
request tag(n: Int, boxes: Set<Int>) = PUT "/tags/{n}"
request tagged(boxes: Set<Int>) = POST "/tags"
request await(box: Int) = GET "/two/{box}"
request gather(box: Int, ns: Set<Int>) = POST "/gather/{box}"
request turn(box: Int, id: Int) = PUT "/turns/{box}/{id}"
request peek(box: Int) = GET "/turns/{box}"
request supply(box: Int) = PUT "/tokens/{box}"
request left(box: Int) = GET "/tokens/{box}"
request both(box: Int, other: Int) = PUT "/both/{box}/{other}"
request note(box: Int) = PUT "/notes/{box}"
request tell(box: Int, id: Int) = PUT "/tell/{box}/{id}"

add |> merge n into draft[box] else sealed => error 409 "sealed" "" else full => error 413 "full" "" |> reply {}
view |> read draft[box] as ns else sealed(note) => reply note |> reply so far ns
finish
  |> once id at Desk[box] for 1 hour
  |> seal draft[box] as ns ordered "one side" else sealed, busy, unavailable => reply "no"
  |> call notify(box) as sent
  |> if id == 0 => release ns |> reply "released"
  |> commit ns with count(ns)
  |> reply "sealed"
keep
  |> once box at Desk[box]
  |> seal record[box] as ns ordered "one side" else sealed, busy, unavailable => reply "no"
  |> commit ns with 7
  |> reply "sealed"
kept |> read record[box] as ns else sealed(note) => reply note |> reply so far ns
tag |> merge n into tags[box] for box in boxes |> reply {}
tagged |> read tags[box] for box in boxes as all |> reply so far all
await |> read tags[box] as ns until count(ns) >= 2 |> reply {}
gather |> close tags[box] by n => n expecting ns as all |> reply all
turn
  |> once id at Desk[box]
  |> take 1 from tokens[box] as token ordered "one each" else short, busy, unavailable => reply "no"
  |> fold turns[box] from before to after = before + 1 ordered "any order"
  |> commit token
  |> reply after
peek |> read turns[box] as n ordered "as it stands" |> reply n
supply |> merge 2 into tokens[box] by box |> reply {}
left |> read tokens[box] as free ordered "as it stands" |> reply free
both |> merge 0 into tags[other] |> merge 0 into tags[box] |> reply {}
note |> merge 1 into tokens[box] by box |> once box at Desk[box] for 10 seconds |> reply {}
tell
  |> once id at Desk[box]
  |> take 1 from tokens[box] as token ordered "one each" else short, busy, unavailable => reply "no"
  |> call notify(box) as sent
  |> merge id into tags[box] else expired => commit token |> error 409 "told_but_gone" ""
  |> commit token
  |> reply {}
"#;

const GONE: &str = "410 expired";

fn machine_with(idle: i64) -> Machine {
    Machine::new(Context { settings: vec![Value::Int(idle)].leak(), ..load(PROGRAM) })
}

fn machine() -> Machine {
    machine_with(100)
}

impl Machine {
    /// Lets all go that may have gone by this many seconds.
    fn at(&mut self, seconds: u64) -> &mut Machine {
        self.world.set_time(Duration::from_secs(seconds));
        self.settle();
        self
    }

    fn until_the_call(&mut self, request: &str) -> usize {
        let event = self.start(request).unwrap();
        self.settle();
        assert!(matches!(self.events[event].next(), Next::Action { action: Action::Call(_), .. }));
        event
    }

    fn answer_the_call(&mut self, event: usize) -> String {
        let sent = Outcome::Answered { name: "sent".into(), body: Value::Record(Vec::new()) };
        assert_eq!(self.events[event].resume(sent), Resumed::Moved);
        self.settle();
        self.answer(event)
    }

    fn ask_with_a_call(&mut self, request: &str) -> String {
        let event = self.until_the_call(request);
        self.answer_the_call(event)
    }
}

#[test]
fn an_idle_key_goes_at_its_time_and_no_late_duplicate_revives_it() {
    let mut machine = machine();
    assert_eq!(machine.at(7).ask("PUT /drafts/1/5 {}"), "200 {}");
    machine.world.set_time(Duration::from_secs(107) - Duration::from_nanos(1));
    assert_eq!(machine.ask("GET /drafts/1"), "200 [5]");
    for seconds in [107, 1_000_000_000] {
        for request in ["GET /drafts/1", "PUT /drafts/1/5 {}", "PUT /drafts/1/6 {}", "PUT /finish/1/1 {}"] {
            assert_eq!(machine.at(seconds).ask(request), GONE, "{request}");
        }
    }
    assert_eq!(machine.world.all_facts().count(), 0);
    assert_eq!(machine.world.next_expiry(), None);
}

#[test]
fn a_setting_gives_the_duration() {
    let mut machine = machine_with(3);
    machine.ask("PUT /drafts/1/5 {}");
    assert_eq!([2, 3].map(|seconds| machine.at(seconds).ask("GET /drafts/1")), ["200 [5]", GONE]);
}

#[test]
fn a_new_fact_renews_a_key_but_a_repeat_a_read_or_a_refusal_does_not() {
    let mut machine = machine();
    for (seconds, n) in [(0, 1), (50, 2), (149, 3)] {
        assert_eq!(machine.at(seconds).ask(&format!("PUT /drafts/1/{n} {{}}")), "200 {}");
    }
    machine.at(248);
    let answers = ["PUT /drafts/1/3 {}", "PUT /drafts/1/4 {}", "GET /drafts/1"].map(|it| machine.ask(it));
    assert_eq!(answers, ["200 {}", "413 full", "200 [1,2,3]"]);
    assert_eq!(machine.at(249).ask("GET /drafts/1"), GONE);
}

#[test]
fn a_key_that_has_only_been_read_never_goes() {
    let mut machine = machine();
    assert_eq!(machine.ask("GET /drafts/1"), "200 []");
    assert_eq!(machine.at(1_000_000).ask("PUT /drafts/1/5 {}"), "200 {}");
}

#[test]
fn a_key_that_a_seal_has_brought_into_being_ages_from_then() {
    let mut machine = machine();
    assert_eq!(machine.at(500).ask_with_a_call("PUT /finish/1/0 {}"), r#"200 "released""#);
    assert_eq!([599, 600].map(|seconds| machine.at(seconds).ask("GET /drafts/1")), ["200 []", GONE]);
}

#[test]
fn a_held_key_stays_and_goes_when_it_is_released() {
    let mut machine = machine();
    machine.ask("PUT /drafts/1/5 {}");
    let finish = machine.at(99).until_the_call("PUT /finish/1/0 {}");
    assert_eq!(machine.at(150).ask("GET /drafts/1"), "200 [5]");
    assert_eq!(machine.world.next_expiry(), None);
    assert_eq!(machine.answer_the_call(finish), r#"200 "released""#);
    assert_eq!(machine.ask("GET /drafts/1"), GONE);
}

#[test]
fn an_erasure_waits_for_a_hold_and_then_takes_every_answer_but_its_own_and_only_states_that_expire() {
    let forget = r#"request forget(box: Int, id: Int) = PUT "/forget/{box}/{id}"
        forget |> once id at Desk[box] for 1 minute |> erase Desk[box] within 1 day ordered "a race" |> reply "erased""#;
    let mut machine =
        Machine::new(Context { settings: vec![Value::Int(100)].leak(), ..load(&[PROGRAM, forget].concat()) });
    for request in ["PUT /drafts/1/5 {}", "PUT /drafts/2/5 {}", "PUT /tokens/1 {}", "PUT /turns/1/1 {}"] {
        machine.ask(request);
    }
    let finish = machine.until_the_call("PUT /finish/1/1 {}");
    let forget = machine.start("PUT /forget/1/1 {}").unwrap();
    machine.settle();
    assert_eq!(["GET /drafts/1", "PUT /turns/1/1 {}"].map(|it| machine.ask(it)), ["200 [5]", "200 1"]);
    assert_eq!([machine.answer_the_call(finish), machine.answer(forget)], [r#"200 "sealed""#, r#"200 "erased""#]);
    for request in [
        "GET /drafts/1",
        "GET /records/1",
        "GET /turns/1",
        "PUT /turns/1/1 {}",
        "PUT /finish/1/1 {}",
        "PUT /forget/1/2 {}",
    ] {
        assert_eq!(machine.ask(request), GONE, "{request}");
    }
    let kept = ["GET /drafts/2", "GET /tokens/1", "PUT /forget/1/1 {}"].map(|it| machine.ask(it));
    assert_eq!(kept, ["200 [5]", "200 1", r#"200 "erased""#]);
    assert_eq!(machine.at(60).ask("PUT /forget/1/1 {}"), GONE);
}

#[test]
fn a_sealed_key_has_its_own_time_from_the_commit() {
    let mut machine = machine();
    machine.ask("PUT /drafts/1/5 {}");
    let finish = machine.until_the_call("PUT /finish/1/1 {}");
    assert_eq!(machine.at(1000).answer_the_call(finish), r#"200 "sealed""#);
    let requests = ["GET /drafts/1", "PUT /drafts/1/5 {}", "PUT /drafts/1/6 {}"];
    assert_eq!(requests.map(|it| machine.at(1299).ask(it)), ["200 1", "200 {}", "409 sealed"]);
    assert_eq!(requests.map(|it| machine.at(1300).ask(it)), [GONE; 3]);
    assert_eq!(machine.ask("PUT /finish/1/1 {}"), r#"200 "sealed""#, "the answer outlives the key");
}

#[test]
fn a_sealed_key_and_an_answer_stay_for_ever_unless_the_program_gives_them_a_time() {
    let mut machine = machine();
    machine.ask("PUT /records/1 {}");
    machine.at(1_000_000_000);
    assert_eq!(["GET /records/1", "PUT /records/1 {}"].map(|it| machine.ask(it)), ["200 7", r#"200 "sealed""#]);
}

#[test]
fn an_answer_ages_from_when_it_was_given_and_its_event_never_runs_again() {
    let mut machine = machine_with(1000);
    let finish = machine.until_the_call("PUT /finish/1/0 {}");
    let repeat = machine.at(10_000).start("PUT /finish/1/0 {}").unwrap();
    assert_eq!(machine.answer_the_call(finish), r#"200 "released""#);
    assert_eq!(machine.answer(repeat), r#"200 "released""#);
    assert_eq!(machine.at(13_599).ask("PUT /finish/1/0 {}"), r#"200 "released""#);
    let late = machine.at(13_600).start("PUT /finish/1/0 {}").unwrap();
    assert!(machine.step(late));
    assert_eq!(machine.answer(late), GONE, "it ends at the `once`");
}

#[test]
fn events_that_wait_on_a_key_are_told_when_it_goes() {
    let mut machine = machine();
    machine.ask(r#"PUT /tags/5 {"boxes":[1]}"#);
    let waiting = ["GET /two/1", r#"POST /gather/1 {"ns":[5,6]}"#].map(|it| machine.start(it).unwrap());
    assert_eq!(waiting.map(|event| machine.at(99).answer(event)), ["waiting"; 2]);
    assert_eq!(waiting.map(|event| machine.at(100).answer(event)), [GONE; 2]);
}

#[test]
fn a_read_that_is_under_way_when_its_key_goes_does_not_show_it_empty() {
    let mut machine = machine();
    machine.ask("PUT /drafts/1/5 {}");
    let read = machine.start("GET /drafts/1").unwrap();
    assert!(machine.step(read));
    machine.world.set_time(Duration::from_secs(100));
    assert!(machine.world.work_in_background(&mut InOrder));
    assert_eq!(machine.at(100).answer(read), GONE);
}

#[test]
fn an_event_that_may_have_stored_something_is_not_told_410() {
    let mut machine = machine();
    machine.ask(r#"PUT /tags/5 {"boxes":[2]}"#);
    machine.at(100);
    assert_eq!(machine.ask(r#"PUT /tags/6 {"boxes":[2]}"#), GONE);
    assert_eq!(machine.ask(r#"PUT /tags/6 {"boxes":[1,2,3]}"#), "500 partly_done");
    assert_eq!(machine.ask("PUT /both/2/4 {}"), "500 partly_done");
    assert_eq!(machine.ask(r#"POST /tags {"boxes":[1,3,4]}"#), "200 [[1,[6]],[3,[6]],[4,[0]]]");
    assert_eq!(machine.ask(r#"POST /tags {"boxes":[1,2,3]}"#), GONE);
}

#[test]
fn a_fold_renews_its_key_and_one_that_finds_it_gone_releases_the_holds() {
    let mut machine = machine();
    for request in ["PUT /tokens/1 {}", "PUT /tokens/2 {}", "PUT /turns/1/1 {}", "PUT /turns/2/1 {}"] {
        machine.ask(request);
    }
    assert_eq!(machine.at(99).ask("PUT /turns/2/2 {}"), "200 2");
    machine.at(100);
    let answers = ["PUT /turns/1/2 {}", "GET /turns/1", "GET /tokens/1", "GET /turns/2"].map(|it| machine.ask(it));
    assert_eq!(answers, [GONE, GONE, "200 1", "200 2"]);
}

#[test]
fn a_step_that_has_an_expired_arm_takes_it() {
    let mut machine = machine();
    machine.ask("PUT /tokens/1 {}");
    machine.ask(r#"PUT /tags/5 {"boxes":[1]}"#);
    let tell = machine.until_the_call("PUT /tell/1/1 {}");
    assert_eq!(machine.at(100).answer_the_call(tell), "409 told_but_gone");
    assert_eq!(machine.ask("GET /tokens/1"), "200 1");
}

#[test]
fn a_step_on_what_never_expires_cannot_have_that_outcome() {
    let mut machine = machine();
    for request in ["GET /tokens/1", "PUT /records/1 {}"] {
        let event = machine.start(request).unwrap();
        assert_eq!(machine.events[event].resume(Outcome::Expired), Resumed::Impossible, "{request}");
    }
}

#[test]
fn a_key_may_go_late_and_a_new_fact_can_save_it_until_then() {
    struct Late;
    impl Schedule for Late {
        fn pick(&mut self, _: usize) -> usize {
            0
        }

        fn allows(&mut self, anomaly: Anomaly) -> bool {
            anomaly == Anomaly::LateExpiry
        }
    }
    let mut machine = machine();
    machine.ask("PUT /drafts/1/5 {}");
    machine.world.set_time(Duration::from_secs(500));
    assert!(!machine.world.work_in_background(&mut Late));
    let add = machine.start("PUT /drafts/1/6 {}").unwrap();
    assert!(machine.step(add));
    assert_eq!([599, 600].map(|seconds| machine.at(seconds).ask("GET /drafts/1")), ["200 [5,6]", GONE]);
}

#[test]
fn a_repeat_whose_answer_has_expired_is_told_so_although_it_merges_before_its_once() {
    let mut machine = machine();
    assert_eq!(machine.ask("PUT /notes/1 {}"), "200 {}");
    assert_eq!(machine.at(10).ask("PUT /notes/1 {}"), GONE);
}
