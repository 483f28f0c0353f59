//! Flo's two properties, for every operator: eager execution and streaming progress.

mod support;

use std::sync::LazyLock;

use becalm_interpret::{Context, Next};
use becalm_ir::Op;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use support::{InOrder, Machine};

static PROGRAM: LazyLock<Context> = LazyLock::new(|| support::load(include_str!("operators.calm")));

/// A key and a number.
fn input() -> impl Strategy<Value = (i64, i64)> {
    (0..3i64, 0..5i64)
}

fn any_request() -> impl Strategy<Value = String> {
    (0..10, input(), 0..5).prop_map(|(kind, (key, n), id)| match kind {
        0 => format!("POST /grow/{key}/{n}"),
        1 => format!("GET /grown/{key}"),
        2 => format!("GET /threshold/{key}/{n}"),
        3 => format!("GET /manifest/{key}/{n}"),
        4 => format!("POST /enter/{key}/{n}"),
        5 => format!("GET /gate/{key}"),
        6 => format!("POST /shut/{key}/{n}"),
        7 => format!("GET /units/{key}"),
        8 => format!("POST /buy/{key}/{n}/{id}"),
        _ => format!("POST /append/{key}/{n}"),
    })
}

fn started(requests: &[String]) -> Machine {
    let mut machine = Machine::new(*PROGRAM);
    for request in requests {
        machine.start(request).unwrap();
    }
    machine
}

/// The step that an event is at, if it is not answered.
fn op(machine: &Machine, event: usize) -> Option<&Op> {
    machine.events[event].step().map(|step| &step.op)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 500, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// One batch for each key, in order, against single events that are repeated and interleaved with the rules.
    #[test]
    fn any_batching_order_and_duplication_ends_in_the_same_result(
        inputs in vec((input(), 1..3usize), 1..12),
        schedule in vec((any::<Index>(), any::<bool>()), 0..150),
    ) {
        let waits = (0..3).flat_map(|key| (0..5).map(move |n| (key, n)));
        let waits: Vec<_> =
            waits.flat_map(|(key, n)| ["threshold", "manifest"].map(|what| format!("GET /{what}/{key}/{n}"))).collect();

        let mut batched = started(&waits);
        for key in 0..3 {
            let numbers: Vec<_> = inputs.iter().filter(|((k, _), _)| *k == key).map(|((_, n), _)| n).collect();
            batched.ask(&format!(r#"POST /spread/{key} {{"numbers": {numbers:?}}}"#));
        }

        let singles = inputs.iter().flat_map(|((key, n), copies)| vec![format!("POST /grow/{key}/{n}"); *copies]);
        let mut scattered = started(&waits.iter().cloned().chain(singles).collect::<Vec<_>>());
        for (event, run_rules) in schedule {
            scattered.step(event.index(scattered.events.len()));
            if run_rules {
                scattered.world.work_in_background(&mut InOrder);
            }
        }
        scattered.settle();

        prop_assert!(batched.world.all_facts().eq(scattered.world.all_facts()));
        for wait in 0..waits.len() {
            prop_assert_eq!(batched.answer(wait), scattered.answer(wait));
        }
    }

    #[test]
    fn an_event_waits_only_for_bounded_input_and_ends_once_it_is_there(
        requests in vec(any_request(), 1..25),
        schedule in vec(any::<Index>(), 0..100),
    ) {
        let mut machine = started(&requests);
        let for_input = |op: &Op| matches!(op, Op::Read { until: Some(_), .. } | Op::Close { .. });
        for event in schedule.iter().map(|event| event.index(requests.len())) {
            if machine.step(event) {
                continue;
            }
            let holder = |other: usize| {
                requests[other].contains("shut") && matches!(op(&machine, other), Some(Op::Commit { .. } | Op::Release { .. }))
            };
            let for_a_seal = requests[event].contains("enter") && (0..requests.len()).any(holder);
            let excused = |op: &Op| for_input(op) || for_a_seal || matches!(op, Op::Once { .. });
            prop_assert!(op(&machine, event).is_none_or(excused), "{} waits", requests[event]);
        }

        // Holds and repeats need no more input in order to end.
        machine.settle();
        prop_assert!((0..requests.len()).filter_map(|event| op(&machine, event)).all(for_input));

        for key in 0..3 {
            machine.ask(&format!(r#"POST /spread/{key} {{"numbers": [0, 1, 2, 3, 4]}}"#));
        }
        prop_assert!(machine.events.iter().all(|event| matches!(event.next(), Next::Answer(_))));
    }
}
