//! Digests of what a merge stores, and of what rules derive from that.

use becalm_ir::{Expr, Merge, Rule, Type};

use super::{MOST_CALLS, Meanings, node, text, truth};
use crate::effects::is_into_set;
use crate::shapes::first_names;

/// The digest of what a merge stores, and those of its parts.
#[derive(Clone)]
pub struct Facts {
    pub digest: u64,
    clauses: Vec<u64>,
    /// How many variables its loops bind.
    depth: u64,
    /// The digest of each fact, which leaves out the clauses that decide whether it is made.
    pub fact: u64,
    key: u64,
    /// The keys of the entries on its path.
    entries: Vec<u64>,
    pub value: u64,
    /// The same, but 0 for a `Max`, a `Min` or a `Flag`, whose value decides only whether a rule makes an element or an increment.
    element: u64,
    /// Whether each rule that has led to them, if any, only copies a `Max`, a `Min` or a `Flag`.
    pub is_copy: bool,
}

impl Facts {
    /// The digest of their key and entries.
    pub fn place(&self) -> u64 {
        node("place", self.entries.iter().copied().chain([self.key]))
    }

    /// The digest of the loops and tests that decide which facts are made.
    pub fn choice(&self) -> u64 {
        node("", self.clauses.iter().copied().filter(|&it| it != node("if", [truth(true)])))
    }
}

impl Meanings<'_> {
    /// Digests the facts of a merge, under the digests of any `outer` clauses and under its own.
    pub(super) fn facts(&mut self, outer: &[u64], merge: &Merge) -> Facts {
        let Merge { value, state, key, path, identity, clauses } = merge;
        let (own, (key, entries, value, fact, depth)) = self.under(clauses, |this| {
            let place = [this.expr(&key.value), this.path(path)];
            // Digesting an expression again repeats its risks, which are told apart by their digests alone.
            let entries = Vec::from_iter(becalm_ir::entry_keys(path).map(|key| this.expr(key)));
            let mut stored = |part: &Expr| {
                let digest = this.expr(part);
                this.as_stored(digest, &part.ty)
            };
            let fact = [stored(value), node("", identity.iter().map(stored))];
            if identity.is_some() && this.known.range(fact[0]).0 < 0 {
                this.risk(node("amount", [fact[0]]), None, value.span);
            }
            (place[0], entries, fact[0], node("", place.into_iter().chain(fact)), this.depth)
        });
        let element = if identity.is_some() || is_into_set(self.program, merge) { value } else { 0 };
        let (clauses, state) = ([outer, &own].concat(), text(self.program.first_name_of_state(*state)));
        let digest = node("merge", [state, node("", clauses.iter().copied().chain([fact]))]);
        Facts { digest, clauses, depth, fact, key, entries, value, element, is_copy: true }
    }

    /// Digests what a rule derives from the elements that a merge gives to a set, which these fields lead to.
    pub fn derived(&mut self, rule: &Rule, from: &Facts, fields: &[usize]) -> Facts {
        let mut watched = node("only", from.entries.iter().copied().chain([from.element]));
        // What another rule, request or version has left would make this digest depend on their order.
        self.forget();
        let mut ty = &self.program.variables[rule.name].ty;
        (self.variables[rule.key], self.variables[rule.name], self.calls_left) = (from.key, watched, MOST_CALLS);
        for &index in fields {
            let Type::Record(parts) = ty else { break };
            (watched, ty) = (node("field", [watched, text(first_names(self.program, ty)[index])]), &parts[index].1);
        }
        let mut copying = Vec::new();
        for &key in &from.entries {
            copying.push(node("for", [watched]));
            let value = node("entry", [watched]);
            self.known.only_entries.insert(watched, (key, value));
            (watched, ty) = (value, if let Type::Map(_, item) = ty { item } else { ty });
        }
        self.known.only_elements.extend(matches!(ty, Type::Set(_)).then_some((watched, from.element)));
        self.depth = from.depth;
        let facts = self.facts(&from.clauses, &rule.merge);
        self.depth = from.depth + 1;
        copying.extend([node("if", [watched]), self.loop_over(watched)]);
        let is_copy = from.is_copy
            && [watched, truth(true), node("item", [watched, self.depth])].contains(&facts.value)
            && facts.clauses[from.clauses.len()..].iter().all(|it| copying.contains(it));
        self.depth = 0;
        Facts { is_copy, ..facts }
    }
}
