//! Which values can be read back from the key and the identity of an increment, and from where.

use std::collections::BTreeSet;

use becalm_ir::{Expr, ExprKind, Merge, Op, Program};

use crate::bytes::Scope;
use crate::inlining::inlined;
use crate::meaning::{Meanings, node, text};

/// The digest of each place, with that of the computed value that is there.
type Places = BTreeSet<(u64, u64)>;

#[derive(Clone)]
pub struct Parts {
    in_identity: Places,
    /// For each computed part of the key and identity of the `once` before it, the places that have that part.
    of_once: Option<Vec<BTreeSet<u64>>>,
}

impl Parts {
    pub fn of(
        program: &Program,
        scope: &Scope,
        merge: &Merge,
        once: Option<&Op>,
        meanings: &mut Meanings,
    ) -> Option<Parts> {
        let mut finder = Finder { program, scope, meanings, found: Places::new() };
        finder.add_inlined(text("identity"), merge.identity.as_ref()?);
        let in_identity = finder.found.clone();
        for (key, index) in [&merge.key.value].into_iter().chain(becalm_ir::entry_keys(&merge.path)).zip(0..) {
            finder.add_inlined(node("key", [index]), key);
        }
        let Finder { meanings, found, .. } = finder;
        let places = |part: &Expr| {
            let digest = meanings.expr(part);
            found.iter().filter(|it| it.1 == digest).map(|it| it.0).collect()
        };
        let of_once =
            once.map(|once| once.expressions().into_iter().filter(|it| is_computed(it)).map(places).collect());
        Some(Parts { in_identity, of_once })
    }

    /// Whether no two workflows of its request make the same increment.
    pub fn has_all_of_its_once(&self) -> bool {
        self.of_once.as_ref().is_some_and(|parts| parts.iter().all(|places| !places.is_empty()))
    }

    /// Whether that holds too if one workflow makes this increment, and another the `other`.
    pub fn has_its_once_where(&self, other: &Parts) -> bool {
        let both = self.of_once.as_ref().zip(other.of_once.as_ref());
        both.is_some_and(|(own, others)| own.iter().zip(others).all(|(own, others)| !own.is_disjoint(others)))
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
    found: Places,
}

impl Finder<'_, '_, '_> {
    /// `let`s that each use the one before twice would otherwise take exponential time.
    const MOST: usize = 1000;

    fn add_inlined(&mut self, place: u64, expr: &Expr) {
        self.found.extend(is_computed(expr).then(|| (place, self.meanings.expr(expr))));
        self.add(place, &inlined(self.program, self.scope, expr));
    }

    fn add(&mut self, place: u64, expr: &Expr) {
        if !is_computed(expr) || self.found.len() > Self::MOST {
            return;
        }
        self.found.insert((place, self.meanings.expr(expr)));
        let expr = self.scope.value(expr);
        let outer = match &expr.kind {
            ExprKind::Record(_) | ExprKind::List(_) => place,
            ExprKind::Variant(index, _) => node("variant", [place, *index as u64]),
            ExprKind::Format(parts) if self.can_be_split(parts) => {
                let shape = parts.iter().map(|it| literal(it).map_or(0, text));
                node("format", [place].into_iter().chain(shape))
            }
            _ => return,
        };
        for (part, index) in expr.children().into_iter().zip(0..) {
            self.add(node("part", [outer, index]), part);
        }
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
