//! Every lattice, however nested, as one thing: a set of facts, less those that another fact makes redundant.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{Expr, Lattice, Merge, PathPart, StateKind};

use crate::{Fault, Scope, Value};

/// The value of one key of a lattice state, or the increments to a bounded counter.
///
/// Merging ignores order, grouping and repetition, and `a.covers(b)` exactly when merging `b` leaves `a` as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Facts(BTreeSet<Fact>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fact {
    pub path: Vec<Place>,
    pub leaf: Leaf,
}

/// One step into a record or a map of lattices.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    Field(usize),
    Entry(Value),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Leaf {
    Element(Value),
    /// A fact of a `Max`: its value is at least this.
    AtLeast(Value),
    /// A fact of a `Min`: its value is at most this.
    AtMost(Value),
    Raised,
    Increment {
        identity: Value,
        amount: i64,
    },
}

impl Fact {
    fn implies(&self, other: &Fact) -> bool {
        self.path == other.path
            && match (&self.leaf, &other.leaf) {
                (Leaf::AtLeast(mine), Leaf::AtLeast(theirs)) => mine >= theirs,
                (Leaf::AtMost(mine), Leaf::AtMost(theirs)) => mine <= theirs,
                (mine, theirs) => mine == theirs,
            }
    }

    fn is_a_bound(&self) -> bool {
        matches!(self.leaf, Leaf::AtLeast(_) | Leaf::AtMost(_))
    }
}

impl Facts {
    pub const EMPTY: Facts = Facts(BTreeSet::new());

    /// Says whether the fact was news.
    pub fn insert(&mut self, fact: Fact) -> bool {
        if self.implies(&fact) {
            return false;
        }
        if fact.is_a_bound() {
            self.0.retain(|known| !fact.implies(known));
        }
        self.0.insert(fact)
    }

    /// Says whether any fact was news.
    pub fn merge(&mut self, other: &Facts) -> bool {
        other.iter().filter(|&fact| self.insert(fact.clone())).count() > 0
    }

    pub fn implies(&self, fact: &Fact) -> bool {
        self.0.contains(fact) || fact.is_a_bound() && self.iter().any(|known| known.implies(fact))
    }

    pub fn covers(&self, other: &Facts) -> bool {
        other.iter().all(|fact| self.implies(fact))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Fact> {
        self.0.iter()
    }

    /// Each fact by itself.
    pub(crate) fn singly(&self) -> impl Iterator<Item = Facts> {
        self.iter().map(|fact| Facts([fact.clone()].into()))
    }

    /// What a `limit` counts.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What a `read` gives.
    pub fn value(&self, lattice: &Lattice) -> Value {
        value_of(lattice, &self.iter().collect::<Vec<_>>(), 0)
    }
}

impl FromIterator<Fact> for Facts {
    fn from_iter<I: IntoIterator<Item = Fact>>(facts: I) -> Facts {
        let mut all = Facts::EMPTY;
        for fact in facts {
            all.insert(fact);
        }
        all
    }
}

/// The value of the facts whose paths, `depth` steps in, have all led to this lattice.
fn value_of(lattice: &Lattice, facts: &[&Fact], depth: usize) -> Value {
    let mut values = facts.iter().map(|fact| match &fact.leaf {
        Leaf::Element(value) | Leaf::AtLeast(value) | Leaf::AtMost(value) => value.clone(),
        Leaf::Raised => Value::Bool(true),
        Leaf::Increment { amount, .. } => Value::Int(*amount),
    });
    let under = |place: &Place, inner: &Lattice| {
        let facts: Vec<_> = facts.iter().copied().filter(|fact| fact.path[depth] == *place).collect();
        value_of(inner, &facts, depth + 1)
    };
    match lattice {
        Lattice::Set(_) => Value::Set(values.collect()),
        Lattice::Max(_) | Lattice::Min(_) => Value::option(values.next()),
        Lattice::Flag => Value::Bool(!facts.is_empty()),
        Lattice::Counter => Value::Int(values.fold(0, |sum, amount| sum.saturating_add(amount.int()))),
        Lattice::Record(fields) => {
            Value::Record(fields.iter().enumerate().map(|(i, (_, inner))| under(&Place::Field(i), inner)).collect())
        }
        Lattice::Map(_, inner) => {
            let entry = |place: &Place| match place {
                Place::Entry(key) => (key.clone(), under(place, inner)),
                Place::Field(_) => panic!("a map has no fields"),
            };
            let places: BTreeSet<_> = facts.iter().map(|fact| &fact.path[depth]).collect();
            Value::Map(places.into_iter().map(entry).collect())
        }
    }
}

/// Sorts facts by their keys.
pub(crate) fn by_key(facts: impl IntoIterator<Item = (Value, Fact)>) -> BTreeMap<Value, Facts> {
    let mut sorted = BTreeMap::<Value, Facts>::new();
    for (key, fact) in facts {
        sorted.entry(key).or_default().insert(fact);
    }
    sorted
}

impl Scope<'_> {
    /// The key and the fact that a merge states, once its clauses are bound. A flag that is not raised states none.
    pub(crate) fn fact(&mut self, merge: &Merge) -> Result<Option<(Value, Fact)>, Fault> {
        let key = self.send(&merge.key.value)?;
        let path = self.path(&merge.path, Self::send)?;
        let value = self.send(&merge.value)?;
        let identity = merge.identity.as_ref().map(|identity| self.send(identity)).transpose()?;
        let mut lattice = match &self.context.program.states[merge.state].kind {
            StateKind::Lattice { lattice, .. } => lattice,
            _ => &Lattice::Counter,
        };
        for place in &path {
            lattice = match (lattice, place) {
                (Lattice::Record(fields), Place::Field(index)) => &fields[*index].1,
                (Lattice::Map(_, inner), Place::Entry(_)) => inner,
                _ => panic!("{lattice:?} has no {place:?}"),
            };
        }
        let leaf = match lattice {
            Lattice::Set(_) => Leaf::Element(value),
            Lattice::Max(_) => Leaf::AtLeast(value),
            Lattice::Min(_) => Leaf::AtMost(value),
            Lattice::Flag if value.bool() => Leaf::Raised,
            Lattice::Flag => return Ok(None),
            Lattice::Counter if value.int() < 0 => return Err(Fault::NegativeAmount),
            Lattice::Counter => {
                Leaf::Increment { identity: identity.expect("`check` asks for an identity"), amount: value.int() }
            }
            Lattice::Map(..) | Lattice::Record(_) => panic!("a merge's path ends at a leaf"),
        };
        Ok(Some((key, Fact { path, leaf })))
    }

    pub(crate) fn path(
        &mut self,
        parts: &[PathPart],
        evaluate: fn(&mut Self, &Expr) -> Result<Value, Fault>,
    ) -> Result<Vec<Place>, Fault> {
        let place = |part: &PathPart| match part {
            PathPart::Field(index) => Ok(Place::Field(*index)),
            PathPart::Entry(key) => Ok(Place::Entry(evaluate(self, key)?)),
        };
        parts.iter().map(place).collect()
    }
}
