//! The typed values that emitted code computes with, and their ways in and out.
//!
//! The runtime moves bytes and the program means values; this crate is all that lies between. Values have one binary
//! [`encoding`], whose bytewise order is their own, and every lattice is spelled as [`lattice`] paths of that encoding.
//! Whatever is not generic is here and not in emitted code, so that it is compiled once and not after every edit.

pub mod budget;
mod collections;
mod cursor;
pub mod encoding;
pub mod ends;
pub mod flow;
mod former_tags;
mod gist;
pub mod int;
mod json;
pub mod lattice;
pub mod library;
mod macros;
pub mod optional;
mod page;
mod parse;
pub mod projection;
mod route;
mod rule;
mod scan;
mod service;
mod shape;
mod state;
mod text;
mod token;

pub use becalm_token::Scheme;
pub use collections::{Collection, List, Map, Set, is_in};
pub use encoding::{Decoder, Encoder, Value};
pub use flow::{Closing, Fault};
pub use former_tags::Retagged;
pub use gist::gist;
#[doc(hidden)]
pub use json::close_object;
pub use lattice::{FactPath, FactReader, Write};
#[doc(hidden)]
pub use macros::is_empty;
pub use page::Paging;
pub use parse::parse_json;
pub use route::{Route, Segment, admit, is_live, route, values_read};
pub use rule::Rounds;
pub use service::{Answer, Form, Headers, NewerAnswers, Service, parse_response, parse_status};
pub use shape::Shape;
pub use state::{Bounded, Lattice, Merged, Ordered, Read, Sealing, Taking};
pub use text::{Show, Text};
pub use token::SignedToken;
