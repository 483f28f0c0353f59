//! The author's names as Rust identifiers that collide with nothing.

use std::collections::HashSet;

use becalm_ir::Program;
use heck::{ToShoutySnakeCase, ToSnakeCase, ToUpperCamelCase};
use proc_macro2::{Ident, TokenStream};
use quote::{format_ident, quote};

const KEYWORDS: &str = "Self abstract as async await become box break const continue crate do dyn else enum extern \
    false final fn for gen if impl in let loop macro match mod move mut override priv pub ref return self static \
    struct super trait true try type typeof unsafe unsized use virtual where while yield";

const FROM_DATA: &str = "Answer Bounded Closing Decoder Encoder FactPath Fault Form Lattice List Map Merged Ordered Read \
    Route Sealing Segment Service Set Shape Taking Text Value";
const FROM_NODE: &str = "Bytes Cx Derived Facts Flow OtherCalls Part Program Reply Role Schedule Schema Setting Settings \
    StepId Table TableKind Verdict";
/// What emitted code takes from Rust's prelude, or declares whatever the program.
const ALSO_USED: &str = "Box Clone Debug Default Eq Err From None Ok Option Ord PartialEq PartialOrd Result Some Vec \
    PROGRAM ROUTE ROUTES SCHEMA compare cx is_in kept long_turn main response sent settings turn";

/// Brings in every name that emitted code uses unqualified.
pub fn imports() -> TokenStream {
    let idents = |names: &'static str| names.split_whitespace().map(|name| format_ident!("{name}"));
    let (data, node) = (idents(FROM_DATA), idents(FROM_NODE));
    quote! {
        pub use becalm_data::budget::{compare, kept, long_turn, sent, turn};
        pub use becalm_data::{#(#data,)* flow, int, is_in};
        pub use becalm_node::{#(#node),*};
    }
}

#[derive(Clone, Copy)]
pub enum Case {
    Snake,
    Camel,
    Shouty,
}

#[derive(Clone, Default)]
pub struct Namespace(HashSet<String>);

impl Namespace {
    /// Returns the namespace of a module, in which some names are already taken.
    pub fn of_module() -> Namespace {
        Namespace(
            [FROM_DATA, FROM_NODE, ALSO_USED].iter().flat_map(|list| list.split_whitespace()).map(Into::into).collect(),
        )
    }

    pub fn claim(&mut self, name: &str, case: Case) -> Ident {
        let ident = self.free(name, case, |_| false);
        self.0.insert(ident.to_string());
        ident
    }

    /// The nearest name that is neither claimed nor `taken`.
    pub fn free(&self, name: &str, case: Case, taken: impl Fn(&str) -> bool) -> Ident {
        let mut words = name.replace(|c: char| !c.is_ascii_alphanumeric(), " ");
        if !words.trim_start().starts_with(|c: char| c.is_ascii_alphabetic()) {
            words.insert_str(0, "x ");
        }
        let (mut base, separator) = match case {
            Case::Snake => (words.to_snake_case(), "_"),
            Case::Camel => (words.to_upper_camel_case(), ""),
            Case::Shouty => (words.to_shouty_snake_case(), "_"),
        };
        if KEYWORDS.split_whitespace().any(|keyword| keyword == base) {
            base.push('_');
        }
        let mut candidates = std::iter::once(base.clone()).chain((2..).map(|n| format!("{base}{separator}{n}")));
        let name = candidates.find(|name| !self.0.contains(name) && !taken(name)).expect("the numbers never run out");
        format_ident!("{name}")
    }

    pub fn claim_each<'a>(&mut self, names: impl IntoIterator<Item = &'a String>, case: Case) -> Vec<Ident> {
        names.into_iter().map(|name| self.claim(name, case)).collect()
    }
}

/// The names of a program's items, by their indices.
pub struct Globals {
    pub roles: Vec<Ident>,
    pub states: Vec<Ident>,
    pub functions: Vec<Ident>,
    pub services: Vec<Ident>,
    /// The enum of each service's answers.
    pub answers: Vec<Ident>,
    /// What no variable may be called, since it would hide something that its scope needs.
    pub reserved: Namespace,
}

impl Globals {
    pub fn new(program: &Program, names: &mut Namespace) -> Globals {
        let modules = ["gateway", "shared", "std", "becalm_node", "becalm_server"];
        let mut modules = Namespace(modules.map(String::from).into());
        let answers = program.services.iter().map(|service| format!("{} answer", service.name));
        Globals {
            roles: modules.claim_each(program.roles.iter().map(|role| &role.name), Case::Snake),
            states: names.claim_each(program.states.iter().map(|state| &state.name), Case::Shouty),
            functions: names.claim_each(program.functions.iter().map(|function| &function.name), Case::Snake),
            services: names.claim_each(program.services.iter().map(|service| &service.name), Case::Snake),
            answers: answers.map(|name| names.claim(&name, Case::Camel)).collect(),
            reserved: names.clone(),
        }
    }
}
