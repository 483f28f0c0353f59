//! Durations, and what a state says of the expiry of its keys.

use crate::names::Kind;
use crate::{Resolved, Resolver};
use becalm_ir::{Count, Deadline, Duration, Expiry, ExprKind, IdleExpiry, RoleId, StateKind, Type};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast;

impl Resolver {
    pub(crate) fn expiry(&mut self, item: &ast::State, role: RoleId, kind: &StateKind) -> Resolved<Expiry> {
        let sealed = item.sealed_for.as_ref().map(|duration| self.duration(duration));
        let idle = item.expires.as_ref().map(|expires| self.idle_expiry(expires, role, kind));
        Ok(Expiry { idle: idle.transpose()?, sealed: sealed.transpose()? })
    }

    fn idle_expiry(&mut self, item: &ast::IdleExpiry, home: RoleId, kind: &StateKind) -> Resolved<IdleExpiry> {
        if matches!(kind, StateKind::Bounded) {
            let error = Diagnostic::new("a `Bounded` counter cannot expire", item.span, "");
            return self.fail(error.explain("Its units would vanish, although nobody has taken them."));
        }
        let (after, role) = (self.duration(&item.after), self.lookup(Kind::Role, &item.role)?);
        let [own, deciding] = [home, role].map(|role| &self.program.roles[role]);
        let own_name = format!("write `at {}`", own.name);
        if role != home && matches!(kind, StateKind::Ordered { .. }) {
            let error =
                Diagnostic::new("an `Ordered` state expires at its own role", item.role.span, "this is another");
            return self.fail(error.explain("The group that orders a key's folds also orders its end.").hint(own_name));
        }
        if own.key.erased() != deciding.key.erased() {
            let label = format!("its keys are {}", self.show(&deciding.key));
            let error = Diagnostic::new("this role cannot decide on this state's keys", item.role.span, label)
                .also(own.span, format!("the state's keys are {}", self.show(&own.key)))
                .explain("The group of the very same key decides that a key goes.")
                .hint(format!("{own_name}, or name another role with that type of key"));
            return self.fail(error);
        }
        Ok(IdleExpiry { after: after?, role, ordered: item.ordered.clone(), span: item.span })
    }

    /// A deadline's count is an expression, so that a workflow keeps the value that its gateway had, as of any setting.
    pub(crate) fn deadline(&mut self, within: Option<&ast::Duration>) -> Resolved<Option<Deadline>> {
        let Some(Duration { count, unit, span }) = within.map(|it| self.duration(it)).transpose()? else {
            return Ok(None);
        };
        let kind = match count {
            Count::Literal(count) => ExprKind::Int(count),
            Count::Setting(id) => ExprKind::Setting(id),
        };
        Ok(Some(Deadline { count: self.finish((kind, Type::Int(None)), span)?, unit, is_wait: false }))
    }

    /// A setting's range is checked when the setting is given, so no value of it can make a duration of zero.
    pub(crate) fn duration(&mut self, &ast::Duration { ref count, unit, span }: &ast::Duration) -> Resolved<Duration> {
        let most = Duration::MAX_SECONDS / unit.seconds();
        let count = match count {
            ast::Count::Literal(number) if (1..=most).contains(&number.value) => Count::Literal(number.value),
            ast::Count::Literal(_) => {
                return self.fail(Diagnostic::new("this duration is out of range", span, "from a second to 100 years"));
            }
            ast::Count::Setting(name) => {
                let id = self.lookup(Kind::Setting, name)?;
                let setting = &self.program.settings[id];
                if !matches!(setting.ty, Type::Int(Some((low, high))) if low >= 1 && high <= most) {
                    let label = format!("this is {}", self.show(&setting.ty));
                    let error = Diagnostic::new("this setting might not give a duration", name.span, label)
                        .also(setting.span, "declared here")
                        .explain("What has expired never comes back, so a mistyped value must be refused at the start.")
                        .hint(format!("declare it as `Int(1..{most})`, or with a narrower range"));
                    return self.fail(error);
                }
                Count::Setting(id)
            }
        };
        Ok(Duration { count, unit, span })
    }
}
