//! The growth analysis, judged by the reference interpreter.
//!
//! A random expression is evaluated as a lattice grows fact by fact. Every earlier result must stand to every later
//! one as the analysis said it would.

mod failures;
mod fixpoint;
mod generate;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use becalm_check::{Monotonicity, Shape};
use becalm_interpret::{Context, Scope, Value};
use becalm_ir::Op;
use becalm_syntax::{Style, render};
use generate::{Generator, Ty, of};
use proptest::prelude::*;
use proptest::test_runner::{Config, RngAlgorithm, TestRng, TestRunner};

const PRELUDE: &str = r#"
type Pair = { a: Int, b: Int }
enum Choice { neither, left(Int), right(Set<Int>) }
role Box by key: Int, replicas 3
state all at Box: {
  ints: Set<Int>, pairs: Set<Pair>, high: Max<Int>, low: Min<Int>, best: Max<Pair>, least: Min<Pair>,
  top: Max<Set<Int>>, flag: Flag, total: Counter, totals: Map<Int, Counter>, groups: Map<Int, Set<Int>>,
}
request go(n: Int) = POST "/go"
"#;

fn scope() -> Vec<(String, Ty)> {
    let ints = of(Ty::Set, &Ty::Int);
    let variables = [
        ("n", Ty::Int),
        ("it.ints", ints.clone()),
        ("it.pairs", of(Ty::Set, &Ty::Pair)),
        ("it.high", of(Ty::Option, &Ty::Int)),
        ("it.low", of(Ty::Option, &Ty::Int)),
        ("it.best", of(Ty::Option, &Ty::Pair)),
        ("it.least", of(Ty::Option, &Ty::Pair)),
        ("it.top", of(Ty::Option, &ints)),
        ("it.flag", Ty::Bool),
        ("it.total", Ty::Int),
        ("it.totals", of(Ty::Map, &Ty::Int)),
        ("it.groups", of(Ty::Map, &ints)),
    ];
    variables.map(|(name, ty)| (name.to_owned(), ty)).into()
}

/// Each fact is two numbers, and goes into those fields of `all` whose bit is set.
type Fact = (u16, i64, i64);

fn lattice(facts: &[Fact]) -> Value {
    let field = |bit: u16| facts.iter().filter(move |fact| fact.0 >> bit & 1 == 1).map(|&(_, a, b)| (a, b));
    let int = |(a, _): (i64, i64)| Value::Int(a);
    let pair = |(a, b)| Value::Record(vec![Value::Int(a), Value::Int(b)]);
    let both = |(a, b)| Value::Set([Value::Int(a), Value::Int(b)].into());
    let by_key = |bit, value: fn(BTreeSet<i64>) -> Value| {
        let under = |key| field(bit).filter(|(a, _)| *a == key).map(|(_, b)| b).collect();
        Value::Map(field(bit).map(|(key, _)| (Value::Int(key), value(under(key)))).collect())
    };
    Value::Record(vec![
        Value::Set(field(0).map(int).collect()),
        Value::Set(field(1).map(pair).collect()),
        Value::option(field(2).map(int).max()),
        Value::option(field(3).map(int).min()),
        Value::option(field(4).map(pair).max()),
        Value::option(field(5).map(pair).min()),
        Value::option(field(6).map(both).max()),
        Value::Bool(field(7).any(|(a, _)| a > 0)),
        Value::Int(field(8).map(|(a, _)| a.abs()).sum()),
        by_key(9, |amounts| Value::Int(amounts.into_iter().map(i64::abs).sum())),
        by_key(10, |items| Value::Set(items.into_iter().map(Value::Int).collect())),
    ])
}

/// The meaning of a shape, as its documentation gives it.
fn related(shape: &Shape, now: &Value, later: &Value) -> bool {
    match (shape, now, later) {
        (Shape::Least, ..) => is_least(now) && is_least(later),
        (Shape::Whole { non_negative: true, .. }, ..) if begins_negative(now) || begins_negative(later) => false,
        (Shape::Whole { monotonicity, .. }, ..) => match monotonicity {
            Monotonicity::Fixed => now == later,
            Monotonicity::Rises(_) => now <= later,
            Monotonicity::Tightens(_) | Monotonicity::Falls(_) => now >= later,
            Monotonicity::Unstable(_) => true,
        },
        (Shape::Parts(parts), Value::Variant(variant, now), Value::Variant(same, later)) => {
            // Only the first variant of `Choice` has no payload.
            variant == same && now.iter().zip(later).all(|(now, later)| related(&parts[variant - 1], now, later))
        }
        (Shape::Parts(parts), ..) => (0..parts.len()).all(|i| related(&parts[i], &now.fields()[i], &later.fields()[i])),
        (Shape::Items { members, item, .. }, ..) => {
            let (now, later) = (entries(now), entries(later));
            let partners = |i: usize, j: usize| now[i].0 == later[j].0 && related(item, now[i].1, later[j].1);
            match members {
                Monotonicity::Fixed => now.len() == later.len() && (0..now.len()).all(|i| partners(i, i)),
                Monotonicity::Rises(_) => each_has_a_partner(now.len(), later.len(), &partners),
                Monotonicity::Tightens(_) | Monotonicity::Falls(_) => {
                    each_has_a_partner(later.len(), now.len(), &|j, i| partners(i, j))
                }
                Monotonicity::Unstable(_) => true,
            }
        }
    }
}

fn begins_negative(value: &Value) -> bool {
    match value {
        Value::Record(fields) => fields.first().is_some_and(begins_negative),
        other => matches!(other, Value::Int(..0)),
    }
}

fn is_least(value: &Value) -> bool {
    match value {
        Value::Bool(bool) => !bool,
        Value::Int(int) => *int == 0,
        other => other.elements().is_empty(),
    }
}

/// Each item, with the key that its partner must share.
fn entries(value: &Value) -> Vec<(Option<&Value>, &Value)> {
    match value {
        Value::Map(map) => map.iter().map(|(key, value)| (Some(key), value)).collect(),
        Value::Set(set) => set.iter().map(|item| (Some(item), item)).collect(),
        other => other.elements().into_iter().map(|item| (None, item)).collect(),
    }
}

type Fits<'a> = &'a dyn Fn(usize, usize) -> bool;

/// Bipartite matching, by augmenting paths.
fn each_has_a_partner(left: usize, right: usize, fits: Fits) -> bool {
    fn place(i: usize, fits: Fits, taken_by: &mut [Option<usize>], seen: &mut BTreeSet<usize>) -> bool {
        (0..taken_by.len()).any(|j| {
            let free =
                fits(i, j) && seen.insert(j) && taken_by[j].is_none_or(|other| place(other, fits, taken_by, seen));
            taken_by[j] = if free { Some(i) } else { taken_by[j] };
            free
        })
    }
    let mut taken_by = vec![None; right];
    (0..left).all(|i| place(i, fits, &mut taken_by, &mut BTreeSet::new()))
}

/// Gives the verdict that was put to the test, if the value did change.
fn judge(choices: &[u8], histories: &[(i64, Vec<Fact>)]) -> Result<Option<&'static str>, TestCaseError> {
    let mut generator = Generator::new(choices, scope());
    let ty = generator.any_type();
    let expr = generator.expr(&ty, 3);
    let own = format!("{}go |> read all[n] as it |> let result: {ty} = {expr} |> reply {{}}", generator.functions);
    let source = format!("{own}\n{PRELUDE}");
    let fail = |errors: Vec<_>| TestCaseError::fail(render(&errors, "random.calm", &source, Style::Plain));
    let program = becalm_resolve::resolve(&source).map_err(fail)?;
    let checked = becalm_check::check(&program).map_err(fail)?;

    let request = &program.requests[0];
    let [Op::Read { name: it, .. }, Op::Let { name, value }] = [0, 1].map(|step| &request.flow.steps[step].op) else {
        unreachable!("the flow is a read and a let")
    };
    let (shape, mut changed) = (&checked.shapes[*name], false);
    for (n, facts) in histories {
        let evaluate = |known: usize| {
            let mut scope = Scope::new(Context { program: &program, settings: &[] });
            scope.bind(request.params[0], Value::Int(*n));
            scope.bind(*it, lattice(&facts[..known]));
            scope.eval(value).ok()
        };
        let results: Vec<_> = (0..=facts.len()).filter_map(evaluate).collect();
        for (index, now) in results.iter().enumerate() {
            for later in &results[index..] {
                prop_assert!(related(shape, now, later), "{own}\nis judged {shape:?}\nbut goes {now:?} -> {later:?}");
                changed |= now != later;
            }
        }
    }
    Ok(match shape.worst() {
        Monotonicity::Fixed => Some("fixed"),
        Monotonicity::Rises(_) | Monotonicity::Tightens(_) => changed.then_some("growing"),
        Monotonicity::Falls(_) => changed.then_some("shrinking"),
        Monotonicity::Unstable(_) => changed.then_some("unstable"),
    })
}

/// `PROPTEST_CASES` makes it run longer.
#[test]
fn values_change_only_as_their_shapes_say() {
    let cases = Config::default().cases.max(40_000);
    let config = Config { cases, failure_persistence: None, ..Config::default() };
    let mut runner = TestRunner::new_with_rng(config, TestRng::deterministic_rng(RngAlgorithm::ChaCha));
    let history = (-2..3i64, prop::collection::vec((any::<u16>(), -2..4i64, -2..4i64), 0..7));
    let inputs = (prop::collection::vec(any::<u8>(), 0..160), prop::collection::vec(history, 1..5));

    let verdicts = RefCell::new(BTreeMap::new());
    let outcome = runner.run(&inputs, |(choices, histories)| {
        *verdicts.borrow_mut().entry(judge(&choices, &histories)?).or_insert(0) += 1;
        Ok(())
    });
    outcome.unwrap_or_else(|failure| panic!("{failure}"));

    // An analysis that called everything unstable would be sound too.
    let verdicts = verdicts.into_inner();
    println!("{verdicts:?}");
    for verdict in ["fixed", "growing", "shrinking", "unstable"] {
        assert!(verdicts[&Some(verdict)] >= 200, "too few cases were {verdict}: {verdicts:?}");
    }
}
