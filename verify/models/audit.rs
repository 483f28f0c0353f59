//! Exhaustive model of the audit of keys, as in `journal/audit-of-keys.md`.
//!
//!     rustc -O --edition 2021 audit.rs && ./audit      # exits 1 on an unexpected result
//!
//! Scope: one key, 3 replicas, 2 facts, and the key's deciding group. It begins either just after a forced recovery of the
//! replicas, each of which may have any part of what had happened; or as an edit makes the key's state erasable, of which
//! each node hears at its own time. The key may be erased at any time, and a commit whose fence was forgotten may come late.
//! A decision to expire whose fence was forgotten counts as a seal, and may come after a fact has been acknowledged.
//!
//! A quorum is an earlier reply, held for any length of time, and one made now. `seal.rs` has the protocol without recoveries.

use std::collections::HashSet;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    /// A replica sweeps the keys that it has, and keeps no verdict.
    NoVerdicts,
    ServesBeforeAsking,
    NoSweep,
    /// A seal with no note replaces a replica's facts, as a true one does.
    SealReplacesFacts,
    /// An erasure names only the states that its own version erases.
    ErasureKeepsItsStates,
    /// The group answers an audit while an erasure is proposed and not committed.
    AnswerBeforeCommit,
}
use Mistake::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Violation {
    /// A request that began after a seal or an erasure had been confirmed found the key in an earlier phase.
    CameBack,
    LostAnAcknowledgedFact,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    #[default]
    Open,
    Sealed,
    Gone,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Audit {
    /// The replica has not heard that the state is erasable.
    #[default]
    NotOwed,
    Copying { has_asked: bool },
    Sweeping,
    Done,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Replica {
    phase: Phase,
    /// One bit for each fact.
    facts: u8,
    verdict: Phase,
    audit: Audit,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; 3],
    /// What the group has committed of the key.
    marker: Phase,
    group_knows_the_state: bool,
    /// An erasure that is not committed yet, and whether it names the key's state.
    proposed: Option<bool>,
    /// The phase that the group is sending to the replicas.
    sending: Option<Phase>,
    /// The last phase that the group has confirmed to a client.
    told: Phase,
    /// A request's first reply: the replica, the phase there, and the least phase that the request may find.
    held: Option<(usize, Phase, Phase)>,
    /// Whether the fact `NEW` has been acknowledged.
    is_acknowledged: bool,
}

const OLD: u8 = 1;
const NEW: u8 = 2;

struct Model(Option<Mistake>);

impl Model {
    fn join(&self, replica: &mut Replica, phase: Phase, facts: u8) {
        if phase > replica.phase && self.0 == Some(SealReplacesFacts) {
            replica.facts = 0;
        }
        if phase >= replica.phase {
            (replica.phase, replica.facts) = (phase, if phase == Phase::Gone { 0 } else { replica.facts | facts });
        }
    }

    fn obey(&self, replica: &mut Replica) {
        self.join(replica, replica.verdict, 0);
    }

    fn group_steps(&self, s: State, out: &mut Vec<State>) {
        match (s.proposed, s.sending) {
            (Some(true), _) => out.push(State { proposed: None, marker: Phase::Gone, sending: Some(Phase::Gone), ..s }),
            (Some(false), _) => out.push(State { proposed: None, marker: Phase::Gone, told: Phase::Gone, ..s }),
            (None, Some(phase)) => {
                for i in 0..3 {
                    let mut n = s;
                    self.join(&mut n.replicas[i], phase, 0);
                    out.push(n);
                }
                if s.replicas.iter().filter(|it| it.phase >= phase).count() >= 2 {
                    out.push(State { sending: None, marker: phase, told: phase, ..s });
                }
            }
            (None, None) if s.marker != Phase::Gone => {
                out.push(State { proposed: Some(s.group_knows_the_state && self.0 != Some(ErasureKeepsItsStates)), ..s })
            }
            (None, None) => {}
        }
    }

    fn audit_steps(&self, s: State, i: usize, out: &mut Vec<State>) {
        let mut step = |asks: bool, audit: Audit, change: &dyn Fn(&mut Replica)| {
            let mut n = State { group_knows_the_state: s.group_knows_the_state || asks, ..s };
            n.replicas[i].audit = audit;
            change(&mut n.replicas[i]);
            if !asks || s.proposed.is_none() || self.0 == Some(AnswerBeforeCommit) {
                out.push(n);
            }
        };
        // It hears of the edit, or restarts.
        if s.replicas[i].audit != Audit::Done {
            step(false, Audit::Copying { has_asked: false }, &|_| {});
        }
        match s.replicas[i].audit {
            Audit::Copying { .. } => {
                step(true, Audit::Copying { has_asked: true }, &|it| self.join(it, s.marker, 0));
                step(true, Audit::Sweeping, &|it| {
                    if it.phase < s.marker && (it.facts != 0 || self.0 != Some(NoVerdicts)) {
                        it.verdict = s.marker;
                    }
                });
            }
            Audit::Sweeping if self.0 == Some(NoSweep) => step(false, Audit::Done, &|_| {}),
            Audit::Sweeping => step(false, Audit::Done, &|it| self.obey(it)),
            Audit::NotOwed | Audit::Done => {}
        }
    }

    fn anti_entropy(&self, s: State, i: usize, out: &mut Vec<State>) {
        for peer in s.replicas {
            let (mut with_key, mut with_verdict) = (s, s);
            self.join(&mut with_key.replicas[i], peer.phase, peer.facts);
            if with_key != s {
                self.obey(&mut with_key.replicas[i]);
            }
            with_verdict.replicas[i].verdict = peer.verdict.max(s.replicas[i].verdict);
            out.extend([with_key, with_verdict]);
        }
    }

    /// A merge of `NEW` reaches a replica. A read learns no more than its replies say.
    fn serve(&self, mut s: State, i: usize, out: &mut Vec<State>) -> Result<(), Violation> {
        let replica = &mut s.replicas[i];
        match replica.audit {
            Audit::Copying { has_asked: false } if self.0 != Some(ServesBeforeAsking) => return Ok(()),
            Audit::NotOwed => {}
            Audit::Done if replica.facts != 0 => {}
            _ => self.obey(replica),
        }
        self.join(replica, Phase::Open, NEW);
        let phase = replica.phase;
        if let Some((_, first, least)) = s.held.filter(|held| held.0 != i) {
            if first.max(phase) < least {
                return Err(Violation::CameBack);
            }
            s.is_acknowledged |= first.max(phase) == Phase::Open;
        }
        let is_promised = s.replicas.iter().all(|it| it.audit != Audit::NotOwed);
        out.push(State { held: Some((i, phase, if is_promised { s.told } else { Phase::Open })), ..s });
        Ok(())
    }

    /// Gives the number of states.
    fn check(&self, mut pending: Vec<State>) -> Result<usize, Violation> {
        let mut seen = HashSet::new();
        while let Some(s) = pending.pop() {
            if !seen.insert(s) {
                continue;
            }
            let keepers = s.replicas.iter().filter(|it| it.facts & NEW != 0 || it.phase == Phase::Gone);
            if s.is_acknowledged && keepers.count() < 2 {
                return Err(Violation::LostAnAcknowledgedFact);
            }
            self.group_steps(s, &mut pending);
            for i in 0..3 {
                self.audit_steps(s, i, &mut pending);
                self.anti_entropy(s, i, &mut pending);
                self.serve(s, i, &mut pending)?;
            }
        }
        Ok(seen.len())
    }
}

fn after_a_recovery() -> Vec<State> {
    let mut all = Vec::new();
    for (marker, sending) in [(Phase::Open, None), (Phase::Open, Some(Phase::Sealed)), (Phase::Sealed, None), (Phase::Gone, None)] {
        let copy = |kind: usize| {
            let (phase, facts) = [(Phase::Open, 0), (Phase::Open, OLD), (marker, 0)][kind % 3];
            Replica { phase, facts, audit: Audit::Copying { has_asked: false }, ..Replica::default() }
        };
        let state = State { marker, told: marker, sending, group_knows_the_state: true, ..State::default() };
        all.extend((0..27).map(|kinds| State { replicas: [kinds, kinds / 3, kinds / 9].map(copy), ..state }));
    }
    all
}

/// The replicas were audited before the group decided on an expiry, and may be again.
fn after_a_forgotten_expiry() -> Vec<State> {
    let replicas = [OLD | NEW, OLD | NEW, OLD].map(|facts| Replica { facts, audit: Audit::Sweeping, ..Replica::default() });
    let state = State { replicas, marker: Phase::Sealed, is_acknowledged: true, group_knows_the_state: true, ..State::default() };
    [None, Some(Phase::Sealed)].map(|sending| State { sending, ..state }).into()
}

fn before_an_edit() -> Vec<State> {
    [0, OLD].map(|facts| State { replicas: [Replica { facts, ..Replica::default() }; 3], ..State::default() }).into()
}

fn main() {
    let cases: [(fn() -> Vec<State>, _, _); 11] = [
        (after_a_recovery, None, None),
        (before_an_edit, None, None),
        (after_a_forgotten_expiry, None, None),
        (after_a_forgotten_expiry, Some(SealReplacesFacts), Some(Violation::LostAnAcknowledgedFact)),
        (after_a_recovery, Some(NoVerdicts), Some(Violation::CameBack)),
        (before_an_edit, Some(NoVerdicts), Some(Violation::CameBack)),
        (after_a_recovery, Some(ServesBeforeAsking), Some(Violation::CameBack)),
        (after_a_recovery, Some(NoSweep), Some(Violation::CameBack)),
        (after_a_recovery, Some(SealReplacesFacts), Some(Violation::LostAnAcknowledgedFact)),
        (before_an_edit, Some(ErasureKeepsItsStates), Some(Violation::CameBack)),
        (before_an_edit, Some(AnswerBeforeCommit), Some(Violation::CameBack)),
    ];
    let mut are_as_expected = true;
    for (start, mistake, expected) in cases {
        let found = Model(mistake).check(start());
        println!("{mistake:?}: {found:?}");
        are_as_expected &= found.err() == expected;
    }
    std::process::exit(i32::from(!are_as_expected));
}
