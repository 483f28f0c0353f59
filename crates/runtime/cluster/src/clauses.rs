//! The clauses of a program: all that its stored data depends on. They only grow from one version to the next, so a version
//! may use any data whose clauses it covers, however many edits lie between them.

use std::collections::BTreeMap;

use becalm_node::Bound;
use serde::{Deserialize, Serialize};

/// A few changes are enough to find an edit by.
const MOST_NAMED: usize = 5;

/// Each clause's value, by its subject and then its aspect. Data folders keep this as JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clauses(BTreeMap<String, BTreeMap<String, Value>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Value {
    Same(u64),
    AtLeast(u64),
    WhileUsed(u64),
    Retired,
}

impl Clauses {
    pub fn insert(&mut self, subject: &str, aspect: &str, bound: Bound, value: u64) {
        let value = match bound {
            Bound::Same => Value::Same(value),
            Bound::AtLeast => Value::AtLeast(value),
            Bound::WhileUsed => Value::WhileUsed(value),
            Bound::Retired => Value::Retired,
        };
        self.0.entry(subject.into()).or_default().insert(aspect.into(), value);
    }

    /// Adds the digest of the value of a setting that a rule reads. No compiler knows that.
    pub fn insert_value_of(&mut self, setting: &str, digest: u64) {
        self.insert(&format!("setting `{setting}`"), VALUE, Bound::WhileUsed, digest);
    }

    pub fn without_values(mut self) -> Clauses {
        self.0.values_mut().for_each(|aspects| _ = aspects.remove(VALUE));
        self
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn covers(&self, stored: &Clauses) -> bool {
        self.objections(stored).next().is_none()
    }

    /// Names what these clauses fail to cover.
    pub fn differences(&self, stored: &Clauses) -> String {
        let mut changes = Vec::from_iter(self.objections(stored));
        changes.dedup();
        if changes.len() > MOST_NAMED {
            let more = changes.drain(MOST_NAMED..).count();
            changes.push(format!("and {more} more"));
        }
        changes.join("; ")
    }

    fn objections(&self, stored: &Clauses) -> impl Iterator<Item = String> {
        let is_retired = |subject| self.0.get(subject).is_some_and(|own| own.values().any(|it| *it == Value::Retired));
        let in_use = stored.0.iter().filter(move |(subject, _)| !is_retired(*subject));
        in_use.flat_map(|(subject, aspects)| {
            let own = self.0.get(subject);
            aspects.iter().filter_map(move |(aspect, was)| match (was, own.map(|own| own.get(aspect))) {
                (Value::AtLeast(least), Some(Some(Value::AtLeast(now)))) if now >= least => None,
                (_, Some(Some(now))) => (now != was).then(|| format!("{subject} has changed {aspect}")),
                (Value::Retired, _) => Some(format!("{subject} is no longer retired")),
                (_, Some(None)) => Some(format!("{subject} has lost {aspect}")),
                (Value::WhileUsed(_), None) => None,
                (_, None) => Some(format!("{subject} is missing")),
            })
        })
    }
}

const VALUE: &str = "its value, which a rule reads";

#[cfg(test)]
mod tests {
    use super::*;

    fn of(all: &[(&str, &str, Bound, u64)]) -> Clauses {
        let mut clauses = Clauses::default();
        all.iter().for_each(|&(subject, aspect, bound, value)| clauses.insert(subject, aspect, bound, value));
        clauses
    }

    #[test]
    fn each_version_in_a_line_of_edits_covers_those_before_it_and_none_after_it() {
        let (kind, other) = (("a", "kind", Bound::Same, 1), ("b", "kind", Bound::Same, 1));
        let line = [
            of(&[kind, ("a", "limit", Bound::AtLeast, 5)]),
            of(&[kind, ("a", "limit", Bound::AtLeast, 9)]),
            of(&[kind, ("a", "limit", Bound::AtLeast, 9), other]),
            of(&[("a", "retirement", Bound::Retired, 0), other]),
        ];
        for (new, old) in (0..line.len()).flat_map(|new| (0..4).map(move |old| (new, old))) {
            assert_eq!(line[new].covers(&line[old]), new >= old, "{new} after {old}");
        }
    }

    #[test]
    fn a_setting_keeps_its_value_for_as_long_as_a_rule_reads_it() {
        let with = |value| of(&[("setting `quorum`", VALUE, Bound::WhileUsed, value)]);
        assert_eq!(with(2).differences(&with(1)), "setting `quorum` has changed its value, which a rule reads");
        assert!(of(&[]).covers(&with(1)));
    }
}
