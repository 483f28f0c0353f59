//! Calls to external services: what is sent, and what a response means.

use becalm_ir::{Answer, BodyTest, Encoding, Expr, Method, ServiceId, Type, VarId};
use percent_encoding::percent_decode_str;

use crate::{Context, Fault, JsonText, Outcome, Scope, Value};

/// A request that is sent, unchanged and under one `Idempotency-Key`, until a response settles it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExternalCall {
    pub service: ServiceId,
    pub args: Vec<Value>,
    pub method: Method,
    pub url: String,
    /// The program's headers, with their names in lower case. The one with the secret is last.
    pub headers: Vec<(String, String)>,
    /// Empty if the call has no body.
    pub content_type: &'static str,
    pub body: String,
}

/// What a service has said to one attempt.
#[derive(Clone, Debug)]
pub struct Response {
    pub status: u16,
    pub headers: Vec<(String, String)>,
    pub body: Vec<u8>,
}

/// Why a response does not resolve its call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Objection {
    FitsNoAnswer,
    /// The `unless` of its answer applies.
    Excluded,
    /// The call is in doubt, and its answer then needs this header.
    LacksHeader(String),
}

impl ExternalCall {
    pub(crate) fn new(scope: &mut Scope, id: ServiceId, args: &[Expr]) -> Result<ExternalCall, Fault> {
        let context = scope.context;
        let service = &context.program.services[id];
        scope.pass(&service.params, args)?;
        let args = Vec::from_iter(service.params.iter().filter_map(|&param| scope.get(param)).cloned());
        let url = scope.send(&service.url)?.text().to_owned();
        let mut headers = Vec::new();
        for (name, value) in &service.headers {
            headers.push((name.clone(), scope.send(value)?.text().to_owned()));
        }
        let fields = scope.send(&service.body)?;
        let is_printable = headers.iter().all(|(_, value)| value.chars().all(|it| it == ' ' || it.is_ascii_graphic()));
        let length: usize = headers.iter().map(|(name, value)| format!("{name}: {value}\r\n").len()).sum();
        let exceeds = |count: fn(&str) -> usize, allowed: Expr| {
            let mut apart = Scope::new(context);
            service.params.iter().zip(&args).for_each(|(&param, value)| apart.bind(param, value.clone()));
            count(&url) > apart.eval(&allowed).map_or(0, |address| count(address.text()))
        };
        let leaves_its_path = || {
            has_dot_segment(&url)
                || exceeds(escaped_slashes, service.address_with_allowed(b"/", context.program))
                || exceeds(escaped_ends, service.address_with_allowed(b"?#", context.program))
                || exceeds(gaps, service.address_with_allowed_gaps(context.program))
        };
        if url.len() > 8000 || leaves_its_path() || length > 8000 || !is_printable {
            return Err(Fault::BadAddress);
        }
        let (content_type, body) = match service.encoding {
            Encoding::Json => ("application/json", fields.to_json(&service.body.ty, context.program).to_string()),
            Encoding::Form => ("application/x-www-form-urlencoded", form(&fields, &service.body.ty)),
            Encoding::Bodiless => ("", String::new()),
        };
        let (name, prefix) = service.secret_header.clone().unwrap_or(("authorization".into(), "Bearer ".into()));
        headers.extend(service.bearer.map(|secret| (name, prefix + context.settings[secret].text())));
        Ok(ExternalCall { service: id, args, method: service.method, url, headers, content_type, body })
    }

    /// What a response that has been taken means: the first of the service's answers that fits it.
    pub fn outcome(&self, context: Context, status: u16, body: &[u8]) -> Option<Outcome> {
        let (answer, body) = self.answer(context, status, body)?;
        Some(Outcome::Answered { name: answer.name.clone(), body })
    }

    /// Takes the response to an attempt, or says why the call must be sent again. The call `is_in_doubt` if an earlier
    /// attempt may have been sent.
    pub fn judge(&self, context: Context, response: &Response, is_in_doubt: bool) -> Result<Outcome, Objection> {
        let Response { status, headers, body } = response;
        let (answer, value) = self.answer(context, *status, body).ok_or(Objection::FitsNoAnswer)?;
        let test = |test: &BodyTest| Some(read(context, test.body, test.condition.as_ref(), body)?.1);
        if answer.unless.as_ref().and_then(test).is_some_and(|passes| passes != Ok(false)) {
            return Err(Objection::Excluded);
        }
        if let Some(evidence) = answer.in_doubt.as_ref().filter(|_| is_in_doubt) {
            let mut lines = headers.iter().map(|(name, value)| format!("{name}: {}", value.trim_ascii()));
            let has_header = lines.any(|line| line.eq_ignore_ascii_case(&evidence.header));
            if !has_header && evidence.or.as_ref().and_then(test) != Some(Ok(true)) {
                return Err(Objection::LacksHeader(evidence.header.clone()));
            }
        }
        Ok(Outcome::Answered { name: answer.name.clone(), body: value })
    }

    fn answer<'a>(&self, context: Context<'a>, status: u16, body: &[u8]) -> Option<(&'a Answer, Value)> {
        let answers = &context.program.services[self.service].answers;
        answers.iter().filter(|answer| answer.status == status).find_map(|answer| {
            let (value, fits) = read(context, answer.body, answer.condition.as_ref(), body)?;
            (fits == Ok(true)).then_some((answer, value))
        })
    }
}

/// The body as the value of `it`, if it has that type, and whether it meets the condition.
fn read(context: Context, it: VarId, condition: Option<&Expr>, body: &[u8]) -> Option<(Value, Result<bool, Fault>)> {
    let json = JsonText::parse(if body.is_empty() { b"{}" } else { body }).ok()?;
    let value = Value::from_json(json, &context.program.variables[it].ty, context.program).ok()?;
    let mut scope = Scope::new(context);
    scope.bind(it, value.clone());
    Some((value, condition.map_or(Ok(true), |condition| scope.eval(condition).map(|it| it.bool()))))
}

fn path(url: &str) -> &str {
    url.split(['?', '#']).next().unwrap_or_default()
}

/// The path behind any number of proxies that decode it.
fn decoded_path(url: &str) -> String {
    let decode =
        |path: &String| Some(percent_decode_str(path).decode_utf8_lossy().into_owned()).filter(|it| it != path);
    std::iter::successors(Some(path(url).to_owned()), decode).last().unwrap_or_default()
}

/// The segments that a server could find there.
fn segments(url: &str) -> Vec<String> {
    let cut = |segment: &str| segment.split([';', '?', '#']).next().unwrap_or_default().into();
    decoded_path(url).split(['/', '\\']).map(cut).collect()
}

fn has_dot_segment(url: &str) -> bool {
    segments(url).iter().any(|segment| segment == "." || segment == "..")
}

fn escaped_slashes(url: &str) -> usize {
    segments(url).len() - path(url).split(['/', '\\']).count()
}

/// At each of these, a proxy that decodes the path may end it.
fn escaped_ends(url: &str) -> usize {
    decoded_path(url).matches(['?', '#']).count()
}

/// How many segments are empty, besides the one within `://`.
fn gaps(url: &str) -> usize {
    segments(url).iter().filter(|segment| segment.is_empty()).skip(1).count()
}

fn form(record: &Value, ty: &Type) -> String {
    let Type::Record(fields) = ty else { panic!("a form is a record") };
    let pairs = fields.iter().zip(record.fields()).flat_map(|((name, ty), value)| pairs(name.clone(), value, ty));
    form_urlencoded::Serializer::new(String::new()).extend_pairs(pairs).finish()
}

/// The names and values that stand for this value in a form. A field is `name[field]`, and an item is `name[0]`.
fn pairs(name: String, value: &Value, ty: &Type) -> Vec<(String, String)> {
    match (ty, value) {
        (Type::Option(ty), Value::Variant(_, item)) => item.as_ref().map_or(Vec::new(), |item| pairs(name, item, ty)),
        (Type::List(ty) | Type::Set(ty), _) => {
            let items = value.elements().into_iter().enumerate();
            items.flat_map(|(index, item)| pairs(format!("{name}[{index}]"), item, ty)).collect()
        }
        (Type::Record(fields), _) => {
            let fields = fields.iter().zip(value.fields());
            fields.flat_map(|((field, ty), value)| pairs(format!("{name}[{field}]"), value, ty)).collect()
        }
        _ => vec![(name, value.spelled())],
    }
}
