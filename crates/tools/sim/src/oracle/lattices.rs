//! Whether the merges, reads and seals of each lattice key are ones that the single program could have given.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::StateKind;

use super::ledger::{Fate, LatticeLog, Ledger, NEVER, Rejection, Seal, Sealing, Span, StateKey, Write};
use super::rules::Derivable;
use super::wire::FactMap;
use super::{Judge, require};
use crate::Violation;
use crate::history::Moment;

pub fn check(judge: &Judge, ledger: &Ledger, derivable: &Derivable) -> Result<(), Violation> {
    for state_key in ledger.lattices.keys() {
        let key = Key::new(judge, ledger, derivable, state_key);
        let verdict = key
            .reads()
            .and_then(|()| key.seals())
            .and_then(|()| key.stays_full(|moment| judge.limit_at(state_key.0, moment)));
        verdict.map_err(|violation| violation.at(judge.name(state_key)))?;
    }
    Ok(())
}

/// A merge that is turned away does not say by which of its keys. This finds those that may have, and there must be
/// one. Every other key has taken its facts, just as if the merge had been acknowledged. If only one key may have said
/// `sealed`, then the merge has seen that key sealed.
pub fn attribute_rejections(judge: &Judge, ledger: &mut Ledger, derivable: &Derivable) -> Result<(), Violation> {
    let (mut fates, mut seen_sealed) = (Vec::new(), Vec::new());
    for (span, rejection, writes) in &ledger.rejections {
        let may = |rejection, (state_key, facts): &(StateKey, FactMap)| {
            Key::new(judge, ledger, derivable, state_key).may_reject(rejection, *span, facts)
        };
        let suspects = writes.iter().filter(|write| may(*rejection, write)).count();
        require!(suspects > 0, "a merge is turned away for a reason", "{span:?} got {rejection:?}: {writes:?}");
        for write in writes {
            // `sealed` wins, so it may hide a key that was full, and `full` hides nothing.
            let fate = match (may(*rejection, write), may(Rejection::Full, write)) {
                (false, false) => Fate::Acknowledged,
                (true, _) if *rejection == Rejection::Full && suspects == 1 => Fate::Refused,
                (true, _) if suspects == 1 => {
                    seen_sealed.push((write.0.clone(), span.ended));
                    continue;
                }
                _ => continue,
            };
            fates.push((write.0.clone(), *span, fate));
        }
    }
    for (state_key, span, fate) in fates {
        let writes = &mut ledger.lattices.entry(state_key).or_default().writes;
        writes.iter_mut().filter(|write| write.span == span).for_each(|write| write.fate = fate);
    }
    for (state_key, moment) in seen_sealed {
        ledger.lattices.entry(state_key).or_default().said_sealed.push(moment);
    }
    Ok(())
}

struct Key<'l> {
    log: &'l LatticeLog,
    limit: usize,
    /// The limit before any edit had raised it.
    first_limit: usize,
    /// What rules may have put here, and from when.
    derivable: &'l [(Moment, FactMap)],
    /// Everything that was acknowledged or shown.
    known: Vec<(Span, &'l FactMap)>,
    /// The seal that was committed, and its sealed value.
    committed: Option<(&'l Seal, &'l FactMap)>,
    /// When anyone first learned that the key was sealed.
    seen_sealed: Moment,
}

impl<'l> Key<'l> {
    fn new(judge: &Judge, ledger: &'l Ledger, derivable: &'l Derivable, state_key: &StateKey) -> Key<'l> {
        let log = &ledger.lattices[state_key];
        let limit = match &judge.context.program.states[state_key.0].kind {
            StateKind::Lattice { limit: Some(limit), .. } => limit.facts,
            _ => usize::MAX,
        };
        let acknowledged = log.writes.iter().filter(|write| write.fate == Fate::Acknowledged);
        let known = (acknowledged.map(|write| (write.span, &write.facts)))
            .chain(log.reads.iter().map(|read| (read.span, &read.facts)))
            .chain(sealed_values(log).map(|(seal, sealed_value)| (seal.span, sealed_value)));
        // A wait reads one value thousands of times, and only the first moment at which it was known matters.
        let mut known: Vec<_> = known.collect();
        known.sort_by_key(|&(span, facts)| (&facts.0, span.ended));
        known.dedup_by_key(|(_, facts)| *facts);
        let committed = sealed_values(log).find(|(seal, _)| seal.ending.committed.is_some());
        let alone = |writes: &[(StateKey, FactMap)]| matches!(writes, [(only, _)] if only == state_key);
        let rejected =
            ledger.rejections.iter().filter(|(_, rejection, writes)| *rejection == Rejection::Sealed && alone(writes));
        let seen_sealed = (rejected.map(|(span, ..)| span.ended))
            .chain(log.said_sealed.iter().copied())
            .chain(log.reads.iter().filter(|read| read.payload.is_some()).map(|read| read.span.ended))
            .chain(log.seals.iter().filter(|seal| seal.outcome == Sealing::Sealed).map(|seal| seal.span.ended))
            .chain(committed.map(|(seal, _)| seal.ending.span.ended));
        Key {
            log,
            limit,
            first_limit: match judge.variant.table(judge.context.program.states[state_key.0].table).kind {
                becalm_node::TableKind::Lattice { limit: Some(first) } => first,
                _ => limit,
            },
            derivable: derivable.get(state_key).map_or(&[], Vec::as_slice),
            known,
            committed,
            seen_sealed: seen_sealed.min().unwrap_or(NEVER),
        }
    }

    fn reads(&self) -> Result<(), Violation> {
        for read in &self.log.reads {
            self.holds_all_known(read.span, &read.facts, read.span.began, "a read shows all that was known before")?;
            self.was_sent(read.span, &read.facts)?;
            let Some(payload) = &read.payload else {
                require!(read.span.began < self.seen_sealed, "nothing is open once seen sealed", "{read:?}");
                continue;
            };
            let fits = |(seal, sealed_value): (&Seal, &FactMap)| {
                seal.ending.span.began < read.span.ended
                    && seal.ending.committed.as_ref() == Some(payload)
                    && *sealed_value == read.facts
            };
            require!(
                self.committed.is_some_and(fits),
                "a sealed key is its sealed value",
                "{read:?}, but {:?}",
                self.committed
            );
        }
        Ok(())
    }

    fn seals(&self) -> Result<(), Violation> {
        // A hold lasts at least until its release begins, and a commit for ever.
        let held_until = |seal: &Seal| if seal.ending.committed.is_some() { NEVER } else { seal.ending.span.began };
        for seal in &self.log.seals {
            match &seal.outcome {
                Sealing::SealedValue(sealed_value) => {
                    let rival = sealed_values(self.log).find(|(other, _)| {
                        other.span != seal.span
                            && seal.span.ended < held_until(other)
                            && other.span.ended < held_until(seal)
                    });
                    require!(rival.is_none(), "a key has one holder at a time", "{seal:?} and {rival:?}");
                    self.holds_all_known(
                        seal.span,
                        sealed_value,
                        held_until(seal),
                        "a sealed value holds all that was known",
                    )?;
                    self.was_sent(seal.span, sealed_value)?;
                }
                Sealing::Busy => {
                    let overlaps =
                        |other: &Seal| other.span.began < seal.span.ended && other.ending.span.ended > seal.span.began;
                    let justified =
                        sealed_values(self.log).any(|(other, _)| overlaps(other)) && seal.span.began < self.seen_sealed;
                    require!(justified, "a seal is busy only if another holds the key", "{seal:?}");
                }
                Sealing::Sealed => {
                    let justified = self.committed.is_some_and(|(it, _)| it.ending.span.began < seal.span.ended);
                    require!(justified, "a key is sealed only by a commit", "{seal:?}");
                }
                Sealing::Unavailable => {}
            }
        }
        Ok(())
    }

    /// Merges that race may pass the limit. But each path must have come with some merge that fitted beside all that was
    /// known when it began, under a limit that had been served by the time that the path was known.
    fn stays_full(&self, limit_at: impl Fn(Moment) -> usize) -> Result<(), Violation> {
        if self.limit == usize::MAX {
            return Ok(());
        }
        let mut known_from = BTreeMap::new();
        for (span, path) in self.known.iter().flat_map(|(span, facts)| facts.0.keys().map(move |path| (span, path))) {
            known_from.entry(path).and_modify(|from: &mut Moment| *from = span.ended.min(*from)).or_insert(span.ended);
        }
        let room_for = |write: &Write| {
            let others = known_from
                .iter()
                .filter(|(path, from)| **from < write.span.began && !write.facts.0.contains_key(**path));
            others.count() + write.facts.0.len()
        };
        let merged = self.log.writes.iter().map(|write| (room_for(write), &write.facts));
        let mut least_room = BTreeMap::new();
        for (room, facts) in merged.chain(self.derivable.iter().map(|(_, facts)| (0, facts))) {
            for path in facts.0.keys() {
                least_room.entry(path).and_modify(|least: &mut usize| *least = room.min(*least)).or_insert(room);
            }
        }
        let intruder =
            known_from.iter().find(|(path, from)| least_room.get(*path).is_none_or(|&room| room > limit_at(**from)));
        let intruder = intruder.map(|(path, _)| path.escape_ascii().to_string());
        require!(intruder.is_none(), "a full key takes no new fact", "{intruder:?} got in, of {:?}", self.log.writes);
        Ok(())
    }

    fn holds_all_known(
        &self,
        by: Span,
        facts: &FactMap,
        before: Moment,
        promise: &'static str,
    ) -> Result<(), Violation> {
        let missed = self.known.iter().find(|(span, known)| span.ended < before && !facts.covers(known));
        require!(missed.is_none(), promise, "{by:?} has {facts:?}, and lacks some of {missed:?}");
        Ok(())
    }

    fn was_sent(&self, by: Span, facts: &FactMap) -> Result<(), Violation> {
        for (path, value) in &facts.0 {
            let mut senders = self.log.writes.iter().filter(|write| write.facts.0.get(path) == Some(value));
            let mut in_time = senders.clone().filter(|write| write.was_sent_before(by.ended));
            let whole = in_time.clone().any(|write| facts.covers(&write.facts));
            if whole || self.derivable.iter().any(|(from, facts)| *from < by.ended && facts.covers_fact(path, value)) {
                continue;
            }
            let split = in_time.next();
            require!(split.is_none(), "the facts for one key arrive together", "{by:?} has {facts:?}, from {split:?}");
            let refused = senders.find(|write| write.fate == Fate::Refused);
            require!(refused.is_none(), "a refused attempt leaves nothing", "{by:?} has {facts:?}, from {refused:?}");
            let fact = format!("{}={}", path.escape_ascii(), value.escape_ascii());
            return Err(Violation::new("only what was sent is shown", format!("{by:?} has {fact}")));
        }
        Ok(())
    }

    fn may_reject(&self, rejection: Rejection, span: Span, facts: &FactMap) -> bool {
        if rejection == Rejection::Sealed {
            return self.committed.is_some_and(|(seal, sealed_value)| {
                seal.ending.span.began < span.ended && !sealed_value.covers(facts)
            });
        }
        let sent = self.log.writes.iter().filter(|write| write.span != span && write.was_sent_before(span.ended));
        let paths: BTreeSet<_> = sent.flat_map(|write| write.facts.0.keys()).chain(facts.0.keys()).collect();
        // A better value for a path that the key has needs no room.
        let has = |path| self.known.iter().any(|(by, known)| by.ended < span.began && known.0.contains_key(path));
        paths.len() > self.first_limit && !facts.0.keys().all(has) && span.began < self.seen_sealed
    }
}

impl Write {
    fn was_sent_before(&self, moment: Moment) -> bool {
        self.span.began < moment && self.fate != Fate::Refused
    }
}

pub fn sealed_values(log: &LatticeLog) -> impl Iterator<Item = (&Seal, &FactMap)> {
    log.seals.iter().filter_map(|seal| match &seal.outcome {
        Sealing::SealedValue(sealed_value) => Some((seal, sealed_value)),
        _ => None,
    })
}
