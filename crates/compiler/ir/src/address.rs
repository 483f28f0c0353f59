//! What can be known of a service's address from the settings alone.

use std::collections::BTreeSet;

use crate::{Expr, ExprKind, Program, Service, SettingId, TextRule, Type};

impl Service {
    /// The address, with `x` in place of each part that a parameter has a say in. None of those is in the host.
    pub fn sample_address(&self) -> Expr {
        self.address_without(|part| part.variables().next().is_some())
    }

    /// The address, with `x` in place of each part that has a parameter whose alphabet names none of these `delimiters`.
    pub fn address_with_allowed(&self, delimiters: &[u8], program: &Program) -> Expr {
        let has_one = |&(first, last): &(u8, u8)| delimiters.iter().any(|it| (first..=last).contains(it));
        self.address_with_only(program, |rule| rule.alphabet.iter().flatten().any(has_one))
    }

    /// The address, with `x` in place of each part that has a parameter whose least length is not declared as 0.
    pub fn address_with_allowed_gaps(&self, program: &Program) -> Expr {
        self.address_with_only(program, |rule| rule.length.0 == 0)
    }

    fn address_with_only(&self, program: &Program, allows: impl Fn(&TextRule) -> bool) -> Expr {
        let is_allowed = |param: usize| matches!(&program.variables[param].ty, Type::Text(Some(rule)) if allows(rule));
        self.address_without(|part| part.variables().any(|it| self.params.contains(&it) && !is_allowed(it)))
    }

    fn address_without(&self, is_replaced: impl Fn(&Expr) -> bool) -> Expr {
        let parts = if let ExprKind::Format(parts) = &self.url.kind { parts } else { std::slice::from_ref(&self.url) };
        let sample = |part: &Expr| match is_replaced(part) {
            true => Expr { kind: ExprKind::Text("x".into()), ty: Type::Text(None), span: part.span },
            false => part.clone(),
        };
        Expr { kind: ExprKind::Format(parts.iter().map(sample).collect()), ..self.url.clone() }
    }

    /// Whether the value of a header has this setting in it, as it is.
    pub fn sends_in_a_header(&self, setting: SettingId) -> bool {
        fn has(text: &Expr, setting: SettingId) -> bool {
            match &text.kind {
                ExprKind::Format(parts) => parts.iter().any(|part| has(part, setting)),
                kind => matches!(kind, ExprKind::Setting(id) if *id == setting),
            }
        }
        self.headers.iter().any(|(_, value)| has(value, setting))
    }

    /// The address and the headers, which say what API is called.
    pub fn target(&self) -> Vec<&Expr> {
        [&self.url].into_iter().chain(self.headers.iter().map(|(_, value)| value)).collect()
    }

    /// The settings that [`Service::sample_address`] reads, also through functions.
    pub fn settings_of_address(&self, program: &Program) -> BTreeSet<SettingId> {
        program.settings_read_by([&self.sample_address()])
    }
}

impl Program {
    /// The settings that these expressions read, also through functions.
    pub fn settings_read_by<'a>(&'a self, expressions: impl IntoIterator<Item = &'a Expr>) -> BTreeSet<SettingId> {
        let (mut settings, mut functions, mut unread) = (BTreeSet::new(), BTreeSet::new(), Vec::from_iter(expressions));
        while let Some(expr) = unread.pop() {
            match expr.kind {
                ExprKind::Setting(id) => _ = settings.insert(id),
                ExprKind::Call(id, _) if functions.insert(id) => unread.push(&self.functions[id].body),
                _ => {}
            }
            unread.extend(expr.children());
        }
        settings
    }
}
