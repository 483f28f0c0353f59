//! What rules go on to merge because of a request's merge. A repeat must not bring about other such facts either.

use std::collections::BTreeMap;

use becalm_ir::{Expr, ExprKind, Merge, PathPart, Program, Rule, StepId};

use crate::bytes::Scope;
use crate::meaning::{Facts, Meanings};
use crate::parts::Parts;

/// Rules that all feed each other have exponentially many paths, so only this many to each rule are followed.
const MOST_PATHS: usize = 64;

/// What the last of some rules derives.
pub struct Derived<'a> {
    pub merge: &'a Merge,
    pub facts: Facts,
    pub parts: Parts,
    pub rules: Vec<StepId>,
}

/// Each rule of `program` that these facts reach, once for each path. The `merge` is one of `version`, which may be another.
/// The `known` parts are the [`Meanings::parts`] of its request.
pub fn by_rules<'a>(
    program: &'a Program,
    meanings: &mut Meanings,
    (version, merge): (&'a Program, &'a Merge),
    (facts, parts): (&Facts, &Parts),
    known: &BTreeMap<(u64, u64), u64>,
) -> Vec<Derived<'a>> {
    let (mut pending, mut all) = (vec![(version, merge, facts.clone(), parts.clone(), Vec::new())], Vec::new());
    let mut paths = BTreeMap::new();
    meanings.parts.clone_from(known);
    while let Some((version, merge, facts, parts, path)) = pending.pop() {
        let field = |part: &PathPart| if let PathPart::Field(index) = part { Some(*index) } else { None };
        let fields = Vec::from_iter(merge.path.iter().map_while(field));
        let watches = |rule: &&Rule| {
            program.first_name_of_state(rule.state) == version.first_name_of_state(merge.state)
                && fields.first().is_none_or(|&field| uses_field(rule, field))
        };
        for rule in program.rules.iter().filter(watches).filter(|rule| !path.contains(&rule.id)) {
            if *paths.entry(rule.id).and_modify(|count| *count += 1).or_insert(1) > MOST_PATHS {
                continue;
            }
            let derived = meanings.derived(rule, &facts, &fields);
            let path = [&path[..], &[rule.id]].concat();
            let parts = parts.derived(program, &Scope::default(), &rule.merge, meanings);
            pending.push((program, &rule.merge, derived.clone(), parts.clone(), path.clone()));
            all.push(Derived { merge: &rule.merge, facts: derived, parts, rules: path });
        }
    }
    all
}

fn uses_field(rule: &Rule, field: usize) -> bool {
    let is_watched = |expr: &Expr| matches!(expr.kind, ExprKind::Var(name) if name == rule.name);
    let is_other_field =
        |expr: &&Expr| matches!(&expr.kind, ExprKind::Field(of, index) if is_watched(of) && *index != field);
    let parts = || rule.merge.expressions().into_iter().flat_map(Expr::subexpressions);
    parts().filter(|it| is_watched(it)).count() > parts().filter(is_other_field).count()
}
