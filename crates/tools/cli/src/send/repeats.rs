//! Warns of a row that has the identity of an earlier one, since it may not count as its author expects.

use std::collections::HashMap;

use becalm_ir::{Op, Program, Request, VarId};

use super::dependence::{Dependence, identity_of};

/// Between this many of the latest rows and twice as many are remembered, in at most 60 MB.
const GENERATION: usize = 900_000;

#[derive(Default)]
pub struct Repeats {
    /// The parameters that make up the identity, and the others that decide what a row does.
    identity: Vec<VarId>,
    rest: Vec<VarId>,
    names: String,
    /// What follows from a repeat whose `rest` differs. It is empty if the request has no identity.
    consequence: &'static str,
    /// A digest of each row's `rest`, and its line, by a digest of its identity. The younger generation is first.
    seen: [HashMap<u64, (u32, u32)>; 2],
}

impl Repeats {
    /// The identity is that of the request's first `once`, or else of its first increment.
    pub fn new(program: &Program, request: &Request, dependence: &Dependence) -> Repeats {
        let steps = request.flow.all_steps();
        let of_once = steps.iter().find_map(|step| match &step.op {
            Op::Once { identity, key, .. } => Some((
                dependence.on(identity.iter().chain([&key.value])),
                request.params.clone(),
                "only the first counts",
            )),
            _ => None,
        });
        let of_increment = steps.iter().find_map(|step| match &step.op {
            Op::Merge(merge) if merge.identity.is_some() && merge.clauses.is_empty() => {
                Some((dependence.on(identity_of(merge)), dependence.on([&merge.value]), "both amounts are added"))
            }
            _ => None,
        });
        let Some((identity, rest, consequence)) = of_once.or(of_increment) else { return Repeats::default() };
        let names =
            Vec::from_iter(identity.iter().map(|&id| format!("`{}`", program.variables[id].name))).join(" and ");
        Repeats { identity, rest, names, consequence, seen: Default::default() }
    }

    /// `digest` gives a digest of the row's values for some parameters.
    pub fn note(&mut self, line: u64, digest: impl Fn(&[VarId]) -> u64) -> Option<String> {
        if self.consequence.is_empty() {
            return None;
        }
        let (identity, rest) = (digest(&self.identity), digest(&self.rest) as u32);
        if let Some(&(earlier_rest, earlier)) = self.seen.iter().find_map(|it| it.get(&identity)) {
            return Some(match earlier_rest == rest {
                true => format!("it repeats line {earlier}, so the two count once"),
                false => {
                    format!("it differs from line {earlier}, but has the same {}, so {}", self.names, self.consequence)
                }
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
