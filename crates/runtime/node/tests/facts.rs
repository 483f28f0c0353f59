//! The lattice laws of `Facts`, judged by a plain map.

use std::collections::BTreeMap;

use becalm_node::Facts;
use proptest::collection::vec;
use proptest::prelude::*;

type Pairs = Vec<(Vec<u8>, Vec<u8>)>;

fn pairs() -> impl Strategy<Value = Pairs> {
    vec((vec(0..3u8, 0..3), vec(0..3u8, 0..2)), 0..8)
}

fn facts(pairs: &Pairs) -> Facts {
    Facts::of(pairs.iter().map(|(path, value)| (&path[..], &value[..])))
}

fn merged(mut a: Facts, b: &Facts) -> Facts {
    a.merge(b);
    a
}

proptest! {
    #[test]
    fn merge_keeps_the_greatest_value_of_each_path(a in pairs(), b in pairs()) {
        let mut expected = BTreeMap::<&[u8], &[u8]>::new();
        for (path, value) in a.iter().chain(&b) {
            let kept = expected.entry(path).or_default();
            *kept = (*kept).max(value);
        }
        prop_assert!(merged(facts(&a), &facts(&b)).iter().eq(expected));
    }

    #[test]
    fn merge_ignores_order_grouping_and_repetition(a in pairs(), b in pairs(), c in pairs()) {
        let (a, b, c) = (facts(&a), facts(&b), facts(&c));
        prop_assert_eq!(merged(a.clone(), &b), merged(b.clone(), &a));
        prop_assert_eq!(merged(merged(a.clone(), &b), &c), merged(a.clone(), &merged(b, &c)));
        prop_assert_eq!(merged(a.clone(), &a), a);
    }

    #[test]
    fn covering_is_merging_without_change(a in pairs(), b in pairs()) {
        let (a, b) = (facts(&a), facts(&b));
        prop_assert_eq!(a.covers(&b), merged(a.clone(), &b) == a);
    }
}
