//! Whether what the external services did is exactly what the workflows believe that they did.

use super::ledger::Ledger;
use super::require;
use crate::Violation;
use crate::history::{Entry, History};

pub fn responses(history: &History) -> Vec<(u16, Vec<u8>)> {
    let response = |(_, entry): &(_, Entry)| match entry {
        Entry::Served { status, body, .. } => Some((*status, body.clone())),
        _ => None,
    };
    history.iter().filter_map(response).collect()
}

/// Pairs each call that a workflow made with one idempotency key that the service acted on, or else with a refusal that
/// it did not save. So no workflow that was given such a refusal has an effect.
pub fn check(ledger: &Ledger, history: &History) -> Result<(), Violation> {
    let mut unclaimed: Vec<_> = ledger.calls.iter().collect();
    // Of the calls that an effect could belong to, the one that ends first has the least choice left.
    unclaimed.sort_by_key(|(span, ..)| span.ended);
    let mut abandoned = Vec::from_iter(&ledger.abandoned_calls);
    let mut served = Vec::from_iter(history.iter().enumerate().filter(|(_, it)| matches!(it.1, Entry::Served { .. })));
    // A refusal that was not saved may go unheard, so it takes only what the effects have left.
    served.sort_by_key(|(_, it)| matches!(it.1, Entry::Served { is_saved: false, .. }));
    for (moment, (_, entry)) in served {
        let Entry::Served { key, call, status, body, is_saved } = entry else { continue };
        let owner = unclaimed.iter().position(|(span, made, got_status, got_body)| {
            let originals = span.run.and_then(|run| ledger.originals.get(&(run, got_body.clone())));
            let is_same_body = originals.map_or(got_body.0 == *body, |originals| originals.contains(body));
            (span.began..span.ended).contains(&moment) && (made, got_status) == (call, status) && is_same_body
        });
        let Some(owner) = owner else {
            if !is_saved {
                continue;
            }
            if let Some(at) = abandoned.iter().position(|(began, made)| *began < moment && made == call) {
                abandoned.remove(at);
                continue;
            }
            let detail = format!("@{moment} the service acted on {call:?} under {key}, and no workflow knows");
            return Err(Violation::new("each call takes effect once", detail));
        };
        unclaimed.remove(owner);
    }
    require!(unclaimed.is_empty(), "each response is the service's own", "{:?}", unclaimed[0]);
    Ok(())
}
