//! Lets a flow go on from a `commit` without waiting for counters to hear of it.
//!
//! **Why it keeps the meaning.** Held units already count as gone, so the commit changes only whether a later take is
//! told `short` or `busy`. The language lets it reach a counter after the answer. It does not allow that for a release
//! or for the decision of a seal, so those are still awaited.
//!
//! **The condition.** No later operation on any path takes from a counter or reads one, so that a flow does not meet
//! its own hold.

use crate::{Action, Awaited, Mechanism, Message, Operation, Table, Verdict, any_operation};

pub fn rewrite(operation: &mut Operation, later: &[Operation], tables: &[Table]) -> bool {
    let commits_take = |message: &Message| {
        message.mechanism == Mechanism::Settle && matches!(message.settles, Some((Verdict::Commit, _)))
    };
    let sees_counter = |operation: &Operation| match operation.action {
        Action::Take { .. } => true,
        Action::Read { read, .. } => tables[read.place.state].is_counter(),
        _ => false,
    };
    let applies = operation.messages.iter().any(commits_take) && !any_operation(later, &sees_counter);
    if applies {
        let commits = operation.messages.iter_mut().filter(|message| commits_take(message));
        commits.for_each(|commit| commit.awaited = Awaited::Never);
    }
    applies
}
