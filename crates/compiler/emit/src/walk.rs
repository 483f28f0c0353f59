//! Questions about a part of a program that are answered by visiting all of it.

use std::collections::BTreeSet;

use becalm_ir::{End, Expr, ExprKind, Flow, Op, Program, SettingId, Step};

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
        let called = self.all_steps().filter_map(|step| match step.op {
            Op::Call { service, .. } => Some(&program.services[service]),
            _ => None,
        });
        becalm_ir::expressions(self.steps, self.end)
            .into_iter()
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

pub type Settings = BTreeSet<SettingId>;

/// The settings that an expression uses, itself or through functions.
pub fn settings(expr: &Expr, of_functions: &[Settings]) -> Settings {
    let mut settings = Settings::new();
    for expr in expr.subexpressions() {
        match expr.kind {
            ExprKind::Setting(setting) => settings.extend([setting]),
            ExprKind::Call(function, _) => settings.extend(&of_functions[function]),
            _ => {}
        }
    }
    settings
}

pub fn settings_of_functions(program: &Program) -> Vec<Settings> {
    let mut all = Vec::new();
    program.functions.iter().for_each(|function| all.push(settings(&function.body, &all)));
    all
}

pub fn settings_of_rules(program: &Program) -> Settings {
    let of_functions = settings_of_functions(program);
    let expressions = program.rules.iter().flat_map(|rule| rule.merge.expressions());
    expressions.flat_map(|expr| settings(expr, &of_functions)).collect()
}
