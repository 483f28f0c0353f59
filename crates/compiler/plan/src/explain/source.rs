//! Turns spans back into line numbers and quotations.

use becalm_ir::Span;

pub struct Source<'a> {
    text: &'a str,
    line_breaks: Vec<usize>,
}

impl<'a> Source<'a> {
    pub fn new(text: &'a str) -> Self {
        Source { text, line_breaks: text.match_indices('\n').map(|(offset, _)| offset).collect() }
    }

    /// Counting from 1.
    pub fn line(&self, span: Span) -> usize {
        1 + self.line_breaks.partition_point(|&offset| offset < span.start)
    }

    /// The text, on one line.
    pub fn quote(&self, span: Span) -> String {
        self.text[span.start..span.end].split_whitespace().collect::<Vec<_>>().join(" ")
    }

    pub fn first_word(&self, span: Span) -> &'a str {
        self.text[span.start..span.end].split(|c: char| !c.is_alphabetic()).next().unwrap_or_default()
    }
}
