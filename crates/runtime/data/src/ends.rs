//! What a request's [compiled ends](becalm_node::Ends) are made of.

use becalm_node::Parsed;

use crate::{Decoder, Fault, Value, Write, budget};

/// Runs an end on its parameters. The end spends at least what the flow would in the same run, so whatever fits here fits there.
#[inline]
pub fn run<T>(budget: usize, params: &[u8], end: impl FnOnce(&mut Decoder) -> Result<Option<T>, Fault>) -> Option<T> {
    budget::afresh(budget, || end(&mut Decoder::of_transcoded(params))).ok()?
}

#[inline]
pub fn read(parsed: &mut Parsed, key: &impl Value) -> Option<()> {
    parsed.key.clear();
    parsed.facts.clear();
    key.encode(&mut parsed.key);
    Some(())
}

/// A lowered flag is no fact, so it is left to the flow.
#[inline]
pub fn merge(Write { key, facts }: Write, parsed: &mut Parsed) -> Option<()> {
    *parsed = Parsed { key, facts };
    (!parsed.facts.is_empty()).then_some(())
}
