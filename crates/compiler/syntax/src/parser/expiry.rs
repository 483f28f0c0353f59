//! Durations, the clause by which a state's idle keys expire, `erase` and `wait`.

use super::{Parsed, Parser};
use crate::Diagnostic;
use crate::ast::{Count, Duration, IdleExpiry, Op};
use crate::lexer::Kind;
use becalm_ir::Unit;

impl Parser<'_> {
    /// The word `expires` is not reserved, so the next item may be the pipeline `expires |> …`.
    pub(super) fn idle_expiry(&mut self) -> Parsed<Option<IdleExpiry>> {
        if !self.at("expires") || self.ahead(1).text == "|>" {
            return Ok(None);
        }
        let start = self.advance().span.start;
        self.expect("after")?;
        let after = self.duration()?;
        if !self.eat("at") {
            let error = self.unexpected("`at`");
            return self.fail(error.hint("say which role decides that a key goes: `expires after 30 days at Role`"));
        }
        let (role, ordered) = (self.name()?, self.mark("ordered")?);
        if self.peek().kind == Kind::Word
            && matches!(self.peek().text, "limit" | "sealed")
            && self.ahead(1).text != "|>"
        {
            let error = Diagnostic::new("`expires` comes last in a state", self.peek().span, "move this before it");
            return self.fail(error);
        }
        Ok(Some(IdleExpiry { after, role, ordered, span: self.since(start) }))
    }

    pub(super) fn erase(&mut self) -> Parsed<Op> {
        let place = self.place()?;
        if !self.eat("within") {
            let error = self.unexpected("`within`");
            return self
                .fail(error.hint("say how soon the bytes must leave the disks: `erase Role[key] within 30 days`"));
        }
        Ok(Op::Erase { place, within: self.duration()? })
    }

    pub(super) fn wait(&mut self) -> Parsed<Op> {
        let (count, unit) = (self.expr()?, self.unit()?);
        if !self.eat("unless") {
            let error =
                self.unexpected("`unless`").explain("A wait keeps its data and its version, so it needs a way out.");
            return self
                .fail(error.hint("name a `Flag` that calls it off: `wait 3 days unless cancelled[id] else => done`"));
        }
        Ok(Op::Wait { count, unit, flag: self.place()? })
    }

    pub(super) fn duration(&mut self) -> Parsed<Duration> {
        let start = self.start();
        let count = match self.peek().kind {
            Kind::Word => Count::Setting(self.name()?),
            _ => Count::Literal(self.number("a duration, such as `30 days`")?),
        };
        Ok(Duration { count, unit: self.unit()?, span: self.since(start) })
    }

    fn unit(&mut self) -> Parsed<Unit> {
        let word = self.peek().text;
        let Some(unit) = Unit::ALL.into_iter().find(|unit| unit.name() == word.strip_suffix('s').unwrap_or(word))
        else {
            let error = self.unexpected("seconds, minutes, hours, days or years");
            return self.fail(error.hint("a duration is a whole number or the name of a setting, and then its unit"));
        };
        self.advance();
        Ok(unit)
    }
}
