//! Settings, roles, functions, states and services.

use crate::headers::{Headers, is_header_name};
use crate::history::first_name;
use crate::names::Kind;
use crate::types::is_scalar;
use crate::{Cost, Resolved, Resolver, expr};
use becalm_ir::{
    Answer, BodyTest, Encoding, Evidence, Expr, Function, Limit, Role, Service, Setting, SettingId, Span, State,
    StateKind, Type,
};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::{self, ExprKind, Name, Number, TypeKind};
use std::ops::RangeInclusive;

/// How deep an expression may be with its functions inlined.
const MAX_INLINED_HEIGHT: usize = 256;

impl Resolver {
    pub(crate) fn settings(&mut self, items: &[ast::Setting]) {
        for item in items {
            if let Ok(setting) = self.declare(Kind::Setting, &item.name).and_then(|()| self.setting(item)) {
                self.define(Kind::Setting, &item.name, self.program.settings.len());
                self.program.settings.push(setting);
            }
        }
    }

    fn setting(&mut self, item: &ast::Setting) -> Resolved<Setting> {
        let ty = if let ("Secret", []) = outermost(&item.ty) { Type::Secret } else { self.ty(&item.ty)? };
        if !is_scalar(&ty) && ty != Type::Secret {
            let label = "must be `Text`, `Int`, `Bool` or `Secret`";
            return self.fail(Diagnostic::new("a setting cannot have this type", item.ty.span, label));
        }
        let default = item.default.as_ref().map(|default| self.plain_value(default, &ty, "default")).transpose()?;
        Ok(Setting { name: item.name.text.clone(), ty, default, ordered: item.ordered.clone(), span: item.span })
    }

    /// A value for a setting, as it would be written after `--set name=`. `noun` is what an error calls it.
    pub(crate) fn plain_value(&mut self, default: &ast::Expr, ty: &Type, noun: &str) -> Resolved<String> {
        let within = |length: (usize, usize), text: &str| (length.0..=length.1).contains(&text.len());
        let spelt = |ranges: &[(u8, u8)], text: &str| {
            text.bytes().all(|byte| ranges.iter().any(|(low, high)| (*low..=*high).contains(&byte)))
        };
        match (&default.kind, ty) {
            (ExprKind::Bool(value), Type::Bool) => Ok(value.to_string()),
            (ExprKind::Int(value), Type::Int(range))
                if range.is_none_or(|(low, high)| (low..=high).contains(value)) =>
            {
                Ok(value.to_string())
            }
            (_, Type::Secret) => {
                let error = Diagnostic::new("a secret cannot have a default", default.span, "would be in every binary");
                self.fail(error.hint("give it at start-up, with `--set-file` or `--set-env`"))
            }
            (ExprKind::Text(text), Type::Text(None)) => Ok(text.clone()),
            (ExprKind::Text(text), Type::Text(Some(rule)))
                if within(rule.length, text) && rule.alphabet.as_ref().is_none_or(|ranges| spelt(ranges, text)) =>
            {
                Ok(text.clone())
            }
            _ => {
                let label = format!("must be a plain value that fits {}", self.show(ty));
                self.fail(Diagnostic::new(format!("this cannot be the setting's {noun}"), default.span, label))
            }
        }
    }

    pub(crate) fn bearer(&mut self, name: Option<&Name>) -> Resolved<Option<SettingId>> {
        let Some(name) = name else { return Ok(None) };
        let id = self.lookup(Kind::Setting, name)?;
        let setting = &self.program.settings[id];
        if setting.ty != Type::Secret {
            let error = Diagnostic::new("a bearer token must be a `Secret`", name.span, "could leak into a reply");
            return self.fail(error.also(setting.span, "make this a `Secret`"));
        }
        if let Some(token) = self.program.tokens.iter().find(|token| token.keys == id) {
            let error =
                Diagnostic::new("this secret has the keys of a token", name.span, "whoever saw it could forge one");
            return self.fail(error.also(token.span, "for a route, name this token instead"));
        }
        Ok(Some(id))
    }

    pub(crate) fn roles(&mut self, items: &[ast::Role]) {
        for item in items {
            if let Ok(role) = self.declare(Kind::Role, &item.name).and_then(|()| self.role(item)) {
                self.define(Kind::Role, &item.name, self.program.roles.len());
                self.program.roles.push(role);
            }
        }
    }

    fn role(&mut self, item: &ast::Role) -> Resolved<Role> {
        let ast::Role { name, was, key, replicas, span } = item;
        let name = first_name(name, was);
        // Each role becomes a program, whose name keeps neither capitals nor their exact place.
        let letters =
            |name: &str| name.bytes().filter(|byte| *byte != b'_').map(|byte| byte | 0x20).collect::<Vec<_>>();
        let own = letters(&name.text);
        if !name.text.starts_with(|first: char| first.is_ascii_alphabetic()) {
            return self.fail(Diagnostic::new("a role's name must begin with a letter", name.span, ""));
        }
        if own == b"gateway" || own == b"hub" {
            let error = Diagnostic::new(format!("a role cannot be called `{}`", name.text), name.span, "taken");
            return self
                .fail(error.explain("Every program gets gateways, which serve HTTP, and may get hubs to join them."));
        }
        if let Some(other) = self.program.roles.iter().find(|other| letters(&other.name) == own) {
            let error = Diagnostic::new("two roles have nearly the same name", name.span, "this one");
            return self.fail(error.also(other.span, "and this one").explain("Each role's program is named after it."));
        }
        let count = match replicas.value {
            3 => 3,
            5 => 5,
            _ => {
                let error = Diagnostic::new("a role has 3 or 5 replicas", replicas.span, "");
                return self
                    .fail(error.explain("A majority must survive a failure: 3 survive one, and 5 survive two."));
            }
        };
        let (key_name, key) = (key.name.text.clone(), self.ty(&key.ty)?);
        self.no_optional_fields(&key, "the key of a role", item.key.ty.span)?;
        Ok(Role { name: name.text.clone(), key_name, key, replicas: count, span: *span })
    }

    pub(crate) fn functions(&mut self, items: &[ast::Function]) {
        let items: Vec<_> = items.iter().filter(|item| self.declare_function(&item.name).is_ok()).collect();
        let mentions: Vec<_> = items.iter().map(|item| (&item.name, called(&item.body))).collect();
        let why = "Functions cannot be recursive, so that every one of them ends.";
        let hint = "loop with `[… for x in xs]`, or let a `watch` rule feed a state back into itself";
        for index in self.dependency_order(&mentions, why, hint) {
            if let Ok((function, cost)) = self.scoped(|resolver| resolver.function(items[index])) {
                self.define(Kind::Function, &items[index].name, self.program.functions.len());
                self.program.functions.push(function);
                self.function_costs.push(cost);
            }
        }
    }

    fn declare_function(&mut self, name: &Name) -> Resolved<()> {
        if expr::is_builtin(&name.text) {
            return self.fail(Diagnostic::new(format!("`{}` is a built-in function", name.text), name.span, "taken"));
        }
        self.declare(Kind::Function, name)
    }

    fn function(&mut self, item: &ast::Function) -> Resolved<(Function, Cost)> {
        let size_before = self.cost.size;
        self.cost = Cost { size: size_before, ..Cost::default() };
        let params = self.params(&item.params);
        let result = self.ty(&item.result)?;
        let body = self.check(&item.body, &result)?;
        let cost =
            Cost { size: self.cost.size - size_before, height: self.cost.height + item.body.height, ..self.cost };
        if cost.height > MAX_INLINED_HEIGHT {
            let label = format!("with the functions that it calls, it is over {MAX_INLINED_HEIGHT} levels deep");
            return self.fail(Diagnostic::new("this function is nested too deeply", item.name.span, label));
        }
        Ok((Function { name: item.name.text.clone(), params: params?, body, span: item.span }, cost))
    }

    pub(crate) fn states(&mut self, items: &[ast::State]) {
        for item in items {
            let declared = self.declare(Kind::State, &item.name);
            if let (Ok(()), Ok(role), Ok(kind)) = (declared, self.lookup(Kind::Role, &item.role), self.state_kind(item))
                && let Ok(expiry) = self.expiry(item, role, &kind)
            {
                self.define(Kind::State, &item.name, self.program.states.len());
                let table = crate::ids::table(&first_name(&item.name, &item.was).text);
                self.program.states.push(State {
                    name: item.name.text.clone(),
                    table,
                    role,
                    kind,
                    expiry,
                    span: item.span,
                });
            }
        }
    }

    fn state_kind(&mut self, item: &ast::State) -> Resolved<StateKind> {
        let lattice_only = item.limit.as_ref().map(|limit| limit.span).or(item.seal_note.as_ref().map(|ty| ty.span));
        match (outermost(&item.ty), &item.initial, lattice_only) {
            (("Bounded" | "Ordered", _), _, Some(span)) => {
                let error = Diagnostic::new("only a lattice can have a limit or be sealed", span, "");
                self.fail(error.also(item.ty.span, "this is not a lattice"))
            }
            (("Ordered", [ty]), Some(initial), _) => {
                let ty = self.ty(ty)?;
                let initial = self.check_without_settings("a state's initial value", initial, &ty)?;
                Ok(StateKind::Ordered { ty, initial })
            }
            (("Ordered", [_]), None, _) => {
                let error =
                    Diagnostic::new("an `Ordered` state needs an initial value", item.ty.span, "starts as what?");
                self.fail(error.hint("add one, such as `= none`, `= 0` or `= []`"))
            }
            (_, Some(initial), _) => {
                let error = Diagnostic::new("only an `Ordered` state has an initial value", initial.span, "");
                self.fail(error.explain("A lattice starts empty, and a `Bounded` counter starts at zero."))
            }
            (("Bounded", []), ..) => Ok(StateKind::Bounded),
            _ => self.lattice_state(item),
        }
    }

    fn lattice_state(&mut self, item: &ast::State) -> Resolved<StateKind> {
        let lattice = self.meaning(&item.ty)?.lattice.map_err(|part| {
            let title = format!("`{}` cannot be merged", item.name.text);
            let error = Diagnostic::new(title, part, "this is a plain value, not a lattice")
                .also(item.name.span, "")
                .explain("Two replicas that were given different values would have no way to agree.")
                .hint(
                    "use Set, Max, Min, Flag or Counter, or a Map or record of those; to overwrite, use `Ordered<T>`",
                );
            self.report(error)
        })?;
        self.place_optional_fields(&lattice, item.ty.span)?;
        let limit = item.limit.as_ref().map(|ast::Limit { facts, ordered, span }| match usize::try_from(facts.value) {
            Ok(facts @ 1..) => Ok(Limit { facts, ordered: ordered.clone(), span: *span }),
            _ => self.fail(Diagnostic::new("a limit must be at least 1", facts.span, "")),
        });
        let seal_note = item.seal_note.as_ref().map(|ty| self.ty(ty));
        Ok(StateKind::Lattice { lattice, limit: limit.transpose()?, seal_note: seal_note.transpose()? })
    }

    pub(crate) fn services(&mut self, items: &[ast::Service]) {
        for item in items {
            let name = &item.endpoint.name;
            if let Ok(service) = self.declare(Kind::Service, name).and_then(|()| self.service(item)) {
                self.define(Kind::Service, name, self.program.services.len());
                self.program.services.push(service);
            }
        }
    }

    fn service(&mut self, item: &ast::Service) -> Resolved<Service> {
        let ast::Endpoint { name, was, params, method, target } = &item.endpoint;
        let lacks = |what: &str| Diagnostic::new(format!("the service `{}` needs {what}", name.text), name.span, "");
        let (params, url, headers, body) = self.scoped(|resolver| {
            let params = resolver.params(params);
            let url = resolver.check(target, &Type::Text(None)).and_then(|url| resolver.address(url));
            let headers = resolver.headers(item);
            let body = match &item.body {
                Some((encoding, body)) => resolver.service_body(*encoding, body).map(|body| (*encoding, body)),
                None => {
                    let (kind, ty) = (becalm_ir::ExprKind::Record(Vec::new()), Type::Record(Vec::new()));
                    Ok((Encoding::Bodiless, Expr { kind, ty, span: name.span }))
                }
            };
            (params, url, headers, body)
        });
        let retry_seconds = item.retry_seconds.ok_or_else(|| {
            let why =
                "A call is sent again until it is answered, which is safe only while the service remembers its key.";
            self.report(lacks("a time to retry for").explain(why).hint("add `retry for 24 hours`, or what it promises"))
        });
        let answers = match &item.answers[..] {
            [] => self.fail(lacks("an answer").hint("add `answer 200 done: {}`")),
            answers => self.answers(answers),
        };
        let Headers { secret: bearer, secret_header, others: headers } = headers?;
        let (params, url, (encoding, body), retry_seconds, answers) = (params?, url?, body?, retry_seconds?, answers?);
        let (name, method, span) = (first_name(name, was).text.clone(), *method, item.span);
        Ok(Service {
            name,
            params,
            method,
            url,
            bearer,
            secret_header,
            headers,
            encoding,
            body,
            retry_seconds,
            answers,
            span,
        })
    }

    fn service_body(&mut self, encoding: Encoding, body: &ast::Expr) -> Resolved<Expr> {
        let body = self.infer(body)?;
        let problem = match &body.ty {
            Type::Record(fields) => match fields.iter().find(|(_, ty)| !fits_a_form(ty)) {
                Some((name, ty)) if encoding == Encoding::Form => {
                    format!("`{name}` is {}, and a form can hold no map and no enum", self.show(ty))
                }
                _ => return Ok(body),
            },
            other => format!("it is {}, not a record", self.show(other)),
        };
        self.fail(Diagnostic::new("this cannot be the body of a call", body.span, problem))
    }

    fn answers(&mut self, items: &[ast::Answer]) -> Resolved<Vec<Answer>> {
        let answers = self.all(items, |resolver, item| resolver.answer(item))?;
        for answer in &answers {
            let first = answers.iter().find(|first| first.name == answer.name).unwrap_or(answer);
            if self.type_of(first.body) != self.type_of(answer.body) {
                let title = format!("the answer `{}` has two different types", answer.name);
                return self.fail(Diagnostic::new(title, answer.span, "this one").also(first.span, "and this one"));
            }
            if first.is_later {
                let error = Diagnostic::new("a `later` answer cannot have a new name", first.span, "");
                return self
                    .fail(error.hint("give it the name of an answer that is not `later`, or take `later` away"));
            }
        }
        if let Some(pair) = answers.windows(2).find(|pair| pair[0].is_later && !pair[1].is_later) {
            let error = Diagnostic::new("`later` answers must come last", pair[0].span, "move this");
            return self.fail(error.also(pair[1].span, "after this"));
        }
        Ok(answers)
    }

    fn answer(&mut self, item: &ast::Answer) -> Resolved<Answer> {
        let ast::Answer {
            is_later,
            status,
            body: ast::Typed { name, ty, .. },
            condition,
            unless,
            in_doubt,
            counts,
            span,
        } = item;
        let status = self.status(*status, 200..=599, "an answer");
        let BodyTest { body, condition } = self.body_test(name.span, ty, condition.as_ref())?;
        let unless = unless.as_ref().map(|it| self.body_test(it.ty.span, &it.ty, it.condition.as_ref())).transpose()?;
        let in_doubt = in_doubt.as_ref().map(|evidence| self.evidence(evidence)).transpose()?;
        let (is_later, name) = (*is_later, name.text.clone());
        Ok(Answer {
            is_later,
            status: status?,
            name,
            body,
            condition,
            unless,
            in_doubt,
            counts: counts.clone(),
            span: *span,
        })
    }

    fn body_test(&mut self, span: Span, ty: &ast::Type, condition: Option<&ast::Expr>) -> Resolved<BodyTest> {
        self.scoped(|resolver| {
            let ty = resolver.ty(ty);
            let body = resolver.bind(&Name { text: "it".to_owned(), span }, ty)?;
            let check = |condition| resolver.check_without_settings("an answer's condition", condition, &Type::Bool);
            Ok(BodyTest { body, condition: condition.map(check).transpose()? })
        })
    }

    fn evidence(&mut self, ast::Evidence { header, or }: &ast::Evidence) -> Resolved<Evidence> {
        let Some(line) = header_line(&header.text) else {
            let error = Diagnostic::new("this is not a header", header.span, "must be a name, a colon and a value");
            return self.fail(error.hint("for example \"Idempotent-Replayed: true\", in printable ASCII"));
        };
        let or = or.as_ref().map(|it| self.body_test(it.ty.span, &it.ty, it.condition.as_ref())).transpose()?;
        Ok(Evidence { header: line, or })
    }

    pub(crate) fn status(&mut self, status: Number, allowed: RangeInclusive<u16>, of: &str) -> Resolved<u16> {
        u16::try_from(status.value).ok().filter(|status| allowed.contains(status)).ok_or_else(|| {
            let label = format!("must be from {} to {}", allowed.start(), allowed.end());
            self.report(Diagnostic::new(format!("{of} cannot have the status {}", status.value), status.span, label))
        })
    }

    fn check_without_settings(&mut self, what: &'static str, value: &ast::Expr, ty: &Type) -> Resolved<Expr> {
        self.without_settings = Some(what);
        let value = self.check(value, ty);
        self.without_settings = None;
        value
    }
}

/// The header as `name: value` in lower case, if a response could have it.
fn header_line(text: &str) -> Option<String> {
    let (name, value) = text.split_once(':').map(|(name, value)| (name, value.trim_matches(' ')))?;
    let is_value = value.bytes().all(|byte| (b' '..=b'~').contains(&byte));
    (is_header_name(name) && is_value && !value.is_empty()).then(|| format!("{name}: {value}").to_lowercase())
}

/// A map's keys would become parts of fields' names, where a client's brackets would not stay text.
fn fits_a_form(ty: &Type) -> bool {
    match ty {
        Type::Option(item) | Type::List(item) | Type::Set(item) => fits_a_form(item),
        Type::Record(fields) => fields.iter().all(|(_, ty)| fits_a_form(ty)),
        other => is_scalar(other),
    }
}

/// The name and arguments of a type that is written `Name<…>`.
fn outermost(ty: &ast::Type) -> (&str, &[ast::Type]) {
    match &ty.kind {
        TypeKind::Named(name, args) => (&name.text, args),
        TypeKind::Ranged { .. } | TypeKind::Record(_) => ("", &[]),
    }
}

fn called(body: &ast::Expr) -> Vec<&Name> {
    let (mut pending, mut names) = (vec![body], Vec::new());
    while let Some(expr) = pending.pop() {
        if let ExprKind::Call { of: None, name, .. } = &expr.kind {
            names.push(name);
        }
        pending.extend(expr.kind.children());
    }
    names
}
