//! The budget of work and memory, without which one request could stop a node, and then each node that replayed it.
//!
//! Costs are defined by "The budget" in `docs/language.md`, in terms of values, so that the reference interpreter
//! faults at exactly the same inputs. Work is paid for before it is done.
//!
//! A flow runs without a pause from one operation's outcome to its next operation, and each such run has a new budget.
//! So what is left can be kept by the thread, as tokio keeps its tasks' budgets, and no function has to pass it on.

use std::cell::Cell;
use std::cmp::Ordering;

use crate::{Fault, Value};

/// The budget for one run of a flow, one update of a fold, or one test of a service's answer. In a program that has
/// a state with a `limit`, flows and updates have this much for each of the state's replicas.
pub const EVENT: usize = 8 << 20;
/// More than any run can spend.
pub(crate) const UNLIMITED: usize = isize::MAX as usize;

/// The size of a value apart from its contents, and the least cost of a call or of one iteration of a loop.
pub const UNIT: usize = 32;
/// What leaves an event is also encoded, copied and logged.
const SENDING: usize = 4;

thread_local! {
    /// Negative once it is overspent, so that every later cost is refused as well.
    static LEFT: Cell<i64> = const { Cell::new(EVENT as i64) };
    /// What there was when the budget was last renewed.
    static WHOLE: Cell<usize> = const { Cell::new(EVENT) };
}

#[inline]
pub(crate) fn renew(budget: usize) {
    LEFT.set(budget as i64);
    WHOLE.set(budget);
}

/// Runs `work` on a budget of its own.
pub(crate) fn apart<T>(work: impl FnOnce() -> T) -> T {
    let (left, whole) = (LEFT.get(), WHOLE.get());
    let result = afresh(EVENT, work);
    LEFT.set(left);
    WHOLE.set(whole);
    result
}

/// Runs `work` on a new budget, and tells the node what it has spent, so that the node knows how busy it is.
#[inline]
pub(crate) fn afresh<T>(budget: usize, work: impl FnOnce() -> T) -> T {
    renew(budget);
    let result = work();
    becalm_node::count_work(spent());
    result
}

/// `None` if it is overspent.
pub fn left() -> Option<usize> {
    LEFT.get().try_into().ok()
}

/// How much has been spent since the budget was renewed: all of it, if it is overspent.
#[inline]
pub fn spent() -> usize {
    WHOLE.get() - left().unwrap_or(0)
}

#[inline]
pub(crate) fn spend(cost: usize) -> Result<(), Fault> {
    let left = LEFT.get().saturating_sub_unsigned(cost as u64);
    LEFT.set(left);
    if left < 0 { Err(Fault::OverBudget) } else { Ok(()) }
}

/// Charges the budget for a call of a function, or for one iteration of a loop.
#[inline]
pub fn turn() -> Result<(), Fault> {
    spend(UNIT)
}

/// The same, for a function or a loop with more names, literals and operations than [`UNIT`].
#[inline]
pub fn long_turn(size: usize) -> Result<(), Fault> {
    spend(size)
}

/// Pays for a value that is put into a collection.
#[inline]
pub fn kept<T: Value>(value: T) -> Result<T, Fault> {
    spend(value.size()).map(|()| value)
}

/// Pays for a value that leaves the event.
#[inline]
pub fn sent<T: Value>(value: &T) -> Result<&T, Fault> {
    spend(SENDING * value.size()).map(|()| value)
}

/// The same for a reply, of whose size so much is `free`.
pub fn sent_beyond<T: Value>(free: usize, value: &T) -> Result<&T, Fault> {
    spend(SENDING * value.size().saturating_sub(free)).map(|()| value)
}

/// Limits the size of what a read of several keys gives, since a client may choose their number and a workflow logs
/// them all.
pub(crate) fn gathered<T: Value>(values: T) -> Result<T, Fault> {
    if values.size() > EVENT / SENDING { Err(Fault::OverBudget) } else { Ok(values) }
}

/// A comparison ends, at the latest, where the smaller value does.
#[inline]
pub fn compare<T: Value>(a: &T, b: &T) -> Result<Ordering, Fault> {
    spend(a.size().min(b.size())).map(|()| a.cmp(b))
}
