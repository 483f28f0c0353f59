//! What is not marked does not depend on order. Random unmarked programs get the same requests in several orders, with repeats
//! and with attempts that are cut short.
//!
//! To search further, set `ANY_ORDER_SEEDS`.

mod programs;
mod runtime_errors;
#[path = "../support/mod.rs"]
mod support;

use std::collections::{BTreeMap, BTreeSet};

use becalm_interpret::{Anomaly, Context, Schedule};
use fastrand::Rng;
use support::Machine;

const ORDERS: usize = 4;
/// Requests that merge what they have read may feed each other for ever. Their states are then not compared.
const MOST_ROUNDS: usize = 4;

struct AtRandom<'a>(&'a mut Rng);

impl Schedule for AtRandom<'_> {
    fn pick(&mut self, among: usize) -> usize {
        self.0.usize(..among)
    }

    fn allows(&mut self, anomaly: Anomaly) -> bool {
        anomaly == Anomaly::PartialView && self.0.usize(..4) == 0
    }
}

/// What a run has left once no repeat changes anything more.
#[derive(Debug, PartialEq)]
struct End {
    states: [String; 2],
    answers: Vec<String>,
}

#[test]
fn the_same_requests_in_any_order_leave_the_same_states_and_get_answers_that_agree() {
    let seeds = std::env::var("ANY_ORDER_SEEDS").map_or(1000, |seeds| seeds.parse().unwrap());
    let compared = (0..seeds).filter(|&seed| compare_orders(seed).is_some()).count() as u64;
    assert!(compared > seeds * 3 / 4, "only {compared} programs came to rest");
}

fn compare_orders(seed: u64) -> Option<()> {
    let rng = &mut Rng::with_seed(seed);
    let programs::Generated { text, gives_a_bound } = programs::generate(rng);
    let context = support::load(&text);
    let request = |index: usize| {
        let (key, n, ns) = (rng.usize(..4) / 3, rng.i64(-1..=2), Vec::from_iter((-1..=2).filter(|_| rng.bool())));
        format!(r#"POST /{}/{key} {{"n": {n}, "ns": {ns:?}}}"#, index % programs::REQUESTS)
    };
    let requests = Vec::from_iter((0..3 * programs::REQUESTS).map(request));
    let mut told = BTreeMap::new();
    let ends: Option<Vec<_>> = (0..ORDERS).map(|_| run(context, &requests, rng, &mut told)).collect();
    let ends = ends?;
    for end in &ends {
        assert_eq!(*end, ends[0], "seed {seed}: {requests:#?}\n{text}");
    }
    for (index, answer) in told.iter().flat_map(|(&index, answers)| answers.iter().map(move |it| (index, it))) {
        let last = &ends[0].answers[index];
        let [bound, total] = [answer, last].map(|it| it.strip_prefix("200 ").map(|it| it.parse::<i64>().unwrap()));
        let is_a_bound = gives_a_bound[index % programs::REQUESTS];
        let agrees = match bound.zip(total) {
            Some((bound, total)) if is_a_bound => bound <= total,
            // A request that only gives a lower bound may be unable to.
            _ => answer == last || is_a_bound && [answer, last].iter().any(|it| is_a_runtime_error(it)),
        };
        assert!(agrees, "seed {seed}: {} got {answer}, and {last} at last\n{text}", requests[index]);
    }
    Some(())
}

fn is_a_runtime_error(answer: &str) -> bool {
    ["422 out_of_range", "500 partly_done"].contains(&answer)
}

/// Adds to `told` each answer that an attempt has had. Gives `None` if the states do not come to rest.
fn run(
    context: Context<'static>,
    requests: &[String],
    rng: &mut Rng,
    told: &mut BTreeMap<usize, BTreeSet<String>>,
) -> Option<End> {
    let mut machine = Machine::new(context);
    let mut attempts = Vec::from_iter((0..2 * requests.len()).map(|attempt| attempt % requests.len()));
    rng.shuffle(&mut attempts);
    let mut open = Vec::new();
    for &index in &attempts {
        open.push(machine.start(&requests[index]).unwrap());
        for _ in 0..rng.usize(..16) {
            machine.world.work_in_background(&mut AtRandom(rng));
            let Some(&event) = rng.choice(&open) else { continue };
            machine.world.advance(event as u64, &mut machine.events[event], &mut AtRandom(rng));
            if rng.usize(..20) == 0 && machine.world.cut_short(event as u64) {
                open.retain(|&other| other != event);
            }
        }
    }
    let mut before = None;
    for _ in 0..MOST_ROUNDS {
        let latest = Vec::from_iter(requests.iter().map(|request| machine.start(request).unwrap()));
        attempts.extend(0..requests.len());
        open.extend(&latest);
        machine.settle_only(&open);
        let mut copy = machine.clone();
        let reads = ["GET /all/0", "GET /all/1"].map(|read| copy.start(read).unwrap());
        copy.settle_only(&reads);
        let states = reads.map(|read| copy.answer(read));
        // Such numbers are on their way to an overflow, and such sets to the end of the budget.
        if states.iter().any(|state| state.len() > 150) {
            return None;
        }
        if before.replace(states.clone()).as_ref() == Some(&states) {
            let answers = attempts.iter().enumerate().map(|(event, &index)| (index, told_as(&machine, event)));
            answers
                .filter(|it| it.1 != "waiting")
                .for_each(|(index, it)| _ = told.entry(index).or_default().insert(it));
            return Some(End { states, answers: latest.into_iter().map(|event| told_as(&machine, event)).collect() });
        }
    }
    None
}

/// Which of its two statuses a runtime error has depends on whether a merge before it had found anything to store.
fn told_as(machine: &Machine, event: usize) -> String {
    machine.answer(event).replace("500 partly_done", "422 out_of_range")
}
