//! The inside of a text: escapes, and expressions in braces.

use super::{Parsed, Parser};
use crate::Diagnostic;
use crate::ast::{Expr, ExprKind, Name};
use crate::lexer::{Kind, length_until};
use becalm_ir::{Mark, Span};

impl Parser<'_> {
    /// An `ExprKind::Text`, or a `Format` if there are expressions in it.
    pub(super) fn text(&mut self, what: &str) -> Parsed<Expr> {
        if self.peek().kind != Kind::Text {
            return self.expected(what);
        }
        let span = self.advance().span;
        let (mut at, end) = (span.start + 1, span.end - 1);
        let mut parts = Vec::new();
        loop {
            let (literal, stop) = self.literal(at, end)?;
            if stop == end && parts.is_empty() {
                return self.node(ExprKind::Text(literal), span.start);
            }
            if !literal.is_empty() {
                parts.push(Expr { kind: ExprKind::Text(literal), span: Span { start: at, end: stop }, height: 1 });
            }
            if stop == end {
                return self.node(ExprKind::Format(parts), span.start);
            }
            self.room_for_another(parts.len())?;
            at = stop + 1 + length_until(b'}', &self.source[stop + 1..end]).expect("the lexer matched the braces");
            parts.push(self.interpolation(Span { start: stop + 1, end: at })?);
        }
    }

    /// A text that is known without running anything.
    pub(super) fn plain_text(&mut self, what: &str) -> Parsed<Name> {
        let Expr { kind, span, .. } = self.text(what)?;
        match kind {
            ExprKind::Text(text) => Ok(Name { text, span }),
            _ => self.fail(
                Diagnostic::new("this text cannot have an expression in it", span, "must be a plain text")
                    .hint("write `\\{` for a brace"),
            ),
        }
    }

    /// `ordered "reason"` or `global "reason"`, if that is next.
    pub(super) fn mark(&mut self, keyword: &str) -> Parsed<Option<Mark>> {
        let start = self.start();
        let reason = self.after(keyword, |parser| parser.plain_text("a reason in quotes"))?;
        Ok(reason.map(|reason| Mark { reason: reason.text, span: self.since(start) }))
    }

    /// The characters up to the next `{` or `end`, and where they stop.
    fn literal(&mut self, start: usize, end: usize) -> Parsed<(String, usize)> {
        let mut literal = String::new();
        let mut characters = self.source[start..end].char_indices();
        while let Some((offset, character)) = characters.next() {
            literal.push(match character {
                '{' => return Ok((literal, start + offset)),
                '\\' => match characters.next() {
                    Some((_, 'n')) => '\n',
                    Some((_, 'r')) => '\r',
                    Some((_, 't')) => '\t',
                    Some((_, itself @ ('\\' | '"' | '{' | '}'))) => itself,
                    _ => {
                        let span = Span { start: start + offset, end: start + characters.offset() };
                        let error = Diagnostic::new("unknown escape", span, "");
                        return self.fail(error.hint(r#"the escapes are \n, \r, \t, \\, \", \{ and \}"#));
                    }
                },
                plain => plain,
            });
        }
        Ok((literal, end))
    }

    /// The expression in `part`, which ends with its closing brace.
    fn interpolation(&mut self, part: Span) -> Parsed<Expr> {
        let mut inner = Parser::new(self.source, part, self.depth);
        let parsed = inner.expr().and_then(|expr| inner.expect("}").map(|()| expr));
        match inner.diagnostics.pop() {
            Some(error) => self.fail(error),
            None => parsed,
        }
    }
}
