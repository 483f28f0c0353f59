//! Steps, their arms, and the pipelines that they form.

use super::{Parsed, Parser, Reported};
use crate::Diagnostic;
use crate::ast::{Arm, Clause, Keep, Merge, Name, Op, PathPart, Place, Step};
use crate::lexer::Kind;
use becalm_ir::Span;

const STEPS: &str = "the steps are let, if, merge, read, close, once, seal, take, fold, first, last, call, commit, \
                     release, erase, wait, reply, error, early and done; after `watch` they are each, filter, let and merge";

impl Parser<'_> {
    /// `|> step |> step …`: the main line of a pipeline. A broken step does not hide errors in those after it.
    pub(super) fn steps(&mut self) -> Parsed<Vec<Step>> {
        self.expect("|>")?;
        let mut steps = Vec::new();
        let mut broken = false;
        loop {
            match self.step() {
                Ok(step) => steps.push(step),
                Err(Reported) => {
                    broken = true;
                    self.skip_until(|parser| parser.at_margin() || parser.at("|>") && parser.at_line_start());
                }
            }
            if !self.eat("|>") {
                return if broken { Err(Reported) } else { Ok(steps) };
            }
        }
    }

    fn step(&mut self) -> Parsed<Step> {
        let start = self.start();
        let op = self.op()?;
        if op.answers() {
            self.layout.blocks.insert(start, self.end);
            return Ok(Step { op, ordered: None, arms: Vec::new(), span: self.since(start) });
        }
        let ordered = self.mark("ordered")?;
        let span = self.since(start);
        let mut arms = Vec::new();
        if let Op::If(_) = op {
            arms.push(self.arm(self.start(), Vec::new(), None)?);
        }
        while self.at("else") {
            let start = self.advance().span.start;
            let outcome = |parser: &mut Self| parser.word("an outcome or `=>`");
            let outcomes = if self.at("=>") { Vec::new() } else { self.separated(outcome)? };
            if !outcomes.is_empty() && (self.at("|") || self.at("or")) {
                let error = self.unexpected("`=>`");
                return self.fail(error.hint("outcomes that share an arm are listed: `else busy, unavailable => …`"));
            }
            let binds = if outcomes.len() > 1 { None } else { self.payload_name()? };
            arms.push(self.arm(start, outcomes, binds)?);
        }
        if let (Op::Let { pattern, .. }, []) = (&op, &arms[..])
            && pattern.binds.is_none()
        {
            self.unreserved(pattern.name.clone())?;
        }
        self.layout.blocks.insert(start, self.end);
        Ok(Step { op, ordered, arms, span })
    }

    /// An arm ends at its answer, so that the next `|>` or `else` belongs to the line that the arm left.
    fn arm(&mut self, start: usize, outcomes: Vec<Name>, binds: Option<Name>) -> Parsed<Arm> {
        self.expect("=>")?;
        let head = self.since(start);
        let mut steps = Vec::new();
        loop {
            let step = self.nested(Self::step)?;
            let answered = step.op.answers();
            steps.push(step);
            if answered || !self.eat("|>") {
                self.layout.blocks.insert(start, self.end);
                return Ok(Arm { outcomes, binds, steps, head, span: self.since(start) });
            }
        }
    }

    fn op(&mut self) -> Parsed<Op> {
        if let Some(parse) = Self::operator_named(self.peek().text) {
            self.advance();
            return parse(self);
        }
        if self.peek().kind != Kind::Word || self.ahead(1).text != "(" {
            let error = self.unexpected("a step");
            return self.fail(error.hint(STEPS));
        }
        let name = self.name()?;
        self.attached("(").expect("(")?;
        let args = self.until(")", Self::expr)?;
        if self.at("as") {
            let error = Diagnostic::new("a flow gives nothing back", self.peek().span, "the path ends in the flow");
            return self.fail(error.hint("for a service, write `call` before its name; for a function, use `let`"));
        }
        Ok(Op::Flow { name, args })
    }

    /// What parses the rest of the step that begins with this word.
    pub(super) fn operator_named(word: &str) -> Option<fn(&mut Self) -> Parsed<Op>> {
        Some(match word {
            "let" => Self::let_step,
            "if" => |parser| parser.expr().map(Op::If),
            "each" => |parser| parser.each().map(Op::Clause),
            "filter" => |parser| Ok(Op::Clause(Clause::If(parser.expr()?))),
            "merge" => Self::merge,
            "read" => Self::read,
            "close" => Self::close,
            "once" => Self::once,
            "seal" => |parser| Ok(Op::Seal { place: parser.place()?, name: parser.name_after("as")? }),
            "take" => Self::take,
            "fold" => Self::fold,
            "first" => |parser| parser.keep(Keep::First),
            "last" => |parser| parser.keep(Keep::Last),
            "call" => Self::call,
            "commit" => |parser| {
                parser.separated(|parser| Ok((parser.name()?, parser.after("with", Self::expr)?))).map(Op::Commit)
            },
            "release" => |parser| parser.separated(Self::name).map(Op::Release),
            "erase" => Self::erase,
            "wait" => Self::wait,
            "reply" => Self::reply,
            "error" => Self::error,
            "early" => Self::early,
            "done" => |_| Ok(Op::Done),
            _ => return None,
        })
    }

    fn let_step(&mut self) -> Parsed<Op> {
        let pattern = self.pattern()?;
        let ty = self.after(":", Self::ty)?;
        self.expect("=")?;
        Ok(Op::Let { pattern, ty, value: self.expr()? })
    }

    fn merge(&mut self) -> Parsed<Op> {
        let (value, place) = (self.expr()?, self.place_after("into")?);
        Ok(Op::Merge(Merge { value, place, identity: self.after("by", Self::expr)?, clauses: self.clauses()? }))
    }

    fn read(&mut self) -> Parsed<Op> {
        let (place, clauses) = (self.place()?, self.clauses()?);
        let (name, until) = (self.name_after("as")?, self.after("until", Self::expr)?);
        if until.is_none() && self.at("within") {
            let error =
                Diagnostic::new("only a wait can have a deadline", self.peek().span, "this read waits for nothing");
            return self.fail(error.hint("say what it waits for: `until condition within 10 minutes`"));
        }
        Ok(Op::Read { place, clauses, name, until, within: self.after("within", Self::duration)? })
    }

    fn close(&mut self) -> Parsed<Op> {
        let (place, item) = (self.place()?, self.name_after("by")?);
        self.expect("=>")?;
        let (identity, manifest) = (self.expr()?, self.after("expecting", Self::expr)?);
        let name = self.name_after("as")?;
        Ok(Op::Close { place, item, identity, manifest, name, within: self.after("within", Self::duration)? })
    }

    fn once(&mut self) -> Parsed<Op> {
        if self.at("at") && self.ahead(2).text == "[" && self.ahead(1).kind == Kind::Word {
            let error = Diagnostic::new("`once` needs an identity", self.peek().span, "it goes before this");
            return self
                .fail(error.hint("write `once id at …`; for one event under each key, let the key be the identity"));
        }
        let (identity, place) = (self.separated(Self::expr)?, self.place_after("at")?);
        Ok(Op::Once { identity, place, kept_for: self.after("for", Self::duration)? })
    }

    fn take(&mut self) -> Parsed<Op> {
        let (amount, place) = (self.expr()?, self.place_after("from")?);
        Ok(Op::Take { amount, place, clauses: self.clauses()?, name: self.name_after("as")? })
    }

    fn fold(&mut self) -> Parsed<Op> {
        let (place, before, after) = (self.place()?, self.name_after("from")?, self.name_after("to")?);
        self.expect("=")?;
        Ok(Op::Fold { place, before, after, update: self.expr()? })
    }

    fn keep(&mut self, which: Keep) -> Parsed<Op> {
        Ok(Op::Keep { which, value: self.expr()?, place: self.place_after("into")?, name: self.name_after("as")? })
    }

    fn call(&mut self) -> Parsed<Op> {
        let service = self.name()?;
        self.attached("(").expect("(")?;
        Ok(Op::Call { service, args: self.until(")", Self::expr)?, name: self.name_after("as")? })
    }

    fn early(&mut self) -> Parsed<Op> {
        if !matches!(self.peek().text, "reply" | "error") {
            return self.expected("`reply` or `error`");
        }
        Ok(Op::Early(Box::new(self.step()?)))
    }

    fn reply(&mut self) -> Parsed<Op> {
        // A number is the status if a value follows it, and otherwise it begins the value. What follows may also be
        // the next item, which is a word on another line.
        let (number, next) = (self.peek(), self.ahead(1));
        let has_status = number.kind == Kind::Number
            && match next.kind {
                Kind::Word => {
                    !matches!(next.text, "else" | "and" | "or" | "in")
                        && !self.source[number.span.end..next.span.start].contains('\n')
                }
                kind => matches!(kind, Kind::Number | Kind::Text) || matches!(next.text, "{" | "[" | "("),
            };
        let status = has_status.then(|| self.number("a status")).transpose()?;
        Ok(Op::Reply { status, so_far: self.so_far(), body: self.expr()? })
    }

    /// Neither word is reserved: `reply so` shows a variable, even if the next item is the pipeline `far |> …`.
    fn so_far(&mut self) -> Option<Span> {
        let is_next = self.at("so") && self.ahead(1).text == "far" && self.ahead(2).text != "|>";
        is_next.then(|| Span { start: self.advance().span.start, end: self.advance().span.end })
    }

    fn error(&mut self) -> Parsed<Op> {
        let (status, code) = (self.number("a status, such as 404")?, self.plain_text("a code in quotes")?);
        if self.at_margin() || self.at("|>") || self.at("else") {
            return self.expected("a sentence that explains the error");
        }
        Ok(Op::Error { status, code, detail: self.expr()? })
    }

    pub(super) fn name_after(&mut self, keyword: &str) -> Parsed<Name> {
        self.expect(keyword)?;
        self.name()
    }

    fn place_after(&mut self, keyword: &str) -> Parsed<Place> {
        self.expect(keyword)?;
        self.place()
    }

    pub(super) fn place(&mut self) -> Parsed<Place> {
        let name = self.name()?;
        if !self.attached("[").eat("[") {
            let error = self.unexpected("`[`");
            return self.fail(error.hint(format!("say which key is meant: `{}[key]`", name.text)));
        }
        let key = self.expr()?;
        self.expect("]")?;
        let mut path = Vec::new();
        loop {
            if self.eat(".") {
                path.push(PathPart::Field(self.word("the name of a field")?));
            } else if self.attached("[").eat("[") {
                path.push(PathPart::Entry(self.expr()?));
                self.expect("]")?;
            } else {
                let span = self.since(name.span.start);
                return Ok(Place { name, key, path, global: self.mark("global")?, span });
            }
        }
    }
}
