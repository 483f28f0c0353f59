//! The digest of a flow. Its steps are always covered, and so are their expressions until a `once` has been passed.

use becalm_ir::{Arm, Deadline, End, Expr, Flow, Hold, Key, Mark, Merge, Op, Outcome, PathPart, Pattern, Step, VarId};

use super::{Cover, Digester, list, node, text, variant};

impl Digester<'_> {
    pub(super) fn flow(&mut self, Flow { steps, end }: &Flow, mut in_workflow: bool) -> u64 {
        let (mut digests, mut once) = (Vec::new(), None);
        for (index, step) in steps.iter().enumerate() {
            if matches!(step.op, Op::Once { .. }) {
                once = Some((step.id, digests.len()));
            }
            // A `let` on the way to a `once` could fault, and so keep a retry from the answer that is stored there.
            let may_move = matches!(step.op, Op::Let { .. }) && !reaches_once(&steps[index..]);
            digests.extend(self.step(step, in_workflow, self.cover == Cover::Everything || !may_move));
            in_workflow |= once.is_some();
        }
        digests.push(self.end(end));
        self.workflows.extend(once.map(|(id, index)| (id, list(digests[index..].iter().copied()))));
        list(digests)
    }

    fn end(&mut self, end: &End) -> u64 {
        match end {
            End::Reply { status, so_far, body, span: _ } => {
                node("reply", [(*status).into(), so_far.is_some().into(), self.editable(|this| this.expr(body))])
            }
            End::Error { status, code, detail, span: _ } => {
                node("error", [(*status).into(), text(code), self.editable(|this| this.expr(detail))])
            }
            End::Done { span: _ } => text("done"),
        }
    }

    /// Gives `None` for a step that is not covered.
    fn step(&mut self, step: &Step, in_workflow: bool, is_covered: bool) -> Option<u64> {
        let Step { id, op, ordered, arms, stream: _, span: _ } = step;
        // The runtime never sees the id of a `let`, and an allowed edit of another `let` may change it.
        let id = if matches!(op, Op::Let { .. }) { 0 } else { u64::from(*id) };
        self.steps += u64::from(is_covered);
        let position = self.steps;
        let [operands, digest] = [false, in_workflow].map(|are_editable| {
            self.binding = (position, 0);
            self.op(op, are_editable)
        });
        // What a step gives depends on its operands, so wherever it is covered, they are too.
        for name in results(op) {
            self.bound_at.insert(name, position);
            self.variables[name] = list([self.variables[name], operands]);
        }
        let cover = self.cover;
        let arms = arms.iter().filter(|arm| cover == Cover::Everything || arm.outcome != Outcome::Expired);
        let arms = arms.zip(0..).map(|(Arm { outcome, binds, flow, span: _ }, index)| {
            let bound = binds.map(|name| self.define(name, node("arm", [position, index])));
            binds.iter().for_each(|&name| self.variables[name] = list([self.variables[name], operands]));
            list([variant(outcome), list(bound), self.flow(flow, in_workflow)])
        });
        Some(list([id, digest, mark(ordered), list(arms)])).filter(|_| is_covered)
    }

    fn op(&mut self, op: &Op, in_workflow: bool) -> u64 {
        let operands = |this: &mut Self, digest: &dyn Fn(&mut Self) -> u64| match in_workflow {
            true => this.editable(digest),
            false => digest(this),
        };
        match op {
            Op::Let { name, value } => {
                let value = self.alone(value);
                self.define(*name, value)
            }
            Op::Narrow { pattern, value } => {
                let value = self.alone(value);
                node("narrow", [self.narrowed(pattern, value), operands(self, &|_| value)])
            }
            Op::If { condition } => node("if", [operands(self, &|this| this.expr(condition))]),
            Op::Merge(merge) if merge.identity.is_some() => self.merge(merge),
            Op::Merge(merge) => node("merge", [self.state_name(merge.state), operands(self, &|it| it.merge(merge))]),
            Op::Read { state, key, clauses, name, until, within } => {
                let read = [self.state_name(*state), self.bind(*name), until.is_some().into()];
                let rest = operands(self, &|it| list([it.clauses(clauses), it.key(key), it.optional(until.as_ref())]));
                node("read", [list(read), rest].into_iter().chain(self.deadline(within)))
            }
            Op::Close { state, key, path, item, identity, manifest, name, within } => {
                let close = [self.state_name(*state), self.bind(*name), self.bind(*item)];
                let rest = operands(self, &|this| {
                    list([this.key(key), this.path(path), this.expr(identity), this.optional(manifest.as_ref())])
                });
                node("close", [list(close), rest].into_iter().chain(self.deadline(within)))
            }
            Op::Once { identity, role, key, kept_for: _ } => {
                node("once", [text(&self.program.roles[*role].name), self.key(key), self.exprs(identity)])
            }
            Op::Seal { state, key, name } => {
                node("seal", [self.state_name(*state), self.bind(*name), operands(self, &|this| this.key(key))])
            }
            Op::Take { amount, state, key, clauses, name } => {
                let take = [self.state_name(*state), self.bind(*name)];
                node(
                    "take",
                    [list(take), operands(self, &|it| list([it.clauses(clauses), it.key(key), it.expr(amount)]))],
                )
            }
            Op::Fold { state, key, before, after, update } => {
                let fold = [self.state_name(*state), self.bind(*before), self.bind(*after)];
                node("fold", [list(fold), operands(self, &|this| list([this.key(key), this.expr(update)]))])
            }
            Op::Call { service, args, name } => {
                let call = [text(&self.program.services[*service].name), self.bind(*name)];
                node("call", [list(call), operands(self, &|this| list([this.services[*service], this.exprs(args)]))])
            }
            Op::Commit { holds } => node(
                "commit",
                holds
                    .iter()
                    .map(|(hold, note)| list([self.hold(hold), operands(self, &|it| it.optional(note.as_ref()))])),
            ),
            Op::Erase { role, key, within: _ } => {
                let states = list(self.program.erased_states(*role).map(|state| self.state_name(state)));
                node(
                    "erase",
                    [text(&self.program.roles[*role].name), operands(self, &|it| list([it.key(key), states]))],
                )
            }
            Op::Early(answer) => node("early", [self.end(answer)]),
            Op::Release { holds } => node("release", holds.iter().map(|hold| self.hold(hold))),
        }
    }

    fn deadline(&mut self, within: &Option<Deadline>) -> Option<u64> {
        let Deadline { count, unit, is_wait: _ } = within.as_ref()?;
        Some(self.editable(|this| node(unit.name(), [this.expr(count)])))
    }

    /// The digest of a value that does not depend on where its step is, so that a `let` may move.
    fn alone(&mut self, value: &Expr) -> u64 {
        self.binding = (0, 0);
        self.expr(value)
    }

    /// Defines the variable of a `let … else` by its value, and gives the digest of the variant that it asks for.
    fn narrowed(&mut self, pattern: &Pattern, value: u64) -> u64 {
        match pattern {
            Pattern::Any => text("any"),
            Pattern::Variant(index, name) => {
                let payload = node("payload", [*index as u64, value]);
                name.iter().for_each(|&name| _ = self.define(name, payload));
                *index as u64
            }
        }
    }

    pub(super) fn merge(&mut self, Merge { value, state, key, path, identity, clauses }: &Merge) -> u64 {
        let place = [self.state_name(*state), self.clauses(clauses), self.key(key), self.path(path)];
        node("merge", [list(place), self.expr(value), self.optional(identity.as_ref())])
    }

    fn key(&mut self, Key { value, global }: &Key) -> u64 {
        list([self.expr(value), mark(global)])
    }

    fn path(&mut self, path: &[PathPart]) -> u64 {
        list(path.iter().map(|part| match part {
            PathPart::Field(index) => node("field", [*index as u64]),
            PathPart::Entry(key) => node("entry", [self.expr(key)]),
        }))
    }

    fn hold(&self, Hold { name, span: _ }: &Hold) -> u64 {
        self.bound_at[name]
    }
}

/// The variables in which a step gives what it has found. A `let` is not among them, since it stands for its value.
fn results(op: &Op) -> Vec<VarId> {
    match *op {
        Op::Read { name, .. }
        | Op::Close { name, .. }
        | Op::Seal { name, .. }
        | Op::Take { name, .. }
        | Op::Call { name, .. } => vec![name],
        Op::Fold { before, after, .. } => vec![before, after],
        Op::Let { .. } | Op::Narrow { .. } | Op::If { .. } | Op::Early(_) => vec![],
        Op::Merge(_) | Op::Once { .. } | Op::Commit { .. } | Op::Release { .. } | Op::Erase { .. } => vec![],
    }
}

fn reaches_once(steps: &[Step]) -> bool {
    steps
        .iter()
        .any(|step| matches!(step.op, Op::Once { .. }) || step.arms.iter().any(|arm| reaches_once(&arm.flow.steps)))
}

/// Whether there is a mark. Its reason is a comment.
pub(super) fn mark(mark: &Option<Mark>) -> u64 {
    mark.as_ref().map_or(0, |Mark { reason: _, span: _ }| 1)
}
