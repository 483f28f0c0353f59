//! What is known of the values that a request computes from the bytes which the old version accepts, and so which of its
//! operations can be runtime errors. Each value is named by [its digest](crate::meaning).

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{BinaryOp, Span};

use crate::meaning::{int, node};

/// The least and the greatest of some numbers.
pub type Range = (i128, i128);

pub const ANY: Range = (i64::MIN as i128, i64::MAX as i128);
/// No collection or text that fits in memory is longer.
pub const COUNT: Range = (0, 1 << 40);

#[derive(Default)]
pub struct Knowledge {
    /// Bounds on every number that is in a value.
    pub ranges: BTreeMap<u64, Range>,
    /// The literals. Two of one type are equal only if their digests are.
    pub constants: BTreeSet<u64>,
    /// The variant of each option and enum that always has the same one.
    pub variants: BTreeMap<u64, usize>,
    /// The parameters and their parts, which have no variant that the old version lacks.
    pub given: BTreeSet<u64>,
    /// Whether the parameter that is being digested is a claim or a webhook's, whose sender sends more than a program declares.
    pub is_from_a_third_party: bool,
    /// The one element of each set that has just one.
    pub only_elements: BTreeMap<u64, u64>,
    /// The key and the value of each map that has just one entry.
    pub only_entries: BTreeMap<u64, (u64, u64)>,
    /// For the digest of each step `if not x`, that of `if x`.
    pub negations: BTreeMap<u64, u64>,
    /// The lists, sets, maps and options that the client sent.
    pub lists: BTreeMap<u64, GivenList>,
}

#[derive(Clone, Copy)]
pub struct GivenList {
    /// What decides its length and its order. For a list or an option that is only where the request has it, whatever fields a
    /// version reads of its items.
    pub place: u64,
    /// Only a map has this.
    pub key: Option<u64>,
    pub item: u64,
}

/// An operation that may be a runtime error.
#[derive(Clone)]
pub struct Risk {
    /// This covers the operation, and the tests and loops of its step that lead to it.
    pub digest: u64,
    pub divisor: Option<u64>,
    pub span: Span,
}

impl Knowledge {
    pub fn range(&self, value: u64) -> Range {
        self.ranges.get(&value).copied().unwrap_or(ANY)
    }

    /// Notes that each number in `value` is one of those in `sources`.
    pub fn draws_on(&mut self, value: u64, sources: impl IntoIterator<Item = u64>) -> u64 {
        let ranges = sources.into_iter().map(|source| self.range(source));
        let hull = ranges.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)));
        self.ranges.extend(hull.map(|hull| (value, hull)));
        value
    }

    /// Gives the digest of `not value`.
    pub fn negation(&mut self, value: u64) -> u64 {
        let digest = node("not", [value]);
        self.negations.insert(node("if", [digest]), node("if", [value]));
        digest
    }

    /// The operand that an arithmetic operator gives back, because the other is always its 0 or its 1.
    pub fn unchanged_operand(&self, op: BinaryOp, left: u64, right: u64) -> Option<u64> {
        match (op, self.range(left), self.range(right)) {
            (BinaryOp::Add | BinaryOp::Subtract, _, (0, 0)) | (BinaryOp::Multiply | BinaryOp::Divide, _, (1, 1)) => {
                Some(left)
            }
            (BinaryOp::Add, (0, 0), _) | (BinaryOp::Multiply, (1, 1), _) => Some(right),
            _ => None,
        }
    }

    /// The outcome of a comparison, if it is always the same.
    pub fn compare(&self, op: BinaryOp, left: u64, right: u64, is_of_numbers: bool) -> Option<bool> {
        let is_less = |left, right| {
            let (a, b) = (self.range(left), self.range(right));
            (is_of_numbers && (a.1 < b.0 || a.0 >= b.1)).then_some(a.1 < b.0)
        };
        match op {
            BinaryOp::Equal if [is_less(left, right), is_less(right, left)].contains(&Some(true)) => Some(false),
            BinaryOp::Equal => [left, right].iter().all(|it| self.constants.contains(it)).then_some(left == right),
            BinaryOp::NotEqual => self.compare(BinaryOp::Equal, left, right, is_of_numbers).map(|it| !it),
            BinaryOp::Less => is_less(left, right),
            BinaryOp::Greater => is_less(right, left),
            BinaryOp::LessOrEqual => is_less(right, left).map(|it| !it),
            BinaryOp::GreaterOrEqual => is_less(left, right).map(|it| !it),
            _ => None,
        }
    }
}

/// Bounds on the exact result of an arithmetic operator, which may not fit in an `Int`.
pub fn arithmetic(op: BinaryOp, a: Range, b: Range) -> Option<Range> {
    let products = [a.0 * b.0, a.0 * b.1, a.1 * b.0, a.1 * b.1];
    Some(match op {
        BinaryOp::Add => (a.0 + b.0, a.1 + b.1),
        BinaryOp::Subtract => (a.0 - b.1, a.1 - b.0),
        BinaryOp::Multiply => (products.into_iter().min()?, products.into_iter().max()?),
        BinaryOp::Divide if b.0 > 0 => ((a.0 / b.0).min(a.0 / b.1), (a.1 / b.0).max(a.1 / b.1)),
        BinaryOp::Remainder if b.0 > 0 => (a.0.clamp(1 - b.1, 0), a.1.clamp(0, b.1 - 1)),
        BinaryOp::Divide | BinaryOp::Remainder if b.0 == 0 => (a.0.min(0), a.1.max(0)),
        BinaryOp::Divide | BinaryOp::Remainder => (a.0.min(-a.1), a.1.max(-a.0)),
        _ => return None,
    })
}

pub fn declared(range: Option<(i64, i64)>) -> Range {
    range.map_or(ANY, |(least, greatest)| (least.into(), greatest.into()))
}

/// Whether one of these tests shows that a number is not zero. Each is digested as an `if` step is, and has its outcome.
pub fn excludes_zero(number: u64, tests: &[(u64, bool)]) -> bool {
    let forms = [("Equal", 0, false), ("NotEqual", 0, true), ("Greater", 0, true), ("LessOrEqual", 0, false)];
    let mut forms = forms.into_iter().chain([("GreaterOrEqual", 1, true), ("Less", 1, false)]);
    forms.any(|(op, bound, outcome)| tests.contains(&(node("if", [node(op, [number, int(bound)])]), outcome)))
}
