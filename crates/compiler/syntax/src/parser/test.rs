//! The items and statements of a file of tests.

use super::{Parsed, Parser};
use crate::Diagnostic;
use crate::ast::{Expr, Name};
use crate::lexer::Kind;
use crate::test_ast::{Loop, Statement, StatementKind, Test, TestModule};

const ITEMS: &str =
    "a file of tests is made of `test \"name\" { … }`, `setup { … }`, `set name = value` and `fn` items";
const STATEMENTS: &str = "a line of a test is a request such as `name(args) as answer`, or `expect`, `let`, `read`, `pass`, \
    `for`, `together`, `with faults`, `service answers …` or `service is down`";

impl Parser<'_> {
    pub(super) fn test_item(&mut self, module: &mut TestModule) -> Parsed<()> {
        let start = self.start();
        match () {
            () if self.eat("set") => module.settings.push(self.assignment()?),
            () if self.eat("fn") => module.functions.push(self.function(start)?),
            () if self.eat("setup") => module.setup.extend(self.block()?),
            () if self.eat("test") => module.tests.push(self.test()?),
            () => {
                let mut error = self.unexpected("an item");
                error.primary.span = self.peek().span;
                return self.fail(error.hint(ITEMS));
            }
        }
        Ok(())
    }

    fn test(&mut self) -> Parsed<Test> {
        let (name, mut settings) = (self.plain_text("the test's name in quotes")?, Vec::new());
        self.expect("{")?;
        while self.at_assignment() {
            self.advance();
            settings.push(self.assignment()?);
        }
        Ok(Test { name, settings, body: self.statements()? })
    }

    fn at_assignment(&self) -> bool {
        self.at("set") && self.ahead(2).text == "="
    }

    fn assignment(&mut self) -> Parsed<(Name, Expr)> {
        let name = self.name()?;
        self.expect("=")?;
        Ok((name, self.expr()?))
    }

    fn block(&mut self) -> Parsed<Vec<Statement>> {
        self.expect("{")?;
        self.statements()
    }

    /// Up to the closing brace.
    fn statements(&mut self) -> Parsed<Vec<Statement>> {
        let mut statements = Vec::new();
        while !self.eat("}") {
            let start = self.start();
            let kind = self.nested(Self::statement)?;
            if !matches!(kind, StatementKind::Sequence(_)) {
                self.layout.blocks.insert(start, self.end);
            }
            statements.push(Statement { kind, span: self.since(start) });
        }
        Ok(statements)
    }

    /// No word is reserved, so a request may be called `read` or `expect`: it has its bracket right after its name.
    fn statement(&mut self) -> Parsed<StatementKind> {
        let (first, second) = (self.peek(), self.ahead(1));
        let is_word = first.kind == Kind::Word;
        Ok(match () {
            () if is_word && second.text == "(" && (second.span.start == first.span.end || first.text != "expect") => {
                self.request_sent()?
            }
            () if self.at_assignment() => {
                let error = Diagnostic::new("a setting cannot change during a test", first.span, "");
                return self.fail(error.hint("put `set` first in the test, or outside all tests"));
            }
            () if self.eat("expect") => StatementKind::Expect(self.expr()?),
            () if self.eat("let") => StatementKind::Let(self.binding()?),
            () if is_word && matches!(second.text, "answers" | "is") && self.ahead(2).text != "[" => self.stub()?,
            () if self.eat("read") => StatementKind::Read { place: self.place()?, name: self.name_after("as")? },
            () if self.eat("pass") => StatementKind::Pass(self.duration()?),
            () if self.eat("for") => {
                let item = self.name()?;
                self.expect("in")?;
                let (items, last) = (self.expr()?, self.after("..", Self::expr)?);
                StatementKind::For(Loop { item, items, last, body: self.block()? })
            }
            () if self.eat("together") => StatementKind::Together(self.block()?),
            () if self.eat("with") => StatementKind::WithFaults(self.expect("faults").and_then(|()| self.block())?),
            () if self.at("{") => StatementKind::Sequence(self.block()?),
            () => {
                let error = self.unexpected("a request, an `expect` or `}`");
                return self.fail(error.hint(STATEMENTS));
            }
        })
    }

    fn request_sent(&mut self) -> Parsed<StatementKind> {
        let name = self.name()?;
        self.attached("(").expect("(")?;
        let args = self.until(")", |parser| {
            let is_named = parser.ahead(1).text == ":";
            let param = is_named.then(|| parser.name().and_then(|it| parser.expect(":").map(|()| it))).transpose()?;
            Ok((param, parser.expr()?))
        })?;
        Ok(StatementKind::Request { name, args, answer: self.after("as", Self::name)? })
    }

    fn stub(&mut self) -> Parsed<StatementKind> {
        let (service, mut answers) = (self.name()?, Vec::new());
        if self.eat("is") {
            self.expect("down")?;
        } else {
            self.expect("answers")?;
            while answers.is_empty() || self.eat("or") {
                let name = self.name()?;
                let has_body = !self.at_line_start() && !matches!(self.peek().text, "or" | "if" | "}");
                answers.push((name, has_body.then(|| self.expr_before_or()).transpose()?));
            }
        }
        Ok(StatementKind::Stub { service, answers, condition: self.after("if", Self::expr)? })
    }
}
