//! The program under test, in both of its forms.

use std::collections::BTreeMap;

use becalm_interpret::{Context, Value};
use becalm_ir::{self as ir, StateKind, Step, StepId, Type};
use becalm_node::{Part, Program, Schema, Table, TableKind};

use crate::values::{Literals, nth_int, nth_text};

/// A program's source, and the code that was emitted from it.
pub struct Subject {
    pub(crate) source: String,
    /// The first is the program as it was written.
    pub(crate) variants: Vec<Variant>,
    /// The first settings and the changed ones, each as text and as values.
    settings: [(Vec<String>, Vec<Value>); 2],
    pub(crate) literals: Literals,
    steps: BTreeMap<StepId, Step>,
}

/// A run is too short to reach a realistic `limit`, so some seeds lower every limit, in both forms alike.
#[derive(Clone)]
pub struct Variant {
    pub program: ir::Program,
    pub gateway: &'static Program,
    /// A gateway that reads any key that it is asked for.
    pub inspector: &'static Program,
    pub roles: Vec<&'static Program>,
    pub edited: Option<Box<Variant>>,
}

/// The code and the settings that a process was started with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Release {
    pub edited: bool,
    pub changed_settings: bool,
}

impl Release {
    pub const FIRST: Release = Release { edited: false, changed_settings: false };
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
        let first = program.settings.iter().map(setting).collect();
        let changed = (0..program.settings.len()).map(|id| changed_setting(&program, id)).collect();
        let settings = [first, changed].map(|texts: Vec<String>| {
            let names = program.settings.iter().map(|setting| setting.name.clone());
            let given: Vec<_> = names.zip(texts.iter().cloned()).collect();
            (texts, becalm_interpret::settings(&program, &given).expect("each setting has a value of its type"))
        });
        let steps = program.requests.iter().flat_map(|request| request.flow.all_steps());
        Subject {
            source: source.to_owned(),
            variants: limits.iter().map(|&limit| Variant::new(program.clone(), gateway, roles, limit)).collect(),
            settings,
            literals: Literals::of(source),
            steps: steps.map(|step| (step.id, step.clone())).collect(),
        }
    }

    /// Some seeds will go over to the edited program, node by node. It may differ only in expressions after a `once`,
    /// other than the update of a `fold`. In half of those seeds it carries this one, to finish what this one admitted.
    ///
    /// # Panics
    ///
    /// If a cluster would refuse the edit, or if it has other steps.
    pub fn with_edit(mut self, edited: Subject) -> Subject {
        assert!(self.steps.keys().eq(edited.steps.keys()), "an edit keeps the steps");
        let both_ways = |(first, edited): (&Variant, Variant)| {
            assert_eq!(first.gateway.schema.fingerprint, edited.gateway.schema.fingerprint);
            [edited.carrying(first), edited].map(|edited| Variant { edited: Some(Box::new(edited)), ..first.clone() })
        };
        self.variants = self.variants.iter().zip(edited.variants).flat_map(both_ways).collect();
        self
    }

    pub(crate) fn settings(&self, release: Release) -> &[String] {
        &self.settings[usize::from(release.changed_settings)].0
    }

    pub(crate) fn context<'s>(&'s self, variant: &'s Variant, release: Release) -> Context<'s> {
        let (_, settings) = &self.settings[usize::from(release.changed_settings)];
        Context { program: &variant.version(release).program, settings }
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
        let roles = roles.iter().map(|role| copy(role)).collect();
        Variant { program, gateway: copy(gateway), inspector, roles, edited: None }
    }

    fn carrying(&self, earlier: &Variant) -> Variant {
        let both = |(own, &earlier): (&&Program, &&'static Program)| {
            &*Box::leak(Box::new(Program { earlier: vec![earlier].leak(), ..**own }))
        };
        Variant { roles: self.roles.iter().zip(&earlier.roles).map(both).collect(), ..self.clone() }
    }

    pub fn version(&self, release: Release) -> &Variant {
        self.edited.as_deref().filter(|_| release.edited).unwrap_or(self)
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

/// Secrets stay as they are, since clients would have to learn the new ones. So does whatever is read outside any one
/// event, as by a rule: there is no saying which value that should see.
fn changed_setting(program: &ir::Program, id: ir::SettingId) -> String {
    let answers: Vec<_> = program.services.iter().map(|service| &service.answers).collect();
    let outside_events = format!("{:?}", (&program.rules, &program.states, &program.functions, answers));
    let first = setting(&program.settings[id]);
    match &program.settings[id].ty {
        _ if outside_events.contains(&format!("{:?}", ir::ExprKind::Setting(id))) => first,
        Type::Int(range) => {
            let range = range.unwrap_or((i64::MIN, i64::MAX));
            let mut others = [1, 0].into_iter().map(|index| nth_int(index, range).to_string());
            others.find(|other| *other != first).unwrap_or(first)
        }
        Type::Bool => (first != "true").to_string(),
        Type::Text(Some(rule)) => nth_text(1, Some(rule)),
        Type::Text(None) => format!("{first}.changed"),
        _ => first,
    }
}
