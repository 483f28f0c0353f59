//! Whether what the external services did is exactly what the workflows believe that they did.

use super::ledger::Ledger;
use super::require;
use crate::Violation;
use crate::history::{Entry, History};

/// Pairs each call that a workflow made with one idempotency key that the service acted on.
pub fn check(ledger: &Ledger, history: &History) -> Result<(), Violation> {
    let mut unclaimed: Vec<_> = ledger.calls.iter().collect();
    // Of the calls that an effect could belong to, the one that ends first has the least choice left.
    unclaimed.sort_by_key(|(span, ..)| span.ended);
    for (moment, (_, entry)) in history.iter().enumerate() {
        let Entry::Served { key, call, status, body } = entry else { continue };
        let owner = unclaimed.iter().position(|(span, made, got_status, got_body)| {
            (span.began..span.ended).contains(&moment) && (made, got_status, &got_body.0) == (call, status, body)
        });
        let Some(owner) = owner else {
            let detail = format!("@{moment} the service acted on {call:?} under {key}, and no workflow knows");
            return Err(Violation::new("each call takes effect once", detail));
        };
        unclaimed.remove(owner);
    }
    require!(unclaimed.is_empty(), "each response is the service's own", "{:?}", unclaimed[0]);
    Ok(())
}
