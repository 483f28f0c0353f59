//! Warns of a row that has the identity of an earlier one, since it may not count as its author expects.

use std::collections::{BTreeSet, HashMap};

use becalm_ir::{Expr, ExprKind, Op, Program, Request, StepId};

use super::dependence::{identity_of, varying_parts};
use super::forecast::Identity;

/// Between this many of the latest rows and twice as many are remembered, in at most 60 MB.
const GENERATION: usize = 900_000;

pub struct Repeats {
    /// For each step with an identity, what follows from a repeat whose `rest` differs.
    consequences: HashMap<StepId, String>,
    /// A digest of each row's `rest`, and its line, by a digest of its identity. The younger generation is first.
    seen: [HashMap<u64, (u32, u32)>; 2],
}

impl Repeats {
    pub fn new(program: &Program, request: &Request) -> Repeats {
        let names = |parts: Vec<&Expr>| {
            let parameter = |part: &&Expr| match part.kind {
                ExprKind::Var(id) if request.params.contains(&id) => Some(id),
                _ => None,
            };
            let Some(ids) = parts.iter().map(parameter).collect::<Option<BTreeSet<_>>>() else {
                return "key and identity".into();
            };
            Vec::from_iter(ids.iter().map(|&id| format!("`{}`", program.variables[id].name))).join(" and ")
        };
        let consequences = request.flow.all_steps().into_iter().filter_map(|step| {
            let (parts, consequence) = match &step.op {
                Op::Once { .. } => (step.op.expressions(), "only the first counts"),
                Op::Merge(merge) => (identity_of(merge).collect(), "both amounts are added"),
                _ => return None,
            };
            Some((step.id, format!("has the same {}, so {consequence}", names(varying_parts(parts)))))
        });
        Repeats { consequences: consequences.collect(), seen: Default::default() }
    }

    pub fn note(&mut self, line: u64, &Identity { step, digest: identity, rest }: &Identity) -> Option<String> {
        let rest = rest as u32;
        if let Some(&(earlier_rest, earlier)) = self.seen.iter().find_map(|it| it.get(&identity)) {
            return Some(match earlier_rest == rest {
                true => format!("it repeats line {earlier}, so the two count once"),
                false => format!("it differs from line {earlier}, but {}", self.consequences[&step]),
            });
        }
        if self.seen[0].len() == GENERATION {
            self.seen.swap(0, 1);
            self.seen[0].clear();
        }
        self.seen[0].insert(identity, (rest, line as u32));
        None
    }
}
