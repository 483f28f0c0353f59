//! The OpenAPI 3.1 document of a program: every request, with every answer that it can be given.

use std::collections::BTreeMap;

use becalm_ir::{End, Op, Outcome, Program, Request, Segment, Step, TextRule, Type, VarId};
use serde_json::{Map, Value, json};

use crate::Source;
use crate::parts::parameters;

const LOWER_BOUND: &str = "A lower bound: what had arrived so far. Nothing in it is taken back, but later a collection \
                           can have more items, a count or maximum can be higher, a minimum lower, and a flag true.";

const EVENTS: &str = "Server-sent events. The data of each is the JSON of a reply that differs from the one before. \
                      An error is the last event, and is named `problem`.";

pub fn openapi(Source { name, program, .. }: Source) -> Value {
    let mut paths = json!({ "/healthz": { "get": { "responses": {
        "200": { "description": "The gateway can serve." },
        "503": { "description": "The gateway cannot serve yet." },
    } } } });
    // OpenAPI takes paths that differ only in the names of their parameters to be one path.
    let mut spellings: BTreeMap<String, &Request> = BTreeMap::new();
    for request in &program.requests {
        let first = *spellings.entry(path(request, |_| "")).or_insert(request);
        let path = path(first, |id| &program.variables[id].name);
        paths[path][request.method.name().to_lowercase()] = operation(program, request, &parameters(first).0);
    }
    json!({
        "openapi": "3.1.0",
        "info": { "title": name, "version": "1" },
        "paths": paths,
        "components": { "securitySchemes": schemes(program) },
    })
}

fn path<'a>(request: &Request, name: impl Fn(VarId) -> &'a str) -> String {
    let segments = request.path.iter().map(|segment| match segment {
        Segment::Literal(literal) => literal.clone(),
        Segment::Param(id) => format!("{{{}}}", name(*id)),
    });
    format!("/{}", segments.collect::<Vec<_>>().join("/"))
}

fn schemes(program: &Program) -> Value {
    let shown = |request: &Request| match request.signature {
        Some(scheme) => json!({
            "type": "apiKey",
            "in": "header",
            "name": scheme.header(),
            "description": "An HMAC-SHA256 that covers the bytes of the body.",
        }),
        None => json!({ "type": "http", "scheme": "bearer" }),
    };
    let plain = program.requests.iter().filter_map(|it| Some((&program.settings[it.bearer?].name, shown(it))));
    let signed = json!({ "type": "http", "scheme": "bearer", "bearerFormat": "JWT" });
    plain.chain(program.tokens.iter().map(|token| (&token.name, signed.clone()))).collect()
}

/// `spelled` are the parameters after which those of the path are named.
fn operation(program: &Program, request: &Request, spelled: &[VarId]) -> Value {
    let (in_path, others) = parameters(request);
    let schemas = Schemas { program, inbound: true };
    let variable = |id: &VarId| &program.variables[*id];
    let mut params: Vec<Value> = (in_path.iter().zip(spelled))
        .map(|(id, spelled)| schemas.parameter(&variable(spelled).name, "path", &variable(id).ty))
        .collect();
    let mut operation = json!({ "operationId": request.name, "responses": responses(program, request) });
    if !request.method.has_body() {
        params.extend(others.iter().map(variable).map(|it| schemas.parameter(&it.name, "query", &it.ty)));
    } else if !others.is_empty() {
        let body = Type::Record(others.iter().map(variable).map(|it| (it.name.clone(), it.ty.clone())).collect());
        let content = json!({ "application/json": { "schema": schemas.of(&body) } });
        let is_required = others.iter().map(variable).any(|it| !matches!(it.ty, Type::Option(_)));
        operation["requestBody"] = json!({ "required": is_required, "content": content });
    }
    operation["parameters"] = params.into();
    if request.is_live {
        let reply = operation["responses"].as_object_mut().expect("it is a map").entry("200");
        let reply = reply.or_insert(json!({ "description": "The replies." }));
        reply["content"]["text/event-stream"] = json!({ "schema": { "type": "string", "description": EVENTS } });
    }
    if let Some(scheme) = scheme_of(program, request) {
        operation["security"] = json!([{ scheme: [] }]);
    }
    operation
}

fn scheme_of<'a>(program: &'a Program, request: &Request) -> Option<&'a String> {
    request.bearer.map(|id| &program.settings[id].name).or(request.token.map(|id| &program.tokens[id].name))
}

fn responses(program: &Program, request: &Request) -> Value {
    let schemas = Schemas { program, inbound: false };
    let always = [
        (400, "invalid"),
        (404, "not_found"),
        (413, "too_large"),
        (422, "out_of_range"),
        (503, "refused"),
        (504, "unknown"),
    ];
    let mut codes: BTreeMap<u16, Vec<&str>> = always.into_iter().map(|(status, code)| (status, vec![code])).collect();
    codes.extend(scheme_of(program, request).map(|_| (401, vec!["unauthorized"])));
    let has = |is_it: fn(&Op) -> bool| request.flow.all_steps().iter().any(|step| is_it(&step.op));
    // Any workflow may have to be abandoned after a forced recovery.
    if has(|op| matches!(op, Op::Once { .. })) {
        codes.extend([(409, vec!["cancelled"]), (500, vec!["abandoned"])]);
    }
    if has(|op| matches!(op, Op::Merge(_) | Op::Fold { .. } | Op::Commit { .. } | Op::Erase { .. })) {
        codes.entry(500).or_default().push("partly_done");
    }
    let needs_its_seal =
        |step: &&Step| matches!(step.op, Op::Read { .. } | Op::Merge(_)) && step.arm(&Outcome::Sealed).is_some();
    if request.flow.all_steps().iter().any(needs_its_seal) {
        codes.entry(500).or_default().push("lost");
    }
    let may_meet_what_is_gone = |step: &&Step| {
        program.may_lose_its_answer(&step.op)
            || program.expiring_state(&step.op).is_some() && step.arm(&Outcome::Expired).is_none()
    };
    if request.flow.all_steps().iter().any(may_meet_what_is_gone) {
        codes.insert(410, vec!["expired"]);
    }
    let mut bodies: BTreeMap<u16, Vec<Value>> = BTreeMap::new();
    for end in ends(&request.flow) {
        match end {
            End::Reply { status, so_far, body, .. } => {
                let mut schema = schemas.of(&body.ty.erased());
                if so_far.is_some() {
                    schema["description"] = LOWER_BOUND.into();
                    schema["x-lower-bound"] = true.into();
                }
                add(bodies.entry(*status).or_default(), schema);
            }
            End::Error { status, code, .. } => add(codes.entry(*status).or_default(), code),
            End::Done { .. } => {}
        }
    }
    let replies = bodies.into_iter().map(|(status, bodies)| {
        if matches!(status, 204 | 205) {
            return (status.to_string(), json!({ "description": "The reply, which has no content." }));
        }
        let content = json!({ "application/json": { "schema": any_of(bodies) } });
        (status.to_string(), json!({ "description": "The reply.", "content": content }))
    });
    let errors = codes.into_iter().map(|(status, codes)| {
        let properties =
            json!({ "status": { "const": status }, "code": { "enum": codes }, "detail": { "type": "string" } });
        let schema = json!({ "type": "object", "required": ["status", "code", "detail"], "properties": properties });
        let content = json!({ "application/problem+json": { "schema": schema } });
        (status.to_string(), json!({ "description": codes.join(", or "), "content": content }))
    });
    replies.chain(errors).collect()
}

fn add<T: PartialEq>(list: &mut Vec<T>, item: T) {
    if !list.contains(&item) {
        list.push(item);
    }
}

fn any_of(mut schemas: Vec<Value>) -> Value {
    if schemas.len() == 1 { schemas.remove(0) } else { json!({ "anyOf": schemas }) }
}

struct Schemas<'a> {
    program: &'a Program,
    /// Ranges are checked only on the way in, where a set may have repeats and a field may be `null`.
    inbound: bool,
}

impl Schemas<'_> {
    fn parameter(&self, name: &str, place: &str, ty: &Type) -> Value {
        let (required, ty) = if let Type::Option(item) = ty { (false, &**item) } else { (true, ty) };
        json!({ "name": name, "in": place, "required": required, "schema": self.of(ty) })
    }

    fn of(&self, ty: &Type) -> Value {
        match ty {
            Type::Bool => json!({ "type": "boolean" }),
            Type::Int(range) => {
                let (min, max) = range.filter(|_| self.inbound).unwrap_or((i64::MIN, i64::MAX));
                json!({ "type": "integer", "minimum": min, "maximum": max })
            }
            Type::Text(Some(rule)) if self.inbound => text(rule),
            Type::Text(_) | Type::Secret => json!({ "type": "string" }),
            Type::Option(item) => any_of(vec![self.of(item), json!({ "type": "null" })]),
            Type::Set(item) if !self.inbound => json!({ "type": "array", "items": self.of(item), "uniqueItems": true }),
            Type::List(item) | Type::Set(item) => json!({ "type": "array", "items": self.of(item) }),
            Type::Map(key, value) if matches!(**key, Type::Text(_)) => {
                json!({ "type": "object", "propertyNames": self.of(key), "additionalProperties": self.of(value) })
            }
            Type::Map(key, value) => {
                let items = [self.of(key), self.of(value)];
                json!({ "type": "array", "items": { "type": "array", "prefixItems": items, "minItems": 2, "maxItems": 2 } })
            }
            Type::Record(fields) => self.record(fields),
            Type::Enum(id) => any_of(self.program.enums[*id].variants.iter().map(|it| self.variant(it)).collect()),
        }
    }

    fn record(&self, fields: &[(String, Type)]) -> Value {
        let property = |(name, ty): &(String, Type)| match ty {
            Type::Option(item) if !self.inbound => (name.clone(), self.of(item)),
            _ => (name.clone(), self.of(ty)),
        };
        let required: Vec<_> = fields.iter().filter(|it| !matches!(it.1, Type::Option(_))).map(|it| &it.0).collect();
        json!({ "type": "object", "required": required, "properties": fields.iter().map(property).collect::<Map<_, _>>() })
    }

    fn variant(&self, (name, payload): &(String, Option<Type>)) -> Value {
        let Some(payload) = payload else { return json!({ "const": name }) };
        json!({ "type": "object", "required": [name], "properties": { name: self.of(payload) }, "additionalProperties": false })
    }
}

fn text(TextRule { length: (min, max), alphabet }: &TextRule) -> Value {
    let Some(ranges) = alphabet else {
        // JSON Schema counts characters, of which each is one to four bytes.
        let description = format!("{min} to {max} bytes of UTF-8.");
        return json!({ "type": "string", "minLength": min.div_ceil(4), "maxLength": max, "description": description });
    };
    let spell = |byte: u8| match byte {
        b'0'..=b'9' | b'A'..=b'Z' | b'a'..=b'z' | b'_' => char::from(byte).to_string(),
        _ => format!("\\x{byte:02x}"),
    };
    let range =
        |&(first, last): &(u8, u8)| if first == last { spell(first) } else { spell(first) + "-" + &spell(last) };
    let pattern = format!("^[{}]*$", ranges.iter().map(range).collect::<String>());
    json!({ "type": "string", "minLength": min, "maxLength": max, "pattern": pattern })
}

/// The answer of the main line, and then those of its arms at any depth.
fn ends(flow: &becalm_ir::Flow) -> Vec<&End> {
    let arms = flow.steps.iter().flat_map(|step| &step.arms);
    let early = flow.steps.iter().filter_map(|step| if let Op::Early(answer) = &step.op { Some(answer) } else { None });
    early.chain([&flow.end]).chain(arms.flat_map(|arm| ends(&arm.flow))).collect()
}
