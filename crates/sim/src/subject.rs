//! The program under test, in both of its forms.

use std::collections::BTreeMap;

use becalm_interpret::{Context, Value};
use becalm_ir::{self as ir, StateKind, Step, StepId, Type};
use becalm_node::{Part, Program, Schema, Table, TableKind};

use crate::values::{Literals, nth_text};

/// A program's source, and the code that was emitted from it.
pub struct Subject {
    pub(crate) source: String,
    /// The first is the program as it was written.
    pub(crate) variants: Vec<Variant>,
    pub(crate) settings: Vec<String>,
    setting_values: Vec<Value>,
    pub(crate) literals: Literals,
    steps: BTreeMap<StepId, Step>,
}

/// A run is too short to reach a realistic `limit`, so some seeds lower every limit, in both forms alike.
pub struct Variant {
    pub program: ir::Program,
    pub gateway: &'static Program,
    /// A gateway that reads any key that it is asked for.
    pub inspector: &'static Program,
    pub roles: Vec<&'static Program>,
}

impl Subject {
    /// The programs are the `GATEWAY` and `ROLES` of `becalm_emit::library`.
    ///
    /// # Panics
    ///
    /// If the source does not compile.
    pub fn new(source: &str, gateway: &Program, roles: &[&Program]) -> Subject {
        let program = becalm_resolve::resolve(source).expect("the source is that of the emitted code");
        let has_limit = |state: &ir::State| matches!(state.kind, StateKind::Lattice { limit: Some(_), .. });
        let limits: &[usize] = if program.states.iter().any(has_limit) { &[usize::MAX, 8, 3] } else { &[usize::MAX] };
        let settings: Vec<_> = program.settings.iter().map(setting).collect();
        let names = program.settings.iter().map(|setting| setting.name.clone());
        let given: Vec<_> = names.zip(settings.iter().cloned()).collect();
        let steps = program.requests.iter().flat_map(|request| request.flow.all_steps());
        Subject {
            source: source.to_owned(),
            variants: limits.iter().map(|&limit| Variant::new(program.clone(), gateway, roles, limit)).collect(),
            setting_values: becalm_interpret::settings(&program, &given).expect("each setting has a value of its type"),
            settings,
            literals: Literals::of(source),
            steps: steps.map(|step| (step.id, step.clone())).collect(),
        }
    }

    pub(crate) fn context<'s>(&'s self, variant: &'s Variant) -> Context<'s> {
        Context { program: &variant.program, settings: &self.setting_values }
    }

    pub(crate) fn step(&self, id: becalm_node::StepId) -> &Step {
        &self.steps[&(id as StepId)]
    }

    pub(crate) fn line_of(&self, step: becalm_node::StepId) -> usize {
        1 + self.source[..self.step(step).span.start].matches('\n').count()
    }
}

impl Variant {
    fn new(mut program: ir::Program, gateway: &Program, roles: &[&Program], most: usize) -> Variant {
        for state in &mut program.states {
            if let StateKind::Lattice { limit: Some(limit), .. } = &mut state.kind {
                limit.facts = limit.facts.min(most);
            }
        }
        let lowered = |table: &Table| match table.kind {
            TableKind::Lattice { limit: Some(limit) } => {
                Table { kind: TableKind::Lattice { limit: Some(limit.min(most)) }, ..*table }
            }
            _ => Table { ..*table },
        };
        let tables = gateway.schema.tables.iter().map(lowered).collect::<Vec<_>>().leak();
        let schema = &*Box::leak(Box::new(Schema { tables, ..*gateway.schema }));
        let leak = |part| &*Box::leak(Box::new(Program { schema, part, earlier: &[] }));
        let copy = |original: &Program| leak(original.part);
        let inspector = leak(Part::Gateway { route: crate::world::inspection_route });
        Variant { program, gateway: copy(gateway), inspector, roles: roles.iter().map(|role| copy(role)).collect() }
    }
}

fn setting(setting: &ir::Setting) -> String {
    setting.default.clone().unwrap_or_else(|| match setting.ty {
        Type::Int(range) => range.map_or(3, |(least, most)| 3.clamp(least, most)).to_string(),
        Type::Bool => "true".to_owned(),
        Type::Text(Some(ref rule)) => nth_text(0, Some(rule)),
        _ => format!("http://{}.test", setting.name),
    })
}
