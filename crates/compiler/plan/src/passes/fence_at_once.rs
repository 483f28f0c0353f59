//! Sends a seal's fence while its intent is being committed, and not afterwards.
//!
//! **Why it keeps the meaning.** Nobody can observe a freeze except as a delay, since a frozen key answers as an open
//! one would, or makes the request wait.
//! `busy` comes from the group's locks, and every later effect and answer still waits for a commit that includes the
//! intent. So a fence whose intent is never committed changes no answer. It only leaves a frozen key that no workflow
//! holds.
//!
//! **The condition.** Such a key must be thawed. A replica where it stays frozen tells the group that decides its seals,
//! and has only the key to find that group by. So every seal of the state must be decided by the group of the sealed key.

use crate::{Action, Operation, Sent, Table};

pub fn rewrite(operation: &mut Operation, _later: &[Operation], tables: &[Table]) -> bool {
    let applies = matches!(operation.action, Action::Seal { place, .. } if tables[place.state].sealed_at.is_some());
    if applies {
        operation.messages.iter_mut().for_each(|fence| fence.sent = Sent::AtOnce);
    }
    applies
}
