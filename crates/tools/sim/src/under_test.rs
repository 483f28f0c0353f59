//! The program under test, in both of its forms.

use std::collections::BTreeMap;

use crate::Options;
use crate::random::Random;
use becalm_interpret::{Context, Value};
use becalm_ir::{self as ir, StateKind, Step, StepId};
use becalm_node::{Lifetime, Micros, Part, Program, SECOND, Schema, Table, TableKind};

use crate::release::{Build, Release, settings};
use crate::values::Literals;
use crate::world::inspection_route;

/// What every lifetime is in a variant that [is short-lived](Variant::is_short_lived).
pub const SHORT_LIFETIME: Micros = 3 * SECOND;

/// A program's source, and the code that was emitted from it.
pub struct ProgramUnderTest {
    pub source: String,
    /// The first is the program as it was written.
    pub(crate) variants: Vec<Variant>,
    /// The same variants with short lifetimes, if the program has any lifetime.
    short_lived: Vec<Variant>,
    pub(crate) literals: Literals,
    steps: BTreeMap<StepId, Step>,
}

/// One build of a program: the `GATEWAY` and the `ROLES` of `becalm_emit::library`.
#[derive(Clone, Copy)]
pub struct Emitted<'a> {
    pub gateway: &'a Program,
    pub roles: &'a [&'a Program],
}

/// A run is too short to reach a realistic `limit`, so some seeds lower every limit, in both forms alike.
#[derive(Clone)]
pub struct Variant {
    pub program: ir::Program,
    pub schema: &'static Schema,
    pub optimised: Emitted<'static>,
    pub unoptimised: Emitted<'static>,
    /// The binaries with all roles: without the optimiser's passes, and with them.
    pub all_roles: [&'static Program; 2],
    /// A gateway that reads any key that it is asked for.
    pub inspector: &'static Program,
    /// The first settings and the changed ones, each as text and as values.
    settings: [(Vec<String>, Vec<Value>); 2],
    pub edit: Option<Box<Edit>>,
    /// A run is too short for a realistic lifetime too, so some seeds make each last [`SHORT_LIFETIME`].
    pub is_short_lived: bool,
}

/// A second version of a program, by itself and in binaries that carry the first version too.
#[derive(Clone)]
pub struct Edit {
    alone: Variant,
    keeping_the_first: Variant,
}

impl ProgramUnderTest {
    /// Takes the two builds of one source: with the optimiser's passes, and without them.
    ///
    /// # Panics
    ///
    /// If the source does not compile, or a cluster would refuse to mix the builds.
    pub fn new(source: &str, optimised: Emitted, unoptimised: Emitted) -> ProgramUnderTest {
        let [one, other] = [optimised, unoptimised].map(|build| build.gateway.schema);
        assert_eq!((one.fingerprint, one.version), (other.fingerprint, other.version));
        let program = becalm_resolve::resolve(source).expect("the source is that of the emitted code");
        let has_limit = |state: &ir::State| matches!(state.kind, StateKind::Lattice { limit: Some(_), .. });
        let limits: &[usize] = if program.states.iter().any(has_limit) { &[usize::MAX, 8, 3] } else { &[usize::MAX] };
        let steps = program.requests.iter().flat_map(|request| request.flow.all_steps());
        let ids = |step: &Step| [step.id].into_iter().chain(program.second_read(step));
        let variants = |is_short_lived| {
            limits
                .iter()
                .map(|&limit| Variant::new(program.clone(), optimised, unoptimised, limit, is_short_lived))
                .collect()
        };
        ProgramUnderTest {
            source: source.to_owned(),
            variants: variants(false),
            short_lived: if program.lifetimes().next().is_some() { variants(true) } else { Vec::new() },
            literals: Literals::of(source),
            steps: steps.flat_map(|step| ids(step).map(|id| (id, step.clone()))).collect(),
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
        let pairs = edits.iter().flat_map(|edited| self.short_lived.iter().zip(&edited.short_lived));
        self.short_lived = pairs.map(|(first, edited)| first.with_edit(edited.clone())).collect();
        self
    }

    /// The variants of which a seed draws one. Which these are has a random stream of its own.
    pub(crate) fn variants_for(&self, seed: u64, options: &Options) -> &[Variant] {
        let is_drawn = Random::of(&[seed, u64::from_be_bytes(*b"lifetime")]).chance(0.1);
        let is_short_lived = !options.calm && !self.short_lived.is_empty() && options.expire.unwrap_or(is_drawn);
        if is_short_lived { &self.short_lived } else { &self.variants }
    }

    /// The optimised build, for a test that runs nodes without the simulator.
    pub fn emitted(&self) -> Emitted<'static> {
        self.variants[0].optimised
    }

    /// Whether the program has requests, and shards for them to load.
    pub(crate) fn can_be_overloaded(&self) -> bool {
        let program = &self.variants[0].program;
        !program.requests.is_empty() && !program.roles.is_empty()
    }

    pub(crate) fn has_several_roles(&self) -> bool {
        self.variants[0].program.roles.len() > 1
    }

    /// Whether every role's keys are many. With few, each grows throughout a run, and so no capacity holds for long.
    pub(crate) fn has_many_keys(&self) -> bool {
        let is_wide = |role: &ir::Role| match role.key {
            ir::Type::Int(range) => range.is_none_or(|(least, most)| most.saturating_sub(least) >= 1000),
            ir::Type::Bool | ir::Type::Enum(_) => false,
            _ => true,
        };
        self.variants[0].program.roles.iter().all(is_wide)
    }

    pub(crate) fn step(&self, id: StepId) -> &Step {
        &self.steps[&id]
    }

    pub(crate) fn line_of(&self, step: StepId) -> usize {
        1 + self.source[..self.step(step).span.start].matches('\n').count()
    }
}

impl Emitted<'_> {
    fn scaled_down(self, most: usize, is_short_lived: bool) -> Emitted<'static> {
        let lowered = |table: &Table| match table.kind {
            TableKind::Lattice { limit: Some(limit) } => {
                Table { kind: TableKind::Lattice { limit: Some(limit.min(most)) }, ..*table }
            }
            _ => Table { ..*table },
        };
        let tables = self.gateway.schema.tables.iter().map(lowered).collect::<Vec<_>>().leak();
        let shortened = |it: &Lifetime| match is_short_lived {
            true => Lifetime { seconds: |_| SHORT_LIFETIME / SECOND, ..*it },
            false => Lifetime { ..*it },
        };
        let lifetimes = Vec::from_iter(self.gateway.schema.lifetimes.iter().map(shortened)).leak();
        let schema = leak(Schema { tables, lifetimes, ..*self.gateway.schema });
        let copy = |original: &Program| leak(Program { schema, part: original.part, earlier: &[] });
        Emitted { gateway: copy(self.gateway), roles: Vec::from_iter(self.roles.iter().map(|role| copy(role))).leak() }
    }

    fn all_roles(self, earlier: &[&'static Program]) -> &'static Program {
        let parts = Vec::from_iter(self.roles.iter().map(|role| role.part)).leak();
        leak(Program { schema: self.gateway.schema, part: Part::AllRoles(parts), earlier: earlier.to_vec().leak() })
    }

    fn carrying(self, earlier: Emitted<'static>) -> Emitted<'static> {
        let both = |own: &Program, earlier| leak(Program { earlier: vec![earlier].leak(), ..*own });
        let roles = self.roles.iter().zip(earlier.roles).map(|(own, earlier)| both(own, *earlier));
        Emitted { gateway: both(self.gateway, earlier.gateway), roles: Vec::from_iter(roles).leak() }
    }
}

/// A node needs its program to last for ever.
fn leak<T>(value: T) -> &'static T {
    Box::leak(Box::new(value))
}

impl Variant {
    fn new(
        mut program: ir::Program,
        optimised: Emitted,
        unoptimised: Emitted,
        most: usize,
        is_short_lived: bool,
    ) -> Variant {
        for state in &mut program.states {
            if let StateKind::Lattice { limit: Some(limit), .. } = &mut state.kind {
                limit.facts = limit.facts.min(most);
            }
        }
        let [optimised, unoptimised] = [optimised, unoptimised].map(|it| it.scaled_down(most, is_short_lived));
        let (settings, schema) = (settings(&program, &program), optimised.gateway.schema);
        let inspector = leak(Program { schema, part: Part::Gateway { route: inspection_route }, earlier: &[] });
        let all_roles = [unoptimised, optimised].map(|build| build.all_roles(&[]));
        Variant { program, schema, optimised, unoptimised, all_roles, inspector, settings, edit: None, is_short_lived }
    }

    pub fn length_of(&self, lifetime: ir::Duration) -> Micros {
        let count = match lifetime.count {
            ir::Count::Literal(count) => count,
            ir::Count::Setting(id) => self.settings[0].0[id].parse().expect("a duration's setting is a number"),
        };
        if self.is_short_lived { SHORT_LIFETIME } else { (count * lifetime.unit.seconds()) as Micros * SECOND }
    }

    pub fn expires_within_a_run(&self) -> bool {
        self.program.lifetimes().any(|it| self.length_of(it) < 3600 * SECOND)
    }

    fn with_edit(&self, mut alone: Variant) -> Variant {
        assert_eq!(self.schema.fingerprint, alone.schema.fingerprint);
        alone.settings = settings(&alone.program, &self.program);
        let keeping_the_first = Variant {
            optimised: alone.optimised.carrying(self.optimised),
            unoptimised: alone.unoptimised.carrying(self.unoptimised),
            all_roles: [
                alone.unoptimised.all_roles(&self.all_roles[..1]),
                alone.optimised.all_roles(&self.all_roles[1..]),
            ],
            ..alone.clone()
        };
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
