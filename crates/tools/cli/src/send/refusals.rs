//! Tells from the program what each of a request's errors proves about a row's earlier attempts.

use becalm_ir::{End, Flow, Op, Program, Request, Step};

use super::dependence::Unknown;

/// In the order of what it leaves open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Refusal {
    /// It is the answer of the `once`, and so of every attempt.
    Stored,
    /// No attempt that had run to its end would be followed by it.
    Plain,
    /// It comes before any `once`, from data or a setting that can change. An attempt of an earlier run may have got past it.
    Changeable,
}

/// The status and the code of each error that a request's own steps can give.
pub struct Refusals(Vec<(u16, String, Refusal)>);

impl Refusals {
    pub fn of(program: &Program, request: &Request) -> Refusals {
        let mut all = Refusals(Vec::new());
        all.add_flow(&request.flow, Refusal::Plain, &Unknown::changing(program, request));
        // A gateway gives these too, before any step, so none proves that the request has reached its `once`.
        let needs_a_token = request.bearer.is_some() || request.token.is_some() || request.signature.is_some();
        all.0.retain_mut(|(status, code, kind)| match (*status, &**code) {
            (503, "refused") | (504, "unknown") => false,
            (401, "unauthorized") if needs_a_token => false,
            (400, "invalid") | (401, "unauthorized") | (404, "not_found") | (413, "too_large") => {
                *kind = Refusal::Plain.max(*kind);
                true
            }
            _ => true,
        });
        all
    }

    /// `None` if it is not the program's. If several steps give it, it proves only what each of them would.
    pub fn find(&self, status: u16, code: &str) -> Option<Refusal> {
        self.0.iter().filter(|it| it.0 == status && it.1 == code).map(|it| it.2).max()
    }

    /// `kind` is that of an error at the start of the flow.
    fn add_flow(&mut self, flow: &Flow, mut kind: Refusal, unknown: &Unknown) {
        for (index, step) in flow.steps.iter().enumerate() {
            let has_changing_inputs = step.op.expressions().into_iter().any(|it| unknown.affects(it));
            // A key that has a merge's facts accepts them again, even if it is sealed or full.
            let may_turn = has_changing_inputs || matches!(step.op, Op::Read { .. } | Op::Close { .. });
            let rest = &flow.steps[index..];
            // The kind of an error on one way out of this step, if another has these steps.
            let beside = |others: &[&[Step]]| match kind {
                Refusal::Plain if may_turn && others.iter().any(|steps| has_an_effect(steps)) => Refusal::Changeable,
                _ => kind,
            };
            let arms = Vec::from_iter(step.arms.iter().map(|arm| &arm.flow.steps[..]));
            let main_line = if matches!(step.op, Op::Merge(_)) { &rest[..1] } else { &rest[1..] };
            for (at, arm) in step.arms.iter().enumerate() {
                self.add_flow(&arm.flow, beside(&[&arms[..at], &arms[at + 1..], &[main_line]].concat()), unknown);
            }
            let of_a_runtime_error = if has_changing_inputs { beside(&[rest]) } else { kind };
            // An error that the row alone decides would have stopped every attempt before the `once`.
            if of_a_runtime_error != Refusal::Plain {
                self.0.push((422, "out_of_range".into(), of_a_runtime_error));
            }
            kind = beside(&arms);
            match &step.op {
                Op::Once { .. } => {
                    kind = Refusal::Stored;
                    self.0.extend([(409, "cancelled".into(), kind), (422, "out_of_range".into(), kind)]);
                }
                Op::Early(end) => self.add_end(end, kind),
                _ => {}
            }
        }
        self.add_end(&flow.end, kind);
    }

    fn add_end(&mut self, end: &End, kind: Refusal) {
        if let End::Error { status, code, .. } = end {
            self.0.push((*status, code.clone(), kind));
        }
    }
}

fn has_an_effect(steps: &[Step]) -> bool {
    steps.iter().any(|step| {
        matches!(step.op, Op::Merge(_) | Op::Once { .. }) || step.arms.iter().any(|arm| has_an_effect(&arm.flow.steps))
    })
}
