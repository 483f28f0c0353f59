//! From an HTTP request to an event of a request stream.

use std::collections::BTreeMap;

use becalm_ir::{Expr, ExprKind, Request, Scheme, Segment, Token, TokenId, VarId};
use percent_encoding::percent_decode_str;
use serde_json::json;

use crate::{Answer, Context, Invalid, JsonText, Value};

pub const MAX_BODY_BYTES: usize = 64 * 1024;
const MAX_SIGNED_BODY_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, Debug)]
pub struct HttpRequest<'r> {
    pub method: &'r str,
    /// The path and the query string.
    pub target: &'r str,
    pub authorization: Option<&'r str>,
    /// The request's body. If it is over the size limit, any prefix that is also over the limit will do.
    pub body: &'r [u8],
}

impl HttpRequest<'_> {
    /// Whether this is a `GET` of the path, however that is percent-encoded.
    pub fn gets(&self, path: &str) -> bool {
        self.method == "GET" && percent_decode_str(self.target.split('?').next().unwrap_or_default()).eq(path.bytes())
    }
}

/// A valid request: all that [`Event::start`](crate::Event::start) needs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Routed {
    /// An index into the program's requests.
    pub request: usize,
    /// One for each of its parameters.
    pub args: Vec<Value>,
}

/// What a request must have signed. The interpreter leaves cryptography to its caller.
#[derive(Clone, Copy, Debug)]
pub enum Signed<'p> {
    Token(TokenId),
    /// The body, by any one of these secrets, each of which is on a line of its own.
    Body {
        scheme: Scheme,
        secrets: &'p str,
    },
}

impl<'p> Context<'p> {
    /// The set of keys, the issuer and the audience of a kind of signed token.
    pub fn terms_of(&self, token: TokenId) -> [&'p str; 3] {
        let Token { keys, issuer, audience, .. } = &self.program.tokens[token];
        let text = |party: &'p Expr| match &party.kind {
            ExprKind::Setting(id) => self.settings[*id].text(),
            ExprKind::Text(text) => text.as_str(),
            _ => unreachable!("it is a literal or a setting"),
        };
        [self.settings[*keys].text(), text(issuer), text(audience)]
    }

    /// Like [`Context::route_with`], for a request that has no valid signed token and no signature.
    pub fn route(&self, http: HttpRequest) -> Result<Routed, Answer> {
        self.route_with(http, |_| Err("This route needs a signed token.".into()))
    }

    /// Gives an answer instead if the request never becomes an event: 404, 401, 413 or 400, tested in that order.
    /// A body that is too large cannot be verified, so a webhook's 413 comes first.
    /// `verify` says what is wrong with a token or a signature. For a valid token it gives the JSON of the claims.
    pub fn route_with(
        &self,
        http: HttpRequest,
        verify: impl Fn(Signed<'p>) -> Result<String, String>,
    ) -> Result<Routed, Answer> {
        let (path, query) = http.target.split_once('?').unwrap_or((http.target, ""));
        if http.gets("/healthz") {
            return Err(Answer::new(200, json!({})));
        }
        let found = (self.program.requests.iter().enumerate())
            .filter(|(_, request)| request.method.name() == http.method)
            .find_map(|(index, request)| Some((index, request, path_params(&request.path, path)?)));
        let Some((index, request, in_path)) = found else {
            return Err(Answer::problem(404, "not_found", "There is no such route. Check the method and the path."));
        };
        let secret = request.bearer.map(|secret| self.settings[secret].text());
        if request.signature.is_none() && secret.is_some_and(|token| !admits(token, http.authorization)) {
            return Err(Answer::problem(401, "unauthorized", "Send the right token as `Authorization: Bearer TOKEN`."));
        }
        let claims = request.token.map(|token| self.claims(request, &verify(Signed::Token(token))?)).transpose();
        let claims = claims.map_err(|detail| Answer::problem(401, "unauthorized", &detail))?.unwrap_or_default();
        let (longest, detail) = match request.signature {
            Some(_) => (MAX_SIGNED_BODY_BYTES, "The body is over 8 MiB."),
            None => (MAX_BODY_BYTES, "The body is over 64 KiB."),
        };
        if http.body.len() > longest {
            return Err(Answer::problem(413, "too_large", detail));
        }
        if let Some((scheme, secrets)) = request.signature.zip(secret) {
            verify(Signed::Body { scheme, secrets }).map_err(|detail| Answer::problem(401, "unauthorized", &detail))?;
        }
        match self.arguments(request, &claims, &in_path, query, http.body) {
            Ok(args) => Ok(Routed { request: index, args }),
            Err(invalid) => Err(Answer::problem(400, "invalid", &invalid.0)),
        }
    }

    fn claims(&self, request: &Request, json: &str) -> Result<BTreeMap<VarId, Value>, String> {
        let claim = |(param, name): &(VarId, String)| {
            Ok((
                *param,
                JsonText::parse(json.as_bytes())?
                    .object()?
                    .field(name, &self.program.variables[*param].ty, self.program)
                    .map_err(|invalid| invalid.within(name))?,
            ))
        };
        request.claims.iter().map(claim).collect::<Result<_, Invalid>>().map_err(|it| format!("In the token, {it}"))
    }

    fn arguments(
        &self,
        request: &Request,
        claims: &BTreeMap<VarId, Value>,
        in_path: &BTreeMap<VarId, &str>,
        query: &str,
        body: &[u8],
    ) -> Result<Vec<Value>, Invalid> {
        let query: Vec<_> = query.split('&').map(|pair| pair.split_once('=').unwrap_or((pair, ""))).collect();
        let has_nothing = body.is_empty() || body.trim_ascii() == b"null";
        let body = JsonText::parse(if has_nothing { b"{}" } else { body }).and_then(JsonText::object);
        let argument = |param: &VarId| {
            let becalm_ir::Variable { name, ty, .. } = &self.program.variables[*param];
            let from_url = |encoded: &str| match percent_decode_str(encoded).decode_utf8() {
                Ok(text) => Value::from_text(&text, ty, self.program),
                Err(_) => Err(Invalid("expected UTF-8".into())),
            };
            let value = if let Some(claim) = claims.get(param) {
                Ok(claim.clone())
            } else if let Some(segment) = in_path.get(param) {
                from_url(segment)
            } else if !request.method.has_body() {
                let mut given = query.iter().filter(|(key, _)| percent_decode_str(key).eq(name.bytes()));
                match (given.next(), given.next()) {
                    (None, _) => Value::from_json(JsonText::NULL, ty, self.program),
                    (Some((_, encoded)), None) => from_url(&encoded.replace('+', " ")),
                    (Some(_), Some(_)) => Err(Invalid("expected only one value".into())),
                }
            } else {
                // Only here does the body matter: a request that takes nothing from it may go without.
                let fields = body.as_ref().map_err(|error| Invalid(format!("the body must be a JSON object: {error}")));
                fields?.field(name, ty, self.program)
            };
            value.map_err(|invalid| invalid.within(name))
        };
        request.params.iter().map(argument).collect()
    }
}

/// An empty token admits nobody.
fn admits(token: &str, authorization: Option<&str>) -> bool {
    let given = authorization.and_then(|header| header.split_once(' '));
    !token.is_empty()
        && given
            .is_some_and(|(scheme, given)| scheme.eq_ignore_ascii_case("bearer") && given.trim_ascii_start() == token)
}

/// The segment of the path that each parameter stands for, if the path fits the pattern.
fn path_params<'r>(pattern: &[Segment], path: &'r str) -> Option<BTreeMap<VarId, &'r str>> {
    let segments: Vec<_> = if path == "/" { Vec::new() } else { path.strip_prefix('/')?.split('/').collect() };
    if segments.len() != pattern.len() {
        return None;
    }
    let mut params = BTreeMap::new();
    for (expected, segment) in pattern.iter().zip(segments) {
        match expected {
            Segment::Literal(literal) if percent_decode_str(segment).eq(literal.bytes()) => {}
            Segment::Literal(_) => return None,
            Segment::Param(name) => params.extend([(*name, segment)]),
        }
    }
    Some(params)
}
