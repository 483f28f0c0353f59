//! The headers that a service's calls carry, one of which may have its secret.

use becalm_ir::{Expr, ExprKind, SettingId, Span, Type};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::{self, Name};

use crate::names::Kind;
use crate::{Resolved, Resolver};

/// These say where a call goes, how it or its response is framed, or which call it is.
const RESERVED: [&str; 14] = [
    "accept-encoding",
    "connection",
    "content-encoding",
    "content-length",
    "expect",
    "host",
    "idempotency-key",
    "keep-alive",
    "proxy-connection",
    "range",
    "te",
    "trailer",
    "transfer-encoding",
    "upgrade",
];

/// The fields of a [`becalm_ir::Service`] that come from its `bearer` and its `header`s.
#[derive(Default)]
pub(crate) struct Headers {
    pub secret: Option<SettingId>,
    pub secret_header: Option<(String, String)>,
    pub others: Vec<(String, Expr)>,
}

impl Resolver {
    /// The service's parameters must be in scope.
    pub(crate) fn headers(&mut self, service: &ast::Service) -> Resolved<Headers> {
        let mut headers = Headers { secret: self.bearer(service.bearer.as_ref())?, ..Headers::default() };
        let mut seen = Vec::from_iter(service.bearer.iter().map(|it| ("authorization".to_owned(), it.span)));
        for (written, value) in &service.headers {
            let name = self.header_name(written, &seen)?;
            seen.push((name.clone(), written.span));
            let Some((prefix, secret)) = self.secret_in(value) else {
                let value = self.check(value, &Type::Text(None))?;
                let parts =
                    if let ExprKind::Format(parts) = &value.kind { parts } else { std::slice::from_ref(&value) };
                for part in parts {
                    if let ExprKind::Text(text) = &part.kind {
                        self.header_text(text, part.span)?;
                    }
                }
                headers.others.push((name, value));
                continue;
            };
            self.header_text(prefix, value.span)?;
            if headers.secret.is_some() {
                let error = Diagnostic::new("a service can have only one secret", secret.span, "a second one");
                return self.fail(error.explain("The secret names the account that every attempt at a call must use."));
            }
            (headers.secret, headers.secret_header) = (self.bearer(Some(secret))?, Some((name, prefix.to_owned())));
        }
        Ok(headers)
    }

    fn header_name(&mut self, written: &Name, seen: &[(String, Span)]) -> Resolved<String> {
        let name = written.text.to_ascii_lowercase();
        if !is_header_name(&name) {
            let error = Diagnostic::new("this is not the name of a header", written.span, "");
            return self.fail(error.hint(r#"write the name and the value apart, as in `header "Api-Version" "2"`"#));
        }
        if RESERVED.contains(&name.as_str()) {
            let error = Diagnostic::new(format!("a service cannot set `{}`", written.text), written.span, "reserved");
            return self.fail(error.explain("The runtime addresses, frames and identifies each call itself."));
        }
        match seen.iter().find(|(other, _)| *other == name) {
            None => Ok(name),
            Some(&(_, first)) => {
                let error = Diagnostic::new("the service already has this header", written.span, "a second time");
                self.fail(error.also(first, "the first time"))
            }
        }
    }

    fn header_text(&mut self, text: &str, span: Span) -> Resolved<()> {
        let Some(stray) = text.chars().find(|it| !(' '..='~').contains(it)) else { return Ok(()) };
        let title = format!("a header cannot have the character {stray:?}");
        self.fail(Diagnostic::new(title, span, "must be printable ASCII"))
    }

    /// The text before the secret, and the secret, if this value is `key`, `"{key}"` or `"Token {key}"`.
    fn secret_in<'a>(&self, value: &'a ast::Expr) -> Option<(&'a str, &'a Name)> {
        let (prefix, last) = match &value.kind {
            ast::ExprKind::Format(parts) => match &parts[..] {
                [last] => ("", last),
                [ast::Expr { kind: ast::ExprKind::Text(prefix), .. }, last] => (prefix.as_str(), last),
                _ => return None,
            },
            _ => ("", value),
        };
        let ast::ExprKind::Name(name) = &last.kind else { return None };
        let setting = self.names.item(Kind::Setting, &name.text)?.1.ok()?;
        let is_secret = self.program.settings[setting].ty == Type::Secret && self.names.variable(&name.text).is_none();
        is_secret.then_some((prefix, name))
    }
}

pub(crate) fn is_header_name(name: &str) -> bool {
    !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"!#$%&'*+-.^_`|~".contains(&byte))
}
