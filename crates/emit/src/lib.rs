//! Turns a checked program into Rust: one module that all roles share, and one for each role and for the gateway.
//!
//! A flow becomes an `async fn` that waits only for operations of the runtime. It starts at the gateway. A `once`
//! cuts it in two: the gateway sends the variables and settings that are still needed, and the role runs the rest
//! as a workflow. The update of a `fold` and each `watch` likewise go to the role that keeps the state. The code is
//! meant to be read, so it keeps the author's names and quotes the source. Nothing here does I/O.

mod effect;
mod expr;
mod fingerprint;
mod flow;
mod merge;
mod names;
mod openapi;
mod parts;
mod print;
mod scope;
mod shared;
mod types;
mod walk;

use becalm_ir::{Program, RoleId, StepId};
use becalm_plan::Placement;
use proc_macro2::{Ident, TokenStream};
use quote::{format_ident, quote};

pub use openapi::openapi;
pub use parts::parameters;

use crate::names::Globals;
use crate::parts::Part;
use crate::print::Printer;
use crate::scope::Scope;
use crate::types::Types;

/// A program that has passed `check`.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    /// Usually the stem of its file's name.
    pub name: &'a str,
    pub text: &'a str,
    pub program: &'a Program,
}

/// The sources of a cargo package, which needs `becalm-data`, `becalm-node` and `becalm-server`.
pub struct Package {
    /// Each file's path and text. The library, `src/lib.rs`, must be called `shared`.
    pub files: Vec<(String, String)>,
    /// For each role and then the gateway: the path of the file with its `main`.
    pub mains: Vec<String>,
}

/// One binary for each role and one for the gateway. The roles of the `earlier` versions, which must have the same
/// fingerprint, go along to finish the workflows that they admitted.
pub fn package(source: Source, earlier: &[Source]) -> Package {
    let mut emitter = Emitter::for_cluster(source);
    emitter.earlier = (1..=earlier.len()).map(|age| format_ident!("earlier_{age}")).collect();
    let ((parts, shared), names) = (emitter.modules(), emitter.earlier.clone());
    let mut files = vec![("src/lib.rs".to_owned(), emitter.printer.file(quote!(#shared #(pub mod #names;)*)))];
    for (name, &source) in names.iter().zip(earlier) {
        files.push((format!("src/{name}.rs"), Emitter::for_cluster(source).library()));
    }
    let mains: Vec<_> = parts.iter().map(|part| format!("src/bin/{}.rs", part.name)).collect();
    for (Module { role, items, .. }, path) in parts.iter().zip(&mains) {
        let openapi = if role.is_none() { quote!(Some(include_str!("../openapi.json"))) } else { quote!(None) };
        let (header, gap) = (emitter.header(*role), emitter.printer.gap());
        let main = quote!(fn main() -> std::process::ExitCode { becalm_server::main(&PROGRAM, #openapi) });
        files.push((path.clone(), emitter.printer.file(quote!(#header use shared::*; #items #gap #main))));
    }
    files.push(("src/openapi.json".to_owned(), format!("{:#}\n", openapi(source))));
    Package { files, mains }
}

/// The whole program as the contents of one module, for running all of its roles in one process.
///
/// The module has `GATEWAY: &Program`, and `ROLES: &[&Program]` in the program's order. It needs `becalm-data` and
/// `becalm-node`. Its steps have the numbers that the program gave them, so that traces can be compared.
pub fn library(source: Source) -> String {
    Emitter::new(source, walk::all_steps(source.program).map(|step| (step.id, step.id)).collect()).library()
}

/// Versions of a program that agree in this can run on each other's data.
pub fn fingerprint(source: Source) -> u64 {
    let mut emitter = Emitter::for_cluster(source);
    emitter.modules();
    fingerprint::of(source.program, &emitter.events)
}

/// The code of a role, or of the gateway.
struct Module {
    name: String,
    role: Option<RoleId>,
    items: TokenStream,
}

struct Emitter<'a> {
    source: Source<'a>,
    program: &'a Program,
    globals: Globals,
    types: Types<'a>,
    printer: Printer,
    /// The settings that each function of the program uses.
    function_settings: Vec<walk::Settings>,
    /// The number by which the runtime knows each step.
    numbers: fingerprint::Numbers,
    events: fingerprint::Events,
    /// The name of the request being written.
    request: String,
    /// The variables of the function being written.
    scope: Scope,
    /// What the plan gives each role.
    placement: Vec<Placement>,
    /// The code written so far for each role.
    parts: Vec<Part>,
    /// The modules that hold earlier versions.
    earlier: Vec<Ident>,
}

impl<'a> Emitter<'a> {
    fn new(source: Source<'a>, numbers: fingerprint::Numbers) -> Emitter<'a> {
        let program = source.program;
        let mut types = Types::new(program);
        let globals = Globals::new(program, &mut types.names);
        let parts = program.roles.iter().map(|_| Part::default()).collect();
        let (printer, scope) = (Printer::default(), Scope::default());
        Emitter {
            source,
            program,
            globals,
            types,
            printer,
            function_settings: walk::settings_of_functions(program),
            numbers,
            events: Default::default(),
            request: String::new(),
            scope,
            placement: becalm_plan::placement(program),
            parts,
            earlier: Vec::new(),
        }
    }

    fn for_cluster(source: Source<'a>) -> Emitter<'a> {
        Emitter::new(source, fingerprint::lasting_numbers(source.program))
    }

    fn library(mut self) -> String {
        let (parts, shared) = self.modules();
        let names: Vec<_> = parts.iter().map(|part| format_ident!("{}", part.name)).collect();
        let (gateway, roles) = names.split_last().expect("there is always a gateway");
        let headers: Vec<_> = parts.iter().map(|part| self.header(part.role)).collect();
        let (items, gap) = (parts.iter().map(|part| &part.items), self.printer.gap());
        self.printer.file(quote! {
            pub static GATEWAY: &becalm_node::Program = &#gateway::PROGRAM;
            pub static ROLES: &[&becalm_node::Program] = &[#(&#roles::PROGRAM),*];
            #gap
            pub mod shared { #shared }
            #(#gap pub mod #names { #headers use super::shared::*; #items })*
        })
    }

    /// The role that the plan gives a workflow, a fold or a rule to.
    fn host(&self, step: StepId) -> RoleId {
        self.placement.iter().position(|role| role.runs(step)).expect("the plan places it")
    }

    /// The roles and then the gateway; and what they share, which comes last because it declares what they used.
    fn modules(&mut self) -> (Vec<Module>, TokenStream) {
        let gateway = Module { name: "gateway".to_owned(), role: None, items: self.gateway() };
        self.program.rules.iter().for_each(|rule| self.rule(rule));
        let roles = self.program.roles.len();
        let role = |role: RoleId| Module {
            name: self.globals.roles[role].to_string(),
            role: Some(role),
            items: self.role(role),
        };
        let parts = (0..roles).map(role).chain([gateway]).collect();
        (parts, self.shared())
    }
}
