//! The program under test, in both of its forms.

use std::collections::BTreeMap;

use becalm_interpret::{Context, Value};
use becalm_ir::{self as ir, StateKind, Step, StepId};
use becalm_node::{Part, Program, Schema, Table, TableKind};

use crate::release::{Build, Release, settings};
use crate::values::Literals;

/// A program's source, and the code that was emitted from it.
pub struct ProgramUnderTest {
    pub(crate) source: String,
    /// The first is the program as it was written.
    pub(crate) variants: Vec<Variant>,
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
    /// The first settings and the changed ones, each as text and as values.
    settings: [(Vec<String>, Vec<Value>); 2],
    pub edit: Option<Box<Edit>>,
}

/// A second version of a program, in its two builds.
#[derive(Clone)]
pub struct Edit {
    alone: Variant,
    keeping_the_first: Variant,
}

impl ProgramUnderTest {
    /// The programs are the `GATEWAY` and `ROLES` of `becalm_emit::library`.
    ///
    /// # Panics
    ///
    /// If the source does not compile.
    pub fn new(source: &str, gateway: &Program, roles: &[&Program]) -> ProgramUnderTest {
        let program = becalm_resolve::resolve(source).expect("the source is that of the emitted code");
        let has_limit = |state: &ir::State| matches!(state.kind, StateKind::Lattice { limit: Some(_), .. });
        let limits: &[usize] = if program.states.iter().any(has_limit) { &[usize::MAX, 8, 3] } else { &[usize::MAX] };
        let steps = program.requests.iter().flat_map(|request| request.flow.all_steps());
        ProgramUnderTest {
            source: source.to_owned(),
            variants: limits.iter().map(|&limit| Variant::new(program.clone(), gateway, roles, limit)).collect(),
            literals: Literals::of(source),
            steps: steps.map(|step| (step.id, step.clone())).collect(),
        }
    }

    /// Some seeds will go over to one of the edited programs, node by node, and perhaps back again.
    ///
    /// # Panics
    ///
    /// If a cluster would refuse one of the edits.
    pub fn with_edits(mut self, edits: &[ProgramUnderTest]) -> ProgramUnderTest {
        let pairs = edits.iter().flat_map(|edited| self.variants.iter().zip(&edited.variants));
        self.variants = pairs.map(|(first, edited)| first.with_edit(edited.clone())).collect();
        self
    }

    pub(crate) fn step(&self, id: StepId) -> &Step {
        &self.steps[&id]
    }

    pub(crate) fn line_of(&self, step: StepId) -> usize {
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
        Variant {
            settings: settings(&program, &program),
            program,
            gateway: copy(gateway),
            inspector,
            roles,
            edit: None,
        }
    }

    fn with_edit(&self, mut alone: Variant) -> Variant {
        assert_eq!(self.gateway.schema.fingerprint, alone.gateway.schema.fingerprint);
        alone.settings = settings(&alone.program, &self.program);
        let both = |own: &Program, first: &'static Program| {
            &*Box::leak(Box::new(Program { earlier: vec![first].leak(), ..*own }))
        };
        let roles = alone.roles.iter().zip(&self.roles).map(|(own, first)| both(own, first)).collect();
        let keeping_the_first = Variant { roles, gateway: both(alone.gateway, self.gateway), ..alone.clone() };
        Variant { edit: Some(Box::new(Edit { alone, keeping_the_first })), ..self.clone() }
    }

    /// The binaries that a node with this release runs.
    pub fn build(&self, release: Release) -> &Variant {
        match (release.build, &self.edit) {
            (Build::First, _) | (_, None) => self,
            (Build::Edited, Some(edit)) => &edit.alone,
            (Build::Both, Some(edit)) => &edit.keeping_the_first,
        }
    }

    /// The version that a gateway with this release serves.
    pub fn served(&self, release: Release) -> &Variant {
        self.edit.as_ref().filter(|_| release.serves_edited).map_or(self, |edit| &edit.alone)
    }

    pub fn settings(&self, release: Release) -> &[String] {
        &self.settings[usize::from(release.changed_settings)].0
    }

    /// The settings of each version in a node's binary, as a host finds them by name.
    pub fn settings_of_build(&self, release: Release) -> Vec<Vec<String>> {
        let kept = (release.build == Build::Both).then_some(self);
        [self.build(release)].into_iter().chain(kept).map(|it| it.settings(release).to_vec()).collect()
    }

    /// What the reference needs to run a request as a gateway with this release does.
    pub fn context(&self, release: Release) -> Context<'_> {
        let served = self.served(release);
        Context { program: &served.program, settings: &served.settings[usize::from(release.changed_settings)].1 }
    }
}
