//! From tokens to formatted text, with comments.
//!
//! Tokens cannot hold a comment or a blank line, so such a line travels as `__line!(N);` and is put back afterwards.

use proc_macro2::{Literal, TokenStream};
use quote::quote;
use syn::visit_mut::{self, VisitMut};

/// The greatest length of the source that one generated comment quotes.
const MAX_QUOTE: usize = 100;

#[derive(Default)]
pub struct Printer {
    lines: Vec<String>,
}

impl Printer {
    /// Stands, as an item or a statement, for exactly this line.
    pub fn verbatim(&mut self, line: String) -> TokenStream {
        let index = number(self.lines.len());
        self.lines.push(line);
        quote!(__line!(#index);)
    }

    pub fn gap(&mut self) -> TokenStream {
        self.verbatim(String::new())
    }

    /// A comment with the start of a part of the source, after its line number.
    pub fn quote(&mut self, text: &str, span: becalm_ir::Span) -> TokenStream {
        let line = 1 + text[..span.start].matches('\n').count();
        let words = text[span.start..span.end].split_whitespace().collect::<Vec<_>>().join(" ");
        // rustc refuses the characters that turn text around, even in a comment.
        let shown = |c: char| c.is_ascii_graphic() || c.is_alphanumeric() || c == ' ';
        let mut quoted: String = words.chars().take(MAX_QUOTE).map(|c| if shown(c) { c } else { '?' }).collect();
        if words.chars().count() > MAX_QUOTE {
            quoted.push_str("...");
        }
        self.verbatim(format!("// {line}: {quoted}"))
    }

    pub fn file(&self, tokens: TokenStream) -> String {
        let mut file: syn::File = syn::parse2(tokens).expect("emitted code is Rust");
        DropParentheses.visit_file_mut(&mut file);
        let restore = |line: &str| {
            let index = line.trim_start().strip_prefix("__line!(").and_then(|rest| rest.strip_suffix(");"));
            let indent = &line[..line.len() - line.trim_start().len()];
            match index.and_then(|index| self.lines.get(index.parse::<usize>().ok()?)) {
                Some(verbatim) => format!("{}\n", format!("{indent}{verbatim}").trim_end()),
                None => format!("{line}\n"),
            }
        };
        prettyplease::unparse(&file).lines().map(restore).collect()
    }
}

/// Expressions are put together with parentheses around everything. The formatter puts back those that are needed.
struct DropParentheses;

impl VisitMut for DropParentheses {
    fn visit_expr_mut(&mut self, expr: &mut syn::Expr) {
        while let syn::Expr::Paren(parenthesized) = expr {
            *expr = std::mem::replace(&mut *parenthesized.expr, syn::Expr::PLACEHOLDER);
        }
        visit_mut::visit_expr_mut(self, expr);
    }
}

/// A literal without a suffix.
pub fn number(n: usize) -> Literal {
    Literal::usize_unsuffixed(n)
}

/// An `Int`. Left to itself Rust takes a literal for an `i32`, which is harmless only if it fits.
pub fn int(n: i64) -> TokenStream {
    let literal = if i32::try_from(n).is_ok() { Literal::i64_unsuffixed(n) } else { Literal::i64_suffixed(n) };
    quote!((#literal))
}

pub fn option(value: Option<impl quote::ToTokens>) -> TokenStream {
    value.map_or(quote!(None), |value| quote!(Some(#value)))
}

/// The id of a step or a state, which is a hash.
pub fn id(id: impl Into<u32>) -> Literal {
    format!("{:#x}", id.into()).parse().expect("hexadecimal is a literal")
}

pub fn hexadecimal(digest: u64) -> Literal {
    format!("{digest:#018x}").parse().expect("hexadecimal is a literal")
}
