//! Lowers a checked program to the plan that waits for everything: a workflow commits the intent of each effect before
//! it sends any message for it, and has every reply before it goes on.

use becalm_check::Checked;
use becalm_ir::{
    self as ir, End, Expr, ExprKind, Key, Op, Outcome, Pattern, Program, Request, RoleId, StateId, Step, VarId,
};

use crate::operation::*;
use crate::other_calls::{self, OtherCalls};
use crate::{Handler, Input, Mechanism, Plan, Role, RuleInput, Table, Update, Uses, Watch, Workflow};

pub fn lower<'a>(program: &'a Program, checked: &'a Checked) -> Plan<'a> {
    let mut roles: Vec<_> = program.roles.iter().map(|_| Role::default()).collect();
    let mut tables = Vec::new();
    for (id, state) in program.states.iter().enumerate() {
        roles[state.role].states.push(id);
        let idle = state.expiry.idle.as_ref().filter(|_| matches!(state.kind, becalm_ir::StateKind::Lattice { .. }));
        tables.push(Table { state, sealed_at: checked.sealed_at.get(&id).copied().or(idle.map(|idle| idle.role)) });
    }
    for rule in &program.rules {
        let whole_value = RuleInput { fields: Vec::new(), distributes: false };
        roles[program.states[rule.state].role].rules.push(Watch { rule, inputs: vec![whole_value] });
    }
    let mut lowering =
        Lowering { plan: Plan { program, checked, tables, gateway: Vec::new(), roles }, uses: Uses::new(program) };
    for request in &program.requests {
        let scope = Scope { request, once: None, variables: request.params.clone(), holds: Vec::new() };
        let body = lowering.block(&request.flow.steps, &request.flow.end, scope);
        lowering.plan.gateway.push(Handler { request, body });
    }
    lowering.plan
}

struct Lowering<'a> {
    plan: Plan<'a>,
    uses: Uses<'a>,
}

/// What lies before one point of a flow.
#[derive(Clone)]
struct Scope<'a> {
    request: &'a Request,
    /// The `once` that has been passed. There is none at the gateway.
    once: Option<&'a Step>,
    variables: Vec<VarId>,
    holds: Vec<Hold<'a>>,
}

impl Scope<'_> {
    /// Whether this is the role of the `once` that has been passed, and the very variable that was its key.
    fn is_own_key(&self, role: RoleId, key: &Key) -> bool {
        let Some(Op::Once { role: own_role, key: own_key, .. }) = self.once.map(|once| &once.op) else { return false };
        *own_role == role
            && matches!((&own_key.value.kind, &key.value.kind), (ExprKind::Var(own), ExprKind::Var(it)) if own == it)
    }
}

impl<'a> Lowering<'a> {
    fn block(&mut self, steps: &'a [Step], end: &'a End, mut scope: Scope<'a>) -> Block<'a> {
        let mut operations = Vec::new();
        for (index, step) in steps.iter().enumerate() {
            let action = self.action(&steps[index..], end, &scope);
            operations.push(self.operation(step, action, &mut scope));
            if let Op::Once { .. } = step.op {
                return Block { operations, answer: None };
            }
        }
        Block { operations, answer: Some(end) }
    }

    /// Lowers the first of `steps`. The others, and `end`, are what follows it.
    fn action(&mut self, steps: &'a [Step], end: &'a End, scope: &Scope<'a>) -> Action<'a> {
        let step = &steps[0];
        let at = |state: StateId, key: &'a Key| Place { state, key, clauses: &[] };
        let read = |place| Read { place, may_give_up: step.arm(&Outcome::Unavailable).is_some() };
        let held = |hold: &ir::Hold| *scope.holds.iter().find(|it| it.name == hold.name).expect("`check` found it");
        match step.op {
            Op::Let { name, ref value } => Action::Let { name, value },
            Op::Narrow { ref pattern, ref value } => Action::Narrow { pattern, value },
            Op::If { ref condition } => Action::If { condition },
            Op::Merge(ref merge) => Action::Merge(merge),
            Op::Read { state, ref key, ref clauses, name, ref until, .. } => {
                Action::Read { read: read(Place { state, key, clauses }), name, until: until.as_ref() }
            }
            Op::Close { state, ref key, ref path, item, ref identity, ref manifest, name, .. } => {
                let manifest = manifest.as_ref().expect("`check` asks for a manifest");
                let second_read = self.plan.program.second_read(step);
                Action::Close { read: read(at(state, key)), path, item, identity, manifest, second_read, name }
            }
            Op::Once { ref identity, role, ref key, .. } => {
                Action::Once { role, workflow: self.workflow(role, steps, end, scope), key, identity }
            }
            Op::Seal { state, ref key, name } => Action::Seal { place: at(state, key), name },
            Op::Take { ref amount, state, ref key, ref clauses, name } => {
                Action::Take { place: Place { state, key, clauses }, amount, name }
            }
            Op::Fold { state, ref key, before, after, ref update } => {
                let event = self.uses.inputs(&[update], &scope.variables);
                let once = scope.once.expect("`check` asks for a `once` before a fold");
                let update = Update { fold: step, once, state, event: event.clone(), before, after: update };
                self.plan.roles[self.plan.program.states[state].role].updates.push(update);
                Action::Fold { place: at(state, key), event, before, after }
            }
            Op::Call { service, ref args, name } => {
                let later = self.uses.inputs(&ir::expressions_after(steps, end), &scope.variables);
                let variable = |input| if let Input::Variable(id) = input { Some(id) } else { None };
                Action::Call { service, args, prepaid: later.into_iter().filter_map(variable).collect(), name }
            }
            Op::Erase { role, ref key, .. } => Action::Erase { role, key },
            Op::Early(ref answer) => Action::Early(answer),
            Op::Commit { ref holds } => {
                let holds = holds.iter().map(|(hold, note)| (held(hold), note.as_ref())).collect();
                Action::Settle { verdict: Verdict::Commit, holds }
            }
            Op::Release { ref holds } => {
                Action::Settle { verdict: Verdict::Release, holds: holds.iter().map(|it| (held(it), None)).collect() }
            }
        }
    }

    /// Gives the role all that follows the `once` at the front of `steps`, and returns the index of that workflow.
    fn workflow(&mut self, role: RoleId, steps: &'a [Step], end: &'a End, scope: &Scope<'a>) -> usize {
        let (once, rest) = (&steps[0], &steps[1..]);
        let event = self.uses.inputs(&[ir::expressions(rest, end), self.services(rest)].concat(), &scope.variables);
        let mut body = self.block(rest, end, Scope { once: Some(once), ..scope.clone() });
        other_calls::mark(&mut body.operations);
        let workflows = &mut self.plan.roles[role].workflows;
        workflows.push(Workflow { request: scope.request, once, event, body });
        workflows.len() - 1
    }

    /// The addresses, headers and bodies of the services that these steps or their arms call.
    fn services(&self, steps: &[Step]) -> Vec<&'a Expr> {
        let in_arms = steps.iter().flat_map(|step| &step.arms).flat_map(|arm| arm.flow.all_steps());
        let called = steps.iter().chain(in_arms).filter_map(|step| match step.op {
            Op::Call { service, .. } => Some(&self.plan.program.services[service]),
            _ => None,
        });
        called.flat_map(|service| service.sent()).collect()
    }

    /// Gives the action its commit, messages and arms, and adds what it binds to `scope`.
    fn operation(&mut self, step: &'a Step, action: Action<'a>, scope: &mut Scope<'a>) -> Operation<'a> {
        let mut messages = self.messages(step, &action, scope);
        let has_effect = matches!(action, Action::Early(_)) || messages.iter().any(|it| it.mechanism.has_effect());
        let is_journalled = scope.once.is_some() && has_effect;
        if is_journalled {
            messages.iter_mut().for_each(|message| message.sent = Sent::AfterCommit);
        }
        let hold = match action {
            Action::Seal { place, name } | Action::Take { place, name, .. } => {
                Some(Hold { name, state: place.state, taken: step })
            }
            _ => None,
        };
        scope.variables.extend(bound(&step.op));
        let arms = step.arms.iter().map(|arm| self.arm(arm, hold, scope.clone())).collect();
        scope.holds.extend(hold);
        let commit = if is_journalled { Commit::Intent } else { Commit::Nothing };
        let has_limit = |state: StateId| {
            matches!(self.plan.program.states[state].kind, ir::StateKind::Lattice { limit: Some(_), .. })
        };
        let checks_for_room = matches!(action, Action::Merge(merge) if has_limit(merge.state));
        let program = self.plan.program;
        let is_erasable = |state| program.erasures().any(|(role, _)| program.erased_states(role).any(|it| it == state));
        let checks_for_end = matches!(action, Action::Merge(_))
            && program.expiring_state(&step.op).is_some_and(|state| is_journalled || is_erasable(state));
        Operation {
            step,
            action,
            checks_for_room,
            checks_for_end,
            commit,
            messages,
            arms,
            rewrites: Vec::new(),
            then_reads: None,
            other_calls: OtherCalls::default(),
        }
    }

    /// Chooses the cheapest mechanism that is sound for the action.
    fn messages(&self, step: &Step, action: &Action, scope: &Scope) -> Vec<Message> {
        let is_lattice = |state: StateId| self.plan.tables[state].is_lattice();
        let (state, mechanism) = match *action {
            Action::Let { .. } | Action::Narrow { .. } | Action::If { .. } | Action::Early(_) => return Vec::new(),
            Action::Once { role, .. } => return vec![message(Destination::Role(role), Mechanism::Once)],
            Action::Call { service, .. } => return vec![message(Destination::Service(service), Mechanism::Call)],
            Action::Settle { verdict, ref holds } => {
                return holds.iter().map(|&(hold, _)| self.settlement(hold, verdict, scope)).collect();
            }
            Action::Erase { role, .. } => {
                let lattices = self.plan.program.erased_states(role).filter(|&state| is_lattice(state));
                let tombstones = lattices.map(|state| self.plan.tables[state].state.role).map(|home| Message {
                    is_for_own_key: home == role,
                    ..message(Destination::Role(home), Mechanism::Tombstone)
                });
                return std::iter::once(message(Destination::Role(role), Mechanism::Erase)).chain(tombstones).collect();
            }
            Action::Merge(merge) if is_lattice(merge.state) => (merge.state, Mechanism::MajorityMerge),
            Action::Merge(merge) => (merge.state, Mechanism::Increment),
            Action::Read { read, until: Some(_), .. } | Action::Close { read, .. } => {
                (read.place.state, Mechanism::Wait)
            }
            Action::Read { read, .. } if !is_lattice(read.place.state) => (read.place.state, Mechanism::LeaderRead),
            Action::Read { read, .. } if step.ordered.is_some() => (read.place.state, Mechanism::RacyRead),
            Action::Read { read, .. } => (read.place.state, Mechanism::MajorityRead),
            Action::Seal { place, .. } => (place.state, Mechanism::Seal),
            Action::Take { place, .. } => (place.state, Mechanism::Take),
            Action::Fold { place, .. } => (place.state, Mechanism::Fold),
        };
        let role = self.plan.tables[state].state.role;
        let is_for_own_key = action.place().is_some_and(|place| scope.is_own_key(role, place.key));
        vec![Message { is_for_own_key, ..message(Destination::Role(role), mechanism) }]
    }

    fn settlement(&self, hold: Hold, verdict: Verdict, scope: &Scope) -> Message {
        let table = &self.plan.tables[hold.state];
        let mechanism = if table.is_lattice() { Mechanism::SealDecision } else { Mechanism::Settle };
        let message = message(Destination::Role(table.state.role), mechanism);
        let is_for_own_key = matches!(&hold.taken.op, Op::Seal { key, .. } | Op::Take { key, .. } if scope.is_own_key(table.state.role, key));
        Message { settles: Some((verdict, hold.name)), is_for_own_key, sent: Sent::AfterCommit, ..message }
    }

    /// `wanted` is the hold that the step has failed to get, if it is a `seal` or a `take`.
    fn arm(&mut self, source: &'a ir::Arm, wanted: Option<Hold>, mut scope: Scope<'a>) -> Arm<'a> {
        let undo = |hold, awaited| Some(Message { awaited, ..self.settlement(hold, Verdict::Release, &scope) });
        let (is_local, undo) = match wanted.map(|hold| (hold, &hold.taken.op, &source.outcome)) {
            // The group's own locks say that a key is busy.
            Some((_, Op::Seal { .. }, Outcome::Busy)) => (true, None),
            Some((hold, Op::Seal { .. }, Outcome::Unavailable)) => (false, undo(hold, Awaited::Never)),
            // A client that is told of a failure must find the units free.
            Some((hold, Op::Take { .. }, _)) => (false, undo(hold, Awaited::BeforeAnswer)),
            _ => (source.outcome == Outcome::Diverted, None),
        };
        scope.variables.extend(source.binds);
        Arm { source, is_local, undo, body: self.block(&source.flow.steps, &source.flow.end, scope) }
    }
}

fn message(to: Destination, mechanism: Mechanism) -> Message {
    Message {
        to,
        mechanism,
        is_for_own_key: false,
        settles: None,
        sent: Sent::AtOnce,
        awaited: Awaited::BeforeNextStep,
    }
}

/// The variables that a step adds to the event.
fn bound(op: &Op) -> Vec<VarId> {
    match *op {
        Op::Let { name, .. }
        | Op::Narrow { pattern: Pattern::Variant(_, Some(name)), .. }
        | Op::Read { name, .. }
        | Op::Close { name, .. }
        | Op::Seal { name, .. }
        | Op::Take { name, .. }
        | Op::Call { name, .. } => vec![name],
        Op::Fold { before, after, .. } => vec![before, after],
        Op::Narrow { .. } | Op::If { .. } | Op::Merge(_) | Op::Once { .. } => Vec::new(),
        Op::Commit { .. } | Op::Release { .. } | Op::Erase { .. } | Op::Early(_) => Vec::new(),
    }
}
