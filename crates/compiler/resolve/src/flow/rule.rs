//! `watch` rules, whose steps become the clauses of one merge.

use super::outcome::threshold_with_else;
use super::step::is_plain;
use crate::expr::type_of;
use crate::names::Kind;
use crate::{Resolved, Resolver};
use becalm_ir::{Clause, Expr, ExprKind, Merge, Rule, StateId, StateKind};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::{self, Name, Op};

/// Each step but a `let` is a loop or a test around those after it, and `rustc` cannot nest many hundreds of those.
const MAX_RULE_STEPS: usize = 64;

impl Resolver {
    pub(crate) fn rules(&mut self, items: &[ast::Rule]) {
        for item in items {
            let rule = self.scoped(|resolver| resolver.rule(item));
            self.program.rules.extend(rule);
        }
    }

    fn rule(&mut self, item: &ast::Rule) -> Resolved<Rule> {
        if item.steps.len() > MAX_RULE_STEPS {
            return self.fail(too_many_steps(item));
        }
        let state = self.lookup(Kind::State, &item.state).and_then(|state| self.watched(state, &item.state));
        let key =
            self.bind(&item.key, state.map(|state| self.program.roles[self.program.states[state].role].key.erased()));
        let name = self.bind(&item.name, state.map(|state| self.value_type(state)));
        let (last, before) = item.steps.split_last().expect("a rule has a step");
        let clauses = self.all(before, Self::rule_clause);
        let (mut merge, mut clauses) = (self.rule_merge(last)?, clauses?);
        clauses.append(&mut merge.clauses);
        merge.clauses = clauses.into_iter().flat_map(flatten).collect();
        if merge.clauses.iter().filter(|it| !matches!(it, Clause::Let(..))).count() > MAX_RULE_STEPS {
            return self.fail(too_many_steps(item));
        }
        Ok(Rule { id: 0, state: state?, key: key?, name: name?, merge, span: item.span })
    }

    fn watched(&mut self, state: StateId, name: &Name) -> Resolved<StateId> {
        if let StateKind::Lattice { seal_note: None, .. } = self.program.states[state].kind {
            return self.never_expires(state, name, "a rule cannot watch a state that expires").map(|()| state);
        }
        let error = self.unsuited(state, name, "only a lattice that cannot be sealed can be watched");
        self.fail(error.explain("What a rule derives is never taken back, so what it watches must only ever grow."))
    }

    fn rule_clause(&mut self, step: &ast::Step) -> Resolved<Clause> {
        let bare = self.bare(step);
        let clause = match &step.op {
            Op::Clause(clause) => self.clause(clause),
            Op::Let { pattern, ty, value } if is_plain(pattern, step) => {
                let value = self.annotated(ty.as_ref(), value);
                Ok(Clause::Let(self.bind(&pattern.name, type_of(&value))?, value?))
            }
            _ => {
                for name in super::step::names(step) {
                    self.bring_into_scope(name, Err(crate::Reported));
                }
                bare.and_then(|()| self.fail(not_in_a_rule(step)))
            }
        };
        bare.and(clause)
    }

    fn rule_merge(&mut self, step: &ast::Step) -> Resolved<Merge> {
        self.bare(step)?;
        let Op::Merge(written) = &step.op else { return self.fail(not_in_a_rule(step)) };
        let merge = self.merge(written)?;
        if let StateKind::Lattice { limit: None, seal_note: None, .. } = self.program.states[merge.state].kind {
            let title = "a rule cannot merge into a state that expires";
            return self.never_expires(merge.state, &written.place.name, title).map(|()| merge);
        }
        let error = self.unsuited(merge.state, &written.place.name, "a rule needs a lattice with no limit and no seal");
        self.fail(error.explain("A rule has no client to tell if its merge is turned away."))
    }

    fn never_expires(&mut self, state: StateId, name: &Name, title: &str) -> Resolved<()> {
        let Some(expiry) = self.program.states[state].expiry.span() else { return Ok(()) };
        let error = Diagnostic::new(title, name.span, "").also(expiry, "its keys can go");
        self.fail(error.explain("What is derived would depend on whether the rule ran before a key went."))
    }

    /// A rule's steps have neither arms nor marks.
    fn bare(&mut self, step: &ast::Step) -> Resolved<()> {
        match (&step.op, step.arms.first(), &step.ordered) {
            (Op::Clause(ast::Clause::If(threshold)), Some(arm), _) => self.fail(threshold_with_else(arm, threshold)),
            (_, Some(arm), _) => {
                let error = Diagnostic::new("a rule has no arms", arm.head, "there is no client to answer");
                self.fail(error.hint("keep only some values with `filter condition`, or `each x in option`"))
            }
            (_, None, Some(mark)) => {
                let error = Diagnostic::new("a rule cannot depend on order", mark.span, "no mark can allow it");
                self.fail(error.explain("Each replica runs the rule by itself, on whatever it has seen so far."))
            }
            (_, None, None) => Ok(()),
        }
    }
}

/// Makes the clauses of `each x in [item for …]` steps of the rule, so that a runtime error in one turn drops one fact
/// and not the whole list.
fn flatten(clause: Clause) -> Vec<Clause> {
    match clause {
        Clause::Each(name, Expr { kind: ExprKind::ListOf(item, clauses), .. }) => {
            clauses.into_iter().flat_map(flatten).chain([Clause::Let(name, *item)]).collect()
        }
        other => vec![other],
    }
}

fn too_many_steps(rule: &ast::Rule) -> Diagnostic {
    Diagnostic::new("this rule has too many steps", rule.state.span, format!("it has over {MAX_RULE_STEPS}"))
}

fn not_in_a_rule(step: &ast::Step) -> Diagnostic {
    Diagnostic::new("this step cannot come here in a rule", step.span, "")
        .hint("a rule is any number of `each`, `filter` and `let name =` steps, and then one `merge`")
}
