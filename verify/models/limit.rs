//! Exhaustive model of the check for room that comes before a merge under a `limit`.
//!
//!     rustc -O --edition 2021 limit.rs
//!     ./limit         # every case; exits 1 on an unexpected result
//!
//! A check estimates a key's size, and lets its merge be sent if that leaves room. So a full key takes no new fact,
//! whatever its limit, if **no estimate is less than the number of facts that were known when the check began**. A fact is
//! known once a majority has it durably, which every acknowledgement and every read implies.
//!
//! The cases `safe` are the rule of `caller/quorum/checking.rs`. Every other case is a mistake that must be found.
//!
//! * Any fact can reach any replica at any time, or never. That covers racing merges, repairs and stale replicas.
//! * A replica syncs at any time. A restart takes away what it has not synced.
//! * A replica may lose its disk, any number of times. It answers again once it has what all of its peers have synced,
//!   under a new incarnation. The caller need not notice until that replica next answers it.
//! * The caller collects counts, or whole values, from one replica at a time, with anything happening in between.
//! * A check changes nothing, and uses only the reads that ended before it began. So each history ends with its one check.
//!
//! Not modelled: seals, forced recovery, and what is done when the estimate leaves no room. Reservations are in `raised_limit.rs`.

mod raised_limit;

use std::collections::HashSet;

/// A set of facts, or of replicas, one bit each.
type Set = u8;

#[derive(Clone, Copy, PartialEq, Debug)]
enum Mistake {
    None,
    GreatestCount,
    MinorityIsEnough,
    ReadShowsUnsynced,
    OverlapFromAfterTheCounts,
    OverlapOfOtherReplicas,
    EmptyDiskAnswers,
}

#[derive(Clone, Copy)]
struct Case {
    replicas: usize,
    facts: usize,
    /// Without this, every fact is synced as it arrives, which keeps the larger cases small.
    has_restarts: bool,
    mistake: Mistake,
}

/// The replies so far: who has answered, the sum of their counts, and the union of their facts.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Replies {
    from: Set,
    sum: u8,
    union: Set,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Overlap {
    replicas: Set,
    repeats: u8,
    /// Those of its replicas that have lost their disks since. An answer from one of them shows that.
    ended: Set,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Check {
    known: u8,
    overlap: Overlap,
    from: Set,
    sum: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    held: [Set; 5],
    synced: [Set; 5],
    known: Set,
    read: Replies,
    /// The replicas that have lost their disks since they answered the read.
    read_ended: Set,
    overlap: Overlap,
    check: Option<Check>,
}

fn size(set: Set) -> u8 {
    set.count_ones() as u8
}

impl Case {
    fn is_majority(self, replicas: Set) -> bool {
        usize::from(size(replicas)) > self.replicas / 2
    }

    fn sync(self, mut state: State, replica: usize) -> State {
        state.synced[replica] = state.held[replica];
        for fact in (0..self.facts).map(|fact| 1 << fact) {
            let holders =
                (0..self.replicas).filter(|&it| state.synced[it] & fact != 0).fold(0, |set, it| set | 1 << it);
            state.known |= if self.is_majority(holders) { fact } else { 0 };
        }
        state
    }

    fn lose_disk(self, mut state: State, replica: usize) -> State {
        let peers = (0..self.replicas).filter(|&peer| peer != replica && self.mistake != Mistake::EmptyDiskAnswers);
        state.held[replica] = peers.fold(0, |facts, peer| facts | state.synced[peer]);
        state.read_ended |= state.read.from & 1 << replica;
        for overlap in [Some(&mut state.overlap), state.check.as_mut().map(|it| &mut it.overlap)].into_iter().flatten()
        {
            overlap.ended |= overlap.replicas & 1 << replica;
        }
        self.sync(state, replica)
    }

    /// By symmetry, only the first majority of the replicas is ever read.
    fn answer_read(self, mut state: State, replica: usize) -> Option<State> {
        let may_show = state.held[replica] == state.synced[replica] || self.mistake == Mistake::ReadShowsUnsynced;
        if replica > self.replicas / 2 || state.read.from & 1 << replica != 0 || !may_show {
            return None;
        }
        let (Replies { from, sum, union }, facts) = (state.read, state.held[replica]);
        state.read = Replies { from: from | 1 << replica, sum: sum + size(facts), union: union | facts };
        if self.is_majority(state.read.from) {
            let (read, ended) = (std::mem::take(&mut state.read), std::mem::take(&mut state.read_ended));
            state.overlap = Overlap { replicas: read.from, repeats: read.sum - size(read.union), ended };
        }
        Some(state)
    }

    /// Gives `Err` if this count ends the check with an estimate that is too low.
    fn answer_check(self, mut state: State, replica: usize) -> Result<Option<State>, ()> {
        let Some(mut check) = state.check.filter(|it| it.from & 1 << replica == 0) else { return Ok(None) };
        let count = size(state.held[replica]);
        check.sum = if self.mistake == Mistake::GreatestCount { check.sum.max(count) } else { check.sum + count };
        check.from |= 1 << replica;
        if check.overlap.ended & 1 << replica != 0 {
            check.overlap = Overlap::default();
        }
        state.check = Some(check);
        if self.is_majority(check.from) || self.mistake == Mistake::MinorityIsEnough {
            let overlap = match self.mistake {
                Mistake::OverlapFromAfterTheCounts => state.overlap,
                Mistake::GreatestCount => Overlap::default(),
                _ => check.overlap,
            };
            let holds = overlap.replicas & !check.from == 0 || self.mistake == Mistake::OverlapOfOtherReplicas;
            if check.sum.saturating_sub(if holds { overlap.repeats } else { 0 }) < check.known {
                return Err(());
            }
            return Ok(None);
        }
        Ok(Some(state))
    }

    fn successors(self, state: State) -> Result<Vec<State>, ()> {
        let check = Check { known: size(state.known), overlap: state.overlap, from: 0, sum: 0 };
        let goes_on_reading = self.mistake == Mistake::OverlapFromAfterTheCounts;
        let begun =
            if goes_on_reading { state } else { State { held: state.held, synced: state.synced, ..State::default() } };
        let mut next = Vec::from_iter(state.check.is_none().then_some(State { check: Some(check), ..begun }));
        for replica in 0..self.replicas {
            for fact in 0..self.facts {
                let mut stored = state;
                stored.held[replica] |= 1 << fact;
                next.push(if self.has_restarts { stored } else { self.sync(stored, replica) });
            }
            let mut restarted = state;
            restarted.held[replica] = state.synced[replica];
            next.extend([restarted, self.sync(state, replica), self.lose_disk(state, replica)]);
            next.extend(self.answer_read(state, replica).filter(|_| state.check.is_none() || goes_on_reading));
            next.extend(self.answer_check(state, replica)?);
        }
        Ok(next)
    }

    /// Gives the number of states, or `None` if some estimate is too low.
    fn explore(self) -> Option<usize> {
        let (mut seen, mut stack) = (HashSet::from([State::default()]), vec![State::default()]);
        while let Some(state) = stack.pop() {
            stack.extend(self.successors(state).ok()?.into_iter().filter(|&next| seen.insert(next)));
        }
        Some(seen.len())
    }
}

fn main() {
    let small = Case { replicas: 3, facts: 2, has_restarts: true, mistake: Mistake::None };
    let safe =
        [small, Case { facts: 3, has_restarts: false, ..small }, Case { replicas: 5, has_restarts: false, ..small }];
    let mistakes = [
        Mistake::GreatestCount,
        Mistake::MinorityIsEnough,
        Mistake::ReadShowsUnsynced,
        Mistake::OverlapFromAfterTheCounts,
        Mistake::OverlapOfOtherReplicas,
        Mistake::EmptyDiskAnswers,
    ];
    let mut is_as_expected = raised_limit::is_as_expected();
    for case in safe.into_iter().chain(mistakes.map(|mistake| Case { mistake, ..small })) {
        let states = case.explore();
        let name = if case.mistake == Mistake::None { "safe".to_owned() } else { format!("{:?}", case.mistake) };
        let verdict = states.map_or("an estimate is too low".to_owned(), |states| format!("holds in {states} states"));
        println!("{name}, {} replicas, {} facts: {verdict}", case.replicas, case.facts);
        is_as_expected &= states.is_some() == (case.mistake == Mistake::None);
    }
    std::process::exit(i32::from(!is_as_expected));
}
