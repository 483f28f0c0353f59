//! The program under test, in both of its forms.

use std::collections::BTreeMap;

use crate::Options;
use crate::random::Random;
use becalm_interpret::{Context, Value};
use becalm_ir::{self as ir, StateKind, Step, StepId};
use becalm_node::{Expiring, Lifetime, Micros, Part, Program, SECOND, Schema, Table, TableId, TableKind, Version};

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
    /// The same variants with short lifetimes.
    short_lived: Vec<Variant>,
    pub(crate) literals: Literals,
    /// Each step of any version, with its line.
    steps: BTreeMap<StepId, (Step, usize)>,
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
    /// The later versions, the oldest first.
    pub edits: Vec<Edit>,
    /// A run is too short for a realistic lifetime too, so some seeds make each last [`SHORT_LIFETIME`].
    pub is_short_lived: bool,
}

/// A later version of a program, by itself and in binaries that carry all earlier versions too.
#[derive(Clone)]
pub struct Edit {
    alone: Variant,
    carrying: Variant,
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
        let line = |step: &Step| 1 + source[..step.span.start].matches('\n').count();
        let variants = |is_short_lived| {
            limits
                .iter()
                .map(|&limit| Variant::new(program.clone(), optimised, unoptimised, limit, is_short_lived))
                .collect()
        };
        ProgramUnderTest {
            source: source.to_owned(),
            variants: variants(false),
            short_lived: variants(true),
            literals: Literals::of(source),
            steps: steps.flat_map(|step| ids(step).map(|id| (id, (step.clone(), line(step))))).collect(),
        }
    }

    /// Some seeds will go over to one of the edited programs, node by node, and perhaps back again.
    pub fn with_edits(self, edits: &[ProgramUnderTest]) -> ProgramUnderTest {
        self.with_one_of(&Vec::from_iter(edits.chunks(1)))
    }

    /// Some seeds will roll out all of these versions in turn. Nothing here checks that a cluster would accept them.
    pub fn followed_by(self, versions: &[ProgramUnderTest]) -> ProgramUnderTest {
        self.with_one_of(&[versions])
    }

    fn with_one_of(mut self, series: &[&[ProgramUnderTest]]) -> ProgramUnderTest {
        let edited = |of: fn(&ProgramUnderTest) -> &[Variant]| {
            let pairs = series.iter().flat_map(|later| of(&self).iter().enumerate().map(move |it| (it, later)));
            let like = |index: usize, version| of(version).get(index).unwrap_or(&of(version)[0]).clone();
            Vec::from_iter(pairs.map(|((index, first), later)| {
                later.iter().fold(first.clone(), |so_far, version| so_far.with_edit(like(index, version)))
            }))
        };
        (self.variants, self.short_lived) = (edited(|it| &it.variants), edited(|it| &it.short_lived));
        for (id, step) in series.iter().copied().flatten().flat_map(|version| &version.steps) {
            self.steps.entry(*id).or_insert_with(|| step.clone());
        }
        self
    }

    /// The variants of which a seed draws one. Which these are has a random stream of its own.
    pub(crate) fn variants_for(&self, seed: u64, options: &Options) -> &[Variant] {
        let is_drawn = Random::of(&[seed, u64::from_be_bytes(*b"lifetime")]).chance(0.1);
        let has_lifetimes = self.variants[0].versions().any(|it| it.program.lifetimes().next().is_some());
        let is_short_lived = !options.calm && has_lifetimes && options.expire.unwrap_or(is_drawn);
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
        &self.steps[&id].0
    }

    pub(crate) fn line_of(&self, step: StepId) -> usize {
        self.steps[&step].1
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

    /// `earlier` has the newest first. The binary with all roles is given too.
    fn carrying(self, earlier: &[Emitted<'static>]) -> (Emitted<'static>, &'static Program) {
        let with = |own: &Program, earlier: Vec<&'static Program>| leak(Program { earlier: earlier.leak(), ..*own });
        let of_role = |role: usize| earlier.iter().filter_map(|it| it.roles.get(role).copied()).collect();
        let roles = Vec::from_iter(self.roles.iter().enumerate().map(|(role, own)| with(own, of_role(role))));
        let all_roles = self.all_roles(&Vec::from_iter(earlier.iter().map(|it| it.all_roles(&[]))));
        let gateway = with(self.gateway, earlier.iter().map(|it| it.gateway).collect());
        (Emitted { gateway, roles: roles.leak() }, all_roles)
    }
}

pub fn step_of(program: &ir::Program, id: StepId) -> Option<&Step> {
    program.requests.iter().flat_map(|request| request.flow.all_steps()).find(|step| step.id == id)
}

pub fn state_of(program: &ir::Program, table: TableId) -> Option<ir::StateId> {
    program.states.iter().position(|state| state.table == table)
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
        let edits = Vec::new();
        Variant { program, schema, optimised, unoptimised, all_roles, inspector, settings, edits, is_short_lived }
    }

    pub fn length_of(&self, lifetime: ir::Duration) -> Micros {
        let count = match lifetime.count {
            ir::Count::Literal(count) => count,
            ir::Count::Setting(id) => self.settings[0].0[id].parse().expect("a duration's setting is a number"),
        };
        if self.is_short_lived { SHORT_LIFETIME } else { (count * lifetime.unit.seconds()) as Micros * SECOND }
    }

    /// How long this version keeps these things, if it has them. For ever is [`Micros::MAX`].
    pub fn lifetime_of(&self, things: Expiring) -> Option<Micros> {
        let expiry = |table| Some(&self.program.states[state_of(&self.program, table)?].expiry);
        let declared = match things {
            Expiring::IdleKeys(table) => expiry(table)?.idle.as_ref().map(|idle| idle.after),
            Expiring::SealedKeys(table) => expiry(table)?.sealed,
            Expiring::Answers(step) => step_of(&self.program, step)?.op.kept_for(),
            Expiring::ErasedBytes(_) => return None,
        };
        Some(declared.map_or(Micros::MAX, |it| self.length_of(it)))
    }

    /// The lifetimes that are longer by this version than in some earlier one.
    pub fn lengthened_by(&self, version: usize) -> Vec<(Expiring, Micros)> {
        let so_far = Vec::from_iter(self.versions().take(version + 1));
        let lengthened = |things: Expiring| {
            let mut lengths = so_far.iter().rev().filter_map(|it| it.lifetime_of(things));
            lengths.next().filter(|&latest| lengths.any(|earlier| earlier < latest)).map(|latest| (things, latest))
        };
        let declared = so_far.iter().flat_map(|it| it.schema.lifetimes).map(|it| it.of);
        declared.filter_map(lengthened).collect()
    }

    fn lengths(&self) -> impl Iterator<Item = Micros> {
        self.program.lifetimes().map(|it| self.length_of(it))
    }

    pub fn expires_within_a_run(&self) -> bool {
        self.versions().flat_map(Variant::lengths).any(|length| length < 3600 * SECOND)
    }

    fn with_edit(mut self, mut alone: Variant) -> Variant {
        alone.settings = settings(&alone.program, &self.program);
        let earlier = |build: fn(&Variant) -> Emitted<'static>| Vec::from_iter(self.versions().rev().map(build));
        let (optimised, all_optimised) = alone.optimised.carrying(&earlier(|it| it.optimised));
        let (unoptimised, all_unoptimised) = alone.unoptimised.carrying(&earlier(|it| it.unoptimised));
        let carrying = Variant { optimised, unoptimised, all_roles: [all_unoptimised, all_optimised], ..alone.clone() };
        self.edits.push(Edit { alone, carrying });
        self
    }

    /// This version and the later ones.
    pub fn versions(&self) -> impl DoubleEndedIterator<Item = &Variant> {
        [self].into_iter().chain(self.edits.iter().map(|edit| &edit.alone))
    }

    /// Whether only expressions are edited, and at most once. Then any build may meet any other. Otherwise real nodes
    /// would refuse some links, so a rollout must keep to the manual's order.
    pub fn mixes_freely(&self) -> bool {
        let is_alike =
            |it: &Variant| it.schema.fingerprint == self.schema.fingerprint && it.lengths().eq(self.lengths());
        self.edits.len() <= 1 && self.versions().all(is_alike)
    }

    /// The release that has the newest version alone.
    pub fn last_release(&self) -> Release {
        self.edits.len().checked_sub(1).map_or(Release::FIRST, |edit| Release::stages(edit, false)[3])
    }

    /// A state, as the first version that has it declares it.
    pub fn table(&self, id: TableId) -> &'static Table {
        self.versions().find_map(|it| it.schema.table(id)).expect("a table is a state")
    }

    pub fn has_workflow(&self, version: Version) -> bool {
        let has =
            |part: Part| matches!(part, Part::Role { workflows, .. } if workflows.iter().any(|it| it.1 == version));
        self.optimised.roles.iter().any(|role| has(role.part))
    }

    /// The binaries that a node with this release runs.
    pub fn build(&self, release: Release) -> &Variant {
        match (release.build, self.edits.get(release.edit)) {
            (Build::First, _) | (_, None) => self,
            (Build::Edited, Some(edit)) => &edit.alone,
            (Build::Both, Some(edit)) => &edit.carrying,
        }
    }

    /// The version that a gateway with this release serves.
    pub fn served(&self, release: Release) -> &Variant {
        self.versions().nth(release.served()).unwrap_or(self)
    }

    pub fn settings(&self, release: Release) -> &[String] {
        &self.settings[usize::from(release.changed_settings)].0
    }

    /// The settings of each version in a node's binary, as a host finds them by name.
    pub fn settings_of_build(&self, release: Release) -> Vec<Vec<String>> {
        let kept =
            Vec::from_iter(self.versions().take(if release.build == Build::Both { release.edit + 1 } else { 0 }));
        [self.build(release)]
            .into_iter()
            .chain(kept.into_iter().rev())
            .map(|it| it.settings(release).to_vec())
            .collect()
    }

    /// What the reference needs to run a request as a gateway with this release does.
    pub fn context(&self, release: Release) -> Context<'_> {
        let served = self.served(release);
        Context { program: &served.program, settings: &served.settings[usize::from(release.changed_settings)].1 }
    }
}
