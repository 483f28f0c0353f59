//! The merge laws, on a lattice that nests every kind of lattice.

use becalm_interpret::{Fact, Facts, Leaf, Place, Value};
use becalm_ir::{Lattice, Type};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const INT: Type = Type::Int(None);

/// `Map<Int, { set: Set<Int>, max: Max<Int>, min: Min<Int>, flag: Flag, counter: Counter }>`.
fn lattice() -> Lattice {
    let leaves = [Lattice::Set(INT), Lattice::Max(INT), Lattice::Min(INT), Lattice::Flag, Lattice::Counter];
    Lattice::Map(INT, Box::new(Lattice::Record(leaves.map(|leaf| (String::new(), leaf)).into())))
}

fn fact(key: i64, field: usize, int: i64, identity: i64) -> Fact {
    let leaf = match field {
        0 => Leaf::Element(Value::Int(int)),
        1 => Leaf::AtLeast(Value::Int(int)),
        2 => Leaf::AtMost(Value::Int(int)),
        3 => Leaf::Raised,
        _ => Leaf::Increment { identity: Value::Int(identity), amount: int },
    };
    Fact { path: vec![Place::Entry(Value::Int(key)), Place::Field(field)], leaf }
}

fn facts() -> impl Strategy<Value = Facts> {
    let one = (0..2i64, 0..5usize, 0..4i64, 0..2i64).prop_map(|(key, field, int, id)| fact(key, field, int, id));
    prop::collection::vec(one, 0..8).prop_map(Facts::from_iter)
}

fn join(a: &Facts, b: &Facts) -> Facts {
    let mut joined = a.clone();
    joined.merge(b);
    joined
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn merging_ignores_order_grouping_and_repetition(a in facts(), b in facts(), c in facts()) {
        prop_assert_eq!(join(&a, &b), join(&b, &a));
        prop_assert_eq!(join(&join(&a, &b), &c), join(&a, &join(&b, &c)));
        prop_assert_eq!(&join(&a, &a), &a);
        prop_assert_eq!(&join(&a, &Facts::EMPTY), &a);
    }

    #[test]
    fn covering_is_the_order_that_merging_induces(a in facts(), b in facts()) {
        prop_assert!(join(&a, &b).covers(&a));
        prop_assert_eq!(a.covers(&b), join(&a, &b) == a);
        prop_assert_eq!(a.covers(&b), !a.clone().merge(&b));
    }

    #[test]
    fn what_a_read_gives_only_grows(a in facts(), b in facts()) {
        let (before, after) = (a.value(&lattice()), join(&a, &b).value(&lattice()));
        for (key, before) in before.map() {
            let (before, after) = (before.fields(), after.map()[key].fields());
            prop_assert!(before[0].elements().iter().all(|element| after[0].elements().contains(element)));
            prop_assert!([1, 3, 4].iter().all(|&field| before[field] <= after[field]));
            prop_assert!(before[2] == Value::NONE || (Value::NONE < after[2] && after[2] <= before[2]));
        }
    }
}

#[test]
fn a_counter_adds_distinct_increments_and_stops_at_the_largest_int() {
    let total = |increments: &[(i64, i64)]| {
        let facts: Facts = increments.iter().map(|&(identity, amount)| fact(0, 4, amount, identity)).collect();
        facts.value(&lattice()).map()[&Value::Int(0)].fields()[4].int()
    };
    assert_eq!(total(&[(1, 5), (1, 5), (2, 5), (1, 7)]), 17);
    assert_eq!(total(&[(1, i64::MAX), (2, 5)]), i64::MAX);
}
