//! `wait n days unless flag[key] else => …` is `read flag[key] … until … within n days`, turned inside out: its own arm is
//! the main line of that read, and the steps that follow it are the arm `late`.

use super::Line;
use crate::{Resolved, Resolver};
use becalm_ir::{Arm, Deadline, ExprKind, Flow, Lattice, Op, Outcome, Span, StateKind, Step, Type};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::{self, Name};

impl Resolver {
    pub(super) fn wait(&mut self, step: &ast::Step, rest: &Line, after_once: bool) -> Resolved<Flow> {
        let ast::Op::Wait { count, unit, flag } = &step.op else { unreachable!("this is called for a `wait`") };
        if !after_once {
            let error = Diagnostic::new("`wait` needs a `once` before it", step.span, "nothing would remember this");
            return self.fail(error.hint("put `once id at Role[key]` first, and answer with `early reply`"));
        }
        let late = if rest.is_empty() { self.fail(super::unanswered(step)) } else { Ok(()) };
        if !flag.path.is_empty() {
            let error = Diagnostic::new("`unless` needs a whole `Flag` state", flag.span, "this is a part of a state");
            return self.fail(error.hint(format!(
                "give the flag a state of its own, or write `read {}[…] as value until … within … else late => …`",
                flag.name.text
            )));
        }
        let (mut count, (state, key)) = (self.check(count, &Type::Int(None))?, self.whole_key(flag)?);
        if !matches!(
            self.program.states[state].kind,
            StateKind::Lattice { lattice: Lattice::Flag, seal_note: None, .. }
        ) {
            return self.fail(self.unsuited(state, &flag.name, "`unless` needs a `Flag` that cannot be sealed"));
        }
        let unwritten = |text: &str| Name { text: text.to_owned(), span: Span { end: step.span.start, ..step.span } };
        let mut steps = Vec::new();
        if !matches!(count.kind, ExprKind::Var(_)) {
            let (name, span) = (self.variable(&unwritten("length"), Type::Int(None))?, count.span);
            let value = std::mem::replace(&mut count, self.finish((ExprKind::Var(name), Type::Int(None)), span)?);
            steps.push(Step {
                id: 0,
                op: Op::Let { name, value },
                ordered: None,
                arms: Vec::new(),
                stream: None,
                span,
            });
        }
        let name = self.variable(&unwritten("is_set"), Type::Bool)?;
        let until = Some(self.finish((ExprKind::Var(name), Type::Bool), flag.span)?);
        let within = Some(Deadline { count, unit: *unit, is_wait: true });
        let op = Op::Read { state, key, clauses: Vec::new(), name, until, within };
        let arms = self.arms(step, Some(&op), after_once);
        let (late, mut arms) = (late.and_then(|()| self.path_from(rest, after_once))?, arms?);
        let own = arms.iter().position(|arm| arm.outcome == Outcome::Diverted).expect("that arm is required");
        let called_off = arms.remove(own).flow;
        arms.push(Arm { outcome: Outcome::Late, binds: None, flow: late, span: step.span });
        steps.push(Step { id: 0, op, ordered: step.ordered.clone(), arms, stream: None, span: step.span });
        steps.extend(called_off.steps);
        Ok(Flow { steps, end: called_off.end })
    }
}
