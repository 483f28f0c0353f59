//! Which values can be read back from the key and the identity of an increment, or from an element of a set, and from where.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{Expr, ExprKind, Merge, Op, Program};

use crate::bytes::Scope;
use crate::effects::identity_of;
use crate::inlining::inlined;
use crate::meaning::{Meanings, node, text};

/// The digest of each place, with that of the computed value that is there.
type Places = BTreeSet<(u64, u64)>;

/// `let`s that each use the one before twice would otherwise take exponential time.
const MOST: usize = 1000;

#[derive(Clone, Default)]
pub struct Parts {
    in_identity: Places,
    /// The digest of each computed part of the key and identity of the `once` before it, with the places that have that part.
    of_once: Option<Vec<(u64, BTreeSet<u64>)>>,
    /// The places within each value that it stores, and within those from which a rule has derived it.
    within: BTreeMap<u64, Places>,
}

impl Parts {
    pub fn of(program: &Program, scope: &Scope, merge: &Merge, once: Option<&Op>, meanings: &mut Meanings) -> Parts {
        let parts = once.map(|once| once.expressions().into_iter().filter(|it| is_computed(it)));
        let of_once = parts.map(|parts| parts.map(|it| (meanings.expr(it), BTreeSet::new())).collect());
        Parts { of_once, ..Parts::default() }.derived(program, scope, merge, meanings)
    }

    /// The parts of what a `merge` makes of these. The `meanings` must have just digested it.
    pub fn derived(&self, program: &Program, scope: &Scope, merge: &Merge, meanings: &mut Meanings) -> Parts {
        let mut finder = Finder { program, scope, meanings, within: self.within.clone(), nodes_left: MOST };
        let in_identity = identity_of(program, merge).map_or(Places::new(), |it| finder.places(text("identity"), it));
        let mut found = in_identity.clone();
        for (key, index) in [&merge.key.value].into_iter().chain(becalm_ir::entry_keys(&merge.path)).zip(0..) {
            found.extend(finder.places(node("key", [index]), key));
        }
        let places = |&(part, _): &(u64, _)| (part, found.iter().filter(|it| it.1 == part).map(|it| it.0).collect());
        let of_once = self.of_once.as_ref().map(|parts| parts.iter().map(places).collect());
        Parts { in_identity, of_once, within: finder.within }
    }

    /// Whether no two workflows of its request make the same increment.
    pub fn has_all_of_its_once(&self) -> bool {
        self.of_once.as_ref().is_some_and(|parts| parts.iter().all(|(_, places)| !places.is_empty()))
    }

    /// Whether that holds too if one workflow makes this increment, and another the `other`.
    pub fn has_its_once_where(&self, other: &Parts) -> bool {
        let both = self.of_once.as_ref().zip(other.of_once.as_ref());
        both.is_some_and(|(own, others)| own.iter().zip(others).all(|(own, others)| !own.1.is_disjoint(&others.1)))
    }

    pub fn has_identity_of(&self, other: &Parts) -> bool {
        self.in_identity == other.in_identity
    }

    /// Whether a part of the `old` identity has moved to the place of another, which has moved too.
    pub fn is_reordered(&self, old: &Parts) -> bool {
        let (left, taken) = (&old.in_identity - &self.in_identity, &self.in_identity - &old.in_identity);
        let has_moved = |value: u64| left.iter().any(|it| it.1 == value) && taken.iter().any(|it| it.1 == value);
        left.iter().any(|was| has_moved(was.1) && taken.iter().any(|now| now.0 == was.0 && has_moved(now.1)))
    }
}

fn is_computed(expr: &Expr) -> bool {
    expr.variables().next().is_some()
}

struct Finder<'f, 'a, 'm> {
    program: &'f Program,
    scope: &'f Scope<'a>,
    meanings: &'f mut Meanings<'m>,
    within: BTreeMap<u64, Places>,
    nodes_left: usize,
}

impl Finder<'_, '_, '_> {
    /// The places of an expression that is stored at this one, and of its parts.
    fn places(&mut self, place: u64, expr: &Expr) -> Places {
        let whole = is_computed(expr).then(|| self.meanings.expr(expr));
        let digests = whole.into_iter().chain(self.take_apart(&inlined(self.program, self.scope, expr)));
        let (mut found, mut pending) = (Places::new(), Vec::from_iter(digests.map(|it| (place, it))));
        while let Some((outer, value)) = pending.pop().filter(|_| found.len() <= MOST) {
            let is_new = found.insert((outer, value));
            let parts = self.within.get(&value).filter(|_| is_new);
            pending.extend(parts.into_iter().flatten().map(|&(inner, part)| (node("part", [outer, inner]), part)));
        }
        found
    }

    /// Notes the places within a computed expression, and gives its digest.
    fn take_apart(&mut self, expr: &Expr) -> Option<u64> {
        self.nodes_left = self.nodes_left.checked_sub(1).filter(|_| is_computed(expr))?;
        let (digest, expr) = (self.meanings.expr(expr), self.scope.value(expr));
        let kind = match &expr.kind {
            ExprKind::Record(_) | ExprKind::List(_) => 0,
            ExprKind::Variant(index, _) => node("variant", [*index as u64]),
            ExprKind::Format(parts) if self.can_be_split(parts) => {
                node("format", parts.iter().map(|it| literal(it).map_or(0, text)))
            }
            _ => return Some(digest),
        };
        for (part, index) in expr.children().into_iter().zip(0..) {
            let place = self.take_apart(part).map(|part| (node("", [kind, index]), part));
            self.within.entry(digest).or_default().extend(place);
        }
        Some(digest)
    }

    /// Whether a text tells its parts. `"{a}{b}"` is "123" both for 1 and 23, and for 12 and 3. So all but one must be set off,
    /// towards that one, by a character that they cannot have.
    fn can_be_split(&self, parts: &[Expr]) -> bool {
        let is_set_off = |part: &Expr, byte: Option<u8>| {
            literal(part).is_some()
                || byte.is_some_and(|byte| self.scope.alphabet(self.program, part).iter().all(|it| !it.contains(&byte)))
        };
        let from_start =
            parts.windows(2).take_while(|it| is_set_off(&it[0], literal(&it[1]).and_then(|it| it.bytes().next())));
        let from_end = parts
            .windows(2)
            .rev()
            .take_while(|it| is_set_off(&it[1], literal(&it[0]).and_then(|it| it.bytes().last())));
        from_start.count() + from_end.count() + 1 >= parts.len()
    }
}

fn literal(part: &Expr) -> Option<&str> {
    if let ExprKind::Text(text) = &part.kind { Some(text) } else { None }
}
