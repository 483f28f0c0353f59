//! Source text to a syntax tree, and the one form that every stage gives its errors.
//!
//! This crate knows the shape of a program and nothing of what its names mean.

pub mod ast;
mod diagnostic;
mod format;
mod lexer;
mod parser;
pub mod test_ast;

pub use diagnostic::{Diagnostic, Label, MAX_DIAGNOSTICS, Style, render, render_warnings};
pub use format::{format, format_tests};
pub use parser::{parse, parse_from, parse_tests};

/// The tests of `shop.calm` are in `shop.calmtest`.
pub const TESTS_EXTENSION: &str = "calmtest";
