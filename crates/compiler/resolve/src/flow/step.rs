//! The operator of each step in a request's flow.

use super::outcome::threshold_with_else;
use super::place::way_on;
use crate::names::Kind;
use crate::{Resolved, Resolver};
use becalm_ir::{BinaryOp, Expr, ExprKind, Hold, Lattice, Op, Pattern, Span, StateId, StateKind, Type, VarId};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::{self, Keep, Name, Place};

/// The names that a step adds to its event.
pub(super) fn names(step: &ast::Step) -> Vec<&Name> {
    use ast::Op::*;
    match &step.op {
        Let { pattern, .. } if is_plain(pattern, step) => vec![&pattern.name],
        Let { pattern, .. } => pattern.binds.iter().collect(),
        Read { name, .. } | Close { name, .. } | Seal { name, .. } | Take { name, .. } => vec![name],
        Keep { name, .. } | Call { name, .. } | Clause(ast::Clause::Each(name, _)) => vec![name],
        Fold { before, after, .. } | Clause(ast::Clause::EachEntry(before, after, _)) => vec![after, before],
        If(_) | Clause(_) | Merge(_) | Once { .. } | Commit(_) | Release(_) | Erase { .. } | Wait { .. } => vec![],
        Reply { .. } | Error { .. } | Early(_) | Done | Flow { .. } => vec![],
    }
}

/// The variables of those names, in the same order.
pub(super) fn bound(op: &Op) -> Vec<VarId> {
    use Op::*;
    match op {
        Let { name, .. } | Read { name, .. } | Close { name, .. } | Seal { name, .. } => vec![*name],
        Take { name, .. } | Call { name, .. } | Narrow { pattern: Pattern::Variant(_, Some(name)), .. } => vec![*name],
        Fold { before, after, .. } => vec![*after, *before],
        Narrow { .. } | If { .. } | Merge(_) | Once { .. } | Commit { .. } | Release { .. } => vec![],
        Erase { .. } | Early(_) => vec![],
    }
}

/// Whether a `let` step names a value, as opposed to taking one apart.
pub(super) fn is_plain(pattern: &ast::Pattern, step: &ast::Step) -> bool {
    let diverts = step.arms.iter().any(|arm| arm.outcomes.is_empty());
    pattern.of.is_none() && pattern.binds.is_none() && (!diverts || pattern.name.text == "_")
}

impl Resolver {
    /// Binds whatever the operator's own expressions need, so it wants a scope of its own.
    pub(super) fn op(&mut self, step: &ast::Step) -> Resolved<Op> {
        match &step.op {
            ast::Op::Let { pattern, ty, value } => {
                let value = self.annotated(ty.as_ref(), value)?;
                if is_plain(pattern, step) {
                    return Ok(Op::Let { name: self.variable(&pattern.name, value.ty.clone())?, value });
                }
                Ok(Op::Narrow { pattern: self.pattern(pattern, &value)?, value })
            }
            ast::Op::If(condition) => Ok(Op::If { condition: self.check(condition, &Type::Bool)? }),
            ast::Op::Clause(clause) => self.fail(clause_in_request(step, clause)),
            ast::Op::Merge(merge) => self.merge(merge).map(Op::Merge),
            ast::Op::Read { place, clauses, name, until, within } => {
                self.read(place, clauses, name, until.as_ref(), within.as_ref())
            }
            ast::Op::Close { place, item, identity, manifest, name, within } => {
                self.close(place, item, identity, manifest.as_ref(), name, within.as_ref())
            }
            ast::Op::Once { identity, place, kept_for } => {
                let identity = self.all(identity, Self::infer);
                let kept_for = kept_for.as_ref().map(|duration| self.duration(duration)).transpose();
                self.no_path(place)?;
                let role = self.lookup(Kind::Role, &place.name)?;
                Ok(Op::Once { key: self.key(role, place)?, identity: identity?, role, kept_for: kept_for? })
            }
            ast::Op::Seal { place, name } => self.seal(place, name),
            ast::Op::Take { amount, place, clauses, name } => self.take(amount, place, clauses, name),
            ast::Op::Fold { place, before, after, update } => {
                let (state, key) = self.whole_key(place)?;
                let ty = self.ordered_type(state, place)?;
                self.distinct("value", [before, after].into_iter())?;
                let (before, update) = (self.bind(before, Ok(ty.clone()))?, self.check(update, &ty)?);
                Ok(Op::Fold { state, key, before, after: self.variable(after, ty)?, update })
            }
            ast::Op::Keep { which, value, place, name } => self.keep(*which, value, place, name),
            ast::Op::Call { service: called, args, name } => {
                let service = self.lookup(Kind::Service, called)?;
                let declared = &self.program.services[service];
                let (params, ty) = (declared.params.clone(), self.type_of(declared.answers[0].body));
                let args = self.arguments(called, &params, args, step.span)?;
                Ok(Op::Call { service, args, name: self.variable(name, ty)? })
            }
            ast::Op::Commit(holds) => {
                let holds = self.all(holds, |resolver, (name, note)| resolver.committed(name, note.as_ref()))?;
                Ok(Op::Commit { holds })
            }
            ast::Op::Release(holds) => Ok(Op::Release { holds: self.all(holds, Self::hold)? }),
            ast::Op::Erase { place, within } => {
                let within = self.duration(within);
                self.no_path(place)?;
                let role = self.lookup(Kind::Role, &place.name)?;
                Ok(Op::Erase { key: self.key(role, place)?, role, within: within? })
            }
            ast::Op::Wait { .. } => unreachable!("a `wait` is resolved with all that follows it"),
            ast::Op::Early(answer) => self.end(answer, true).map(Op::Early),
            ast::Op::Reply { .. } | ast::Op::Error { .. } | ast::Op::Done | ast::Op::Flow { .. } => {
                unreachable!("an answer ends its flow")
            }
        }
    }

    pub(crate) fn value_type(&self, state: StateId) -> Type {
        match &self.program.states[state].kind {
            StateKind::Lattice { lattice, .. } => lattice.value_type().erased(),
            StateKind::Bounded => Type::Int(None),
            StateKind::Ordered { ty, .. } => ty.erased(),
        }
    }

    fn read(
        &mut self,
        place: &Place,
        clauses: &[ast::Clause],
        name: &Name,
        until: Option<&ast::Expr>,
        within: Option<&ast::Duration>,
    ) -> Resolved<Op> {
        let clauses = self.clauses(clauses);
        let ((state, key), clauses) = (self.whole_key(place)?, clauses?);
        let mut ty = self.value_type(state);
        if !clauses.is_empty() {
            if self.seal_note(state).is_some() {
                let error = self.unsuited(state, &place.name, "this state is read one key at a time");
                return self
                    .fail(error.explain("Some of the keys could be sealed and others not, and no arm fits both."));
            }
            if let Some(until) = until {
                let error = Diagnostic::new("`until` waits on one key", until.span, "this read has many");
                return self.fail(error.hint("gather them under one key with a `watch` rule, and wait on that"));
            }
            ty = Type::Map(Box::new(key.value.ty.clone()), Box::new(ty));
        }
        let name = self.bind(name, Ok(ty))?;
        let until = until.map(|until| self.check(until, &Type::Bool)).transpose()?;
        Ok(Op::Read { state, key, clauses, name, until, within: self.deadline(within)? })
    }

    fn close(
        &mut self,
        place: &Place,
        item: &Name,
        identity: &ast::Expr,
        manifest: Option<&ast::Expr>,
        name: &Name,
        within: Option<&ast::Duration>,
    ) -> Resolved<Op> {
        let (state, key) = self.state_and_key(place)?;
        let StateKind::Lattice { lattice, seal_note: None, .. } = &self.program.states[state].kind else {
            return self.fail(self.unsuited(state, &place.name, "`close` needs a lattice that cannot be sealed"));
        };
        let (path, lattice) = self.follow(lattice.clone(), place)?;
        let Lattice::Set(element) = &lattice else {
            return self.fail(Diagnostic::new("only a set can be closed", place.span, way_on(&lattice)));
        };
        let (item, identity) =
            self.scoped(|resolver| Ok((resolver.bind(item, Ok(element.erased()))?, resolver.infer(identity)?)))?;
        let identities = Type::Set(Box::new(identity.ty.clone()));
        let manifest = manifest.map(|manifest| self.check(manifest, &identities)).transpose()?;
        let name = self.variable(name, lattice.value_type().erased())?;
        Ok(Op::Close { state, key, path, item, identity, manifest, name, within: self.deadline(within)? })
    }

    fn seal(&mut self, place: &Place, name: &Name) -> Resolved<Op> {
        let (state, key) = self.whole_key(place)?;
        if self.seal_note(state).is_none() {
            let error = self.unsuited(state, &place.name, "this state cannot be sealed");
            let why = "Everything that writes to a state has to know that it might be too late.";
            return self.fail(error.explain(why).hint("declare a lattice `sealed with Note`, for some type of note"));
        }
        let name = self.variable(name, self.value_type(state))?;
        self.holds.insert(name, state);
        Ok(Op::Seal { state, key, name })
    }

    fn take(&mut self, amount: &ast::Expr, place: &Place, clauses: &[ast::Clause], name: &Name) -> Resolved<Op> {
        let clauses = self.clauses(clauses);
        let amount = self.check(amount, &Type::Int(None));
        let (state, key) = self.whole_key(place)?;
        if !matches!(self.program.states[state].kind, StateKind::Bounded) {
            let error = self.unsuited(state, &place.name, "only a `Bounded` counter can be taken from");
            let why = "Its replicas must agree on who gets the last unit, which other states are not set up to do.";
            return self.fail(error.explain(why).hint("declare the state as `Bounded`"));
        }
        let name = self.variable(name, Type::Map(Box::new(key.value.ty.clone()), Box::new(Type::Int(None))))?;
        self.holds.insert(name, state);
        Ok(Op::Take { amount: amount?, state, key, clauses: clauses?, name })
    }

    fn ordered_type(&mut self, state: StateId, place: &Place) -> Resolved<Type> {
        if matches!(self.program.states[state].kind, StateKind::Ordered { .. }) {
            return Ok(self.value_type(state));
        }
        let error = self.unsuited(state, &place.name, "only an `Ordered` state can be updated in order");
        let why = "The replicas of this state see its updates in different orders, so they would end up apart.";
        self.fail(error.explain(why).hint("`merge` into it, or declare it as `Ordered<T> = initial`"))
    }

    /// `first` is a fold to `some(before ?? value)`, and `last` to `some(value)`.
    fn keep(&mut self, which: Keep, value: &ast::Expr, place: &Place, name: &Name) -> Resolved<Op> {
        let (state, key) = self.whole_key(place)?;
        let ty = self.ordered_type(state, place)?;
        let Type::Option(item) = &ty else {
            let error = self.unsuited(state, &place.name, "`first` and `last` need an `Ordered<Option<T>>`");
            return self.fail(error.hint("make it an `Option` that starts as `none`, or use `fold`"));
        };
        let mut value = self.check(value, item)?;
        let span = value.span;
        let unwritten = Span { start: span.start, end: span.start };
        let before = self.variable(&Name { text: "before".to_owned(), span: unwritten }, ty.clone())?;
        if which == Keep::First {
            let earlier = Box::new(self.finish((ExprKind::Var(before), ty.clone()), span)?);
            value =
                self.finish((ExprKind::Binary(BinaryOp::OrElse, earlier, Box::new(value)), (**item).clone()), span)?;
        }
        let update = self.finish((ExprKind::Variant(1, Some(Box::new(value))), ty.clone()), span)?;
        Ok(Op::Fold { state, key, before, after: self.variable(name, ty)?, update })
    }

    fn hold(&mut self, name: &Name) -> Resolved<Hold> {
        Ok(Hold { name: self.named_variable("hold", name)?, span: name.span })
    }

    fn committed(&mut self, name: &Name, note: Option<&ast::Expr>) -> Resolved<(Hold, Option<Expr>)> {
        let hold = self.hold(name)?;
        let note = match (self.holds.get(&hold.name).map(|state| self.seal_note(*state)), note) {
            (Some(Some(ty)), Some(note)) => Some(self.check(note, &ty)?),
            (Some(Some(ty)), None) => {
                let error =
                    Diagnostic::new("a seal is committed with a note", name.span, format!("needs {}", self.show(&ty)));
                let why = "The note is what later readers of the key are shown.";
                return self.fail(error.explain(why).hint(format!("write `{} with …`", name.text)));
            }
            (Some(None), Some(note)) => {
                let error = Diagnostic::new("a take is committed without a note", note.span, "");
                return self
                    .fail(error.also(name.span, "this is a take").hint("`with` goes straight after a seal's name"));
            }
            (_, note) => note.map(|note| self.infer(note)).transpose()?,
        };
        Ok((hold, note))
    }
}

fn clause_in_request(step: &ast::Step, clause: &ast::Clause) -> Diagnostic {
    let misplaced = |word: &str, label: &str| {
        Diagnostic::new(format!("`{word}` is only for `watch` rules"), step.span, label)
            .explain("Every request gets exactly one answer.")
    };
    match (clause, step.arms.first()) {
        (ast::Clause::If(threshold), Some(arm)) => threshold_with_else(arm, threshold),
        (ast::Clause::If(_), None) => misplaced("filter", "this would leave some requests unanswered")
            .hint("turn them away with `if condition => error …`, or wait with `read … until condition`"),
        _ => misplaced("each", "this would split one request into many")
            .hint("`merge`, `read` and `take` can each end in `for x in xs`"),
    }
}
