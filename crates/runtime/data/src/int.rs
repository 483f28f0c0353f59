//! Arithmetic that faults where it would overflow or divide by zero.

use crate::Fault;

#[inline]
pub fn add(a: i64, b: i64) -> Result<i64, Fault> {
    a.checked_add(b).ok_or(Fault::OutOfRange)
}

#[inline]
pub fn subtract(a: i64, b: i64) -> Result<i64, Fault> {
    a.checked_sub(b).ok_or(Fault::OutOfRange)
}

#[inline]
pub fn multiply(a: i64, b: i64) -> Result<i64, Fault> {
    a.checked_mul(b).ok_or(Fault::OutOfRange)
}

/// Rounds towards zero.
#[inline]
pub fn divide(a: i64, b: i64) -> Result<i64, Fault> {
    a.checked_div(b).ok_or(Fault::OutOfRange)
}

#[inline]
pub fn remainder(a: i64, b: i64) -> Result<i64, Fault> {
    a.checked_rem(b).ok_or(Fault::OutOfRange)
}

#[inline]
pub fn negate(a: i64) -> Result<i64, Fault> {
    a.checked_neg().ok_or(Fault::OutOfRange)
}

/// What is delivered to a counter, or taken from one, is never negative.
#[inline]
pub(crate) fn amount(a: i64) -> Result<u64, Fault> {
    u64::try_from(a).map_err(|_| Fault::OutOfRange)
}
