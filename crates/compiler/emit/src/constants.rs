//! Names for the numbers by which the runtime knows roles, tables, settings, steps and versions.
//!
//! Each kind has a module of constants, so emitted code says `step::DRAW_SEAL_ENTRANTS` and `role::RAFFLE`.

use std::collections::BTreeMap;

use becalm_ir::{Program, RoleId, SettingId, StateId, Step, StepId};
use becalm_plan::{Action, Block, Operation, Plan, Verdict};
use proc_macro2::{Ident, Literal, TokenStream};
use quote::{ToTokens, format_ident, quote};

use crate::fingerprint;
use crate::names::{Case, Namespace};
use crate::print::{self, Printer, hexadecimal, number};

pub struct Constants {
    roles: Module<RoleId>,
    tables: Module<StateId>,
    settings: Module<SettingId>,
    steps: Module<StepId>,
    /// The version of each workflow, by its `once`.
    versions: Module<StepId>,
    /// The same numbers, each with the one that formats 18 to 21 gave its workflow.
    stored_versions: BTreeMap<StepId, Vec<u64>>,
    /// Each of `steps`, with its request, its words and the offset of its text.
    step_names: Vec<(StepId, String, String, usize)>,
}

impl Constants {
    pub fn new(plan: &Plan) -> Constants {
        let program = plan.program;
        let mut all = Constants {
            roles: Module::new("role", quote!(becalm_node::RoleId)),
            tables: Module::new("table", quote!(becalm_node::TableId)),
            settings: Module::new("setting", quote!(usize)),
            steps: Module::new("step", quote!(becalm_node::StepId)),
            versions: Module::new("version", quote!(becalm_node::Version)),
            stored_versions: fingerprint::stored_versions(program),
            step_names: Vec::new(),
        };
        program.roles.iter().enumerate().for_each(|(id, it)| all.roles.add(id, &it.name, number(id)));
        program.states.iter().enumerate().for_each(|(id, it)| all.tables.add(id, &it.name, print::id(it.table)));
        program.settings.iter().enumerate().for_each(|(id, it)| all.settings.add(id, &it.name, number(id)));
        plan.gateway.iter().for_each(|handler| all.add_steps(plan, &handler.request.name, &handler.body));
        for workflow in plan.roles.iter().flat_map(|role| &role.workflows) {
            let (once, name) = (workflow.once.id, &workflow.request.name);
            all.versions.add(once, name, hexadecimal(all.stored_versions[&once][0]));
        }
        all
    }

    fn add_steps(&mut self, plan: &Plan, request: &str, block: &Block) {
        for operation in &block.operations {
            if let Some(words) = words(operation, plan.program) {
                let second_read = match operation.action {
                    Action::Close { second_read, .. } => second_read,
                    _ => None,
                };
                let second_read = second_read.map(|id| (id, format!("{words} again")));
                for (id, words) in [(operation.step.id, words)].into_iter().chain(second_read) {
                    self.steps.add(id, &format!("{request} {words}"), print::id(id));
                    self.step_names.push((id, request.to_owned(), words, operation.step.span.start));
                }
            }
            operation.arms.iter().for_each(|arm| self.add_steps(plan, request, &arm.body));
            if let Action::Once { role, workflow, .. } = operation.action {
                self.add_steps(plan, request, &plan.roles[role].workflows[workflow].body);
            }
        }
    }

    pub fn role(&self, role: RoleId) -> TokenStream {
        self.roles.path(role)
    }

    pub fn table(&self, state: StateId) -> TokenStream {
        self.tables.path(state)
    }

    pub fn setting(&self, setting: SettingId) -> TokenStream {
        self.settings.path(setting)
    }

    pub fn step(&self, step: &Step) -> TokenStream {
        self.steps.path(step.id)
    }

    pub fn second_read(&self, id: StepId) -> TokenStream {
        self.steps.path(id)
    }

    pub fn version(&self, once: &Step) -> TokenStream {
        self.versions.path(once.id)
    }

    /// Each version under which a journal may know this workflow. One that is `yielded` becomes 0, which no journal has.
    pub fn stored_versions(&self, once: &Step, yielded: &[u64]) -> Vec<TokenStream> {
        let versions = &self.stored_versions[&once.id];
        let former = versions[1..].iter().map(|&it| (it, hexadecimal(it).into_token_stream()));
        let all = [(versions[0], self.version(once))].into_iter().chain(former);
        all.map(|(number, tokens)| if yielded.contains(&number) { quote!(0) } else { tokens }).collect()
    }

    /// The entries of `Edition::steps`, for the program with this text.
    pub fn named_steps(&self, text: &str) -> Vec<TokenStream> {
        let line_ends = Vec::from_iter(text.match_indices('\n').map(|(offset, _)| offset));
        let entry = |(id, request, words, offset): &(StepId, String, String, usize)| {
            let (id, line) = (self.steps.path(*id), number(1 + line_ends.partition_point(|end| end < offset)));
            quote!((#id, becalm_node::NamedStep { request: #request, line: #line, words: #words }))
        };
        self.step_names.iter().map(entry).collect()
    }

    pub fn declarations(&self, printer: &mut Printer) -> TokenStream {
        let Constants { roles, tables, settings, steps, versions, .. } = self;
        let modules = [roles.items(), tables.items(), settings.items(), steps.items(), versions.items()];
        modules.into_iter().flatten().flat_map(|module| [printer.gap(), module]).collect()
    }
}

/// What the operation's constant is called after its request. A pure operation has none, since the runtime never sees it.
fn words(operation: &Operation, program: &Program) -> Option<String> {
    let verb = match operation.action {
        Action::Let { .. } | Action::Narrow { .. } | Action::If { .. } => return None,
        Action::Once { .. } => return Some("once".to_owned()),
        Action::Erase { .. } => return Some("erase".to_owned()),
        Action::Early(_) => return Some("early answer".to_owned()),
        Action::Call { service, .. } => return Some(format!("call {}", program.services[service].name)),
        Action::Settle { verdict, ref holds } => {
            let verb = if verdict == Verdict::Commit { "commit" } else { "release" };
            let holds = holds.iter().map(|(hold, _)| &program.variables[hold.name].name);
            return Some(holds.fold(verb.to_owned(), |words, hold| format!("{words} {hold}")));
        }
        Action::Merge(_) => "merge",
        Action::Read { .. } => "read",
        Action::Close { .. } => "close",
        Action::Seal { .. } => "seal",
        Action::Take { .. } => "take",
        Action::Fold { .. } => "fold",
    };
    Some(format!("{verb} {}", program.states[operation.action.place()?.state].name))
}

/// The constants of one kind, each under the compiler's own `Id` for the thing.
struct Module<Id> {
    name: Ident,
    ty: TokenStream,
    namespace: Namespace,
    names: BTreeMap<Id, Ident>,
    items: TokenStream,
}

impl<Id: Ord> Module<Id> {
    fn new(name: &str, ty: TokenStream) -> Self {
        let (namespace, names, items) = Default::default();
        Module { name: format_ident!("{name}"), ty, namespace, names, items }
    }

    /// The first name for an id stays. A step comes more than once if its arm is for several outcomes.
    fn add(&mut self, id: Id, words: &str, value: Literal) {
        self.names.entry(id).or_insert_with(|| {
            let (name, ty) = (self.namespace.claim(words, Case::Shouty), &self.ty);
            self.items.extend(quote!(pub const #name: #ty = #value;));
            name
        });
    }

    fn path(&self, id: Id) -> TokenStream {
        let (module, name) = (&self.name, &self.names[&id]);
        quote!(#module::#name)
    }

    fn items(&self) -> Option<TokenStream> {
        let (name, items) = (&self.name, &self.items);
        (!items.is_empty()).then(|| quote!(pub mod #name { #items }))
    }
}
