//! Flows: a line of steps, the arms that leave it, and the answer at the end of each path.

mod arrival;
mod outcome;
mod place;
mod rule;
mod shared;
mod splice;
mod step;
mod wait;

pub(crate) use arrival::Arrival;
pub(crate) use shared::Shared;

use crate::names::Kind;
use crate::{Reported, Resolved, Resolver};
use becalm_ir::{End, Flow, FlowUse, Step, Type};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::{self, Name, Op};

/// The most steps that one request may have. The limit lets later stages recurse along a path.
const MAX_STEPS: usize = 256;

/// At least one step, each with the name of the stream that ends at it.
type Line<'a> = Vec<(&'a ast::Step, Option<&'a Name>)>;

impl Resolver {
    pub(crate) fn flow(&mut self, line: &Line) -> Resolved<(Flow, Vec<FlowUse>)> {
        let (flow, uses) = (self.path_from(line, false), std::mem::take(&mut self.flow_uses));
        let flow = flow?;
        self.arrival_was_used().map(|()| (flow, uses))
    }

    fn path_from(&mut self, line: &Line, mut after_once: bool) -> Resolved<Flow> {
        let is_last = |step: &ast::Step| step.op.answers() || matches!(step.op, Op::Wait { .. });
        let length = line.iter().position(|(step, _)| is_last(step)).unwrap_or(line.len());
        let (before, rest) = line.split_at(length);
        let steps = self.all(before, |resolver, (step, stream)| {
            after_once |= matches!(step.op, Op::Once { .. });
            let own = resolver.step(step, *stream, after_once);
            let is_once = matches!(step.op, Op::Once { .. });
            let op = own.as_ref().map(|it| &it.op).map_err(|error| *error);
            let mut steps = if is_once { resolver.arrival_at(op)? } else { Vec::new() };
            steps.push(own?);
            Ok(steps)
        });
        let ending = |end| Flow { steps: Vec::new(), end };
        let rest = match rest {
            [] => self.fail(unanswered(before[length - 1].0)),
            [(step @ ast::Step { op: Op::Wait { .. }, .. }, _), after @ ..] => {
                self.wait(step, &after.to_vec(), after_once)
            }
            [(ast::Step { op: Op::Flow { name, args }, span, .. }, _)] => self.use_flow(*span, name, args, after_once),
            [(ast::Step { op: Op::Flow { name, .. }, span, .. }, _), (late, _), ..] => {
                self.lookup(Kind::Flow, name)?;
                let error = Diagnostic::new("a step comes after a flow", late.span, "this is never reached");
                self.fail(error.also(*span, "the path ends in this flow").hint("move the step into the flow"))
            }
            [(answer, _)] => self.end(answer, after_once).map(ending),
            [(answer, _), (late, _), ..] => self.fail(
                Diagnostic::new("a step comes after the answer", late.span, "this has yet to happen")
                    .also(answer.span, "when the client is answered here")
                    .explain(
                        "That is a success reply before the data is durable: a crash could lose what was promised.",
                    )
                    .hint(
                        "answer last; or, after `once`, write `early` before the answer and end the path with `done`",
                    ),
            ),
        }?;
        Ok(Flow { steps: steps?.into_iter().flatten().chain(rest.steps).collect(), end: rest.end })
    }

    /// Leaves the step's name in scope for those that follow. Steps get their ids when all are known.
    fn step(&mut self, step: &ast::Step, stream: Option<&Name>, after_once: bool) -> Resolved<Step> {
        self.go_on()?;
        let op = self.scoped(|resolver| resolver.op(step));
        let arms = self.arms(step, op.as_ref().ok(), after_once);
        let bound = op.as_ref().map(step::bound).unwrap_or_default();
        for (index, name) in step::names(step).into_iter().enumerate() {
            self.bring_into_scope(name, bound.get(index).copied().ok_or(Reported));
        }
        let (ordered, stream) = (step.ordered.clone(), stream.map(|name| name.text.clone()));
        Ok(Step { id: 0, op: op?, ordered, arms: arms?, stream, span: step.span })
    }

    fn end(&mut self, step: &ast::Step, after_once: bool) -> Resolved<End> {
        let span = step.span;
        match &step.op {
            Op::Reply { status, so_far, body } => {
                let status = status.map_or(Ok(200), |status| self.status(status, 200..=299, "a `reply`"));
                Ok(End::Reply { body: self.infer(body)?, status: status?, so_far: *so_far, span })
            }
            Op::Error { status, .. } if after_once && matches!(status.value, 503 | 504) => self.fail(
                Diagnostic::new(
                    "a final answer asks for a retry",
                    status.span,
                    "clients send the request again on this",
                )
                .explain("After `once` the answer is kept, so every retry would get this same error, for ever.")
                .hint("use 409, and have the client make a new attempt under another identity"),
            ),
            Op::Error { status, code, detail } => {
                let status = self.status(*status, 400..=599, "an `error`");
                let detail = self.check(detail, &Type::Text(None))?;
                Ok(End::Error { status: status?, code: code.text.clone(), detail, span })
            }
            Op::Done => Ok(End::Done { span }),
            _ => unreachable!("no other step ends a path"),
        }
    }
}

fn unanswered(last: &ast::Step) -> Diagnostic {
    let error = Diagnostic::new("this pipeline ends without an answer", last.span, "the client is still waiting");
    match last.arms.last().filter(|arm| arm.steps.len() > 1) {
        Some(arm) => error
            .also(arm.head, "every step up to the next `reply` or `error` belongs to this arm")
            .hint("give the arm an answer of its own, and end the main line with one too"),
        None => error.hint("end it with `|> reply …`, or name it with `stream name = …` and go on from there"),
    }
}
