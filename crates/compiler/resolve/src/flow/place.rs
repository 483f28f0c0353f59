//! `state[key].path`, and merging into it.

use crate::names::Kind;
use crate::{Resolved, Resolver};
use becalm_ir::{Key, Lattice, Merge, PathPart, RoleId, StateId, StateKind, Type};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::{self, Place};

impl Resolver {
    pub(super) fn key(&mut self, role: RoleId, place: &Place) -> Resolved<Key> {
        let ty = self.program.roles[role].key.clone();
        Ok(Key { value: self.check(&place.key, &ty)?, global: place.global.clone() })
    }

    pub(super) fn state_and_key(&mut self, place: &Place) -> Resolved<(StateId, Key)> {
        let state = self.lookup(Kind::State, &place.name)?;
        // A step costs as much as its state's types, written out.
        for ty in self.seal_note(state).into_iter().chain([self.value_type(state)]) {
            self.admit(&ty, place.span)?;
        }
        Ok((state, self.key(self.program.states[state].role, place)?))
    }

    /// Resolves a place that must name a whole key, for the steps that act on all that is under one.
    pub(crate) fn whole_key(&mut self, place: &Place) -> Resolved<(StateId, Key)> {
        self.no_path(place)?;
        self.state_and_key(place)
    }

    pub(super) fn no_path(&mut self, place: &Place) -> Resolved<()> {
        if place.path.is_empty() {
            return Ok(());
        }
        let error =
            Diagnostic::new("this step acts on a whole key", place.span, "only `merge` and `close` take a path");
        self.fail(error.hint(format!("write `{}[…]`, and pick the part out of the value afterwards", place.name.text)))
    }

    /// An error about a step that does not suit its state.
    pub(super) fn unsuited(&self, state: StateId, place: &ast::Name, title: &str) -> Diagnostic {
        let state = &self.program.states[state];
        let kind = match state.kind {
            StateKind::Lattice { seal_note: Some(_), .. } => "a lattice that can be sealed",
            StateKind::Lattice { .. } => "a lattice",
            StateKind::Bounded => "a `Bounded` counter",
            StateKind::Ordered { .. } => "an `Ordered` value",
        };
        Diagnostic::new(title, place.span, format!("this is {kind}")).also(state.span, "declared here")
    }

    /// Follows the place's path, to the lattice at its end.
    pub(super) fn follow(&mut self, mut lattice: Lattice, place: &Place) -> Resolved<(Vec<PathPart>, Lattice)> {
        let mut path = Vec::new();
        for part in &place.path {
            lattice = match (part, lattice) {
                (ast::PathPart::Field(name), Lattice::Record(mut fields)) => {
                    let index = self.field_index(&fields, name)?;
                    path.push(PathPart::Field(index));
                    fields.swap_remove(index).1
                }
                (ast::PathPart::Entry(key), Lattice::Map(ty, inner)) => {
                    path.push(PathPart::Entry(self.check(key, &ty)?));
                    *inner
                }
                (
                    ast::PathPart::Field(ast::Name { span, .. }) | ast::PathPart::Entry(ast::Expr { span, .. }),
                    other,
                ) => {
                    return self.fail(Diagnostic::new("the state has no such part", *span, way_on(&other)));
                }
            };
        }
        Ok((path, lattice))
    }

    /// The clauses' names stay in scope.
    pub(super) fn merge(&mut self, merge: &ast::Merge) -> Resolved<Merge> {
        let place = &merge.place;
        let clauses = self.clauses(&merge.clauses);
        let (state, key) = self.state_and_key(place)?;
        let whole = match &self.program.states[state].kind {
            StateKind::Lattice { lattice, .. } => lattice.clone(),
            StateKind::Bounded => Lattice::Counter,
            StateKind::Ordered { .. } => {
                let error = self.unsuited(state, &place.name, "an `Ordered` state cannot be merged into");
                let why = "Its value depends on the order of its updates, and merges arrive in any order.";
                return self.fail(error.explain(why).hint("change it with `fold`, `first` or `last`"));
            }
        };
        let (path, lattice) = self.follow(whole, place)?;
        let ty = match &lattice {
            Lattice::Set(item) | Lattice::Max(item) | Lattice::Min(item) => item.clone(),
            Lattice::Flag => Type::Bool,
            Lattice::Counter => Type::Int(None),
            Lattice::Map(..) | Lattice::Record(_) => {
                return self.fail(Diagnostic::new("say which part to merge into", place.span, way_on(&lattice)));
            }
        };
        let value = self.check(&merge.value, &ty);
        let identity = match &merge.identity {
            Some(identity) if lattice != Lattice::Counter => {
                let error =
                    Diagnostic::new("only a counter is merged into `by` an identity", identity.span, "not needed");
                return self.fail(error.explain("Merging one value into this twice is the same as merging it once."));
            }
            identity => identity.as_ref().map(|identity| self.infer(identity)).transpose()?,
        };
        Ok(Merge { value: value?, state, key, path, identity, clauses: clauses? })
    }
}

/// How a path that has reached this lattice can go on.
pub(super) fn way_on(lattice: &Lattice) -> String {
    match lattice {
        Lattice::Record(fields) => {
            format!("the record here has {}", crate::listed(fields.iter().map(|(name, _)| format!(".{name}"))))
        }
        Lattice::Map(..) => "the map here needs a `[key]`".to_owned(),
        Lattice::Set(_) => "the path ends at a `Set`".to_owned(),
        Lattice::Max(_) => "the path ends at a `Max`".to_owned(),
        Lattice::Min(_) => "the path ends at a `Min`".to_owned(),
        Lattice::Flag => "the path ends at a `Flag`".to_owned(),
        Lattice::Counter => "the path ends at a counter".to_owned(),
    }
}
