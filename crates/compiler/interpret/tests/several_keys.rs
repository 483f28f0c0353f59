//! What steps on several keys mean. Each test tries every schedule, and so lists all that a race can come to.

mod support;

use std::collections::BTreeSet;

use becalm_interpret::{Anomaly, Next, Schedule};
use support::{Machine, load};

const PROGRAM: &str = include_str!("../../../tools/sim-tests/several_keys.calm");

#[test]
fn a_read_can_see_a_merge_in_some_keys_and_not_in_others() {
    let seen = Race::of(&["POST /put/7 [0,1]", "POST /see [0,1]"]).answers();
    let all = ["[[0,[7]],[1,[7]]]", "[[0,[7]],[1,[]]]", "[[0,[]],[1,[7]]]", "[[0,[]],[1,[]]]"];
    assert_eq!(seen, all.map(|it| format!("{{}} {it}")));
}

#[test]
fn a_merge_that_is_cut_short_stays_in_the_keys_that_it_reached() {
    let mut machine = Machine::new(load(PROGRAM));
    let put = machine.start(&request("POST /put/7 [0,1]")).unwrap();
    assert!(machine.step(put) && machine.world.cut_short(put as u64));
    machine.events.clear();
    assert_eq!(machine.ask(&request("POST /see [0,1]")), "200 [[0,[7]],[1,[]]]");
    machine.ask(&request("POST /put/7 [0,1]"));
    assert_eq!(machine.ask(&request("POST /see [0,1]")), "200 [[0,[7]],[1,[7]]]");

    let buy = machine.start(&request("POST /buy/1 [0,1]")).unwrap();
    assert!(machine.step(buy) && !machine.world.cut_short(buy as u64));
}

#[test]
fn facts_for_one_key_arrive_together_but_increments_do_not() {
    let facts = Race::of(&[r#"POST /fill/0 {"numbers":[1,2]}"#, "POST /see [0]"]);
    assert_eq!(facts.answers(), ["{} [[0,[1,2]]]", "{} [[0,[]]]"]);
    let increments = Race::of(&[r#"POST /supply/0 {"amounts":[1,2],"keys":[0]}"#, "POST /left [0]"]);
    assert_eq!(increments.answers(), [0, 1, 2, 3].map(|units| format!("{{}} [[0,{units}]]")));
}

#[test]
fn two_reads_of_one_key_can_each_see_a_merge_that_the_other_misses() {
    let race = Race::of(&["POST /put/1 [0]", "POST /put/2 [0]", "POST /see [0]", "POST /see [0]"]);
    assert!(race.answers().contains(&"{} {} [[0,[1]]] [[0,[2]]]".to_owned()));
}

#[test]
fn but_two_closes_never_go_on_with_different_elements_for_one_identity() {
    let program = r#"
        role File by file: Int, replicas 3
        state parts at File: Set<{ number: Int, version: Int }>
        request send(version: Int) = POST "/send/{version}"
        request finish() = POST "/finish"
        send |> merge { number: 0, version } into parts[0] |> reply {}
        finish
          |> close parts[0] by part => part.number expecting set([0]) as all ordered "a second version spoils it"
               else conflict => error 409 "conflict" ""
          |> reply [part.version for part in all]"#;
    let race = Race { program, ..Race::of(&["POST /send/1", "POST /send/2", "POST /finish", "POST /finish"]) };
    let all =
        ["[1] [1]", "[1] conflict", "[2] [2]", "[2] conflict", "conflict [1]", "conflict [2]", "conflict conflict"];
    assert_eq!(race.answers(), all.map(|it| format!("{{}} {{}} {it}")));
}

#[test]
fn keys_that_can_be_merged_are_and_sealed_wins_over_full() {
    let before = &["POST /shut/0/0 []", "POST /enter/1 [1]", "POST /enter/2 [1]"];
    let race = Race { before, after: &["GET /inside/2"], ..Race::of(&["POST /enter/3 [0,1,2]"]) };
    assert_eq!(race.answers(), [r#"sealed {"open":[3]}"#]);
    assert_eq!(Race { racing: &["POST /enter/3 [1,2]"], ..race }.answers(), [r#"full {"open":[3]}"#]);
}

#[test]
fn a_limit_can_be_overshot_and_never_stops_a_maximum_from_rising() {
    let before = &["POST /enter/1 [0]", "POST /enter/2 [0]", "POST /raise/1 [0]"];
    let race =
        Race { before, anomaly: Some(Anomaly::Overshoot), ..Race::of(&["POST /enter/3 [0]", "POST /raise/2 [0]"]) };
    assert_eq!(race.answers(), ["full {}", "{} {}"]);
}

const ONE_EACH: &[&str] = &[r#"POST /supply/0 {"amounts":[1],"keys":[0,1]}"#];
const BOTH_LEFT: &str = "[[0,1],[1,1]]";

fn among_one_each(racing: &'static [&'static str]) -> Race {
    Race { before: ONE_EACH, after: &["POST /left [0,1]"], ..Race::of(racing) }
}

#[test]
fn a_take_that_ends_short_can_make_another_busy_and_gives_everything_back() {
    let race = among_one_each(&["POST /buy/1 [0,8,9]", "POST /browse/2 [0]"]);
    assert_eq!(race.answers(), ["busy", "there"].map(|it| format!(r#"{{"short":[8,9]}} "{it}" {BOTH_LEFT}"#)));
}

#[test]
fn two_takes_can_both_be_busy_but_never_both_succeed() {
    let answers = among_one_each(&["POST /buy/1 [0,1]", "POST /buy/2 [0,1]"]).answers();
    assert!(answers.contains(&format!(r#""busy" "busy" {BOTH_LEFT}"#)));
    for answer in answers {
        let left = [BOTH_LEFT, "[[0,0],[1,0]]"][answer.matches("bought").count()];
        assert!(answer.ends_with(left), "{answer}");
    }
}

#[test]
fn short_can_name_keys_that_were_never_short_together() {
    // Key 0 is supplied before key 1 is sold out.
    let mut machine = Machine::new(load(PROGRAM));
    machine.ask(r#"POST /supply/0 {"amounts":[1],"keys":[1]}"#);
    let slow = machine.start(&request("POST /buy/1 [0,1]")).unwrap();
    assert!(machine.step(slow) && machine.step(slow));
    for other in [r#"POST /supply/0 {"amounts":[1],"keys":[0]}"#, "POST /buy/2 [1]"] {
        let other = machine.start(&request(other)).unwrap();
        while machine.step(other) || machine.world.work_in_background(&mut support::InOrder) {}
    }
    machine.settle();
    assert_eq!(machine.answer(slow), r#"200 {"short":[0,1]}"#);
}

#[test]
fn a_release_reaches_each_counter_separately_and_all_before_the_reply() {
    let race = among_one_each(&["POST /browse/1 [0,1]", "POST /left [0,1]"]);
    let all = ["[[0,0],[1,0]]", "[[0,0],[1,1]]", "[[0,1],[1,0]]", BOTH_LEFT];
    assert_eq!(race.answers(), all.map(|it| format!(r#""there" {it} {BOTH_LEFT}"#)));
    assert_eq!(Race { in_turn: true, ..race }.answers(), [format!(r#""there" {BOTH_LEFT} {BOTH_LEFT}"#)]);
}

#[test]
fn a_seal_is_settled_before_the_reply_though_the_units_committed_with_it_may_not_be() {
    let racing = &["POST /shut/0/1 [0]", "GET /inside/0", "POST /buy/1 [0]"];
    let race = Race { before: ONE_EACH, in_turn: true, ..Race::of(racing) };
    assert_eq!(race.answers(), [r#"[] {"sealed":[]} "busy""#, r#"[] {"sealed":[]} {"short":[0]}"#]);
}

#[test]
fn a_take_that_has_failed_can_still_reserve_until_its_reply() {
    let racing = &["POST /buy/1 [5]", r#"POST /supply/0 {"amounts":[1],"keys":[5]}"#, "POST /browse/2 [5]"];
    let race = Race { after: &["POST /left [5]"], ..Race::of(racing) };
    let made_another_busy = |race: Race| race.answers().contains(&r#"{"short":[5]} {} "busy" [[5,1]]"#.to_owned());
    let late = Race { anomaly: Some(Anomaly::LateReservation), ..race };
    assert_eq!([race, late, Race { in_turn: true, ..late }].map(made_another_busy), [false, true, false]);

    let racing = &["POST /buy/1 [5]", r#"POST /supply/0 {"amounts":[1],"keys":[5]}"#, "POST /left [5]"];
    for race in [race, late] {
        assert_eq!(Race { racing, in_turn: true, ..race }.answers(), [r#"{"short":[5]} {} [[5,1]] [[5,1]]"#]);
    }
}

#[test]
fn a_take_that_gives_up_gives_everything_back() {
    let race = Race { anomaly: Some(Anomaly::GiveUp), ..among_one_each(&["POST /buy/1 [0,1]"]) };
    assert_eq!(race.answers(), [r#""bought" [[0,0],[1,0]]"#.to_owned(), format!(r#""unavailable" {BOTH_LEFT}"#)]);
}

#[test]
fn what_a_rule_derives_arrives_fact_by_fact_and_may_come_from_part_of_a_key() {
    let program = r#"
        role Bin by k: Int, replicas 3
        state seen at Bin: Set<Int>
        state sizes at Bin: Max<Int>
        request fill(numbers: Set<Int>) = POST "/fill"
        request see(keys: Set<Int>) = POST "/see"
        fill |> merge n into seen[0] for n in numbers |> reply {}
        see |> read sizes[k] for k in keys as by_key ordered "each as it stands" |> reply by_key
        watch seen[k] as all |> each n in all |> merge count(all) into sizes[n]"#;
    let race = Race { program, in_turn: true, ..Race::of(&[r#"POST /fill {"numbers":[1,2]}"#, "POST /see [1,2]"]) };
    let all = ["[[1,2],[2,2]]", "[[1,2],[2,null]]", "[[1,null],[2,2]]", "[[1,null],[2,null]]"];
    assert_eq!(race.answers(), all.map(|it| format!("{{}} {it}")));
    let partial = Race { anomaly: Some(Anomaly::PartialView), ..race }.answers();
    assert!(partial.contains(&"{} [[1,1],[2,null]]".to_owned()));
}

/// A list at the end of a request stands for its `keys`.
fn request(short: &str) -> String {
    short.split_once(" [").map_or(short.to_owned(), |(head, keys)| format!(r#"{head} {{"keys":[{keys}}}"#))
}

#[derive(Clone, Copy)]
struct Race {
    program: &'static str,
    /// These and `after` are sent one at a time, with nothing else going on.
    before: &'static [&'static str],
    racing: &'static [&'static str],
    after: &'static [&'static str],
    /// Whether each racing request is sent only once the one before it is answered. It then races with the background.
    in_turn: bool,
    /// The one anomaly that this race allows. It may happen once.
    anomaly: Option<Anomaly>,
}

impl Race {
    fn of(racing: &'static [&'static str]) -> Race {
        Race { program: PROGRAM, before: &[], racing, after: &[], in_turn: false, anomaly: None }
    }

    /// Every distinct list of the answers to `racing` and `after`, without their statuses.
    fn answers(&self) -> Vec<String> {
        let mut machine = Machine::new(load(self.program));
        self.before.iter().for_each(|it| _ = machine.ask(&request(it)));
        machine.events.clear();
        self.racing.iter().for_each(|it| _ = machine.start(&request(it)).unwrap());
        let mut found = BTreeSet::new();
        self.explore(machine, self.anomaly, &mut found);
        found.into_iter().collect()
    }

    /// Tries every way in which the next turn can go. The turn after the last event's is the background's.
    fn explore(&self, mut machine: Machine, anomaly: Option<Anomaly>, found: &mut BTreeSet<String>) {
        let events = machine.events.len();
        let is_answered = |event: usize| {
            matches!(machine.events[event].next(), Next::Answer(_)) && !machine.world.is_giving_back(event as u64)
        };
        let mut is_over = true;
        for turn in (0..=events).filter(|&turn| !self.in_turn || turn == events || (0..turn).all(is_answered)) {
            let mut choices = Some(Vec::new());
            while let Some(made) = choices {
                let (mut next, mut script) = (machine.clone(), Script { made, at: 0, anomaly });
                let moved = match next.events.get_mut(turn) {
                    Some(event) => next.world.advance(turn as u64, event, &mut script),
                    None => next.world.work_in_background(&mut script),
                };
                if moved {
                    is_over = false;
                    self.explore(next, script.anomaly, found);
                }
                choices = script.next_choices();
            }
        }
        if is_over {
            self.after.iter().for_each(|it| _ = machine.ask(&request(it)));
            let answers = (0..machine.events.len()).map(|event| machine.answer(event)[4..].to_owned());
            found.insert(answers.collect::<Vec<_>>().join(" "));
        }
    }
}

/// Repeats the choices that it was given, and beyond them takes the first of each.
struct Script {
    /// Each choice, and how many there were to choose from.
    made: Vec<(usize, usize)>,
    at: usize,
    anomaly: Option<Anomaly>,
}

impl Script {
    /// Counts on, like an odometer.
    fn next_choices(mut self) -> Option<Vec<(usize, usize)>> {
        self.made.truncate(1 + self.made.iter().rposition(|(choice, among)| choice + 1 < *among)?);
        self.made.last_mut()?.0 += 1;
        Some(self.made)
    }
}

impl Schedule for Script {
    fn pick(&mut self, among: usize) -> usize {
        if self.at == self.made.len() {
            self.made.push((0, among));
        }
        self.at += 1;
        self.made[self.at - 1].0
    }

    fn allows(&mut self, anomaly: Anomaly) -> bool {
        self.anomaly == Some(anomaly) && self.pick(2) == 1 && self.anomaly.take().is_some()
    }
}
