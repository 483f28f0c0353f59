//! Questions about a part of a program that are answered by visiting all of it.

use std::collections::BTreeSet;

use becalm_ir::{BinaryOp, Builtin, Clause, End, Expr, ExprKind, Flow, Op, Program, SettingId, Step, entry_keys};

fn of_op(op: &Op) -> Vec<&Expr> {
    match op {
        Op::Let { value, .. } | Op::Narrow { value, .. } | Op::If { condition: value } => vec![value],
        Op::Merge(it) => it
            .clauses
            .iter()
            .map(Clause::input)
            .chain(entry_keys(&it.path))
            .chain(&it.identity)
            .chain([&it.value, &it.key.value])
            .collect(),
        Op::Read { key, clauses, until, .. } => {
            clauses.iter().map(Clause::input).chain(until).chain([&key.value]).collect()
        }
        Op::Close { key, path, identity, manifest, .. } => {
            entry_keys(path).chain(manifest).chain([identity, &key.value]).collect()
        }
        Op::Once { identity, key, .. } => identity.iter().chain([&key.value]).collect(),
        Op::Seal { key, .. } => vec![&key.value],
        Op::Take { amount, key, clauses, .. } => {
            clauses.iter().map(Clause::input).chain([amount, &key.value]).collect()
        }
        Op::Fold { key, update, .. } => vec![&key.value, update],
        Op::Call { args, .. } => args.iter().collect(),
        Op::Commit { holds } => holds.iter().filter_map(|(_, note)| note.as_ref()).collect(),
        Op::Release { .. } => vec![],
    }
}

/// What is left of a flow at some step.
#[derive(Clone, Copy)]
pub struct Rest<'a> {
    pub steps: &'a [Step],
    pub end: &'a End,
}

impl<'a> Rest<'a> {
    pub fn of(flow: &'a Flow) -> Rest<'a> {
        Rest { steps: &flow.steps, end: &flow.end }
    }

    pub fn after(self, index: usize) -> Rest<'a> {
        Rest { steps: &self.steps[index + 1..], end: self.end }
    }

    /// This main line, and that of every arm at any depth.
    pub fn lines(self) -> Vec<Rest<'a>> {
        let arms = self.steps.iter().flat_map(|step| &step.arms);
        [self].into_iter().chain(arms.flat_map(|arm| Rest::of(&arm.flow).lines())).collect()
    }

    pub fn all_steps(self) -> impl Iterator<Item = &'a Step> {
        self.lines().into_iter().flat_map(|line| line.steps)
    }

    /// Everything that it evaluates, with the addresses and bodies of the services that it calls.
    pub fn expressions(self, program: &'a Program) -> Vec<&'a Expr> {
        let end = |line: Rest<'a>| match line.end {
            End::Reply { body: it, .. } | End::Error { detail: it, .. } => it,
        };
        let called = self.all_steps().filter_map(|step| match step.op {
            Op::Call { service, .. } => Some(&program.services[service]),
            _ => None,
        });
        self.all_steps()
            .flat_map(|step| of_op(&step.op))
            .chain(self.lines().into_iter().map(end))
            .chain(called.flat_map(|service| [&service.url, &service.body]))
            .collect()
    }

    /// Each `once`, with what follows it.
    pub fn workflows(self) -> Vec<(&'a Step, Rest<'a>)> {
        let steps = self.lines().into_iter().flat_map(|line| (0..line.steps.len()).map(move |index| (line, index)));
        let steps = steps.map(|(line, index)| (&line.steps[index], line.after(index)));
        steps.filter(|(step, _)| matches!(step.op, Op::Once { .. })).collect()
    }
}

pub fn all_steps(program: &Program) -> impl Iterator<Item = &Step> {
    program.requests.iter().flat_map(|request| Rest::of(&request.flow).all_steps())
}

/// What an expression needs of the function that it is in.
#[derive(Clone, Default)]
pub struct Needs {
    /// Those that it uses, itself or through a function.
    pub settings: BTreeSet<SettingId>,
    /// A way to return a fault.
    pub result: bool,
}

pub fn needs(expr: &Expr, functions: &[Needs]) -> Needs {
    use BinaryOp::{Add, Divide, Multiply, Remainder, Subtract};
    let mut needs = Needs::default();
    for expr in expr.subexpressions() {
        match expr.kind {
            ExprKind::Setting(setting) => needs.settings.extend([setting]),
            ExprKind::Call(function, _) => {
                needs.settings.extend(&functions[function].settings);
                needs.result |= functions[function].result;
            }
            ExprKind::Binary(Add | Subtract | Multiply | Divide | Remainder, ..)
            | ExprKind::Negate(_)
            | ExprKind::Builtin(Builtin::Sum, _)
            | ExprKind::TallyOf(..) => needs.result = true,
            _ => {}
        }
    }
    needs
}

pub fn needs_of_functions(program: &Program) -> Vec<Needs> {
    let mut all = Vec::new();
    program.functions.iter().for_each(|function| all.push(needs(&function.body, &all)));
    all
}
