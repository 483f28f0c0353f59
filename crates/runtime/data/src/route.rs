//! From an HTTP request to the start of its flow.
//!
//! Refusals come in this order: 404 `not_found`, 401 `unauthorized`, 413 `too_large`, 400 `invalid`. A body that is too large
//! cannot be verified, so a webhook's 413 comes first.

use std::borrow::Cow;
use std::collections::BTreeSet;

use becalm_node::{Cx, Ends, Flow, Reply, Request, Routed, SECOND, Settings, Time};
use constant_time_eq::constant_time_eq;
use percent_encoding::percent_decode_str;

use crate::flow::problem;
use crate::parse::transcode;
use crate::scan::split_before;
use crate::shape::Fields;
use crate::{Decoder, Scheme, Shape, SignedToken, Value};

/// One `request` of a program.
pub struct Route {
    pub name: &'static str,
    pub method: &'static str,
    pub path: &'static [Segment],
    /// The parameters that the path does not name: of the query for `GET` and `DELETE`, and otherwise of the body.
    pub fields: Fields,
    /// Whether the request has no fields in another version of the build, and so takes any body there.
    pub takes_any_body: bool,
    /// The index of the setting that holds the token, or the secrets of a webhook.
    pub bearer: Option<usize>,
    /// How the body is signed, if this is a webhook.
    pub signature: Option<Scheme>,
    pub token: Option<&'static SignedToken>,
    /// Whether a client may ask for its replies as events.
    pub is_live: bool,
    /// Whether some path of the flow has a `once`.
    pub durable: bool,
    /// Is given the token's claims, the path's parameters and then the fields.
    pub start: fn(Cx, &mut Decoder) -> Flow,
    pub ends: Option<&'static Ends>,
}

#[expect(clippy::large_enum_variant, reason = "routes are constants, and are never moved")]
pub enum Segment {
    Literal(&'static str),
    Param(&'static str, Shape),
}

/// Starts the first route that fits.
pub fn route(routes: &[Route], cx: Cx, request: &Request) -> Result<Routed, Reply> {
    let (path, query) = split_before(request.target, b'?');
    let Some(route) = find(routes, request.method, path) else {
        return Err(problem(404, "not_found", b"No route has this method and path. /openapi.json lists them all."));
    };
    let mut params = Vec::with_capacity(request.target.len() + request.body.map_or(0, <[u8]>::len) + 16);
    route.judge(cx.settings(), cx.arrived(), request, [path, query], &mut params)?;
    Ok(Routed { name: route.name, flow: route.flow(cx, &params), durable: route.durable })
}

/// The [`AdmitFn`](becalm_node::AdmitFn) of these routes.
pub fn admit(
    routes: &[Route],
    settings: &Settings,
    arrived: Time,
    request: &Request,
    params: &mut Vec<u8>,
) -> Option<Result<&'static Ends, Reply>> {
    let (path, query) = split_before(request.target, b'?');
    let route = find(routes, request.method, path)?;
    let ends = route.ends?;
    params.clear();
    Some(route.judge(settings, arrived, request, [path, query], params).map(|()| ends))
}

pub fn is_live(routes: &[Route], request: &Request) -> bool {
    find(routes, request.method, split_before(request.target, b'?').0).is_some_and(|route| route.is_live)
}

/// The route of a request. Fixed segments may be percent-encoded, which is so rare that it is only tried second.
#[inline]
fn find<'r>(routes: &'r [Route], method: &str, path: &str) -> Option<&'r Route> {
    let candidates = || routes.iter().filter(|route| route.method == method);
    let means = |given: &str, literal: &str| percent_decode_str(given).eq(literal.bytes());
    let plain = candidates().find(|route| route.fits(path, |given, literal| given == literal));
    plain.or_else(|| candidates().find(|route| route.fits(path, means)))
}

/// The places in a request's body or query at which these routes find values, or `None` if they refuse it for anything but
/// its token. A route that fits has read all of the path, whether as fixed segments or as parameters.
pub fn values_read(routes: &[Route], request: &Request) -> Option<BTreeSet<Vec<&'static str>>> {
    let (path, query) = split_before(request.target, b'?');
    let route = find(routes, request.method, path)?;
    let (mut fields, mut places) = (Vec::new(), Places::default());
    route.parse_path(path, &mut Vec::new()).ok()?;
    route.parse_fields(query, request.body?, &mut fields).ok()?;
    let input = &mut Decoder::of_transcoded(&fields);
    route.fields.iter().for_each(|(name, shape)| places.pass_member(name, shape, input));
    Some(places.found)
}

/// A place is the names of the fields and variants that lead to a value. The items of a collection all have its place.
#[derive(Default)]
struct Places {
    present: Vec<&'static str>,
    found: BTreeSet<Vec<&'static str>>,
}

impl Places {
    fn pass_member(&mut self, name: &'static str, shape: &Shape, input: &mut Decoder) {
        self.present.push(name);
        self.pass(shape, input);
        self.present.pop();
    }

    /// Passes one transcoded value, and notes its place and those of all that are in it. A `none` is no value.
    fn pass(&mut self, shape: &Shape, input: &mut Decoder) {
        let mut items = |shapes: &[&Shape]| {
            while input.take() {
                shapes.iter().for_each(|shape| self.pass(shape, input));
            }
        };
        match shape {
            Shape::List(item) | Shape::Set(item) => items(&[item]),
            Shape::Map(key, value) => items(&[key, value]),
            Shape::Option(item) if input.take() => self.pass(item, input),
            Shape::Option(_) => return,
            Shape::Record(fields) => fields.iter().for_each(|(name, shape)| self.pass_member(name, shape, input)),
            Shape::Enum(variants) => {
                let (name, payload) = &variants[input.take::<i64>() as usize];
                payload.iter().for_each(|shape| self.pass_member(name, shape, input));
            }
            Shape::Bool => _ = input.take::<bool>(),
            Shape::Int { .. } => _ = input.take::<i64>(),
            Shape::Text { .. } => _ = input.take::<crate::Text>(),
        }
        if !self.found.contains(&self.present) {
            self.found.insert(self.present.clone());
        }
    }
}

/// The next segment of a path, and the rest.
#[inline]
fn next_segment(path: &str) -> Option<(&str, &str)> {
    Some(split_before(path.strip_prefix('/')?, b'/'))
}

impl Route {
    /// The flow of a request that was judged to have these parameters.
    pub fn flow(&self, cx: Cx, params: &[u8]) -> Flow {
        (self.start)(cx, &mut Decoder::of_transcoded(params))
    }

    /// Appends the parameters of a request that fits this route, or refuses it.
    fn judge(
        &self,
        settings: &Settings,
        arrived: Time,
        request: &Request,
        [path, query]: [&str; 2],
        params: &mut Vec<u8>,
    ) -> Result<(), Reply> {
        let secret = self.bearer.map(|setting| &settings[setting]);
        if secret.is_some_and(|token| self.signature.is_none() && !authorized(request.authorization, token)) {
            return Err(problem(401, "unauthorized", b"This route needs the right token in `Authorization: Bearer`."));
        }
        if let Some(Err(detail)) = self.token.map(|it| it.admit(settings, arrived, request.authorization, params)) {
            return Err(problem(401, "unauthorized", detail.as_bytes()));
        }
        let longest = Request::longest_body(self.signature.is_some());
        // The long body of a delivery that has no signature was dropped, but its length is not what is wrong with it.
        let lacks_signature = self.signature.is_some() && request.signature.is_none();
        let Some(body) = request.body.filter(|body| body.len() <= longest).or(lacks_signature.then_some(&[][..]))
        else {
            return Err(problem(413, "too_large", format!("The body must be at most {longest} bytes.").as_bytes()));
        };
        if let Some(scheme) = self.signature {
            let secrets = secret.expect("a webhook has a secret");
            // A forged body costs its sender nothing, so its digests must end the gateway's iteration as other work does.
            becalm_node::count_work(body.len() * secrets.lines().count());
            let verdict = scheme.verify(secrets, request.signature, body, arrived.0 / SECOND);
            verdict.map_err(|detail| problem(401, "unauthorized", detail.as_bytes()))?;
        }
        let parsed = self.parse_path(path, params).and_then(|()| self.parse_fields(query, body, params));
        parsed.map_err(|detail| problem(400, "invalid", detail.as_bytes()))
    }

    fn fits(&self, path: &str, is_same: impl Fn(&str, &str) -> bool) -> bool {
        if path == "/" || self.path.is_empty() {
            return path == "/" && self.path.is_empty();
        }
        let rest = self.path.iter().try_fold(path, |path, segment| match (segment, next_segment(path)?) {
            (Segment::Literal(literal), (given, rest)) => is_same(given, literal).then_some(rest),
            (Segment::Param(..), (_, rest)) => Some(rest),
        });
        rest.is_some_and(str::is_empty)
    }

    fn parse_path(&self, mut path: &str, out: &mut Vec<u8>) -> Result<(), String> {
        for segment in self.path {
            let (given, rest) = next_segment(path).expect("the path fits");
            if let Segment::Param(name, shape) = segment {
                parse_word(shape, name, given, out)?;
            }
            path = rest;
        }
        Ok(())
    }

    fn parse_fields(&self, query: &str, body: &[u8], out: &mut Vec<u8>) -> Result<(), String> {
        match self.method {
            "GET" | "DELETE" => self.fields.iter().try_for_each(|(name, shape)| parse_query(shape, name, query, out)),
            _ if self.fields.is_empty() => Ok(()),
            _ if self.ignores(body) => transcode(&Shape::Record(self.fields), b"{}", out),
            _ => transcode(&Shape::Record(self.fields), body, out),
        }
    }

    /// Clients go on sending a body that was ignored, when their route gains its first `Option` field. One that may give a
    /// field in some other form is still refused.
    fn ignores(&self, body: &[u8]) -> bool {
        let gives_no_field =
            |text: &str| !text.contains('\0') && self.fields.iter().all(|(name, _)| !text.contains(name));
        match body.trim_ascii() {
            // An object that was cut short, or has an escape, may have a field whose name does not show.
            object @ [b'{', ..] if !object.ends_with(b"}") || object.contains(&b'\\') => false,
            b"null" => true,
            _ => body.is_empty() || self.takes_any_body && str::from_utf8(body).is_ok_and(gives_no_field),
        }
    }
}

/// `query` is empty, or begins with its `?`.
fn parse_query(shape: &Shape, name: &str, query: &str, out: &mut Vec<u8>) -> Result<(), String> {
    let pairs = query.get(1..).unwrap_or_default().split('&').map(|pair| pair.split_once('=').unwrap_or((pair, "")));
    let mut values = pairs.filter(|(key, _)| percent_decode_str(key).eq(name.bytes())).map(|(_, value)| value);
    match (values.next(), values.next(), shape) {
        (Some(_), Some(_), _) => Err(format!("`{name}` is given twice.")),
        (Some(value), None, _) => parse_word(shape, name, &value.replace('+', " "), out),
        (None, _, Shape::Option(_)) => {
            false.encode(out);
            Ok(())
        }
        (None, _, _) => Err(format!("`{name}` is missing from the query; it must be {shape}.")),
    }
}

/// A value in a URL, where a text has no quotes.
fn parse_word(shape: &Shape, name: &str, encoded: &str, out: &mut Vec<u8>) -> Result<(), String> {
    let word = match split_before(encoded, b'%') {
        (plain, "") => Cow::Borrowed(plain),
        _ => percent_decode_str(encoded).decode_utf8().map_err(|_| format!("`{name}` is not UTF-8."))?,
    };
    if let Shape::Option(inner) = shape {
        true.encode(out);
        return parse_word(inner, name, encoded, out);
    }
    shape.admit_word(&word, out).ok_or_else(|| format!("`{name}` must be {shape}."))
}

/// The time taken tells nothing of the token but its length. An empty token admits nobody.
fn authorized(header: Option<&[u8]>, token: &str) -> bool {
    header.and_then(|header| header.split_at_checked("Bearer ".len())).is_some_and(|(scheme, given)| {
        scheme.eq_ignore_ascii_case(b"Bearer ")
            && !token.is_empty()
            && constant_time_eq(given.trim_ascii_start(), token.as_bytes())
    })
}
