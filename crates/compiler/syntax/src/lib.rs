//! Source text to a syntax tree, and the one form that every stage gives its errors.
//!
//! This crate knows the shape of a program and nothing of what its names mean.

pub mod ast;
mod diagnostic;
mod format;
mod lexer;
mod parser;

pub use diagnostic::{Diagnostic, Label, MAX_DIAGNOSTICS, Style, render, render_warnings};
pub use format::format;
pub use parser::parse;
