//! Whether every key of a state with a `limit` stays within its bound, which is that limit for each of its replicas.

use becalm_ir::StateKind;

use super::lattices::sealed_values;
use super::ledger::{Ledger, StateKey};
use super::{Judge, require};
use crate::{Counts, Violation};

const PROMISE: &str = "a key holds at most its limit for each replica";

/// Judges what reads and seals have given.
pub fn check_outcomes(judge: &Judge, ledger: &Ledger) -> Result<(), Violation> {
    for (state_key, log) in &ledger.lattices {
        let Some((_, bound)) = limit_and_bound(judge, state_key) else { continue };
        let reads = log.reads.iter().map(|read| (read.span, &read.facts));
        for (span, facts) in reads.chain(sealed_values(log).map(|(seal, value)| (seal.span, value))) {
            require!(
                facts.0.len() <= bound,
                PROMISE,
                "{}: {span:?} has over {bound}: {facts:?}",
                judge.name(state_key)
            );
        }
    }
    Ok(())
}

/// Judges the number of facts that some replica has held, even if nobody was shown them.
pub fn check_replica(judge: &Judge, state_key: &StateKey, facts: usize, counts: &mut Counts) -> Result<(), Violation> {
    let Some((limit, bound)) = limit_and_bound(judge, state_key) else { return Ok(()) };
    require!(facts <= bound, PROMISE, "{}: a replica held {facts} facts, over {bound}", judge.name(state_key));
    counts.add("oracle: a key went past its limit", u64::from(facts > limit));
    counts.add("oracle: a key reached its bound", u64::from(facts == bound));
    Ok(())
}

fn limit_and_bound(judge: &Judge, (state, _): &StateKey) -> Option<(usize, usize)> {
    let program = judge.context.program;
    let state = &program.states[*state];
    let StateKind::Lattice { limit: Some(limit), .. } = &state.kind else { return None };
    Some((limit.facts, limit.facts.saturating_mul(program.roles[state.role].replicas)))
}
