//! A counter keeps the identities of its increments for ever, so none may come to be stored as another was.
//!
//! Where a state has several types of identity, each is stored with its place among them. An edit can change those places.

use becalm_ir::{Expr, ExprKind, Merge, Op, Program, StepId, TableId, Type};
use becalm_syntax::Diagnostic;

use crate::shapes::first_names;

/// The `by` of one merge.
struct Identity<'a> {
    table: TableId,
    step: StepId,
    written: &'a Expr,
    kind: Option<i64>,
    /// The kinds of value that its bytes have, in their order.
    layout: String,
    /// The first names of the ordinary fields of its records.
    fields: Vec<&'a str>,
    /// The first names of the variants of each of its enums.
    enums: Vec<Vec<&'a str>>,
}

/// The identities of `new` that would be stored as one of `old` was. Those that a version `between` the two stored in that
/// way are left out, since that version was judged.
pub fn reused(old: &Program, between: &[&Program], new: &Program) -> Vec<Diagnostic> {
    let (olds, mut news) = (identities(old), identities(new));
    let judged = Vec::from_iter(between.iter().copied().flat_map(identities));
    news.retain(|new| !judged.iter().any(|it| it.has_place_of(new)));
    let passes_for = |new: &Identity, old: &Identity| {
        if new.has_type_of(old) {
            return new.kind == old.kind && new.enums.iter().zip(&old.enums).any(|(new, old)| !new.starts_with(old));
        }
        // If each merge that had the old type now has the new one, they name the same things.
        let is_heir = |it: &Identity| news.iter().any(|now| now.step == it.step && now.has_type_of(new));
        let is_renamed =
            !news.iter().any(|it| it.has_type_of(old)) && olds.iter().filter(|it| it.has_type_of(old)).all(is_heir);
        let has_moved =
            |(index, name): (usize, &&str)| new.fields.contains(name) && new.fields.get(index) != Some(name);
        (!is_renamed || old.fields.iter().enumerate().any(has_moved)) && new.has_place_of(old)
    };
    let reused = news.iter().filter(|new| olds.iter().any(|old| old.table == new.table && passes_for(new, old)));
    let error = |new: &Identity| {
        Diagnostic::new("a new increment could be taken for a stored one", new.written.span, "this is stored as another identity was")
            .explain("Identities are stored without names: only with the places of their variants, and of their type among the state's.")
            .hint("keep each type of identity that this state had, add variants last, and give a new `by` one of those types; or count in a new state")
    };
    reused.map(error).collect()
}

/// The number of a merge's type of identity, if its state has several.
pub fn kind_of_identity(merge: &Merge) -> Option<i64> {
    numbered(merge.identity.as_ref()?).map(|(kind, _)| kind)
}

fn numbered(identity: &Expr) -> Option<(i64, &Expr)> {
    let ExprKind::Record(parts) = &identity.kind else { return None };
    // The compiler has written this record, so its parts have no places of their own.
    let ExprKind::Int(kind) = parts.first().filter(|it| it.span == identity.span)?.kind else { return None };
    Some((kind, parts.get(1)?))
}

fn identities(program: &Program) -> Vec<Identity<'_>> {
    let steps = program.requests.iter().flat_map(|request| request.flow.all_steps());
    let merges = steps.filter_map(|step| if let Op::Merge(merge) = &step.op { Some((step.id, merge)) } else { None });
    let all = merges.chain(program.rules.iter().map(|rule| (rule.id, &rule.merge))).filter_map(|(step, merge)| {
        let (stored, table) = (merge.identity.as_ref()?, program.states[merge.state].table);
        let (kind, written) = numbered(stored).map_or((None, stored), |(kind, written)| (Some(kind), written));
        let (layout, fields, enums) = Default::default();
        let mut identity = Identity { table, step, written, kind, layout, fields, enums };
        kind.iter().for_each(|_| identity.add(program, &Type::Int(None)));
        identity.add(program, &written.ty);
        Some(identity)
    });
    all.collect()
}

impl<'a> Identity<'a> {
    fn has_place_of(&self, other: &Identity) -> bool {
        self.table == other.table && self.kind.zip(other.kind).map_or(self.layout == other.layout, |it| it.0 == it.1)
    }

    fn has_type_of(&self, other: &Identity) -> bool {
        let [own, others] = [self, other].map(|it| &it.layout[usize::from(it.kind.is_some())..]);
        self.table == other.table && own == others && self.fields == other.fields
    }

    fn add(&mut self, program: &'a Program, ty: &'a Type) {
        let (letter, parts): (_, Vec<&Type>) = match ty {
            Type::Bool => ("b", Vec::new()),
            Type::Int(_) => ("i", Vec::new()),
            Type::Text(_) | Type::Secret => ("t", Vec::new()),
            Type::Option(item) => ("o", vec![item]),
            Type::List(item) | Type::Set(item) => ("l", vec![item]),
            Type::Map(key, value) => ("l", vec![key, value]),
            Type::Record(fields) => {
                let ordinary = fields.len() - program.marked_members(ty);
                self.fields.extend(&first_names(program, ty)[..ordinary]);
                ("", fields[..ordinary].iter().map(|(_, ty)| ty).collect())
            }
            // Its payloads are left out, since it may gain some.
            Type::Enum(_) => {
                self.enums.push(first_names(program, ty));
                ("e", Vec::new())
            }
        };
        self.layout += letter;
        parts.into_iter().for_each(|part| self.add(program, part));
    }
}
