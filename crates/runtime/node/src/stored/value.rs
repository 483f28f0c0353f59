//! What a replica stores under one key.

use super::{Phase, SealPayload};
use crate::bytes::{put_varint, take_varint, undecodable};
use crate::{FactsRef, ValueOrder};

/// One key's phase and facts. Replicas that agree have the same bytes. A key that was never written has none.
#[derive(Clone, Copy, Default)]
pub struct StoredValue<'a> {
    pub phase: Phase,
    /// The seal's [payload](super::SealPayload), which is empty unless the key is sealed.
    pub payload: &'a [u8],
    pub facts: FactsRef<'a>,
}

impl<'a> StoredValue<'a> {
    pub fn decode(bytes: &'a [u8]) -> StoredValue<'a> {
        if bytes.is_empty() {
            return StoredValue::default();
        }
        let (phase, payload, facts) = StoredValue::split(bytes).unwrap_or_else(|| undecodable("a lattice's value"));
        StoredValue { phase, payload, facts: FactsRef::trusted(facts) }
    }

    pub fn received(bytes: &'a [u8]) -> Option<StoredValue<'a>> {
        let (phase, payload, facts) = StoredValue::split(bytes)?;
        Some(StoredValue { phase, payload, facts: FactsRef::checked(facts)? })
    }

    pub fn is_gone(self) -> bool {
        self.phase == Phase::SEALED && SealPayload::is_gone(self.payload)
    }

    pub fn lacks_its_note(self) -> bool {
        self.payload == SealPayload::WITHOUT_NOTE
    }

    fn split(mut bytes: &[u8]) -> Option<(Phase, &[u8], &[u8])> {
        // Shifted by one, so that "sealed" takes one byte too.
        let phase = Phase(take_varint(&mut bytes)?.wrapping_sub(1));
        let length = if phase == Phase::SEALED { take_varint(&mut bytes)? } else { 0 };
        Some((phase, bytes.split_off(..length as usize)?, bytes))
    }

    /// Writes this stored value after `change`, and says how many paths that added. A seal *replaces* the facts: one
    /// that only this replica had was never acknowledged, and is not in the sealed value. A seal with no note had no fence, so it
    /// keeps them.
    pub fn write_changed(self, change: StoredValue, order: ValueOrder, out: &mut Vec<u8>) -> usize {
        put_varint(out, change.phase.0.wrapping_add(1));
        if change.phase == Phase::SEALED {
            put_varint(out, change.payload.len() as u64);
            out.extend_from_slice(change.payload);
            if !change.lacks_its_note() && !crate::sim_hooks::planted(crate::sim_hooks::Bug::SealKeepsLocalFacts) {
                out.extend_from_slice(change.facts.bytes());
                return 0;
            }
        }
        self.facts.union_into(change.facts, order, out)
    }
}
