//! A counter keeps the identities of its increments for ever, as bytes that have no types and no names. So two identities must
//! have the same bytes just when they name the same thing, whichever versions have stored them. No consent waives that.
//!
//! Where a state has several types of identity, each is stored with its place among them. An edit can change those places.

use becalm_ir::{Expr, ExprKind, Merge, Op, Program, Request, Span, StepId, Type};
use becalm_syntax::Diagnostic;

use crate::bytes::{Bytes, Scope};
use crate::effects::{identity_of, target_of};
use crate::forms::{Forms, form, names_in};
use crate::inheritance::{Owner, can_meet, is_taken_over};
use crate::inlining::inlined;
use crate::requests::same_route;
use crate::shapes::first_names;
use crate::{once_on, walk};

/// The `by` of one merge, or the element that it gives to a set.
pub struct Identity<'a> {
    program: &'a Program,
    target: u64,
    pub step: StepId,
    /// The first name of its request. A rule has none.
    request: Option<&'a str>,
    declared: Option<&'a Request>,
    /// The `once` that it follows.
    once: Option<StepId>,
    written: &'a Expr,
    inlined: Expr,
    /// The [`form`] of its merge's value.
    amount: u64,
    kind: Option<i64>,
    /// Whether anything sets it off from the other identities of its type, as the start of `"refund/{id}"` does.
    pub has_constants: bool,
    /// The bytes of what is written, and the same after the number of its type.
    plain: Bytes,
    stored: Bytes,
}

/// An error for each identity of `new` that would be stored as another of `old` was, or apart from the same one. Those that a
/// version `between` the two stored in that way are left out, since that version was judged.
pub fn misplaced(old: &Program, between: &[&Program], new: &Program) -> Vec<Diagnostic> {
    let (olds, news) = (identities(old), identities(new));
    let later = Vec::from_iter(between.iter().copied().flat_map(identities));
    let error = |new: &Identity| {
        let judged = Vec::from_iter(olds.iter().chain(&later).filter(|it| it.is_stored_like(new)));
        let mut others = olds.iter().filter(|old| old.target == new.target && !old.is_stored_like(new));
        let is_taken_for = |old: &Identity| {
            old.stored.overlaps(&new.stored)
                && !is_renamed(old, new, &olds, &news)
                && !judged.iter().any(|it| !old.is_stored_like(it) && old.stored.overlaps(&it.stored))
        };
        let is_inherited = |old: &Identity| {
            let is_of_one_request = old.has_request_of(new);
            let are_apart = !is_of_one_request || old.once.zip(new.once).is_some_and(|(was, now)| was != now);
            are_apart && can_meet(old, new) && {
                let has_owner = |it: &Identity, own: &Identity| {
                    it.target == own.target && it.has_request_of(own) && (!is_of_one_request || it.once == own.once)
                };
                let [giver, taker] = [old, new].map(|own| Owner {
                    before: olds.iter().filter(|it| has_owner(it, own)).collect(),
                    after: news.iter().filter(|it| has_owner(it, own)).collect(),
                });
                is_taken_over((&giver, old), (&taker, new))
                    && !later.iter().any(|it| has_owner(it, new) && it.can_equal(old))
            }
        };
        if others.clone().any(is_taken_for) {
            let has_another_number =
                |it: &Identity| it.step == new.step && it.kind != new.kind && it.has_type_of(new, true);
            return Some(if olds.iter().any(has_another_number) { renumbered(new) } else { taken_for_another(new) });
        }
        if olds.iter().any(is_inherited) {
            return Some(inherited(new.written.span));
        }
        let is_parted_from = |old: &Identity| {
            let is_heir_and_peer = |it: &Identity| it.step == old.step && it.can_equal(new);
            (old.request != new.request || old.request.is_none() && old.step != new.step)
                && (old.has_type_of(new, true) && old.plain.overlaps(&new.plain) || news.iter().any(is_heir_and_peer))
                && !is_renamed(old, new, &olds, &news)
        };
        (judged.is_empty() && others.any(is_parted_from)).then(|| parted(new))
    };
    let is_kept =
        |new: &Identity| olds.iter().any(|it| it.step == new.step && it.is_stored_like(new) && it.stored == new.stored);
    news.iter().filter(|it| !is_kept(it)).filter_map(error).collect()
}

/// Whether each merge that had the old type now has the new one, whose fields only have other names.
fn is_renamed(old: &Identity, new: &Identity, olds: &[Identity], news: &[Identity]) -> bool {
    let is_heir = |it: &Identity| news.iter().any(|now| now.step == it.step && now.is_stored_like(new));
    old.kind == new.kind
        && old.has_type_of(new, false)
        && !news.iter().any(|it| it.target == old.target && it.has_type_of(old, true))
        && olds.iter().filter(|it| it.is_stored_like(old)).all(is_heir)
}

pub const TAKEN: &str = "a new increment could be taken for a stored one";

pub fn inherited(span: Span) -> Diagnostic {
    Diagnostic::new(TAKEN, span, "this has the constants that another merge had")
        .explain("What that merge has stored stays, so an increment with the same identity and amount would pass for its repeat.")
        .hint("keep each constant where it was, and give a new merge one that the state has never had; change the arms' tests in an edit of their own; or count in a new state")
}

fn renumbered(new: &Identity) -> Diagnostic {
    Diagnostic::new(TAKEN, new.written.span, "the type of this identity gets another number")
        .explain("A state with several types of identity stores each after the number of its type. This edit adds or removes a type, as retiring a request can, and then some values have the bytes of stored ones: a text that begins with a tab passes for the number 1.")
        .hint("give a new `by` a type that the state has, and keep a merge of each type that it had, if only as `merge … if false`; or count in a new state")
}

fn taken_for_another(new: &Identity) -> Diagnostic {
    Diagnostic::new(TAKEN, new.written.span, "this can have the bytes of another identity")
        .explain("Identities are stored without names or types: only with the places of their variants, and of their type among the state's.")
        .hint("keep each type of identity that this state had, add variants last, and give a new `by` one of those types; or count in a new state")
}

pub const PARTED: &str = "an increment that another request or a rule has stored could be counted twice";

fn parted(new: &Identity) -> Diagnostic {
    Diagnostic::new(PARTED, new.written.span, "this would be stored in another way")
        .explain("Both can make the same increment. Its bytes follow from its type, and from the place of that type among the state's.")
        .hint("give each `by` of this state a type that it had, as in `by \"refund/{id}\"` for a text, and keep one of each; or count in a new state")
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
    of_merges(program, |merge| merge.identity.is_some())
}

pub fn identities_and_elements(program: &Program) -> Vec<Identity<'_>> {
    of_merges(program, |_| true)
}

fn of_merges(program: &Program, is_wanted: fn(&Merge) -> bool) -> Vec<Identity<'_>> {
    let mut all = Vec::new();
    for request in &program.requests {
        let scope = Scope::of(request);
        walk(&request.flow, &mut |step, way| {
            if let Op::Merge(merge) = &step.op
                && is_wanted(merge)
            {
                let (own, once) = (Identity::of(program, Some(request), &scope, step.id, merge), once_on(way));
                all.extend(own.map(|it| Identity { once: once.map(|it| it.id), ..it }));
            }
        });
    }
    let rules = program.rules.iter().filter(|it| is_wanted(&it.merge));
    all.extend(rules.filter_map(|it| Identity::of(program, None, &Scope::default(), it.id, &it.merge)));
    all
}

impl<'a> Identity<'a> {
    fn of(
        program: &'a Program,
        declared: Option<&'a Request>,
        scope: &Scope,
        step: StepId,
        merge: &'a Merge,
    ) -> Option<Self> {
        let whole = identity_of(program, merge)?;
        let (kind, written) =
            merge.identity.as_ref().and_then(numbered).map_or((None, whole), |(kind, written)| (Some(kind), written));
        let amount = form(&inlined(program, scope, &merge.value));
        let [inlined, whole] = [written, whole].map(|it| inlined(program, scope, it));
        let [plain, stored] = [&inlined, &whole].map(|it| Bytes::of(program, scope, it));
        let is_constant = |it| {
            let kind = &scope.value(it).kind;
            matches!(
                kind,
                ExprKind::Bool(_) | ExprKind::Int(_) | ExprKind::Text(_) | ExprKind::Variant(..) | ExprKind::Call(..)
            )
        };
        let has_constants = scope.value(&inlined).subexpressions().any(is_constant);
        let request = declared.map(|it| program.first_name_of_request(it));
        Some(Identity {
            program,
            target: target_of(program, merge),
            step,
            request,
            declared,
            once: None,
            written,
            inlined,
            amount,
            kind,
            has_constants,
            plain,
            stored,
        })
    }

    /// Whether the two can be stored as the same bytes.
    pub fn can_equal(&self, other: &Identity) -> bool {
        self.target == other.target && self.stored.overlaps(&other.stored)
    }

    /// Whether this can give one thing the value that the `old` one gave to another, by its constants or its arithmetic.
    pub fn renumbers(&self, old: &Identity) -> bool {
        let scopes = [old, self].map(|it| it.declared.map(Scope::of).unwrap_or_default());
        let forms = Forms { programs: [old.program, self.program], scopes };
        self.can_equal(old) && forms.is_renumbered(&old.inlined, &self.inlined)
    }

    /// Whether the two can name the same things, whatever numbers their types have.
    pub fn is_written_like(&self, other: &Identity) -> bool {
        self.target == other.target && self.has_constants == other.has_constants && self.plain.overlaps(&other.plain)
    }

    pub fn has_amount_of(&self, other: &Identity) -> bool {
        self.amount == other.amount
    }

    /// Whether a merge of another request, or a rule, is written so as to make the very same increments.
    pub fn is_repeated_by(&self, other: &Identity) -> bool {
        self.request != other.request
            && self.is_shared_with(other)
            && self.has_amount_of(other)
            && form(&self.inlined) == form(&other.inlined)
            && names_in(self.program, &self.inlined) == names_in(other.program, &other.inlined)
    }

    /// Whether both are of rules, or of requests with one first name or one route.
    fn has_request_of(&self, other: &Identity) -> bool {
        self.request == other.request
            || self.declared.zip(other.declared).is_some_and(|(own, other)| same_route(own, other))
    }

    /// Whether a merge that does not follow the same `once` can make this increment too.
    pub fn is_shared_with(&self, other: &Identity) -> bool {
        let are_two_rules = self.request.is_none() && self.step != other.step;
        (are_two_rules || (self.request, self.once) != (other.request, other.once))
            && self.is_stored_like(other)
            && self.can_equal(other)
    }

    fn is_stored_like(&self, other: &Identity) -> bool {
        self.target == other.target && self.kind == other.kind && self.has_type_of(other, true)
    }

    fn has_type_of(&self, other: &Identity, has_names: bool) -> bool {
        let types = Types { programs: [self.program, other.program], has_names, alike: Vec::new() };
        { types }.are_alike(&self.written.ty, &other.written.ty)
    }
}

/// Compares a type of one version with a type of another.
struct Types<'a> {
    programs: [&'a Program; 2],
    /// Whether fields must keep their first names. Otherwise they may have new ones, but may not change places.
    has_names: bool,
    /// The enums that have been compared.
    alike: Vec<[usize; 2]>,
}

impl Types<'_> {
    /// Whether each value that both have has the same bytes in both. One may have more last variants or `?` fields.
    fn are_alike(&mut self, one: &Type, other: &Type) -> bool {
        let [ours, theirs] = self.programs;
        match (one, other) {
            (Type::Bool, Type::Bool) | (Type::Int(_), Type::Int(_)) | (Type::Text(_), Type::Text(_)) => true,
            (Type::Option(one), Type::Option(other))
            | (Type::List(one) | Type::Set(one), Type::List(other) | Type::Set(other)) => self.are_alike(one, other),
            (Type::Map(key, one), Type::Map(other_key, other)) => {
                self.are_alike(key, other_key) && self.are_alike(one, other)
            }
            (Type::Record(fields), Type::Record(others)) => {
                let (names, other_names) = (first_names(ours, one), first_names(theirs, other));
                let is_new = |one: &&str, other: &&str| !other_names.contains(one) && !names.contains(other);
                fields.len() - ours.marked_members(one) == others.len() - theirs.marked_members(other)
                    && names
                        .iter()
                        .zip(&other_names)
                        .all(|(one, other)| one == other || !self.has_names && is_new(one, other))
                    && fields.iter().zip(others).all(|(one, other)| self.are_alike(&one.1, &other.1))
            }
            (&Type::Enum(id), &Type::Enum(other_id)) if self.alike.contains(&[id, other_id]) => true,
            (&Type::Enum(id), &Type::Enum(other_id)) => {
                self.alike.push([id, other_id]);
                let mut variants = ours.enums[id].variants.iter().zip(&theirs.enums[other_id].variants);
                first_names(ours, one).into_iter().zip(first_names(theirs, other)).all(|(one, other)| one == other)
                    && variants.all(|(one, other)| match (&one.1, &other.1) {
                        (Some(one), Some(other)) => self.are_alike(one, other),
                        (one, other) => one.is_none() && other.is_none(),
                    })
            }
            _ => false,
        }
    }
}
