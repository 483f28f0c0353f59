//! The values that a piece of code needs from outside, and that must travel with it if it runs on another machine.

use std::collections::BTreeSet;

use becalm_ir::{Expr, ExprKind, Program, SettingId, Type, VarId};

/// A value that has a name in the program.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Input {
    Variable(VarId),
    Setting(SettingId),
}

impl Input {
    pub fn name_and_type(self, program: &Program) -> (&str, &Type) {
        match self {
            Input::Variable(id) => (&program.variables[id].name, &program.variables[id].ty),
            Input::Setting(id) => (&program.settings[id].name, &program.settings[id].ty),
        }
    }
}

/// Finds what expressions use, themselves or through the functions that they call.
pub struct Uses<'a> {
    program: &'a Program,
    /// The settings that each function uses.
    functions: Vec<BTreeSet<SettingId>>,
}

impl<'a> Uses<'a> {
    pub fn new(program: &'a Program) -> Uses<'a> {
        let mut uses = Uses { program, functions: Vec::new() };
        for function in &program.functions {
            uses.functions.push(uses.settings(&[&function.body]));
        }
        uses
    }

    pub fn settings(&self, expressions: &[&Expr]) -> BTreeSet<SettingId> {
        let mut settings = BTreeSet::new();
        for expr in expressions.iter().flat_map(|expr| expr.subexpressions()) {
            match expr.kind {
                ExprKind::Setting(setting) => settings.extend([setting]),
                ExprKind::Call(function, _) => settings.extend(&self.functions[function]),
                _ => {}
            }
        }
        settings
    }

    pub fn settings_of_rules(&self) -> BTreeSet<SettingId> {
        self.settings(&Vec::from_iter(self.program.rules.iter().flat_map(|rule| rule.merge.expressions())))
    }

    /// The variables in `scope` that the expressions use, and then the settings. Each kind is in the order of its
    /// names, so that moving a `let` or a `setting` does not change an event.
    pub fn inputs(&self, expressions: &[&Expr], scope: &[VarId]) -> Vec<Input> {
        let used: BTreeSet<_> = expressions.iter().flat_map(|expr| expr.variables()).collect();
        let variables: BTreeSet<_> = scope.iter().copied().filter(|variable| used.contains(variable)).collect();
        let settings = self.settings(expressions).into_iter().map(Input::Setting);
        let mut inputs: Vec<_> = variables.into_iter().map(Input::Variable).chain(settings).collect();
        inputs.sort_by_key(|it| (matches!(it, Input::Setting(_)), it.name_and_type(self.program).0));
        inputs
    }
}
