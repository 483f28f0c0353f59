//! The parameters `from now` and `from random`. Each is a `let` just before a `once`, whose name is in scope after it.
//!
//! So they reach a workflow as any variable does, and nothing before the `once` can make two tries of a request differ.

use crate::{Resolved, Resolver};
use becalm_ir::{Builtin, Expr, ExprKind, Op, RoleId, Step, Type};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::{self, Name, Source};

/// Those of the request that is being resolved.
#[derive(Default)]
pub(crate) struct Arrival {
    /// The request's first name.
    request: String,
    params: Vec<ast::Typed>,
    /// The role of each of its `once`s so far.
    onces: Vec<RoleId>,
}

impl Arrival {
    /// Parts these from the parameters that a client sends.
    pub fn of(endpoint: &ast::Endpoint) -> (Arrival, ast::Endpoint) {
        let (params, sent) = endpoint.params.iter().cloned().partition(|it| source(it) != Source::Client);
        let request = endpoint.was.as_ref().unwrap_or(&endpoint.name).text.clone();
        (Arrival { request, params, onces: Vec::new() }, ast::Endpoint { params: sent, ..endpoint.clone() })
    }

    /// The error for a use of such a parameter where it is not in scope.
    pub fn too_early(&self, name: &Name) -> Option<Diagnostic> {
        let param = self.params.iter().find(|param| param.name.text == name.text)?;
        let error = Diagnostic::new(format!("`{}` has no value here", name.text), name.span, "")
            .also(param.name.span, "only the steps after a `once` see this")
            .explain("Before `once`, each try of a request could bring its own, and store it again.")
            .hint("put `once` first, with an id that the client sends; and give a flow the value as an argument");
        Some(error)
    }
}

fn source(param: &ast::Typed) -> Source {
    param.claim.as_ref().map_or(Source::Client, |claim| claim.source)
}

impl Resolver {
    /// The steps that go before this `once`. Their names are left in scope.
    pub(super) fn arrival_at(&mut self, once: Resolved<&Op>) -> Resolved<Vec<Step>> {
        let params = self.arrival.params.clone();
        let steps = self.all(&params, |resolver, param| {
            let value = once.and_then(|once| resolver.supplied(param, once));
            let name = resolver.bind(&param.name, value.as_ref().map(|it| it.ty.clone()).map_err(|error| *error))?;
            let (value, ordered) = (value?, param.claim.as_ref().and_then(|claim| claim.ordered.clone()));
            Ok(Step { id: 0, span: value.span, op: Op::Let { name, value }, ordered, arms: Vec::new(), stream: None })
        });
        self.arrival.onces.extend(if let Ok(Op::Once { role, .. }) = once { Some(role) } else { None });
        steps
    }

    fn supplied(&mut self, param: &ast::Typed, once: &Op) -> Resolved<Expr> {
        let (Op::Once { role, key, identity, .. }, Some(claim)) = (once, &param.claim) else {
            unreachable!("it is a `once`, and the parameter has a `from`")
        };
        let (kind, ty) = if claim.source == Source::Now {
            (ExprKind::Builtin(Builtin::Now, Vec::new()), Type::Int(None))
        } else {
            // It lasts as long as the id of the `once` does, which is made of the same names.
            let earlier = self.arrival.onces.iter().filter(|it| *it == role).count();
            let (role, name) = (&self.program.roles[*role].name, param.was.as_ref().unwrap_or(&param.name));
            let label = format!("{} once {role} {earlier} {}", self.arrival.request, name.text);
            let label = self.finish((ExprKind::Text(label), Type::Text(None)), claim.name.span)?;
            let args = [label, key.value.clone()].into_iter().chain(identity.iter().cloned());
            (ExprKind::Builtin(Builtin::Random, args.collect()), Type::Text(None))
        };
        if self.ty(&param.ty)? != ty {
            let (title, label) =
                (format!("`{}` gives another type", claim.name.text), format!("write {}", self.show(&ty)));
            return self.fail(Diagnostic::new(title, param.ty.span, label));
        }
        self.finish((kind, ty), becalm_ir::Span { start: param.name.span.start, end: claim.name.span.end })
    }

    /// After a request's flow has been resolved.
    pub(crate) fn arrival_was_used(&mut self) -> Resolved<()> {
        let Some(param) = self.arrival.params.first().filter(|_| self.arrival.onces.is_empty()) else { return Ok(()) };
        let error =
            Diagnostic::new("this parameter needs a `once`", param.name.span, "only the steps after one see it");
        self.fail(error.hint("add a `once`, or take the parameter away"))
    }
}
