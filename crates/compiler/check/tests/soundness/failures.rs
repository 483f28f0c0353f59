//! The test for runtime errors in rules, judged by the reference interpreter: a random rule that passes it derives no
//! less from more facts, even when those make its arithmetic fail.

use std::cell::Cell;

use becalm_interpret::{Context, Fact, Facts, Leaf, Place, Value, derive};
use becalm_syntax::{Style, render};
use proptest::prelude::*;
use proptest::test_runner::{Config, RngAlgorithm, TestRng, TestRunner};

use crate::generate::{Generator, Ty, of};

const PRELUDE: &str = r#"
type Pair = { a: Int, b: Int }
enum Choice { neither, left(Int), right(Set<Int>) }
role Box by key: Int, replicas 3
state all at Box: { ints: Set<Int>, high: Max<Int>, low: Min<Int>, total: Counter }
state out at Box: { high: Max<Int>, low: Min<Int>, up: Flag, ints: Set<Int> }
"#;

const NUMBERS: [i64; 9] = [0, 1, 2, -1, -2, i64::MAX, i64::MAX - 1, i64::MIN, i64::MIN + 1];
const STEPS: [&str; 5] = [
    "each x in it.ints",
    "each x in it.high",
    "each x in it.low",
    "each x in it.high |> filter x >= 0",
    "let x = it.total",
];
const TARGETS: [(&str, Ty); 4] = [("high", Ty::Int), ("low", Ty::Int), ("up", Ty::Bool), ("ints", Ty::Int)];

fn rule(step: usize, target: usize, choices: &[u8]) -> String {
    let (ints, option) = (of(Ty::Set, &Ty::Int), of(Ty::Option, &Ty::Int));
    let scope = [("key", Ty::Int), ("it.total", Ty::Int), ("it.ints", ints), ("it.high", option), ("x", Ty::Int)];
    let mut generator = Generator::new(choices, scope.map(|(name, ty)| (name.to_owned(), ty)).into());
    let (field, ty) = &TARGETS[target];
    let (unused, value) = (generator.expr(&Ty::Int, choices.len() % 3), generator.expr(ty, 2));
    let steps = format!("{} |> let unused = {unused} |> merge {value} into out[key].{field}", STEPS[step]);
    format!("{}watch all[key] as it |> {steps}\n", generator.functions)
}

fn fact(&(field, number): &(usize, i64)) -> Fact {
    let leaf = match field {
        0 => Leaf::Element(Value::Int(number)),
        1 => Leaf::AtLeast(Value::Int(number)),
        2 => Leaf::AtMost(Value::Int(number)),
        _ => Leaf::Increment { identity: Value::Int(number), amount: number.saturating_abs() },
    };
    Fact { path: vec![Place::Field(field)], leaf }
}

/// `PROPTEST_CASES` makes it run longer.
#[test]
fn rules_that_are_accepted_derive_no_less_from_more_facts() {
    let config = Config { cases: Config::default().cases.max(20_000), failure_persistence: None, ..Config::default() };
    let mut runner = TestRunner::new_with_rng(config, TestRng::deterministic_rng(RngAlgorithm::ChaCha));
    let number = || prop::sample::select(&NUMBERS[..]);
    let histories = prop::collection::vec((number(), prop::collection::vec((0..4usize, number()), 2..9)), 8);
    let inputs = (0..STEPS.len(), 0..TARGETS.len(), prop::collection::vec(any::<u8>(), 0..60), histories);

    let derived_more = Cell::new(0);
    let outcome = runner.run(&inputs, |(step, target, choices, histories)| {
        let rule = rule(step, target, &choices);
        let source = format!("{rule}{PRELUDE}");
        let program = becalm_resolve::resolve(&source)
            .unwrap_or_else(|errors| panic!("{}", render(&errors, "random.calm", &source, Style::Plain)));
        if becalm_check::check(&program).is_err() {
            return Ok(());
        }
        for (key, history) in &histories {
            let run = |known: usize| {
                let (context, facts) =
                    (Context { program: &program, settings: &[] }, history[..known].iter().map(fact));
                let derivation = derive(context, &program.rules[0], &Value::Int(*key), &Facts::from_iter(facts));
                derivation.facts.into_values().next().unwrap_or_default()
            };
            for pair in Vec::from_iter((1..=history.len()).map(run)).windows(2) {
                prop_assert!(pair[1].covers(&pair[0]), "{rule}goes from {:?} to {:?}", pair[0], pair[1]);
                derived_more.set(derived_more.get() + usize::from(!pair[0].is_empty() && pair[0] != pair[1]));
            }
        }
        Ok(())
    });
    outcome.unwrap_or_else(|failure| panic!("{failure}"));

    // A checker that rejected every rule on a value that moves would pass too.
    println!("{} times, a rule derived more", derived_more.get());
    assert!(derived_more.get() >= 1000);
}
