//! What each name refers to: the program's items, and the variables in scope.

use crate::{Link, Reported, Resolved, Resolver};
use becalm_ir::{EnumId, Span, Type, VarId, Variable};
use becalm_syntax::ast::{Name, Typed};
use becalm_syntax::{Diagnostic, MAX_DIAGNOSTICS};
use std::collections::{BTreeMap, HashMap};

/// The syntax always says which of these it wants, so a state and a request may share a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Flow,
    Function,
    Role,
    Service,
    Setting,
    State,
    /// A request, or a named stream.
    Stream,
    Token,
    Type,
}

#[derive(Default)]
pub(crate) struct Names {
    /// Where each item is declared and, once it has resolved, its index among its kind.
    items: BTreeMap<Kind, BTreeMap<String, (Span, Resolved<usize>)>>,
    /// The enums that have a variant of each name, and where.
    pub variants: HashMap<String, Vec<(EnumId, Span)>>,
    /// Innermost last.
    scope: Vec<(String, Resolved<VarId>)>,
}

impl Kind {
    fn noun(self) -> &'static str {
        match self {
            Kind::Flow => "flow",
            Kind::Function => "function",
            Kind::Role => "role",
            Kind::Service => "service",
            Kind::Setting => "setting",
            Kind::State => "state",
            Kind::Stream => "request or stream",
            Kind::Token => "token",
            Kind::Type => "type",
        }
    }
}

impl Names {
    pub fn item(&self, kind: Kind, name: &str) -> Option<(Span, Resolved<usize>)> {
        self.items.get(&kind)?.get(name).copied()
    }

    pub fn variable(&self, name: &str) -> Option<Resolved<VarId>> {
        self.scope.iter().rev().find(|(bound, _)| bound == name).map(|(_, id)| *id)
    }

    pub fn of_kind(&self, kind: Kind) -> impl Iterator<Item = &str> {
        self.items.get(&kind).into_iter().flat_map(|items| items.keys().map(String::as_str))
    }

    pub fn in_scope(&self) -> impl Iterator<Item = &str> {
        self.scope.iter().map(|(name, _)| name.as_str())
    }
}

impl Resolver {
    /// Claims an item's name. Uses of it fail quietly until it is defined.
    pub(crate) fn declare(&mut self, kind: Kind, name: &Name) -> Resolved<()> {
        if let Some((first, _)) = self.names.item(kind, &name.text) {
            return self.fail(twice(kind.noun(), name, first));
        }
        self.names.items.entry(kind).or_default().insert(name.text.clone(), (name.span, Err(Reported)));
        Ok(())
    }

    pub(crate) fn define(&mut self, kind: Kind, name: &Name, id: usize) {
        self.names.items.entry(kind).or_default().insert(name.text.clone(), (name.span, Ok(id)));
    }

    pub(crate) fn lookup(&mut self, kind: Kind, name: &Name) -> Resolved<usize> {
        let Some((definition, id)) = self.names.item(kind, &name.text) else {
            return self.fail(self.unknown(kind.noun(), name, self.names.of_kind(kind)));
        };
        self.link(name, definition);
        id
    }

    pub(crate) fn link(&mut self, name: &Name, definition: Span) {
        self.links.push(Link { usage: name.span, definition });
    }

    pub(crate) fn unknown<'a>(&self, noun: &str, name: &Name, known: impl Iterator<Item = &'a str>) -> Diagnostic {
        let error = Diagnostic::new(format!("there is no {noun} called `{}`", name.text), name.span, "not found");
        if self.diagnostics.len() >= MAX_DIAGNOSTICS {
            return error;
        }
        let other = self.names.items.iter().find(|(_, items)| items.contains_key(&name.text));
        match (other, closest(&name.text, known)) {
            (Some((kind, items)), _) => {
                let error = error.also(items[&name.text].0, format!("this is a {}", kind.noun()));
                match (kind, noun) {
                    (Kind::State, "value") => error.hint(format!("get its value with `read {}[key] as …`", name.text)),
                    (Kind::Service, "flow") => error.hint(format!("write `call {}(…) as …`", name.text)),
                    _ => error,
                }
            }
            (None, Some(similar)) => error.hint(format!("did you mean `{similar}`?")),
            (None, None) => error,
        }
    }

    pub(crate) fn distinct<'a>(&mut self, noun: &str, names: impl Iterator<Item = &'a Name>) -> Resolved<()> {
        let mut seen = HashMap::new();
        let check = |resolver: &mut Self, name: &'a Name| match seen.insert(&name.text, name.span) {
            Some(first) => resolver.fail(twice(noun, name, first)),
            None => Ok(()),
        };
        self.all(names, check).map(drop)
    }

    /// A new variable, not yet in scope.
    pub(crate) fn variable(&mut self, name: &Name, ty: Type) -> Resolved<VarId> {
        self.admit(&ty, name.span)?;
        self.program.variables.push(Variable { name: name.text.clone(), ty, span: name.span });
        Ok(self.program.variables.len() - 1)
    }

    pub(crate) fn bring_into_scope(&mut self, name: &Name, id: Resolved<VarId>) {
        if name.text != "_" {
            self.names.scope.push((name.text.clone(), id));
        }
    }

    /// A new variable, in scope even if its type is in error.
    pub(crate) fn bind(&mut self, name: &Name, ty: Resolved<Type>) -> Resolved<VarId> {
        let id = ty.and_then(|ty| self.variable(name, ty));
        self.bring_into_scope(name, id);
        id
    }

    pub(crate) fn params(&mut self, params: &[Typed]) -> Resolved<Vec<VarId>> {
        let distinct = self.distinct("parameter", params.iter().map(|param| &param.name));
        let ids = self.all(params, |resolver, param| {
            let ty = resolver.ty(&param.ty);
            resolver.bind(&param.name, ty)
        });
        distinct.and(ids)
    }

    pub(crate) fn type_of(&self, id: VarId) -> Type {
        self.program.variables[id].ty.erased()
    }

    /// Forgets afterwards whatever `resolve` binds.
    pub(crate) fn scoped<T>(&mut self, resolve: impl FnOnce(&mut Self) -> T) -> T {
        let outer = self.names.scope.len();
        let result = resolve(self);
        self.names.scope.truncate(outer);
        result
    }

    /// Hides every variable but these from `resolve`.
    pub(crate) fn with_scope<T>(
        &mut self,
        scope: Vec<(String, Resolved<VarId>)>,
        resolve: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let outer = std::mem::replace(&mut self.names.scope, scope);
        let result = resolve(self);
        self.names.scope = outer;
        result
    }

    /// Like [`Resolver::scoped`], and also gives the names that were in scope at its end, each with its last meaning.
    pub(crate) fn collecting<T>(
        &mut self,
        resolve: impl FnOnce(&mut Self) -> T,
    ) -> (T, Vec<(String, Resolved<VarId>)>) {
        let outer = self.names.scope.len();
        let result = resolve(self);
        (result, BTreeMap::from_iter(self.names.scope.split_off(outer)).into_iter().collect())
    }
}

fn twice(noun: &str, name: &Name, first: Span) -> Diagnostic {
    Diagnostic::new(format!("there is already a {noun} called `{}`", name.text), name.span, "a second time")
        .also(first, "first here")
}

/// The known name that `name` is most likely a slip for.
pub(crate) fn closest<'a>(name: &str, known: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    let distance = |other: &str| strsim::osa_distance(&name.to_lowercase(), &other.to_lowercase());
    let (distance, other) = known.map(|other| (distance(other), other)).min()?;
    (distance <= name.len() / 3).then_some(other)
}
