//! The formatter. The author chooses where lines break; this decides the spaces, the indentation and the blank lines.
//!
//! It copies tokens, comments among them, so it cannot lose one. There is one rule for indentation: a line is two
//! columns deeper than the line on which its item, step, arm or bracket began, where a leading `|> ` counts as margin.

use crate::Diagnostic;
use crate::lexer::{self, Kind, Token};
use crate::parser::{layout_of_program, layout_of_tests};
use becalm_ir::Span;
use std::collections::{HashMap, HashSet};

const INDENT: usize = 2;

/// What the parser knows about spacing that the tokens alone do not say. Tokens are known by where they start.
#[derive(Default)]
pub(crate) struct Layout {
    /// Where each item, step and arm ends, by its first token.
    pub blocks: HashMap<usize, usize>,
    /// Tokens such as the `<` of `Set<Id>` and the `(` of `f(x)`, which elsewhere would have a space before them.
    pub attached: HashSet<usize>,
}

/// Formats a program that parses. Formatting the result changes nothing.
pub fn format(source: &str) -> Result<String, Vec<Diagnostic>> {
    Ok(print(source, layout_of_program(source)?))
}

/// The same for a file of tests.
pub fn format_tests(source: &str) -> Result<String, Vec<Diagnostic>> {
    Ok(print(source, layout_of_tests(source)?))
}

fn print(source: &str, layout: Layout) -> String {
    let mut printer = Printer { source, layout, text: String::new(), open: Vec::new(), margin: 0, end: 0 };
    let (mut previous, mut comments) = ("", Vec::new());
    for token in lexer::tokens(source, Span { start: 0, end: source.len() }) {
        if token.kind == Kind::Comment {
            comments.push(token);
        } else {
            printer.token(previous, &std::mem::take(&mut comments), token);
            previous = token.text;
        }
    }
    printer.comments(&comments, 0);
    if printer.text.is_empty() { printer.text } else { printer.text + "\n" }
}

struct Printer<'a> {
    source: &'a str,
    layout: Layout,
    text: String,
    /// Innermost last.
    open: Vec<Block>,
    /// The indentation of the line being written.
    margin: usize,
    /// Where in the source the last token that was written ends.
    end: usize,
}

struct Block {
    /// The indentation of the line on which the block began.
    margin: usize,
    /// A bracket has none: it is open until its closing token.
    end: Option<usize>,
}

impl Printer<'_> {
    fn token(&mut self, previous: &str, comments: &[Token], token: Token) {
        while self.open.pop_if(|block| block.end.is_some_and(|end| end <= token.span.start)).is_some() {}
        let starts_item = self.open.is_empty();
        let mut indent = self.open.last().map_or(0, |block| block.margin + INDENT);
        if matches!(previous, "=" | "=>" | ":" | "then") {
            indent = indent.max(self.margin + INDENT);
        }
        self.comments(comments, indent);
        if matches!(token.text, ")" | "]" | "}") {
            indent = self.open.pop().expect("the parser matched the brackets").margin;
        }

        if starts_item || self.breaks_before(token) > 0 {
            self.new_line(token, indent);
            self.margin = indent + if token.text == "|>" { "|> ".len() } else { 0 };
        } else if spaced(previous, token.text) && !self.layout.attached.contains(&token.span.start) {
            self.text.push(' ');
        }
        self.write(token);

        if let Some(&end) = self.layout.blocks.get(&token.span.start) {
            self.open.push(Block { margin: self.margin, end: Some(end) });
        } else if matches!(token.text, "(" | "[" | "{") {
            self.open.push(Block { margin: self.margin, end: None });
        }
    }

    /// A comment on a line of its own is indented like the code that it comes before.
    fn comments(&mut self, comments: &[Token], indent: usize) {
        for &comment in comments {
            if self.text.is_empty() || self.breaks_before(comment) > 0 {
                self.new_line(comment, indent);
            } else {
                self.text.push(' ');
            }
            self.write(comment);
        }
    }

    fn breaks_before(&self, token: Token) -> usize {
        self.source[self.end..token.span.start].matches('\n').count()
    }

    fn new_line(&mut self, first: Token, indent: usize) {
        if !self.text.is_empty() {
            self.text += &"\n".repeat(self.breaks_before(first).clamp(1, 2));
        }
        self.text += &" ".repeat(indent);
    }

    fn write(&mut self, token: Token) {
        self.text += token.text.trim_end();
        self.end = token.span.end;
    }
}

fn spaced(left: &str, right: &str) -> bool {
    !(matches!(left, "(" | "[" | "." | "..")
        || matches!(right, ")" | "]" | "." | "," | ";" | ":")
        || right == ".." && left != "{"
        || (left, right) == ("{", "}"))
}
