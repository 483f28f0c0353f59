//! What a workflow holds and owes. It is worked out from the journal alone, so no edit of the program can change it.

use smallvec::SmallVec;

use crate::client::{Due, Work};
use crate::clocks::Moment;
use crate::env::{Env, HashMap};
use crate::group::journal::{Fence, Intent};
use crate::probe::mark;
use crate::wire::{Ask, Phase, Ticket};
use crate::{Bytes, Facts, Outcome, Shard, StepId, TableId, Verdict};

#[derive(Default)]
pub struct Ledger {
    /// The effect that has begun and has no outcome yet.
    pub pending: Option<(StepId, Intent)>,
    holds: Vec<(StepId, Hold)>,
    /// To be sent once the journal so far is committed. The workflow does not end until they are acknowledged.
    pub owed: Vec<Debt>,
    /// The numbers of its takes and folds, whose markers other shards must keep.
    pub tickets: SmallVec<[u64; 1]>,
    /// The steps at which it has begun outside calls.
    pub calls: SmallVec<[StepId; 2]>,
    /// The keys that stay locked until the pending settlement is over.
    settling: Vec<(TableId, Bytes)>,
}

enum Hold {
    /// With its cut.
    Seal(Fence, Facts),
    Take(Reservation),
}

pub struct Reservation {
    ticket: u64,
    shards: Vec<Shard>,
}

pub enum Debt {
    /// Seals the key if there is a note, and otherwise opens it again. It is urgent if anything was decided on the
    /// strength of the cut, which must then be on a majority before anyone is told.
    Announce {
        fence: Fence,
        cut: Facts,
        note: Option<Bytes>,
        urgent: bool,
    },
    Settle {
        reservation: Reservation,
        commit: bool,
    },
}

/// The keys that workflows are sealing.
pub type Locks = HashMap<(TableId, Bytes), Lock>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lock {
    Held,
    /// Its owner is about to hold the key, or to let go of it.
    Changing,
}

impl Ledger {
    /// `None` if the intent cannot follow what came before, which only a damaged journal can ask for.
    pub fn begin(&mut self, locks: &mut Locks, step: StepId, intent: Intent) -> Option<()> {
        match &intent {
            _ if self.pending.is_some() => return None,
            Intent::Seal(fence) if !(1..u64::MAX / 2).contains(&fence.round) => return None,
            Intent::Seal(fence) => _ = locks.insert(fence.place(), Lock::Changing),
            Intent::Take { ticket, .. } | Intent::Fold { ticket, .. } => self.tickets.push(*ticket),
            Intent::Call { .. } => self.calls.push(step),
            Intent::Settle(verdicts) => {
                verdicts.iter().try_for_each(|(taken_at, verdict)| self.settle(locks, *taken_at, verdict))?
            }
            Intent::Merge { .. } | Intent::Deliver { .. } => {}
        }
        self.pending = Some((step, intent));
        Some(())
    }

    /// `None` if no call is pending.
    pub fn retime(&mut self, moment: Moment) -> Option<()> {
        let Some((_, Intent::Call { since, .. })) = &mut self.pending else { return None };
        *since = moment;
        Some(())
    }

    fn settle(&mut self, locks: &mut Locks, taken_at: StepId, verdict: &Verdict) -> Option<()> {
        let at = self.holds.iter().position(|hold| hold.0 == taken_at)?;
        let note = match verdict {
            Verdict::Commit { note } => Some(note),
            Verdict::Release => None,
        };
        self.owed.push(match self.holds.remove(at).1 {
            Hold::Seal(fence, cut) => {
                locks.insert(fence.place(), Lock::Changing);
                self.settling.push(fence.place());
                Debt::Announce { fence, cut, note: note.cloned(), urgent: true }
            }
            Hold::Take(reservation) => Debt::Settle { reservation, commit: note.is_some() },
        });
        Some(())
    }

    pub fn end(&mut self, env: &Env, locks: &mut Locks, outcome: &Outcome) {
        let Some((step, intent)) = self.pending.take() else { return };
        match (intent, outcome) {
            (Intent::Seal(fence), Outcome::Cut(cut)) => {
                locks.insert(fence.place(), Lock::Held);
                self.holds.push((step, Hold::Seal(fence, cut.clone())));
            }
            (Intent::Seal(fence), _) => {
                locks.remove(&fence.place());
                // Some replica may be frozen, or be frozen later by a slow message.
                if *outcome != Outcome::Sealed {
                    self.owed.push(Debt::Announce { fence, cut: Facts::default(), note: None, urgent: false });
                }
            }
            (Intent::Take { ticket, table, amounts }, _) => {
                let mut shards: Vec<_> = amounts.iter().map(|(key, _)| env.shard_of(table, key)).collect();
                shards.sort_unstable();
                shards.dedup();
                let reservation = Reservation { ticket, shards };
                if *outcome == Outcome::Done {
                    self.holds.push((step, Hold::Take(reservation)));
                } else {
                    mark("failed take undone");
                    self.owed.push(Debt::Settle { reservation, commit: false });
                }
            }
            (Intent::Settle(_), _) => {
                self.settling.drain(..).for_each(|place| _ = locks.remove(&place));
                // A settlement ends only once these are acknowledged, so a replay need not send them again.
                self.owed.retain(|debt| debt.due() != Due::BeforeNextStep);
            }
            _ => {}
        }
    }

    /// The steps at which it took the holds that it still has.
    pub fn holds(&self) -> impl Iterator<Item = StepId> {
        self.holds.iter().map(|hold| hold.0)
    }

    /// The keys that it holds frozen.
    pub fn frozen(&self) -> impl Iterator<Item = &Fence> {
        self.holds.iter().filter_map(|hold| if let Hold::Seal(fence, _) = &hold.1 { Some(fence) } else { None })
    }
}

impl Fence {
    pub fn place(&self) -> (TableId, Bytes) {
        (self.table, self.key.clone())
    }
}

impl Debt {
    pub fn due(&self) -> Due {
        match self {
            Debt::Announce { urgent: true, .. } => Due::BeforeNextStep,
            // Units that are held are not counted as free. That is right for a commit, and for a release it is not.
            Debt::Settle { commit: false, .. } => Due::BeforeAnswer,
            _ => Due::BeforeEnd,
        }
    }

    pub fn into_work(self, env: &Env, sender: Shard) -> Work {
        match self {
            Debt::Announce { fence: Fence { table, key, round }, cut, note, .. } => {
                let phase = if note.is_some() { Phase::SEALED } else { Phase::reopened(round) };
                Work::announce(env, table, key, phase, cut, note.unwrap_or_default())
            }
            Debt::Settle { reservation: Reservation { ticket, shards }, commit } => {
                let ticket = Ticket { sender, number: ticket };
                Work::ask(shards.into_iter().map(|shard| (shard, Ask::Settle { ticket, commit })))
            }
        }
    }
}
