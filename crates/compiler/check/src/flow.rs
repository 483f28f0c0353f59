//! The walk down every path of a flow, which types each stream and applies each step's rule.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{
    Arm, Clause, Expr, Flow, Key, Op, Outcome, PathPart, Request, Span, StateId, StateKind, Step, VarId, entry_keys,
};
use becalm_syntax::Diagnostic;

use crate::growth::{Monotonicity, Place, Shape, nonzero_if};
use crate::holds::HoldState;
use crate::misuse::{Need, Origin, OriginKind};
use crate::retry::{Branch, Changeable, Fork};
use crate::stops::Stop;
use crate::values::{Inputs, RacyRead};
use crate::{Checker, StreamType};

/// What is known at one point of one path.
#[derive(Clone)]
pub struct Path {
    pub stream: StreamType,
    pub holds: Vec<HoldState>,
    /// The racy reads that decided that the event comes this way, each with the test that looked at it.
    pub control: BTreeMap<RacyRead, Span>,
    /// The races that no test looked at, but that decided whether or when the event comes here. A wait whose `late` arm leads
    /// here has found that something was missing. A racy read may have decided a wait's length, or that a step did not fail.
    pub hidden_control: BTreeSet<RacyRead>,
    /// The steps before `once` at which a retry could have gone another way.
    pub forks: Vec<Fork>,
    /// Those at which it could have failed, or waited for ever.
    pub stops: Vec<Stop>,
    /// The merge that turned the event's facts away, unless something was stored since.
    pub refused: Option<Span>,
    /// The first merge on the way.
    pub merged: Option<Span>,
    /// Whether any merge on the way is into a counter.
    pub has_counted: bool,
    /// The numbers that the tests on the way have shown not to be zero.
    pub nonzero: Vec<Place>,
    /// The early answer on the way.
    pub answered: Option<Span>,
    /// Whether the `once` on the way has no `for`.
    pub is_answer_kept_for_ever: bool,
}

impl Path {
    /// Adds what is known once the step has had its main outcome.
    fn go_on_from(&mut self, step: &Step) {
        if let Op::Seal { state, key, name } | Op::Close { state, key, name, .. } = &step.op {
            self.stream.close(*name, *state, key.value.span);
        }
        self.has_counted |= matches!(&step.op, Op::Merge(merge) if merge.identity.is_some());
        match &step.op {
            Op::If { condition } => self.nonzero.extend(nonzero_if(condition, false)),
            Op::Once { kept_for, .. } => self.is_answer_kept_for_ever = kept_for.is_none(),
            Op::Merge(_) | Op::Fold { .. } | Op::Commit { .. } => self.refused = None,
            Op::Seal { name, .. } | Op::Take { name, .. } => self.holds.push(HoldState::new(step, *name)),
            _ => {}
        }
    }
}

impl<'a> Checker<'a> {
    pub(crate) fn request(&mut self, request: &'a Request) {
        for &param in &request.params {
            let may_change = self.changeable == Changeable::Claim
                && request.claim_of(param).is_some_and(|claim| claim != "sub")
                && request.claim_marks.iter().all(|it| it.0 != param);
            let setting = may_change.then_some(self.program.variables[param].span);
            self.values.bind(param, Shape::FIXED, &Inputs { setting, ..Inputs::EVENT });
        }
        request.claim_marks.iter().for_each(|(_, mark)| self.reason(mark));
        let path = Path {
            stream: StreamType::of_request(request),
            holds: Vec::new(),
            control: BTreeMap::new(),
            hidden_control: BTreeSet::new(),
            forks: Vec::new(),
            stops: Vec::new(),
            refused: None,
            merged: None,
            has_counted: false,
            nonzero: Vec::new(),
            answered: None,
            is_answer_kept_for_ever: false,
        };
        self.flow(&request.flow, path);
        self.answers_are_private(request);
    }

    fn flow(&mut self, flow: &'a Flow, mut path: Path) {
        for (position, step) in flow.steps.iter().enumerate() {
            self.mark(step, &path.stream);
            self.may_wait(step, &path);
            if let Some(deadline) = step.op.deadline() {
                self.after_once(step, &path.stream);
                self.require_fixed(&deadline.count, Need::Duration);
                self.ends_at_an_erasure(step, &path);
            }
            let inputs = self.step(step, &mut path);
            self.values.end_step();
            self.no_telling_error(&flow.steps[position..], &flow.end, &path);
            let stop = self.stop_in(step, &flow.end, &path);
            path.stops.extend(stop);
            let deciding = self.reads_that_delay_or_stop(step, &flow.end, &path);
            path.hidden_control.extend(deciding);

            let racy = self.fork(step, &inputs, &mut path);
            let mut in_arms = step.arms.iter().flat_map(|arm| arm.flow.all_steps());
            let arms_have_effects = in_arms.any(|it| matches!(it.op, Op::Merge(_) | Op::Once { .. }));
            let fork = |branch, counted| Fork {
                step: step.id,
                span: step.span,
                branch,
                setting: inputs.setting,
                is_only_way_to_effects: branch == Branch::Main && !arms_have_effects,
                counted,
            };
            for (index, arm) in step.arms.iter().enumerate() {
                let mut path = path.clone();
                path.forks.extend(racy.then(|| fork(Branch::Arm(index), self.counted_anyway(step, &arm.outcome))));
                self.arm(step, arm, &inputs, path);
            }
            path.forks.extend(racy.then(|| fork(Branch::Main, None)));
            if let Some(merged) = path.merged.filter(|_| racy) {
                self.note_switches(merged, path.has_counted, &path);
            }
            path.merged = path.merged.or(matches!(step.op, Op::Merge(_)).then_some(step.span));
            path.go_on_from(step);
            assert!(self.keeps_guards || !self.values.growth.has_guards(), "a guard does not outlast its step");
            self.streams.insert(step.id, path.stream.clone());
        }
        self.no_telling_error(&[], &flow.end, &path);
        self.end(&flow.end, &path);
    }

    /// Checks the step's operands and binds its names. Gives what its outcome was computed from.
    fn step(&mut self, step: &'a Step, path: &mut Path) -> Inputs {
        match &step.op {
            Op::Let { name, .. } if step.op.reads_the_clock() => {
                self.values.bind(*name, Shape::FIXED, &Inputs::EVENT);
                Inputs::default()
            }
            Op::Let { name, value } => {
                self.values.define(*name, value);
                Inputs::default()
            }
            Op::Narrow { pattern, value } => {
                let choice = self.values.narrow(pattern, value);
                self.misuse(choice, value.span, Need::Branch);
                self.values.inputs([value])
            }
            Op::If { condition } => {
                self.require_fixed(condition, Need::Branch);
                self.values.inputs([condition])
            }
            Op::Merge(merge) => self.merge_step(step, merge, path),
            Op::Read { state, key, clauses, name, until, .. } => {
                self.read(step, *state, key, clauses, *name, until.as_ref())
            }
            Op::Close { state, key, path: parts, item, identity, manifest, name, .. } => {
                self.state_key(*state, key);
                self.manifest(step, manifest.as_ref(), &path.stream);
                let inputs = self.close(key, parts, identity, manifest.as_ref());
                self.results([*item, *name], inputs)
            }
            Op::Once { identity, role, key, .. } => {
                self.once(step, identity, *role, key, path);
                Inputs::default()
            }
            Op::Seal { state, key, name } => {
                self.coordinated(step, key, &path.stream);
                self.seal(step, *state, key, &path.stream);
                let inputs = self.values.inputs([&key.value]);
                self.racy_read(RacyRead { span: step.span, state: *state, name: *name }, &inputs);
                inputs
            }
            Op::Take { amount, key, clauses, name, .. } => {
                self.require_fixed_clauses(clauses, Need::Amount);
                self.require_fixed(amount, Need::Amount);
                self.coordinated(step, key, &path.stream);
                let inputs = self.values.inputs(clauses.iter().map(Clause::input).chain([amount, &key.value]));
                self.results([*name], inputs)
            }
            Op::Fold { key, before, after, update, .. } => {
                self.coordinated(step, key, &path.stream);
                self.require_fixed(update, Need::Update);
                // Each event finds what the one before it left, so even `before + 1` differs from event to event.
                let inputs = Inputs { event: true, ..self.values.inputs([&key.value, update]) };
                self.results([*before, *after], inputs)
            }
            Op::Call { args, name, .. } => {
                self.after_once(step, &path.stream);
                args.iter().for_each(|arg| self.require_fixed(arg, Need::Argument));
                let inputs = Inputs { event: true, ..self.values.inputs(args) };
                self.results([*name], inputs)
            }
            Op::Erase { role, key, .. } => {
                self.erase(step, *role, key, path);
                Inputs::default()
            }
            Op::Early(answer) => {
                self.early_answer(step, answer, path);
                Inputs::default()
            }
            Op::Commit { .. } | Op::Release { .. } => {
                self.settle(step, path);
                Inputs::default()
            }
        }
    }

    /// Binds the names of a step whose results no longer change.
    fn results<const N: usize>(&mut self, names: [VarId; N], inputs: Inputs) -> Inputs {
        names.into_iter().for_each(|name| self.values.bind(name, Shape::FIXED, &inputs));
        inputs
    }

    fn racy_read(&mut self, racy_read: RacyRead, inputs: &Inputs) {
        let mut inputs = inputs.clone();
        inputs.racy_reads.insert(racy_read);
        self.values.bind(racy_read.name, Shape::FIXED, &inputs);
    }

    fn read(
        &mut self,
        step: &Step,
        state: StateId,
        key: &Key,
        clauses: &'a [Clause],
        name: VarId,
        until: Option<&Expr>,
    ) -> Inputs {
        let lattice = match &self.program.states[state].kind {
            StateKind::Lattice { lattice, .. } => Some(lattice),
            StateKind::Bounded | StateKind::Ordered { .. } => None,
        };
        let is_racy = step.ordered.is_some() || lattice.is_none();
        let (keys, culprit) = self.values.clauses(clauses);
        if let Some(culprit) = culprit.filter(|_| is_racy || until.is_some()) {
            self.misuse(keys, culprit, Need::Key);
        }
        self.state_key(state, key);
        let mut inputs = self.values.inputs(clauses.iter().map(Clause::input).chain([&key.value]));

        if let Some(lattice) = lattice {
            let value = Shape::of_lattice(lattice, name);
            let shape = if clauses.is_empty() { value } else { Shape::collection(keys, value) };
            // Even under a constant key, its facts are what events brought.
            self.values.bind(name, shape, &Inputs { event: true, ..inputs.clone() });
            let kind = if until.is_some() { OriginKind::ReadUntil } else { OriginKind::Read };
            let blamed = self.gives_up_unmarked(step);
            self.origins.insert(name, Origin { span: step.span, state, kind, blamed });
        }
        if let Some(until) = until {
            self.threshold(until, name, state);
            inputs.racy_reads.extend(self.values.racy_reads(until));
        }
        if is_racy {
            self.racy_read(RacyRead { span: step.span, state, name }, &inputs);
        }
        if let Some(until) = until.filter(|_| self.changeable == Changeable::Claim) {
            inputs.setting = inputs.setting.or(self.values.setting(until));
        }
        inputs
    }

    fn threshold(&mut self, until: &Expr, name: VarId, state: StateId) {
        let state = &self.program.states[state];
        if !matches!(state.kind, StateKind::Lattice { .. }) {
            let title = format!("`until` needs a value that only grows, and `{}` does not", state.name);
            let error = Diagnostic::new(title, until.span, "this can turn false again")
                .also(state.span, "its value can go back")
                .explain("Whether the wait ended would depend on the moments at which the value was looked at.")
                .hint("merge what is waited for into a `Flag` or a `Max`, and wait on that");
            return self.errors.push(error);
        }
        for variable in until.variables().filter(|variable| *variable != name) {
            self.misuse(self.values.growth.variable(variable).worst(), until.span, Need::ThresholdOperand);
        }
        match self.values.growth.shape(until).rank(until.span).tested(until.span) {
            Monotonicity::Fixed => self.errors.push(
                Diagnostic::new("no data can end this wait", until.span, "this is true at once or never")
                    .hint(format!("wait for something about `{}`, or test this with `if`", self.variable_name(name))),
            ),
            monotonicity => self.require_rising(monotonicity, until.span, Need::Threshold),
        }
    }

    fn close(&mut self, key: &Key, parts: &[PathPart], identity: &Expr, manifest: Option<&Expr>) -> Inputs {
        entry_keys(parts).for_each(|key| self.require_fixed(key, Need::Key));
        self.require_fixed(identity, Need::Identity);
        manifest.iter().for_each(|manifest| self.require_fixed(manifest, Need::Manifest));
        self.values.inputs(entry_keys(parts).chain([&key.value, identity]).chain(manifest))
    }

    /// No stream is ordered with the merges of another, so only a manifest can say that those have all arrived.
    fn manifest(&mut self, step: &Step, manifest: Option<&Expr>, stream: &StreamType) {
        if manifest.is_none() {
            let error =
                Diagnostic::new("an end marker can overtake its data", step.span, "nothing says what to wait for")
                    .also(stream.source, "these events are in no order with the merges")
                    .explain("This event may arrive before facts that were sent earlier, and would close without them.")
                    .hint("have the producers list what they sent, and add `expecting` with that set of identities");
            self.errors.push(error);
        }
    }

    /// Notes what decides the way out of a step. Says whether a retry could take another way, unlogged.
    fn fork(&mut self, step: &Step, inputs: &Inputs, path: &mut Path) -> bool {
        if !step.arms.is_empty() || step.op.waits_for_data() {
            for &racy_read in &inputs.racy_reads {
                path.control.entry(racy_read).or_insert(step.span);
            }
        }
        let is_local = matches!(step.op, Op::Let { .. } | Op::Narrow { .. } | Op::If { .. });
        let can_differ = !is_local || !inputs.racy_reads.is_empty() || inputs.setting.is_some();
        // A wait that a newer token makes endless keeps a retry from whatever follows.
        let may_wait_for_ever =
            self.changeable == Changeable::Claim && step.op.waits_for_data() && inputs.setting.is_some();
        path.stream.may_repeat() && (!step.arms.is_empty() || may_wait_for_ever) && can_differ
    }

    fn arm(&mut self, step: &Step, arm: &'a Arm, inputs: &Inputs, mut path: Path) {
        assert!(self.keeps_guards || !self.values.growth.has_guards(), "a step's guard does not hold in its arms");
        if let Some(name) = arm.binds {
            self.values.bind(name, Shape::FIXED, inputs);
        }
        match (&step.op, &arm.outcome) {
            (Op::If { condition }, _) => path.nonzero.extend(nonzero_if(condition, true)),
            (Op::Merge(_), _) => path.refused = Some(step.span),
            (&(Op::Read { state, name, .. } | Op::Close { state, name, .. }), Outcome::Late) => {
                path.hidden_control.insert(RacyRead { span: step.span, state, name });
            }
            // Here, and only here, what was read is final.
            (Op::Read { state, key, name, .. }, Outcome::Sealed) => {
                let open = self.values.replace(*name, Shape::FIXED, inputs);
                path.stream.close(*name, *state, key.value.span);
                self.flow(&arm.flow, path);
                return self.values.restore(open);
            }
            _ => {}
        }
        self.flow(&arm.flow, path);
    }
}
