//! `flow name(params) |> …`: the end of a path, which several requests share.
//!
//! Each use is written out before steps get their ids. So no later stage needs to know of flows, and moving steps into
//! one changes no id and no workflow's version.

use super::MAX_STEPS;
use crate::names::Kind;
use crate::{Reported, Resolved, Resolver};
use becalm_ir::{ExprKind, Flow, FlowUse, Op, Span, Step, VarId};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::{self, Name};
use std::rc::Rc;

/// How deep arms and uses of flows may nest. It is the parser's limit for arms alone.
const MAX_DEPTH: usize = 64;

pub(crate) struct Shared {
    item: Rc<ast::Flow>,
    size: Size,
}

/// What some steps amount to, with their arms and flows written out.
#[derive(Clone, Copy, Default)]
pub(super) struct Size {
    /// It stops counting soon after the limit.
    steps: usize,
    depth: usize,
}

impl Resolver {
    pub(crate) fn flows(&mut self, module: &ast::Module) {
        let items = Vec::from_iter(module.flows.iter().filter(|item| self.declare(Kind::Flow, &item.name).is_ok()));
        let mentions = Vec::from_iter(items.iter().map(|item| (&item.name, flows_used(&item.steps))));
        let hint = "to repeat a step, end it with `for x in xs`; to try again, let the client send a new request";
        for item in self.dependency_order(&mentions, "Every path must end.", hint).into_iter().map(|it| items[it]) {
            if let Some(once) = with_arms(&item.steps).into_iter().find(|it| matches!(it.op, ast::Op::Once { .. })) {
                let error = Diagnostic::new("a flow cannot have a `once`", once.span, "each request would get its own")
                    .explain("One id sent to two requests would run twice, though the text has a single `once`.")
                    .hint("put the `once` in each request, before it uses the flow");
                self.report(error);
            } else if let Ok(size) = self.size_within_limits("flow", &item.name, &item.steps) {
                self.define(Kind::Flow, &item.name, self.shared.len());
                self.shared.push(Shared { item: Rc::new(item.clone()), size });
            }
        }
        let lines = module.pipelines.iter().map(|it| &it.steps).chain(module.flows.iter().map(|it| &it.steps));
        let used = std::collections::HashSet::<_>::from_iter(lines.flat_map(|it| flows_used(it)).map(|it| &it.text));
        for name in items.iter().map(|item| &item.name).filter(|name| !used.contains(&name.text)) {
            let error = Diagnostic::new(format!("nothing uses the flow `{}`", name.text), name.span, "never checked");
            self.report(error.hint(format!("end a pipeline with `|> {}(…)`, or delete the flow", name.text)));
        }
    }

    pub(super) fn size_within_limits<'a>(
        &mut self,
        noun: &str,
        name: &Name,
        steps: impl IntoIterator<Item = &'a ast::Step>,
    ) -> Resolved<Size> {
        let size = self.written_out(steps)?;
        if size.steps > MAX_STEPS {
            let label = format!("it has over {MAX_STEPS}, counting those in arms");
            return self.fail(Diagnostic::new(format!("this {noun} has too many steps"), name.span, label));
        }
        if size.depth > MAX_DEPTH {
            let label = format!("more than {MAX_DEPTH} levels of arms and flows");
            return self.fail(Diagnostic::new(format!("this {noun} is nested too deeply"), name.span, label));
        }
        Ok(size)
    }

    /// An arm counts once for each of its outcomes. It fails if it uses a flow that is in error, or part of a cycle.
    fn written_out<'a>(&self, steps: impl IntoIterator<Item = &'a ast::Step>) -> Resolved<Size> {
        let mut all = Size::default();
        // What follows a `wait` becomes its arm.
        let mut waits = 0;
        for step in steps {
            waits += usize::from(matches!(step.op, ast::Op::Wait { .. }));
            let mut add = |inner: Size, copies: usize| {
                all.steps = (all.steps + inner.steps * copies).min(MAX_STEPS + 1);
                all.depth = all.depth.max(waits + inner.depth + 1);
            };
            for arm in &step.arms {
                add(self.written_out(&arm.steps)?, arm.outcomes.len().max(1));
            }
            let ast::Op::Flow { name, args } = &step.op else {
                all.steps += 1;
                continue;
            };
            if let Some((_, flow)) = self.names.item(Kind::Flow, &name.text) {
                add(self.shared[flow?].size, 1);
            }
            all.steps += args.iter().filter(|arg| !matches!(arg.kind, ast::ExprKind::Name(_))).count();
        }
        Ok(all)
    }

    /// The rest of a path that uses a flow. An argument that is not a plain variable becomes a `let`.
    pub(super) fn use_flow(&mut self, at: Span, name: &Name, args: &[ast::Expr], after_once: bool) -> Resolved<Flow> {
        let flow = self.lookup(Kind::Flow, name)?;
        let item = self.shared[flow].item.clone();
        let params = self.scoped(|resolver| resolver.params(&item.params))?;
        let values = self.arguments(name, &params, args, at)?;
        let (mut steps, mut scope) = (Vec::new(), Vec::<(String, Result<VarId, Reported>)>::new());
        for ((param, value), written) in params.into_iter().zip(values).zip(&item.params) {
            let variable = if let ExprKind::Var(variable) = value.kind {
                variable
            } else {
                self.program.variables[param].ty = value.ty.clone();
                let (span, op) = (value.span, Op::Let { name: param, value });
                steps.push(Step { id: 0, op, ordered: None, arms: Vec::new(), stream: None, span });
                param
            };
            scope.push((written.name.text.clone(), Ok(variable)));
        }
        let line = item.steps.iter().map(|step| (step, None)).collect();
        let (known, flow_use) = (self.diagnostics.len(), FlowUse { name: name.text.clone(), body: item.span, at });
        let rest = self.with_scope(scope, |resolver| resolver.path_from(&line, after_once));
        for error in self.diagnostics.split_off(known) {
            // Most mistakes in a flow are the same at each use.
            if self.diagnostics.iter().all(|other| (&other.title, &other.primary) != (&error.title, &error.primary)) {
                self.diagnostics.push(error.in_flows(std::slice::from_ref(&flow_use)));
            }
        }
        self.flow_uses.push(flow_use);
        let rest = rest?;
        steps.extend(rest.steps);
        Ok(Flow { steps, end: rest.end })
    }
}

fn with_arms(steps: &[ast::Step]) -> Vec<&ast::Step> {
    let in_arms = steps.iter().flat_map(|step| &step.arms).flat_map(|arm| with_arms(&arm.steps));
    steps.iter().chain(in_arms).collect()
}

fn flows_used(steps: &[ast::Step]) -> Vec<&Name> {
    let steps = with_arms(steps).into_iter();
    steps.filter_map(|step| if let ast::Op::Flow { name, .. } = &step.op { Some(name) } else { None }).collect()
}
