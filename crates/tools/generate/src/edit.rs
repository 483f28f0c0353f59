//! Random edits of a program's text, most of them inside its flows. Many do not compile, and many more must be refused by a cluster that
//! has data: this module does not know which.

use becalm_ir::{Expr, ExprKind, Program, Span, Step, Type};

use crate::Dice;

pub struct Edit {
    /// What sort of edit it is, for a report.
    pub kind: &'static str,
    pub text: String,
}

/// Makes one edit of `text`, whose meaning is `program`. Gives `None` if it has nothing for the chosen kind of edit.
pub fn edit(text: &str, program: &Program, seed: u64) -> Option<Edit> {
    let mut editor = Editor { dice: Dice(fastrand::Rng::with_seed(seed)), text, program, name: format!("n{seed}") };
    let kinds: [(&str, fn(&mut _) -> _); _] = [
        ("change an expression", Editor::change_an_expression),
        ("change an expression", Editor::change_an_expression),
        ("change an expression", Editor::change_an_expression),
        ("put one expression for another", Editor::substitute),
        ("change a fold's update", Editor::change_an_update),
        ("change a number anywhere", Editor::change_a_number),
        ("add a `let`", Editor::add_a_let),
        ("add a branch", Editor::add_a_branch),
        ("remove a step", Editor::remove_a_step),
        ("add a setting, and use it", Editor::add_a_setting),
        ("remove a setting", Editor::remove_a_setting),
        ("move a declaration", Editor::move_a_declaration),
        ("remove a declaration", Editor::remove_a_declaration),
    ];
    let (kind, make) = editor.dice.pick(&kinds);
    Some(Edit { kind, text: make(&mut editor)? })
}

pub(crate) struct Editor<'a> {
    pub dice: Dice,
    pub text: &'a str,
    pub program: &'a Program,
    /// A name that the program does not have yet.
    pub name: String,
}

impl<'a> Editor<'a> {
    fn change_an_expression(&mut self) -> Option<String> {
        let scalars = self.expressions().filter(|it| matches!(it.ty, Type::Int(_) | Type::Bool | Type::Text(_)));
        self.dice.among(scalars).map(|expr| self.alter(expr))
    }

    fn change_an_update(&mut self) -> Option<String> {
        let updates = self.steps().filter_map(|step| match &step.op {
            becalm_ir::Op::Fold { update, .. } => Some(update),
            _ => None,
        });
        self.dice.among(updates.flat_map(Expr::subexpressions)).map(|expr| self.alter(expr))
    }

    fn alter(&self, expr: &Expr) -> String {
        let old = self.quote(expr.span);
        let new = match expr.ty {
            Type::Int(_) => format!("({old} + 1)"),
            Type::Bool => format!("(not ({old}))"),
            Type::Text(_) => format!("\"{{{old}}}x\""),
            _ => format!("(if true then {old} else {old})"),
        };
        self.replace(expr.span, &new)
    }

    fn substitute(&mut self) -> Option<String> {
        let old = self.dice.among(self.expressions())?;
        let nearby =
            |it: &&Expr| it.ty == old.ty && it.span != old.span && it.span.start.abs_diff(old.span.start) < 300;
        let new = self.dice.among(self.expressions().filter(nearby))?;
        Some(self.replace(old.span, &format!("({})", self.quote(new.span))))
    }

    fn change_a_number(&mut self) -> Option<String> {
        let (start, _) = self.dice.among(self.text.match_indices(|it: char| it.is_ascii_digit()))?;
        let digit = self.dice.between(1, 9).to_string();
        Some(self.replace(Span { start, end: start + 1 }, &digit))
    }

    fn add_a_let(&mut self) -> Option<String> {
        self.add_a_step(&format!("let {} = 7", self.name))
    }

    fn add_a_branch(&mut self) -> Option<String> {
        self.add_a_step("if 1 > 2 => reply 0")
    }

    fn add_a_step(&mut self, step: &str) -> Option<String> {
        let start = self.dice.among(self.steps())?.span.start;
        let line = self.text[..start].rsplit('\n').next()?;
        let indent = &line[..line.len() - line.trim_start().len()];
        Some(self.replace(Span { start, end: start }, &format!("{step}\n{indent}|> ")))
    }

    fn remove_a_step(&mut self) -> Option<String> {
        let Span { start, end } = self.dice.among(self.steps().filter(|step| step.arms.is_empty()))?.span;
        Some(self.replace(Span { start, end: end + self.text[end..].find("|>")? + 2 }, ""))
    }

    fn add_a_setting(&mut self) -> Option<String> {
        let number = self.dice.among(self.expressions().filter(|it| matches!(it.kind, ExprKind::Int(_))))?;
        Some(format!("setting {}: Int(0..9) = 2\n{}", self.name, self.replace(number.span, &self.name)))
    }

    /// Each use of the setting becomes its default.
    fn remove_a_setting(&mut self) -> Option<String> {
        let (id, setting) = self.dice.among(self.program.settings.iter().enumerate())?;
        let (_, default) = self.quote(setting.span).split_once(" = ")?;
        let uses = self.expressions().filter(|it| matches!(it.kind, ExprKind::Setting(used) if used == id));
        let mut changes: Vec<_> = uses.map(|it| (it.span, default)).chain([(setting.span, "")]).collect();
        changes.sort();
        changes.dedup();
        let mut text = self.text.to_owned();
        changes.into_iter().rev().for_each(|(span, new)| text.replace_range(span.start..span.end, new));
        Some(text)
    }

    fn move_a_declaration(&mut self) -> Option<String> {
        let span = self.declaration()?;
        Some(format!("{}\n{}", self.quote(span), self.replace(span, "")))
    }

    fn remove_a_declaration(&mut self) -> Option<String> {
        self.declaration().map(|span| self.replace(span, ""))
    }

    fn declaration(&mut self) -> Option<Span> {
        let Program { settings, enums, roles, states, functions, services, requests, rules, .. } = self.program;
        let spans = (settings.iter().map(|it| it.span).chain(enums.iter().map(|it| it.span)))
            .chain(roles.iter().map(|it| it.span).chain(states.iter().map(|it| it.span)))
            .chain(functions.iter().map(|it| it.span).chain(services.iter().map(|it| it.span)))
            .chain(requests.iter().map(|it| it.span).chain(rules.iter().map(|it| it.span)));
        self.dice.among(spans)
    }

    pub fn steps(&self) -> impl Iterator<Item = &'a Step> + use<'a> {
        self.program.requests.iter().flat_map(|request| request.flow.all_steps())
    }

    /// Every expression of the program's requests, rules, functions and services, at any depth.
    fn expressions(&self) -> impl Iterator<Item = &'a Expr> + use<'a> {
        let Program { functions, services, requests, rules, .. } = self.program;
        (requests.iter().flat_map(|request| becalm_ir::expressions(&request.flow.steps, &request.flow.end)))
            .chain(rules.iter().flat_map(|rule| rule.merge.expressions()))
            .chain(functions.iter().map(|function| &function.body))
            .chain(services.iter().flat_map(|service| {
                let sent = service.sent();
                let written = sent.len() - usize::from(service.encoding == becalm_ir::Encoding::Bodiless);
                sent.into_iter().take(written)
            }))
            .flat_map(Expr::subexpressions)
    }

    pub fn quote(&self, span: Span) -> &'a str {
        &self.text[span.start..span.end]
    }

    pub fn replace(&self, span: Span, new: &str) -> String {
        [&self.text[..span.start], new, &self.text[span.end..]].concat()
    }
}
