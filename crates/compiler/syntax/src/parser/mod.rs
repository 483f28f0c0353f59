//! A recursive-descent parser. This module is its cursor; the grammar is in the ones below.
//!
//! Indentation has no meaning in a correct program. After an error it is the best guide that there is, so parsing resumes
//! at the next line that starts with `|>`, or with a word in the first column.

mod expiry;
mod expr;
mod item;
mod step;
mod test;
mod text;

use crate::ast::{Module, Name, Number};
use crate::format::Layout;
use crate::lexer::{self, Kind, Token};
use crate::test_ast::TestModule;
use crate::{Diagnostic, MAX_DIAGNOSTICS};
use becalm_ir::Span;

// These bounds let every later stage recurse over a program, and compare its parts in pairs.
const MAX_SOURCE_BYTES: usize = 256 * 1024;
const MAX_DEPTH: usize = 64;
const MAX_LIST_LENGTH: usize = 256;
const MAX_NAME_BYTES: usize = 64;

/// The words that an expression gives a meaning to. They can name a field, but nothing else.
const RESERVED: [&str; 14] =
    ["and", "else", "false", "for", "if", "in", "let", "match", "none", "not", "or", "some", "then", "true"];

pub fn parse(source: &str) -> Result<Module, Vec<Diagnostic>> {
    parse_from(source, 0)
}

/// Parses the program that begins at this offset. Its spans count from the start of the whole text.
pub fn parse_from(source: &str, start: usize) -> Result<Module, Vec<Diagnostic>> {
    parse_items(source, start, Parser::item).map(|(module, _)| module)
}

pub fn parse_tests(source: &str) -> Result<TestModule, Vec<Diagnostic>> {
    parse_items(source, 0, Parser::test_item).map(|(module, _)| module)
}

pub(crate) fn layout_of_program(source: &str) -> Result<Layout, Vec<Diagnostic>> {
    parse_items(source, 0, Parser::item).map(|(_, layout)| layout)
}

pub(crate) fn layout_of_tests(source: &str) -> Result<Layout, Vec<Diagnostic>> {
    parse_items(source, 0, Parser::test_item).map(|(_, layout)| layout)
}

fn parse_items<'a, M: Default>(
    source: &'a str,
    start: usize,
    item: fn(&mut Parser<'a>, &mut M) -> Parsed<()>,
) -> Result<(M, Layout), Vec<Diagnostic>> {
    if source.len() - start > MAX_SOURCE_BYTES {
        let label = format!("a program may have {} KiB of text", MAX_SOURCE_BYTES / 1024);
        return Err(vec![Diagnostic::new("this program is too long", Span::default(), label)]);
    }
    let mut parser = Parser::new(source, Span { start, end: source.len() }, 0);
    let mut module = M::default();
    while parser.peek().kind != Kind::End && parser.diagnostics.len() < MAX_DIAGNOSTICS {
        let (position, start) = (parser.position, parser.start());
        if item(&mut parser, &mut module).is_ok() {
            parser.layout.blocks.insert(start, parser.end);
        } else {
            parser.position = parser.position.max(position + 1);
            parser.skip_until(Parser::at_margin);
        }
    }
    if parser.diagnostics.is_empty() { Ok((module, parser.layout)) } else { Err(parser.diagnostics) }
}

/// The error is already in `Parser::diagnostics`.
struct Reported;

type Parsed<T> = Result<T, Reported>;

struct Parser<'a> {
    source: &'a str,
    /// Without comments. The last is `Kind::End`, which is never passed.
    tokens: Vec<Token<'a>>,
    position: usize,
    /// Where the last token that was taken ends.
    end: usize,
    depth: usize,
    diagnostics: Vec<Diagnostic>,
    layout: Layout,
}

impl<'a> Parser<'a> {
    fn new(source: &'a str, part: Span, depth: usize) -> Self {
        let mut tokens: Vec<_> = lexer::tokens(source, part).filter(|token| token.kind != Kind::Comment).collect();
        let end = tokens.last().map_or(part.start, |token| token.span.end);
        tokens.push(Token { kind: Kind::End, text: "", span: Span { start: end, end } });
        Parser {
            source,
            tokens,
            position: 0,
            end: part.start,
            depth,
            diagnostics: Vec::new(),
            layout: Layout::default(),
        }
    }

    fn ahead(&self, distance: usize) -> Token<'a> {
        self.tokens[(self.position + distance).min(self.tokens.len() - 1)]
    }

    fn peek(&self) -> Token<'a> {
        self.ahead(0)
    }

    fn advance(&mut self) -> Token<'a> {
        let token = self.peek();
        self.position += usize::from(token.kind != Kind::End);
        self.end = token.span.end;
        token
    }

    fn start(&self) -> usize {
        self.peek().span.start
    }

    fn since(&self, start: usize) -> Span {
        Span { start, end: self.end }
    }

    /// Whether this word or symbol is next. A line that begins `word |>` is a pipeline, whatever the word.
    fn at(&self, text: &str) -> bool {
        let token = self.peek();
        token.text == text && !(token.kind == Kind::Word && self.ahead(1).text == "|>" && self.at_line_start())
    }

    fn eat(&mut self, text: &str) -> bool {
        let found = self.at(text);
        if found {
            self.advance();
        }
        found
    }

    fn expect(&mut self, text: &str) -> Parsed<()> {
        if self.peek().text != text {
            return self.expected(&format!("`{text}`"));
        }
        self.advance();
        Ok(())
    }

    /// Notes for the formatter that, if this symbol is next, it is written with no space before it.
    fn attached(&mut self, symbol: &str) -> &mut Self {
        if self.at(symbol) {
            self.attach();
        }
        self
    }

    fn attach(&mut self) -> &mut Self {
        self.layout.attached.insert(self.start());
        self
    }

    /// If `keyword` is next, consumes it and parses what follows.
    fn after<T>(&mut self, keyword: &str, parse: impl FnOnce(&mut Self) -> Parsed<T>) -> Parsed<Option<T>> {
        self.eat(keyword).then(|| parse(self)).transpose()
    }

    /// Any word, reserved or not.
    fn word(&mut self, what: &str) -> Parsed<Name> {
        let Token { kind, text, span } = self.peek();
        if kind != Kind::Word {
            return self.expected(what);
        }
        if text.len() > MAX_NAME_BYTES {
            return self.fail(Diagnostic::new("this name is too long", span, format!("over {MAX_NAME_BYTES} letters")));
        }
        self.advance();
        Ok(Name { text: text.to_owned(), span })
    }

    fn name(&mut self) -> Parsed<Name> {
        let name = self.word("a name")?;
        self.unreserved(name)
    }

    fn unreserved(&mut self, name: Name) -> Parsed<Name> {
        if RESERVED.contains(&name.text.as_str()) {
            return self.fail(Diagnostic::new(format!("`{}` is a reserved word", name.text), name.span, "not a name"));
        }
        Ok(name)
    }

    fn number(&mut self, what: &str) -> Parsed<Number> {
        let start = self.start();
        let sign = if self.eat("-") { "-" } else { "" };
        if !sign.is_empty() {
            self.attach();
        }
        if self.peek().kind != Kind::Number {
            return self.expected(what);
        }
        let digits = self.advance().text.replace('_', "");
        let span = self.since(start);
        match format!("{sign}{digits}").parse() {
            Ok(value) => Ok(Number { value, span }),
            Err(_) => self.fail(Diagnostic::new("this number is too large", span, "an `Int` has 64 bits")),
        }
    }

    /// `a, b, c`: at least one, and no bracket to end it.
    fn separated<T>(&mut self, mut item: impl FnMut(&mut Self) -> Parsed<T>) -> Parsed<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat(",") {
            self.room_for_another(items.len())?;
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// `a, b, c,` and then the closing bracket. The last comma is optional.
    fn until<T>(&mut self, close: &str, item: impl FnMut(&mut Self) -> Parsed<T>) -> Parsed<Vec<T>> {
        self.continue_until(Vec::new(), close, item)
    }

    fn continue_until<T>(
        &mut self,
        mut items: Vec<T>,
        close: &str,
        mut item: impl FnMut(&mut Self) -> Parsed<T>,
    ) -> Parsed<Vec<T>> {
        while !self.eat(close) {
            if !items.is_empty() && !self.eat(",") {
                return self.expected(&format!("`,` or `{close}`"));
            }
            if !self.at(close) {
                self.room_for_another(items.len())?;
                items.push(item(self)?);
            }
        }
        Ok(items)
    }

    fn room_for_another(&mut self, length: usize) -> Parsed<()> {
        if length < MAX_LIST_LENGTH {
            return Ok(());
        }
        self.fail(Diagnostic::new("too many in a row", self.peek().span, format!("the limit is {MAX_LIST_LENGTH}")))
    }

    /// Every cycle in the grammar passes through here.
    fn nested<T>(&mut self, parse: impl FnOnce(&mut Self) -> Parsed<T>) -> Parsed<T> {
        if self.depth >= MAX_DEPTH {
            return self.too_deep(self.peek().span);
        }
        self.depth += 1;
        let parsed = parse(self);
        self.depth -= 1;
        parsed
    }

    fn too_deep<T>(&mut self, span: Span) -> Parsed<T> {
        let error = Diagnostic::new("this is nested too deeply", span, format!("more than {MAX_DEPTH} levels"));
        self.fail(error.hint("give some of its parts a name of their own"))
    }

    fn at_margin(&self) -> bool {
        self.peek().kind == Kind::Word && self.source[..self.start()].ends_with('\n')
    }

    fn at_line_start(&self) -> bool {
        self.position == 0 || self.source[..self.start()].trim_end_matches([' ', '\t']).ends_with('\n')
    }

    fn skip_until(&mut self, resume: impl Fn(&Self) -> bool) {
        while self.peek().kind != Kind::End && !resume(self) {
            self.advance();
        }
    }

    fn expected<T>(&mut self, what: &str) -> Parsed<T> {
        let error = self.unexpected(what);
        self.fail(error)
    }

    fn unexpected(&self, wanted: &str) -> Diagnostic {
        let Token { kind, text, span } = self.peek();
        let found = match kind {
            Kind::Invalid if text.starts_with('"') => {
                return Diagnostic::new("this text is not closed", span, "needs a `\"` on this line")
                    .hint("in a text, `{` begins an expression; write `\\{` for the brace itself");
            }
            Kind::End => "nothing more".to_owned(),
            Kind::Text => "a text".to_owned(),
            _ => format!("`{}`", text.chars().take(MAX_NAME_BYTES).collect::<String>().escape_debug()),
        };
        // If a line stops short, the fault is at its end and not in the good line after it.
        let stops_short = self.at_margin() || text == "|>" && self.at_line_start();
        let span = if stops_short { Span { start: self.end, end: self.end } } else { span };
        let error = Diagnostic::new(format!("expected {wanted}, found {found}"), span, format!("expected {wanted}"));
        match text {
            "&" | "|" | "!" => error.hint("logic is written `and`, `or` and `not`, and steps are joined by `|>`"),
            "#" => error.hint("a comment begins with `//`"),
            "'" => error.hint("a text is written in double quotes"),
            _ => error,
        }
    }

    fn fail<T>(&mut self, error: Diagnostic) -> Parsed<T> {
        if self.diagnostics.len() < MAX_DIAGNOSTICS {
            self.diagnostics.push(error);
        }
        Err(Reported)
    }
}
