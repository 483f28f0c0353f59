//! Whether the merges, reads and seals of each lattice key are ones that the single program could have given.

use std::collections::BTreeSet;

use becalm_ir::StateKind;

use super::ledger::{Cell, Fate, LatticeLog, Ledger, NEVER, Rebuff, Seal, Sealing, Span, Write};
use super::rules::Derivable;
use super::wire::Slots;
use super::{Judge, require};
use crate::Violation;
use crate::history::Moment;

pub fn check(judge: &Judge, ledger: &Ledger, derivable: &Derivable) -> Result<(), Violation> {
    for cell in ledger.lattices.keys() {
        let key = Key::new(judge, ledger, derivable, cell);
        key.reads().and_then(|()| key.seals()).map_err(|violation| violation.at(judge.name(cell)))?;
    }
    Ok(())
}

/// A merge that is turned away does not say by which of its keys. This finds those that may have, and there must be
/// one. Every other key has taken its facts, just as if the merge had been acknowledged.
pub fn share_out_rebuffs(judge: &Judge, ledger: &mut Ledger, derivable: &Derivable) -> Result<(), Violation> {
    let mut fates = Vec::new();
    for (span, rebuff, writes) in &ledger.rebuffs {
        let may = |rebuff, (cell, facts): &(Cell, Slots)| {
            Key::new(judge, ledger, derivable, cell).may_rebuff(rebuff, *span, facts)
        };
        let suspects = writes.iter().filter(|write| may(*rebuff, write)).count();
        require!(suspects > 0, "a merge is turned away for a reason", "{span:?} got {rebuff:?}: {writes:?}");
        for write in writes {
            // `sealed` wins, so it may hide a key that was full, and `full` hides nothing.
            let fate = match (may(*rebuff, write), may(Rebuff::Full, write)) {
                (false, false) => Fate::Acknowledged,
                (true, _) if *rebuff == Rebuff::Full && suspects == 1 => Fate::Refused,
                _ => continue,
            };
            fates.push((write.0.clone(), *span, fate));
        }
    }
    for (cell, span, fate) in fates {
        let writes = &mut ledger.lattices.entry(cell).or_default().writes;
        writes.iter_mut().filter(|write| write.span == span).for_each(|write| write.fate = fate);
    }
    Ok(())
}

struct Key<'l> {
    log: &'l LatticeLog,
    limit: usize,
    /// What rules may have put here, and from when.
    derivable: &'l [(Moment, Slots)],
    /// Everything that was acknowledged or shown.
    known: Vec<(Span, &'l Slots)>,
    /// The seal that was committed, and its cut.
    committed: Option<(&'l Seal, &'l Slots)>,
    /// When anyone first learned that the key was sealed.
    seen_sealed: Moment,
}

impl<'l> Key<'l> {
    fn new(judge: &Judge, ledger: &'l Ledger, derivable: &'l Derivable, cell: &Cell) -> Key<'l> {
        let log = &ledger.lattices[cell];
        let limit = match &judge.context.program.states[cell.0].kind {
            StateKind::Lattice { limit: Some(limit), .. } => limit.facts,
            _ => usize::MAX,
        };
        let acknowledged = log.writes.iter().filter(|write| write.fate == Fate::Acknowledged);
        let known = (acknowledged.map(|write| (write.span, &write.facts)))
            .chain(log.reads.iter().map(|read| (read.span, &read.facts)))
            .chain(cuts(log).map(|(seal, cut)| (seal.span, cut)));
        // A wait reads one value thousands of times, and only the first moment at which it was known matters.
        let mut known: Vec<_> = known.collect();
        known.sort_by_key(|&(span, facts)| (&facts.0, span.ended));
        known.dedup_by_key(|(_, facts)| *facts);
        let committed = cuts(log).find(|(seal, _)| seal.ending.committed.is_some());
        let alone = |writes: &[(Cell, Slots)]| matches!(writes, [(only, _)] if only == cell);
        let rebuffed = ledger.rebuffs.iter().filter(|(_, rebuff, writes)| *rebuff == Rebuff::Sealed && alone(writes));
        let seen_sealed = (rebuffed.map(|(span, ..)| span.ended))
            .chain(log.reads.iter().filter(|read| read.payload.is_some()).map(|read| read.span.ended))
            .chain(log.seals.iter().filter(|seal| seal.outcome == Sealing::Sealed).map(|seal| seal.span.ended))
            .chain(committed.map(|(seal, _)| seal.ending.span.ended));
        Key {
            log,
            limit,
            derivable: derivable.get(cell).map_or(&[], Vec::as_slice),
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
            let fits = |(seal, cut): (&Seal, &Slots)| {
                seal.ending.span.began < read.span.ended
                    && seal.ending.committed.as_ref() == Some(payload)
                    && *cut == read.facts
            };
            require!(self.committed.is_some_and(fits), "a sealed key is its cut", "{read:?}, but {:?}", self.committed);
        }
        Ok(())
    }

    fn seals(&self) -> Result<(), Violation> {
        // A hold lasts at least until its release begins, and a commit for ever.
        let held_until = |seal: &Seal| if seal.ending.committed.is_some() { NEVER } else { seal.ending.span.began };
        for seal in &self.log.seals {
            match &seal.outcome {
                Sealing::Cut(cut) => {
                    let rival = cuts(self.log).find(|(other, _)| {
                        other.span != seal.span
                            && seal.span.ended < held_until(other)
                            && other.span.ended < held_until(seal)
                    });
                    require!(rival.is_none(), "a key has one holder at a time", "{seal:?} and {rival:?}");
                    self.holds_all_known(seal.span, cut, held_until(seal), "a cut holds all that was known")?;
                    self.was_sent(seal.span, cut)?;
                }
                Sealing::Busy => {
                    let overlaps =
                        |other: &Seal| other.span.began < seal.span.ended && other.ending.span.ended > seal.span.began;
                    let justified =
                        cuts(self.log).any(|(other, _)| overlaps(other)) && seal.span.began < self.seen_sealed;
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

    fn holds_all_known(&self, by: Span, facts: &Slots, before: Moment, promise: &'static str) -> Result<(), Violation> {
        let missed = self.known.iter().find(|(span, known)| span.ended < before && !facts.covers(known));
        require!(missed.is_none(), promise, "{by:?} has {facts:?}, and lacks some of {missed:?}");
        Ok(())
    }

    fn was_sent(&self, by: Span, facts: &Slots) -> Result<(), Violation> {
        for (slot, value) in &facts.0 {
            let mut senders = self.log.writes.iter().filter(|write| write.facts.0.get(slot) == Some(value));
            let mut in_time = senders.clone().filter(|write| write.was_sent_before(by.ended));
            let whole = in_time.clone().any(|write| facts.covers(&write.facts));
            if whole || self.derivable.iter().any(|(from, facts)| *from < by.ended && facts.covers_fact(slot, value)) {
                continue;
            }
            let split = in_time.next();
            require!(split.is_none(), "the facts for one key arrive together", "{by:?} has {facts:?}, from {split:?}");
            let refused = senders.find(|write| write.fate == Fate::Refused);
            require!(refused.is_none(), "a refused attempt leaves nothing", "{by:?} has {facts:?}, from {refused:?}");
            let fact = format!("{}={}", slot.escape_ascii(), value.escape_ascii());
            return Err(Violation::new("only what was sent is shown", format!("{by:?} has {fact}")));
        }
        Ok(())
    }

    fn may_rebuff(&self, rebuff: Rebuff, span: Span, facts: &Slots) -> bool {
        if rebuff == Rebuff::Sealed {
            return self.committed.is_some_and(|(seal, cut)| seal.ending.span.began < span.ended && !cut.covers(facts));
        }
        let sent = self.log.writes.iter().filter(|write| write.span != span && write.was_sent_before(span.ended));
        let slots: BTreeSet<_> = sent.flat_map(|write| write.facts.0.keys()).chain(facts.0.keys()).collect();
        // A better value for a slot that the key has needs no room.
        let has = |slot| self.known.iter().any(|(by, known)| by.ended < span.began && known.0.contains_key(slot));
        slots.len() > self.limit && !facts.0.keys().all(has) && span.began < self.seen_sealed
    }
}

impl Write {
    fn was_sent_before(&self, moment: Moment) -> bool {
        self.span.began < moment && self.fate != Fate::Refused
    }
}

fn cuts(log: &LatticeLog) -> impl Iterator<Item = (&Seal, &Slots)> {
    log.seals.iter().filter_map(|seal| match &seal.outcome {
        Sealing::Cut(cut) => Some((seal, cut)),
        _ => None,
    })
}
