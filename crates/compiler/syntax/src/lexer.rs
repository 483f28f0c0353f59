//! Text to tokens. There are no keyword tokens: the parser decides from its position what a word means.

use becalm_ir::Span;
use logos::Logos;

#[derive(Logos, Clone, Copy, Debug, PartialEq, Eq)]
#[logos(skip r"[ \t\r\n]+")]
pub(crate) enum Kind {
    #[regex("[A-Za-z_][A-Za-z0-9_]*")]
    Word,
    #[regex("[0-9][0-9_]*")]
    Number,
    /// A text literal from quote to quote, including any expressions inside it.
    #[token("\"", text)]
    Text,
    /// It ends at whatever an editor may show as the end of a line, so it cannot hide what looks like code.
    #[regex(r"//[^\n\r\u{85}\u{2028}\u{2029}]*", allow_greedy = true)]
    Comment,
    #[regex(r"\|>|=>|->|==|!=|<=|>=|\?\?|\.\.|[-+*/%<>=.,:;?()\[\]{}]")]
    Symbol,
    /// A stray character, or a text that is not closed on its line.
    Invalid,
    End,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Token<'a> {
    pub kind: Kind,
    pub text: &'a str,
    pub span: Span,
}

/// The tokens of one part of `source`, with spans that count from the start of the whole.
pub(crate) fn tokens(source: &str, part: Span) -> impl Iterator<Item = Token<'_>> {
    Kind::lexer(&source[part.start..part.end]).spanned().map(move |(kind, range)| {
        let span = Span { start: part.start + range.start, end: part.start + range.end };
        Token { kind: kind.unwrap_or(Kind::Invalid), text: &source[span.start..span.end], span }
    })
}

fn text(lexer: &mut logos::Lexer<Kind>) -> bool {
    let rest = lexer.remainder();
    let length = length_until(b'"', rest);
    lexer.bump(length.unwrap_or_else(|| rest.find('\n').unwrap_or(rest.len())));
    length.is_some()
}

/// How far into `rest` an open quote or brace is closed, if that is on this line. Texts and braces may nest.
pub(crate) fn length_until(closer: u8, rest: &str) -> Option<usize> {
    let mut awaited = vec![closer];
    let mut escaped = false;
    for (index, byte) in rest.bytes().take_while(|byte| *byte != b'\n').enumerate() {
        let innermost = *awaited.last()?;
        match byte {
            _ if escaped => escaped = false,
            b'\\' if innermost == b'"' => escaped = true,
            _ if byte == innermost => drop(awaited.pop()),
            b'{' => awaited.push(b'}'),
            b'"' => awaited.push(b'"'),
            _ => {}
        }
        if awaited.is_empty() {
            return Some(index + 1);
        }
    }
    None
}
