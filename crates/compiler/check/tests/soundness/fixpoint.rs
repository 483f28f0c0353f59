//! The test for recursive rules, judged by the reference interpreter: random cycles that pass it reach a fixpoint.

use std::cell::Cell;
use std::collections::BTreeMap;

use becalm_interpret::{Context, Fact, Facts, Leaf, Place, Value, derive};
use becalm_ir::Program;
use becalm_syntax::{Style, render};
use proptest::prelude::*;
use proptest::test_runner::{Config, RngAlgorithm, TestRng, TestRunner};

use crate::generate::{Generator, Ty, of};

/// The last rules give each key something to start from. A million is far more than the rounds that are allowed.
const PRELUDE: &str = r#"
type Pair = { a: Int, b: Int }
enum Choice { neither, left(Int), right(Set<Int>) }
role Box by key: Int, replicas 3
state all at Box: {
  begun: Flag, ints: Set<Int>, pairs: Set<Pair>, lists: Set<List<Int>>, nests: Set<Set<List<Int>>>,
  high: Max<Int>, low: Min<Int>, least: Min<Pair>, total: Counter,
}
watch all[key] as it |> merge 3 into all[key].ints
watch all[key] as it |> merge { a: 1, b: -1 } into all[key].pairs
watch all[key] as it |> merge [3] into all[key].lists
watch all[key] as it |> merge [[3]] into all[key].nests
watch all[key] as it |> merge 3 into all[key].high
watch all[key] as it |> merge 1_000_000 into all[key].low
watch all[key] as it |> merge { a: 1_000_000, b: 1 } into all[key].least
watch all[key] as it |> merge 1 into all[key].total by key
"#;

const MAX_ROUNDS: usize = 40;

/// Each field that a rule can loop over and merge into, with the type of its items.
fn fields() -> Vec<(&'static str, Ty)> {
    let list = of(Ty::List, &Ty::Int);
    let nest = of(Ty::Set, &list);
    let ints = ["ints", "high", "low", "low"].map(|name| (name, Ty::Int));
    ints.into_iter().chain([("pairs", Ty::Pair), ("least", Ty::Pair), ("lists", list), ("nests", nest)]).collect()
}

/// What can be made of an item `x`. Chance alone would seldom write the longer ones, which only just stay monotone.
fn leaves(ty: &Ty) -> Vec<(String, Ty)> {
    let more: &[_] = match ty {
        Ty::Int => &[("(if x >= 0 then x else 0)", Ty::Int), ("(let y = x - 1; if y >= 0 then y else 0)", Ty::Int)],
        Ty::Pair => &[("x.a", Ty::Int), ("x.b", Ty::Int)],
        Ty::List(_) => &[("[0 for y in [x, x] for z in y]", ty.clone())],
        _ => &[
            ("[0 for y in x]", of(Ty::List, &Ty::Int)),
            ("keys([z => 0 for part in [x, set([[0 for y in x]])] for z in part])", ty.clone()),
        ],
    };
    more.iter().map(|(text, ty)| ((*text).to_owned(), ty.clone())).chain([("x".to_owned(), ty.clone())]).collect()
}

/// The field that is looped over, how far from it the target is, and the choices that make the expressions.
type Recipe = (usize, usize, Vec<u8>);

/// A rule and the functions that it calls, whose names end in `number`.
fn rule(number: usize, (source, shift, choices): &Recipe) -> String {
    let fields = fields();
    let ((source, item), (target, ty)) = (&fields[*source], &fields[(source + shift) % fields.len()]);
    let whole = [("key", Ty::Int), ("it.total", Ty::Int), ("it.ints", of(Ty::Set, &Ty::Int))];
    let mut leaves = leaves(item);
    // The generator prefers whichever is last.
    let turn = choices.len() / 8 % leaves.len();
    leaves.rotate_left(turn);
    let scope = whole.map(|(name, ty)| (name.to_owned(), ty)).into_iter().chain(leaves).collect();
    let mut generator = Generator::new(choices, scope);
    let (value, int) = (generator.expr(ty, 2), generator.expr(&Ty::Int, 1));
    let merge = match choices.len() % 8 {
        0 => format!("1 into all[key].total by {{ key, value: {value} }}"),
        1 => format!("{value} into all[{int}].{target}"),
        2 | 3 if *ty == Ty::Int => format!("{int} + {value} into all[key].{target}"),
        _ => format!("{value} into all[key].{target}"),
    };
    let text = format!("{}watch all[key] as it |> each x in it.{source} |> merge {merge}\n", generator.functions);
    text.replace("fx", &format!("f{number}x"))
}

/// How many rounds of all the rules on all the keys bring something new, if that is not too many.
fn rounds(program: &Program) -> Option<usize> {
    let context = Context { program, settings: &[] };
    let begun = Facts::from_iter([Fact { path: vec![Place::Field(0)], leaf: Leaf::Raised }]);
    let mut keys = BTreeMap::from([(Value::Int(0), begun)]);
    for round in 0..MAX_ROUNDS {
        let before = keys.clone();
        for (key, facts) in &before {
            for (target, derived) in program.rules.iter().flat_map(|rule| derive(context, rule, key, facts).facts) {
                keys.entry(target).or_default().merge(&derived);
            }
        }
        if keys == before {
            return Some(round);
        }
        // A value that doubles would fill the memory long before the last round.
        if format!("{keys:?}").len() > 1 << 20 {
            break;
        }
    }
    None
}

fn accepted(rules: &str) -> Option<Program> {
    let source = format!("{rules}{PRELUDE}");
    let program = becalm_resolve::resolve(&source)
        .unwrap_or_else(|errors| panic!("{}", render(&errors, "random.calm", &source, Style::Plain)));
    becalm_check::check(&program).is_ok().then_some(program)
}

/// `PROPTEST_CASES` makes it run longer.
#[test]
fn cycles_that_are_accepted_reach_a_fixpoint() {
    let config = Config { cases: Config::default().cases.max(5_000), failure_persistence: None, ..Config::default() };
    let mut runner = TestRunner::new_with_rng(config, TestRng::deterministic_rng(RngAlgorithm::ChaCha));
    let shift = prop_oneof![Just(0), 0..fields().len()];
    let recipes = prop::collection::vec((0..fields().len(), shift, prop::collection::vec(any::<u8>(), 0..40)), 1..8);

    let went_round = Cell::new(0);
    let outcome = runner.run(&recipes, |recipes| {
        let rules = recipes.iter().enumerate().map(|(number, recipe)| rule(number, recipe));
        let rules: String = rules.filter(|rule| accepted(rule).is_some()).collect();
        let rounds = rounds(&accepted(&rules).expect("each rule was in a cycle already"));
        prop_assert!(rounds.is_some(), "these do not reach a fixpoint:\n{rules}");
        // The first round brings the prelude's facts, and the second what follows from those.
        went_round.set(went_round.get() + usize::from(rounds > Some(2)));
        Ok(())
    });
    outcome.unwrap_or_else(|failure| panic!("{failure}"));

    // A checker that rejected every cycle would pass too.
    println!("{} fed on their own output", went_round.get());
    assert!(went_round.get() >= 300);
}
