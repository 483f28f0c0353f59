//! The top level of a program, and types.

use super::{Parsed, Parser};
use crate::Diagnostic;
use crate::ast::*;
use crate::lexer::Kind;
use becalm_ir::{Encoding, ItemKind, Mark, Method, Scheme};

const ITEMS: &str = "a program is made of setting, token, type, enum, role, state, request, service, fn, flow, stream \
    and watch items, and of pipelines such as `name |> reply {}`";

impl Parser<'_> {
    pub(super) fn item(&mut self, module: &mut Module) -> Parsed<()> {
        let start = self.start();
        match () {
            () if self.eat("setting") => module.settings.push(self.setting(start)?),
            () if self.ahead(1).text != "|>" && self.eat("token") => module.tokens.push(self.token(start)?),
            () if self.ahead(1).text != "|>" && self.eat("flow") => module.flows.push(self.flow(start)?),
            () if self.eat("type") => module.types.push(self.alias(start)?),
            () if self.eat("enum") => module.types.push(self.enumeration(start)?),
            () if self.eat("role") => module.roles.push(self.role(start)?),
            () if self.eat("state") => module.states.push(self.state(start)?),
            () if self.eat("fn") => module.functions.push(self.function(start)?),
            () if self.eat("service") => module.services.push(self.service(start)?),
            () if self.eat("request") => module.requests.push(self.request(start)?),
            () if self.eat("watch") => module.rules.push(self.rule(start)?),
            () if self.eat("retired") => module.retired.push(self.retired(start)?),
            () if self.eat("stream") => {
                let stream = Some(self.name()?);
                module.pipelines.push(Pipeline { stream, source: self.name_after("=")?, steps: self.steps()? });
            }
            () if self.peek().kind == Kind::Word && self.ahead(1).text == "|>" => {
                module.pipelines.push(Pipeline { stream: None, source: self.name()?, steps: self.steps()? });
            }
            () if self.at_margin() || start == 0 => {
                let mut error = self.unexpected("an item");
                error.primary.span = self.peek().span;
                return self.fail(error.hint(ITEMS));
            }
            () => return self.expected("the end of the item"),
        }
        Ok(())
    }

    fn retired(&mut self, start: usize) -> Parsed<Retired> {
        let Some(kind) = [ItemKind::State, ItemKind::Request].into_iter().find(|kind| self.eat(kind.word())) else {
            let error = self.unexpected("`state` or `request`");
            return self.fail(error.hint("a role must stay, and anything else can simply be deleted"));
        };
        Ok(Retired { kind, name: self.name()?, span: self.since(start) })
    }

    fn was(&mut self) -> Parsed<Option<Name>> {
        self.after("was", |parser| parser.word("the first name"))
    }

    fn setting(&mut self, start: usize) -> Parsed<Setting> {
        let Typed { name, ty, .. } = self.param()?;
        Ok(Setting {
            name,
            ty,
            default: self.after("=", Self::expr)?,
            ordered: self.mark("ordered")?,
            span: self.since(start),
        })
    }

    fn token(&mut self, start: usize) -> Parsed<Token> {
        let name = self.name()?;
        self.expect("signed")?;
        let keys = self.name_after("by")?;
        let issuer = self.expect("from").and_then(|()| self.expr())?;
        let audience = self.expect("for").and_then(|()| self.expr())?;
        Ok(Token { name, keys, issuer, audience, span: self.since(start) })
    }

    fn alias(&mut self, start: usize) -> Parsed<TypeItem> {
        let name = self.name()?;
        self.expect("=")?;
        Ok(TypeItem { name, definition: Definition::Alias(self.ty()?), span: self.since(start) })
    }

    fn enumeration(&mut self, start: usize) -> Parsed<TypeItem> {
        let name = self.name()?;
        self.expect("{")?;
        let variants = self.until("}", Self::variant)?;
        Ok(TypeItem { name, definition: Definition::Enum(variants), span: self.since(start) })
    }

    fn variant(&mut self) -> Parsed<Variant> {
        let is_later = self.ahead(1).kind == Kind::Word && self.ahead(1).text != "was" && self.eat("later");
        let payload = |parser: &mut Self| parser.ty().and_then(|ty| parser.expect(")").map(|()| ty));
        Ok(Variant { is_later, name: self.name()?, was: self.was()?, payload: self.attached("(").after("(", payload)? })
    }

    fn role(&mut self, start: usize) -> Parsed<Role> {
        let (name, was) = (self.name()?, self.was()?);
        self.expect("by")?;
        let key = self.param()?;
        if !(self.eat(",") && self.eat("replicas")) {
            return self.expected("`, replicas 3` or `, replicas 5`");
        }
        Ok(Role { name, was, key, replicas: self.number("3 or 5")?, span: self.since(start) })
    }

    fn state(&mut self, start: usize) -> Parsed<State> {
        let (name, was, role) = (self.name()?, self.was()?, self.name_after("at")?);
        self.expect(":")?;
        let (ty, initial) = (self.ty()?, self.after("=", Self::expr)?);
        let limit_start = self.start();
        let limit = self.after("limit", |parser| {
            let (facts, ordered) = (parser.number("a number of facts")?, parser.mark("ordered")?);
            Ok(Limit { facts, ordered, span: parser.since(limit_start) })
        })?;
        let seal_note = self.after("sealed", |parser| parser.expect("with").and_then(|()| parser.ty()))?;
        let sealed_for = if seal_note.is_some() { self.after("for", Self::duration)? } else { None };
        let expires = self.idle_expiry()?;
        Ok(State { name, was, role, ty, initial, limit, seal_note, sealed_for, expires, span: self.since(start) })
    }

    pub(super) fn function(&mut self, start: usize) -> Parsed<Function> {
        let (name, params) = (self.name()?, self.params()?);
        self.expect("->")?;
        let result = self.ty()?;
        self.expect("=")?;
        Ok(Function { name, params, result, body: self.expr()?, span: self.since(start) })
    }

    fn request(&mut self, start: usize) -> Parsed<Request> {
        let endpoint = self.endpoint(|parser| parser.after("from", Self::claim))?;
        let (bearer, signature) = match self.ahead(1).text == "by" && self.eat("signed") {
            true => (Some(self.name_after("by")?), Some(self.scheme()?)),
            false => (self.after("bearer", Self::name)?, None),
        };
        let is_live = self.ahead(1).text != "|>" && self.eat("live");
        Ok(Request { endpoint, bearer, signature, is_live, span: self.since(start) })
    }

    fn scheme(&mut self) -> Parsed<Scheme> {
        let scheme = self.eat("as").then(|| Scheme::ALL.into_iter().find(|scheme| self.eat(scheme.name())));
        match scheme {
            Some(Some(scheme)) => Ok(scheme),
            Some(None) => self.expected("`stripe`, `github` or `shopify`"),
            None => self.expected("`as stripe`, `as github` or `as shopify`"),
        }
    }

    fn claim(&mut self) -> Parsed<Claim> {
        let (source, name) = match self.peek().text {
            "now" => (Source::Now, self.name()?),
            "random" => (Source::Random, self.name()?),
            _ => (Source::Client, self.plain_text("a claim in quotes, `now` or `random`")?),
        };
        Ok(Claim { source, name, ordered: self.mark("ordered")? })
    }

    /// `claim` parses what may follow the type of a parameter.
    fn endpoint(&mut self, claim: fn(&mut Self) -> Parsed<Option<Claim>>) -> Parsed<Endpoint> {
        let (name, was) = (self.name()?, self.was()?);
        self.attached("(").expect("(")?;
        let params = self.until(")", |parser| {
            let (name, was) = (parser.name()?, parser.was()?);
            let typed = parser.typed(name)?;
            Ok(Typed { was, claim: claim(parser)?, ..typed })
        })?;
        self.expect("=")?;
        let Some(method) = Method::ALL.into_iter().find(|method| method.name() == self.peek().text) else {
            return self.expected("GET, POST, PUT, PATCH or DELETE");
        };
        self.advance();
        Ok(Endpoint { name, was, params, method, target: self.text("an address in quotes")? })
    }

    fn service(&mut self, start: usize) -> Parsed<Service> {
        let endpoint = self.endpoint(|_| Ok(None))?;
        self.expect("{")?;
        let (mut bearer, mut body, mut retry_seconds, mut answers) = (None, None, None, Vec::new());
        let mut headers = Vec::new();
        while !self.eat("}") {
            let keyword = self.peek();
            let repeated = match () {
                () if self.eat("bearer") => bearer.replace(self.name()?).is_some(),
                () if self.eat("form") => body.replace((Encoding::Form, self.expr()?)).is_some(),
                () if self.eat("json") => body.replace((Encoding::Json, self.expr()?)).is_some(),
                () if self.eat("retry") => retry_seconds.replace(self.retry_seconds()?).is_some(),
                () if self.eat("header") => {
                    self.room_for_another(headers.len())?;
                    headers.push((self.plain_text("a header's name in quotes")?, self.expr()?));
                    self.layout.blocks.insert(keyword.span.start, self.end);
                    false
                }
                () if ["answer", "later"].contains(&keyword.text) => {
                    self.room_for_another(answers.len())?;
                    answers.push(self.answer(keyword.span.start)?);
                    false
                }
                () => return self.expected("`bearer`, `header`, `form`, `json`, `retry`, `answer` or `}`"),
            };
            if repeated {
                return self.fail(Diagnostic::new("the service has already said this", keyword.span, "a second time"));
            }
        }
        Ok(Service { endpoint, bearer, headers, body, retry_seconds, answers, span: self.since(start) })
    }

    fn retry_seconds(&mut self) -> Parsed<u64> {
        const YEAR: i64 = 365 * 86_400;
        self.expect("for")?;
        let count = self.number("a number")?;
        let unit = match self.peek().text {
            "second" | "seconds" => 1,
            "minute" | "minutes" => 60,
            "hour" | "hours" => 3_600,
            "day" | "days" => 86_400,
            _ => return self.expected("seconds, minutes, hours or days"),
        };
        self.advance();
        match count.value.saturating_mul(unit) {
            seconds @ 1..=YEAR => Ok(seconds.unsigned_abs()),
            _ => self.fail(Diagnostic::new("this time is out of range", count.span, "from a second to a year")),
        }
    }

    fn answer(&mut self, start: usize) -> Parsed<Answer> {
        let is_later = self.eat("later");
        self.expect("answer")?;
        let (status, body) = (self.number("a status, such as 200")?, self.param()?);
        let (condition, unless) = (self.after("if", Self::expr)?, self.after("unless", Self::body_test)?);
        let evidence_start = self.start();
        let (in_doubt, counts) = self.after("when", Self::in_doubt)?.unwrap_or_default();
        self.layout.blocks.insert(start, self.end);
        self.layout.blocks.extend((in_doubt.is_some() || counts.is_some()).then_some((evidence_start, self.end)));
        Ok(Answer { is_later, status, body, condition, unless, in_doubt, counts, span: self.since(start) })
    }

    fn in_doubt(&mut self) -> Parsed<(Option<Evidence>, Option<Mark>)> {
        ["in", "doubt"].into_iter().try_for_each(|word| self.expect(word))?;
        match self.mark("counts")? {
            None => Ok((Some(self.evidence()?), None)),
            counts => Ok((None, counts)),
        }
    }

    fn evidence(&mut self) -> Parsed<Evidence> {
        self.expect("needs")?;
        let header = self.plain_text("a header in quotes, such as \"Idempotent-Replayed: true\"")?;
        Ok(Evidence { header, or: self.after("or", Self::body_test)? })
    }

    fn body_test(&mut self) -> Parsed<BodyTest> {
        Ok(BodyTest { ty: self.ty()?, condition: self.after("if", Self::expr)? })
    }

    fn flow(&mut self, start: usize) -> Parsed<Flow> {
        if Self::operator_named(self.peek().text).is_some() {
            return self.fail(Diagnostic::new("a flow cannot have the name of a step", self.peek().span, ""));
        }
        Ok(Flow { name: self.name()?, params: self.params()?, steps: self.steps()?, span: self.since(start) })
    }

    fn rule(&mut self, start: usize) -> Parsed<Rule> {
        let (state, key) = (self.name()?, self.attached("[").name_after("[")?);
        self.expect("]")?;
        Ok(Rule { state, key, name: self.name_after("as")?, steps: self.steps()?, span: self.since(start) })
    }

    fn params(&mut self) -> Parsed<Vec<Typed>> {
        self.attached("(").expect("(")?;
        self.until(")", Self::param)
    }

    fn param(&mut self) -> Parsed<Typed> {
        let name = self.name()?;
        self.typed(name)
    }

    fn typed(&mut self, name: Name) -> Parsed<Typed> {
        if self.at("?") {
            let error = Diagnostic::new("only a field of a record can have a `?`", self.peek().span, "");
            return self.fail(error.hint(format!("write `{}: Option<…>`", name.text)));
        }
        self.expect(":")?;
        Ok(Typed { name, is_optional: false, was: None, ty: self.ty()?, claim: None })
    }

    fn declared_field(&mut self) -> Parsed<Typed> {
        let name = self.word("the name of a field")?;
        let (is_optional, was) = (self.attached("?").eat("?"), self.was()?);
        Ok(Typed { is_optional, was, ..self.typed(name)? })
    }

    pub(super) fn ty(&mut self) -> Parsed<Type> {
        let start = self.start();
        let kind = self.nested(Self::type_kind)?;
        Ok(Type { kind, span: self.since(start) })
    }

    fn type_kind(&mut self) -> Parsed<TypeKind> {
        if self.eat("{") {
            return self.until("}", Self::declared_field).map(TypeKind::Record);
        }
        let name = self.word("a type")?;
        if self.attached("(").eat("(") {
            let low = self.number("a range, such as 1..9")?.value;
            self.expect("..")?;
            let high = self.number("a number")?.value;
            let alphabet = self.after(",", |parser| parser.plain_text("an alphabet, such as \"a-z\""))?;
            self.expect(")")?;
            return Ok(TypeKind::Ranged { name, low, high, alphabet });
        }
        let args = self.attached("<").after("<", |parser| {
            let args = parser.attach().separated(Self::ty)?;
            parser.attach().expect(">").map(|()| args)
        })?;
        Ok(TypeKind::Named(name, args.unwrap_or_default()))
    }
}
