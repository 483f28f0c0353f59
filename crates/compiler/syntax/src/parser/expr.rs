//! Expressions, by precedence climbing.

use super::{MAX_DEPTH, Parsed, Parser, RESERVED};
use crate::Diagnostic;
use crate::ast::{Binding, Clause, Expr, ExprKind, Name, Pattern};
use crate::lexer::Kind;
use becalm_ir::BinaryOp;

/// The precedence of operators, from loosest to tightest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Level {
    Or,
    And,
    Comparison,
    OrElse,
    Sum,
    Product,
    Operand,
}

/// An operator, its own level, and the loosest level that its right side may have.
fn operator(text: &str) -> Option<(BinaryOp, Level, Level)> {
    let comparison = |op| (op, Level::Comparison, Level::OrElse);
    Some(match text {
        "or" => (BinaryOp::Or, Level::Or, Level::And),
        "and" => (BinaryOp::And, Level::And, Level::Comparison),
        "==" => comparison(BinaryOp::Equal),
        "!=" => comparison(BinaryOp::NotEqual),
        "<" => comparison(BinaryOp::Less),
        "<=" => comparison(BinaryOp::LessOrEqual),
        ">" => comparison(BinaryOp::Greater),
        ">=" => comparison(BinaryOp::GreaterOrEqual),
        "in" => comparison(BinaryOp::In),
        "??" => (BinaryOp::OrElse, Level::OrElse, Level::OrElse),
        "+" => (BinaryOp::Add, Level::Sum, Level::Product),
        "-" => (BinaryOp::Subtract, Level::Sum, Level::Product),
        "*" => (BinaryOp::Multiply, Level::Product, Level::Operand),
        "/" => (BinaryOp::Divide, Level::Product, Level::Operand),
        "%" => (BinaryOp::Remainder, Level::Product, Level::Operand),
        _ => return None,
    })
}

impl Parser<'_> {
    pub(super) fn expr(&mut self) -> Parsed<Expr> {
        self.expr_at(Level::Or)
    }

    /// An expression that an `or` ends.
    pub(super) fn expr_before_or(&mut self) -> Parsed<Expr> {
        self.expr_at(Level::And)
    }

    /// Ends an expression that began at `start`. A chain such as `a + b + c` is deep without the parser recursing,
    /// so the tree's height is checked here as well.
    pub(super) fn node(&mut self, kind: ExprKind, start: usize) -> Parsed<Expr> {
        let loops = match &kind {
            ExprKind::ListOf(_, clauses) | ExprKind::MapOf { clauses, .. } => clauses.len(),
            _ => 0,
        };
        let height = 1 + loops + kind.children().iter().map(|child| child.height).max().unwrap_or(0);
        let span = self.since(start);
        if height > MAX_DEPTH { self.too_deep(span) } else { Ok(Expr { kind, span, height }) }
    }

    fn boxed(&mut self) -> Parsed<Box<Expr>> {
        self.expr().map(Box::new)
    }

    fn expr_at(&mut self, loosest: Level) -> Parsed<Expr> {
        self.nested(|parser| {
            let start = parser.start();
            let mut left = parser.operand()?;
            let mut compared = false;
            loop {
                let negated = parser.at("not") && parser.ahead(1).text == "in";
                let token = parser.ahead(usize::from(negated));
                let Some((op, level, right)) = operator(token.text).filter(|(_, level, _)| *level >= loosest) else {
                    return Ok(left);
                };
                if compared && level == Level::Comparison {
                    let error = Diagnostic::new("comparisons cannot be chained", token.span, "the second comparison");
                    return parser.fail(error.hint("join them with `and`"));
                }
                compared = level == Level::Comparison;
                parser.position += 1 + usize::from(negated);
                let right = parser.expr_at(right)?;
                left = parser.node(ExprKind::Binary(op, Box::new(left), Box::new(right)), start)?;
                if negated {
                    left = parser.node(ExprKind::Not(Box::new(left)), start)?;
                }
            }
        })
    }

    fn operand(&mut self) -> Parsed<Expr> {
        let start = self.start();
        let mut value = self.primary()?;
        while self.eat(".") {
            let name = self.word("the name of a field")?;
            let kind = match value.kind {
                ExprKind::Name(of) if self.attached("(").eat("(") => {
                    ExprKind::Call { of: Some(of), name, args: self.until(")", Self::expr)? }
                }
                _ => ExprKind::Field(Box::new(value), name),
            };
            value = self.node(kind, start)?;
        }
        if self.at("[") && self.start() == self.end {
            let error = Diagnostic::new("a value cannot be indexed", self.peek().span, "");
            return self.fail(error.hint("`get(xs, key)` looks into a map or a list; a `read` step looks at a state"));
        }
        Ok(value)
    }

    fn primary(&mut self) -> Parsed<Expr> {
        let (token, start) = (self.peek(), self.start());
        let kind = match (token.kind, token.text) {
            (Kind::Text, _) => return self.text("a text"),
            (Kind::Number, _) => ExprKind::Int(self.number("a number")?.value),
            (_, "-") if self.ahead(1).kind == Kind::Number => ExprKind::Int(self.number("a number")?.value),
            (_, "true" | "false") => ExprKind::Bool(self.advance().text == "true"),
            _ if self.eat("(") => {
                let inner = self.expr()?;
                if self.at(",") {
                    let error = self.unexpected("`)`");
                    return self.fail(error.hint("there are no tuples: write a record, such as `{ a, b }`"));
                }
                self.expect(")")?;
                return Ok(Expr { span: self.since(start), ..inner });
            }
            _ if self.eat("-") => ExprKind::Negate(Box::new(self.attach().expr_at(Level::Operand)?)),
            _ if self.eat("not") => ExprKind::Not(Box::new(self.expr_at(Level::Comparison)?)),
            _ if self.eat("{") => self.braces()?,
            _ if self.eat("[") => self.brackets(false)?,
            _ if self.eat("if") => self.conditional()?,
            _ if self.eat("match") => self.match_arms()?,
            _ if self.eat("let") => {
                let binding = Box::new(self.binding()?);
                self.expect(";")?;
                ExprKind::Let(binding, self.boxed()?)
            }
            (_, "tally") if self.ahead(1).text == "[" => {
                self.position += 2;
                self.brackets(true)?
            }
            _ if self.at_value_name() => {
                let name = self.word("a value")?;
                match self.attached("(").after("(", |parser| parser.until(")", Self::expr))? {
                    Some(args) => ExprKind::Call { of: None, name, args },
                    None => ExprKind::Name(name),
                }
            }
            _ => return self.expected("a value"),
        };
        self.node(kind, start)
    }

    fn at_value_name(&self) -> bool {
        let token = self.peek();
        token.kind == Kind::Word && (matches!(token.text, "none" | "some") || !RESERVED.contains(&token.text))
    }

    /// What follows a `{`: a record, or another one with some of its fields changed.
    fn braces(&mut self) -> Parsed<ExprKind> {
        let Some(record) = self.after("..", Self::boxed)? else {
            return self.until("}", Self::field).map(ExprKind::Record);
        };
        self.expect(",")?;
        Ok(ExprKind::Update(record, self.until("}", Self::field)?))
    }

    /// `name: value`, or `name` alone for `name: name`.
    fn field(&mut self) -> Parsed<(Name, Expr)> {
        let name = self.word("the name of a field")?;
        let value = match self.after(":", Self::expr)? {
            Some(value) => value,
            None => self.node(ExprKind::Name(name.clone()), name.span.start)?,
        };
        Ok((name, value))
    }

    fn conditional(&mut self) -> Parsed<ExprKind> {
        let condition = self.boxed()?;
        self.expect("then")?;
        let yes = self.boxed()?;
        self.expect("else")?;
        Ok(ExprKind::If(condition, yes, self.boxed()?))
    }

    fn match_arms(&mut self) -> Parsed<ExprKind> {
        let value = self.boxed()?;
        self.expect("{")?;
        let arms = self.until("}", |parser| {
            let pattern = parser.pattern()?;
            parser.expect("=>")?;
            Ok((pattern, parser.expr()?))
        })?;
        Ok(ExprKind::Match(value, arms))
    }

    /// What follows a `[`: a list, or a comprehension.
    fn brackets(&mut self, tally: bool) -> Parsed<ExprKind> {
        if !tally && self.eat("]") {
            return Ok(ExprKind::List(Vec::new()));
        }
        let first = self.expr()?;
        let kind = if tally || self.at("=>") {
            self.expect("=>")?;
            ExprKind::MapOf { tally, key: Box::new(first), value: self.boxed()?, clauses: self.clauses()? }
        } else {
            match self.clauses()? {
                none if none.is_empty() => {
                    return self.continue_until(vec![first], "]", Self::expr).map(ExprKind::List);
                }
                clauses => ExprKind::ListOf(Box::new(first), clauses),
            }
        };
        if self.at(",") && matches!(kind, ExprKind::MapOf { .. }) {
            let error = self.unexpected("`]`");
            return self.fail(error.hint("for a map with several entries, write `put([a => 1], b, 2)`"));
        }
        self.expect("]")?;
        Ok(kind)
    }

    /// Any number of `for x in xs`, `if condition` and `let x = value`.
    pub(super) fn clauses(&mut self) -> Parsed<Vec<Clause>> {
        let mut clauses = Vec::new();
        loop {
            clauses.push(match () {
                () if clauses.len() > MAX_DEPTH => return self.too_deep(self.peek().span),
                () if self.eat("for") => self.each()?,
                () if self.eat("if") => Clause::If(self.expr()?),
                () if self.eat("let") => Clause::Let(self.binding()?),
                () => return Ok(clauses),
            });
        }
    }

    /// `x in xs` or `key, value in map`.
    pub(super) fn each(&mut self) -> Parsed<Clause> {
        let first = self.name()?;
        let second = self.after(",", Self::name)?;
        self.expect("in")?;
        let source = self.expr()?;
        Ok(match second {
            Some(second) => Clause::EachEntry(first, second, source),
            None => Clause::Each(first, source),
        })
    }

    pub(super) fn binding(&mut self) -> Parsed<Binding> {
        let name = self.name()?;
        let ty = self.after(":", Self::ty)?;
        self.expect("=")?;
        Ok(Binding { name, ty, value: self.expr()? })
    }

    pub(super) fn pattern(&mut self) -> Parsed<Pattern> {
        let first = self.word("a name")?;
        let (of, name) = match self.after(".", Self::name)? {
            Some(name) => (Some(first), name),
            None => (None, first),
        };
        Ok(Pattern { of, name, binds: self.payload_name()? })
    }

    /// `(name)`, if that is next.
    pub(super) fn payload_name(&mut self) -> Parsed<Option<Name>> {
        self.attached("(").after("(", |parser| {
            let name = parser.name()?;
            parser.expect(")").map(|()| name)
        })
    }
}
