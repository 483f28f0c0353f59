//! Turns a checked program's plan into Rust: one module that all roles share, and one for each role and for the gateway.
//!
//! The plan says what runs where, what travels with it and what it waits for, and this crate only writes that down. Each
//! handler and each workflow becomes an `async fn` that waits only for operations of the runtime, and each update and
//! rule a plain function. The code is meant to be read, so it keeps the author's names, gives names to the runtime's
//! numbers, and quotes the source. Nothing here does I/O.

mod constants;
mod effect;
mod ends;
mod expr;
mod fingerprint;
mod flow;
mod lifetimes;
mod merge;
mod names;
mod old_tags;
mod openapi;
mod parts;
mod print;
mod projection;
mod scope;
mod service;
mod shared;
mod types;

use std::collections::BTreeSet;

use becalm_check::Checked;
use becalm_ir::{Op, Program, RoleId};
use becalm_plan::{Plan, Uses};
use proc_macro2::{Ident, TokenStream};
use quote::{format_ident, quote};

pub use becalm_plan::{Pass, Passes};
pub use fingerprint::Fingerprint;
pub use openapi::openapi;
pub use parts::parameters;

use crate::constants::Constants;
use crate::names::Globals;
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
    pub checked: &'a Checked,
    /// The optimiser's passes to run. They change neither the fingerprint nor any version.
    pub passes: Passes,
}

impl<'a> Source<'a> {
    /// The program as [`becalm_edits`] compares it with its other versions.
    pub fn edition(self) -> becalm_edits::Edition<'a> {
        edition(&self.plan())
    }

    pub fn plan(self) -> Plan<'a> {
        becalm_plan::plan(self.program, self.checked, self.passes)
    }
}

fn edition<'a>(plan: &Plan<'a>) -> becalm_edits::Edition<'a> {
    let (present, former) = (fingerprint::versions(plan.program), fingerprint::former_versions(plan.program));
    becalm_edits::Edition::new(plan, present, &former, fingerprint::of_ways)
}

/// The sources of a cargo package, which needs `becalm-data`, `becalm-node` and `becalm-server`.
pub struct Package {
    /// Each file's path and text. The library, `src/lib.rs`, must be called `shared`.
    pub files: Vec<(String, String)>,
    /// For each role and then the gateway: the path of the file with its `main`.
    pub mains: Vec<String>,
    /// The same for the binary that has all roles, if there are several.
    pub all_roles: Option<String>,
}

/// One binary for each role, one for the gateway, and one for nodes that roles share. Each also carries its part of the `earlier` versions, whose
/// clauses it must cover: a role to run their workflows, and the gateway to serve one of them if it is told to.
/// The gateway's code is in the library, because a role's node runs it too if it is a front.
/// `terms` is the text that each binary hands to `becalm_server::main`.
pub fn package(source: Source, earlier: &[Source], terms: String) -> Package {
    let plan = source.plan();
    let yielded = yielded_versions(source, earlier);
    let fieldless =
        BTreeSet::from_iter([&source].into_iter().chain(earlier).flat_map(|it| fieldless_requests(it.program)));
    let budget_of_updates =
        earlier.iter().map(|it| it.program.budget_factor()).fold(source.program.budget_factor(), usize::max);
    let mut emitter =
        Emitter { yielded, fieldless: fieldless.clone(), budget_of_updates, ..Emitter::new(source, &plan) };
    emitter.earlier = (1..=earlier.len()).map(|age| format_ident!("earlier_{age}")).collect();
    emitter.earlier_roles = earlier.iter().map(|it| it.program.roles.len()).collect();
    let ((parts, shared), names) = (emitter.modules(), emitter.earlier.clone());
    let mut files =
        vec![("src/lib.rs".to_owned(), emitter.printer.file(quote!(#shared pub mod gateway; #(pub mod #names;)*)))];
    for (index, (name, &source)) in names.iter().zip(earlier).enumerate() {
        let yielded = yielded_versions(source, &earlier[index + 1..]);
        let newer_services = emitter.answers_lent_to(source);
        files.push((
            format!("src/{name}.rs"),
            Emitter {
                newer_services,
                newest: emitter.program,
                yielded,
                fieldless: fieldless.clone(),
                budget_of_updates,
                ..Emitter::new(source, &source.plan())
            }
            .library(),
        ));
    }
    let documents: Vec<_> = ["openapi.json".to_owned()]
        .into_iter()
        .chain(names.iter().map(|name| format!("{name}.openapi.json")))
        .collect();
    for (name, &source) in documents.iter().zip([&source].into_iter().chain(earlier)) {
        files.push((format!("src/{name}"), format!("{:#}\n", openapi(source))));
    }
    let mains: Vec<_> = parts.iter().map(|part| format!("src/bin/{}.rs", part.name)).collect();
    let documents = documents.iter().map(|name| format!("../{name}"));
    let openapi = quote!(&[#(include_str!(#documents)),*]);
    files.push(("src/terms.json".into(), terms));
    let main = quote!(fn main() -> std::process::ExitCode { becalm_server::main(&PROGRAM, #openapi, include_str!("../terms.json")) });
    for (Module { role, items, .. }, path) in parts.iter().zip(&mains) {
        let (header, gap) = (emitter.header(*role), emitter.printer.gap());
        let mut body = quote!(use shared::*; #items);
        if role.is_none() {
            files.push(("src/gateway.rs".to_owned(), emitter.printer.file(quote!(#header use crate::*; #items))));
            body = quote!(
                use shared::gateway::PROGRAM;
            );
        }
        files.push((path.clone(), emitter.printer.file(quote!(#header #body #gap #main))));
    }
    let all_roles = (source.program.roles.len() > 1).then(|| "src/bin/all-roles.rs".to_owned());
    if let Some(path) = &all_roles {
        let items = emitter.all_roles();
        files.push((path.clone(), emitter.printer.file(quote!(#items #main))));
    }
    Package { files, mains, all_roles }
}

fn fieldless_requests(program: &Program) -> impl Iterator<Item = String> {
    let fieldless = program.requests.iter().filter(|request| parameters(request).1.is_empty());
    fieldless.map(|request| program.first_name_of_request(request).into())
}

/// The versions of workflows that one of the `next` programs in the build has too, with variants that this one would misread.
/// A node takes the first program that has a version.
fn yielded_versions(source: Source, next: &[Source]) -> Vec<u64> {
    let (own, mut yielded) = (source.edition(), Vec::new());
    let (stored, former) = (fingerprint::stored_versions(source.program), fingerprint::former_versions(source.program));
    for other in next {
        let (edition, theirs) = (other.edition(), workflow_versions(other.program));
        let misread = former.iter().filter(|&(_, &it)| !own.has_variants_of(&edition, it));
        let versions = misread.flat_map(|(once, _)| stored[once].iter().copied());
        yielded.extend(versions.filter(|&version| theirs.iter().any(|it| it.1 == version)));
    }
    yielded
}

/// The whole program as the contents of one module, for running all of its roles in one process.
///
/// The module has `GATEWAY: &Program`, and `ROLES: &[&Program]` in the program's order. It needs `becalm-data` and
/// `becalm-node`.
pub fn library(source: Source) -> String {
    Emitter::new(source, &source.plan()).library()
}

/// What data of formats 18 and 19 knows its program by.
pub fn fingerprint(program: &Program, checked: &Checked) -> Fingerprint {
    fingerprint::of(program, checked)
}

/// The settings that rules and expiry read.
pub fn settings_of_replicas(program: &Program) -> Vec<becalm_ir::SettingId> {
    let of_expiry =
        program.lifetimes().filter_map(|it| if let becalm_ir::Count::Setting(id) = it.count { Some(id) } else { None });
    Uses::new(program).settings_of_rules().into_iter().chain(of_expiry).collect()
}

/// The version of each workflow, with the name of its request. If earlier releases gave it others, those follow.
pub fn workflow_versions(program: &Program) -> Vec<(&str, u64)> {
    let versions = fingerprint::stored_versions(program);
    let steps = program.requests.iter().flat_map(|it| it.flow.all_steps().into_iter().map(move |step| (it, step)));
    let onces = steps.filter(|(_, step)| matches!(step.op, Op::Once { .. }));
    let mut all = Vec::from_iter(
        onces.flat_map(|(request, once)| versions[&once.id].iter().map(|&it| (request.name.as_str(), it))),
    );
    all.dedup();
    all
}

/// The version of a whole program, by which a cluster file selects it.
pub fn version(source: Source) -> u64 {
    xxhash_rust::xxh3::xxh3_64(source.text.as_bytes())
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
    plan: &'a Plan<'a>,
    uses: Uses<'a>,
    globals: Globals,
    constants: Constants,
    types: Types<'a>,
    printer: Printer,
    /// The variables of the function being written.
    scope: Scope,
    /// The modules that hold earlier versions.
    earlier: Vec<Ident>,
    /// How many roles each of those has.
    earlier_roles: Vec<usize>,
    /// If this is an earlier version: the services of the newest one, each with the enum of its answers.
    newer_services: Vec<service::Lent<'a>>,
    /// The versions of workflows that this program leaves to another in the build.
    yielded: Vec<u64>,
    /// The first names of the requests that have no fields in some version of the build.
    fieldless: BTreeSet<String>,
    /// The factor of the budget of a fold's update: the largest in the build, since any program that has the workflow's
    /// version may have admitted it. An update's outcome is logged, so a larger budget changes no replay.
    budget_of_updates: usize,
    /// The newest version in the build, which declares all that any version stores.
    newest: &'a Program,
    /// Whether the function being written [hides old fields](Source::must_hide_fields).
    hides_fields: bool,
}

impl<'a> Emitter<'a> {
    fn new(source: Source<'a>, plan: &'a Plan<'a>) -> Emitter<'a> {
        let program = plan.program;
        let mut types = Types::new(program);
        let (globals, constants) = (Globals::new(program, &mut types.names), Constants::new(plan));
        let (printer, scope, earlier, earlier_roles, newer_services) = Default::default();
        Emitter {
            source,
            program,
            plan,
            uses: Uses::new(program),
            globals,
            constants,
            types,
            printer,
            scope,
            earlier,
            earlier_roles,
            newer_services,
            yielded: Vec::new(),
            fieldless: BTreeSet::new(),
            budget_of_updates: program.budget_factor(),
            newest: program,
            hides_fields: false,
        }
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
            pub mod shared { #shared use super::gateway; }
            #(#gap pub mod #names { #headers use super::{gateway, shared::*}; #items })*
        })
    }

    /// The roles and then the gateway; and what they share, which comes last because it declares what they used.
    fn modules(&mut self) -> (Vec<Module>, TokenStream) {
        let gateway = Module { name: "gateway".to_owned(), role: None, items: self.gateway() };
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
