//! Requests and their HTTP routes.

use crate::names::Kind;
use crate::types::is_optional_scalar;
use crate::{Resolved, Resolver};
use becalm_ir::{Method, Request, Segment, Span, Type, VarId};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::{self, ExprKind, Name};

/// The gateway answers these itself.
const RESERVED: [&str; 2] = ["healthz", "openapi.json"];

struct Route {
    method: Method,
    path: Vec<Segment>,
    span: Span,
}

impl Resolver {
    pub(crate) fn requests(&mut self, items: &[ast::Request], pipelines: &[ast::Pipeline]) {
        let items: Vec<_> =
            items.iter().filter(|item| self.declare(Kind::Stream, &item.endpoint.name).is_ok()).collect();
        let lines = self.splice(&items, pipelines);
        let mut routes = Vec::new();
        for (ast::Request { endpoint, bearer, signature, is_live, span }, line) in items.into_iter().zip(lines) {
            let request = self.scoped(|resolver| {
                let distinct = resolver.distinct("parameter", endpoint.params.iter().map(|param| &param.name));
                let (arrival, endpoint) = &mut crate::flow::Arrival::of(endpoint);
                resolver.arrival = std::mem::take(arrival);
                let params = resolver.params(&endpoint.params);
                let params = distinct.and(params);
                resolver.distinct_members("parameter", &endpoint.params)?;
                let first_names = params.iter().flatten().zip(&endpoint.params);
                let first_names = first_names.filter_map(|(&id, param)| Some((id, param.was.as_ref()?.text.clone())));
                resolver.program.history.params.extend(first_names);
                let path = params.clone().and_then(|params| resolver.route(endpoint, &params, &mut routes));
                let credential = match signature {
                    Some(_) => resolver.bearer(bearer.as_ref()).map(|secret| (secret, None)),
                    None => resolver.credential(bearer.as_ref()),
                };
                let (flow, uses) = resolver.flow(&line?)?;
                let (name, method) = (endpoint.name.text.clone(), endpoint.method);
                let (params, path, (bearer, token)) = (params?, path?, credential?);
                let claims = resolver.claims(&endpoint.params, &params, &path, token)?;
                let marks = params.iter().zip(&endpoint.params);
                let claim_marks =
                    marks.filter_map(|(&id, it)| Some((id, it.claim.as_ref()?.ordered.clone()?))).collect();
                Resolved::Ok(Request {
                    name,
                    params,
                    method,
                    path,
                    bearer,
                    signature: *signature,
                    token,
                    claims,
                    claim_marks,
                    is_live: *is_live,
                    flow,
                    uses,
                    span: *span,
                })
            });
            self.program.requests.extend(request);
            self.arrival = Default::default();
        }
    }

    fn route(&mut self, endpoint: &ast::Endpoint, params: &[VarId], routes: &mut Vec<Route>) -> Resolved<Vec<Segment>> {
        let (method, span) = (endpoint.method, endpoint.target.span);
        let path = self.path(&endpoint.target)?;
        for (param, written) in params.iter().zip(&endpoint.params) {
            if !method.has_body() && written.claim.is_none() && !is_optional_scalar(&self.type_of(*param)) {
                let label = "must be `Text`, `Int`, `Bool`, or an `Option` of one";
                let error = Diagnostic::new("this cannot be read from a query string", written.ty.span, label);
                return self.fail(error.hint("use POST, whose parameters are read from a JSON body"));
            }
        }
        let shadows = |name: &&str| match &path[..] {
            [Segment::Literal(literal)] => literal == name,
            [Segment::Param(param)] => method == Method::Get && self.type_of(*param) == Type::Text(None),
            _ => false,
        };
        if let Some(name) = RESERVED.into_iter().find(shadows) {
            let error = Diagnostic::new(format!("`/{name}` is reserved"), span, "this route matches it");
            return self.fail(error.explain("The gateway answers it itself.").hint("put the route under a prefix"));
        }
        if let Some(other) = routes.iter().find(|other| other.method == method && overlap(&other.path, &path)) {
            let error = Diagnostic::new("two routes overlap", span, "a request could match this");
            return self.fail(error.also(other.span, "and also this").hint("make them differ in a fixed segment"));
        }
        routes.push(Route { method, path: path.clone(), span });
        Ok(path)
    }

    fn path(&mut self, target: &ast::Expr) -> Resolved<Vec<Segment>> {
        let malformed = |label: &str| {
            Diagnostic::new("this is not a route", target.span, label)
                .hint("a route looks like \"/rooms/{room}/posts\"")
        };
        // With a placeholder for each parameter, which no fixed segment can contain.
        let (mut shape, mut names) = (String::new(), Vec::new());
        let parts = if let ExprKind::Format(parts) = &target.kind { parts } else { std::slice::from_ref(target) };
        for part in parts {
            match &part.kind {
                ExprKind::Text(text) if text.bytes().all(|b| b.is_ascii_alphanumeric() || b"/-._~:@".contains(&b)) => {
                    shape.push_str(text);
                }
                ExprKind::Text(_) => {
                    return self.fail(malformed("only letters, digits and -._~:@ may be in a segment"));
                }
                ExprKind::Name(name) => {
                    shape.push('*');
                    names.push(name);
                }
                _ => return self.fail(malformed("only the name of a parameter may be in braces")),
            }
        }
        self.distinct("segment", names.iter().copied())?;
        let mut params = self.all(names, Self::path_param)?.into_iter();
        match shape.strip_prefix('/') {
            None => self.fail(malformed("it must begin with `/`")),
            Some("") => Ok(Vec::new()),
            Some(rest) => (rest.split('/'))
                .map(|segment| match segment {
                    "*" => Ok(Segment::Param(params.next().expect("there is a parameter for each placeholder"))),
                    "" | "." | ".." => self.fail(malformed("a segment is empty, or only dots")),
                    _ if segment.contains('*') => self.fail(malformed("a parameter must be a whole segment")),
                    _ => Ok(Segment::Literal(segment.to_owned())),
                })
                .collect(),
        }
    }

    fn path_param(&mut self, name: &Name) -> Resolved<VarId> {
        let id = self.named_variable("parameter", name)?;
        match self.type_of(id) {
            Type::Text(_) | Type::Int(_) => Ok(id),
            other => {
                let label = format!("this is {}", self.show(&other));
                self.fail(Diagnostic::new("a segment of a route is a `Text` or an `Int`", name.span, label))
            }
        }
    }
}

fn overlap(left: &[Segment], right: &[Segment]) -> bool {
    let differ = |pair: (&Segment, &Segment)| matches!(pair, (Segment::Literal(a), Segment::Literal(b)) if a != b);
    left.len() == right.len() && !left.iter().zip(right).any(differ)
}
