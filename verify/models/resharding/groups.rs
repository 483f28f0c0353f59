//! The groups' half of a recut: two keys' groups merge or split under workflows that take, call and fold.
//!
//! Each Raft group is one reliable variable. The workflows' own group is recut too, at any moment. A request or a
//! watermark, once sent, may reach whichever group has its keys at any later time, any number of times, as it may when a
//! deposed leader wakes. Either two workflows take a unit of both keys, one after the other, and pay; or one folds.

use crate::search::{Goal, Model, Step, FAULT, MAP};
use Mistake::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mistake {
    WritesAfterClose,
    /// `Prepared` does not name the index of `Close`, so a restart may fall short of it.
    RestartForgetsClose,
    /// A take that finds a record for any of its keys is taken for a repeat.
    TakeHasOneRecord,
    /// So is a settlement.
    SettlementHasOneRecord,
    /// An operation is named by its workflow's present group.
    NameHasTheGroup,
    /// An heir gives out a number that its source has.
    NumbersBeginAgain,
    /// So does an idempotency key depend on the group.
    CallKeyHasTheGroup,
    /// An heir of the workflows' group gives a watermark for partitions that went to its sibling.
    WatermarkCoversSiblings,
    MergeKeepsLowerWatermark,
    /// A merge raises the lower watermark, and does not store the holds that this passes.
    MergeDropsHolds,
    /// It stores a fold's outcome only if the higher watermark, which was made for the other group, asked for that.
    MergeDropsFolds,
    /// Suspended folds are counted by the group that they were sent to, and so count for nothing at its heir.
    FoldsAreCountedByGroup,
}

pub const MISTAKES: &[Mistake] = &[
    WritesAfterClose,
    RestartForgetsClose,
    TakeHasOneRecord,
    SettlementHasOneRecord,
    NameHasTheGroup,
    NumbersBeginAgain,
    CallKeyHasTheGroup,
    WatermarkCoversSiblings,
    MergeKeepsLowerWatermark,
    MergeDropsHolds,
    MergeDropsFolds,
    FoldsAreCountedByGroup,
];

/// Sets of keys are masks.
const BOTH: u8 = 0b11;
const FOLDED_KEY: usize = 1;
const NAMES: usize = 2;

fn keys_in(mask: u8) -> impl Iterator<Item = usize> {
    (0..2).filter(move |key| mask & 1 << key != 0)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Record {
    Held,
    Settled,
    Folded,
}

/// All that a group has for one key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Key {
    held: u8,
    /// The units that commits have taken, or the folds that have been applied.
    used: u8,
    /// By the name of the operation: its deduplication record, and whether its hold or outcome is in the store.
    records: [Option<Record>; NAMES],
    is_stored: [bool; NAMES],
    /// The group's watermark, which has passed the names below it.
    watermark: u8,
}

impl Key {
    fn raise_watermark(&mut self, watermark: u8, keeps_holds: bool, keeps_folds: bool) {
        self.watermark = self.watermark.max(watermark);
        for name in 0..usize::from(watermark) {
            self.is_stored[name] |= match self.records[name].take() {
                Some(Record::Held) => keeps_holds,
                Some(Record::Folded) => keeps_folds,
                _ => false,
            };
        }
    }

    fn has_hold(&self, name: usize) -> bool {
        self.records[name] == Some(Record::Held) || self.is_stored[name]
    }
}

/// Where a workflow's journal stands. The masks have the keys that have answered, which only its leader's memory knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Workflow {
    Taking(u8),
    Calling,
    Committing(u8),
    /// The take has given up, and is released everywhere.
    Releasing(u8),
    Folding {
        is_suspended: bool,
    },
    Ended,
}
use Workflow::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    folds: bool,
    keys: [Key; 2],
    /// Whether each key has a group of its own.
    is_split: bool,
    is_recut: bool,
    /// What each key had when its group committed `Close`.
    at_close: [Option<Key>; 2],
    /// What a replica's last checkpoint has.
    checkpoint: [Key; 2],
    workflow: Workflow,
    is_second_workflow: bool,
    has_moved: bool,
    name: u8,
    /// By name: whether a take or a fold has been sent, and the decision that has.
    was_sent: [bool; NAMES],
    decisions: [Option<bool>; NAMES],
    /// The highest watermark that has been sent.
    watermark: u8,
    commits: u8,
    /// The idempotency keys under which this workflow has called, as a mask.
    call_keys: u8,
}

pub struct Recut(pub Option<Mistake>);

impl Recut {
    fn has(&self, mistake: Mistake) -> bool {
        self.0 == Some(mistake)
    }

    /// The keys of each group that can commit.
    fn open_groups<'a>(&'a self, s: &'a State) -> impl Iterator<Item = u8> + 'a {
        let is_open = |group: &u8| keys_in(*group).all(|key| s.at_close[key].is_none()) || self.has(WritesAfterClose);
        s.groups().iter().copied().filter(is_open)
    }

    fn take(&self, s: &State, name: usize, keys: u8) -> Option<State> {
        let mut n = *s;
        let is_repeat = self.has(TakeHasOneRecord) && keys_in(keys).any(|key| s.keys[key].has_hold(name));
        for key in keys_in(keys) {
            let key = &mut n.keys[key];
            if usize::from(key.watermark) > name || key.records[name] == Some(Record::Settled) {
                return None;
            }
            if key.records[name].is_none() && !is_repeat {
                (key.records[name], key.held) = (Some(Record::Held), key.held + 1);
            }
        }
        Some(n)
    }

    fn settle(&self, s: &State, name: usize, keys: u8, commit: bool) -> State {
        let mut n = *s;
        let is_settled = |key: usize| s.keys[key].records[name] == Some(Record::Settled);
        for key in keys_in(keys).filter(|_| !(self.has(SettlementHasOneRecord) && keys_in(keys).any(is_settled))) {
            let key = &mut n.keys[key];
            let had_hold = match usize::from(key.watermark) > name {
                true => std::mem::take(&mut key.is_stored[name]),
                false => key.records[name].replace(Record::Settled) == Some(Record::Held),
            };
            key.held -= u8::from(had_hold);
            key.used += u8::from(had_hold && commit);
        }
        n
    }

    fn takes(&self, s: &State, out: &mut Vec<Step<State>>) {
        let mut step = |name, next| out.push(Step { name, needs: 0, next });
        let requests = self.open_groups(s).flat_map(|group| (1..=BOTH).filter(move |keys| keys & !group == 0));
        for (keys, name) in requests.flat_map(|keys| (0..NAMES).map(move |name| (keys, name))) {
            let is_current = name == usize::from(s.name);
            if let Some(n) = self.take(s, name, keys).filter(|_| s.was_sent[name]) {
                step("take, and lose the reply", n);
                if let (Taking(done), true) = (s.workflow, is_current) {
                    step(
                        "take",
                        State { workflow: if done | keys == BOTH { Calling } else { Taking(done | keys) }, ..n },
                    );
                }
            }
            if let Some(commit) = s.decisions[name] {
                let n = self.settle(s, name, keys, commit);
                step("settle, and lose the reply", n);
                let workflow = match s.workflow {
                    _ if !is_current => continue,
                    Committing(done) | Releasing(done) if done | keys == BOTH => Ended,
                    Committing(done) => Committing(done | keys),
                    Releasing(done) => Releasing(done | keys),
                    _ => continue,
                };
                step("settle", State { workflow, ..n });
            }
        }
        let decided = |workflow, commit| {
            let mut n = State { workflow, commits: s.commits + u8::from(commit), ..*s };
            n.decisions[usize::from(s.name)] = Some(commit);
            n
        };
        match s.workflow {
            Taking(_) => out.push(Step { name: "give up", needs: FAULT, next: decided(Releasing(0), false) }),
            Calling => {
                let call_keys = s.call_keys | 1 << u8::from(s.has_moved && self.has(CallKeyHasTheGroup));
                step("call, and lose the reply", State { call_keys, ..*s });
                step("call", State { call_keys, ..decided(Committing(0), true) });
            }
            Ended if !s.is_second_workflow && s.name == 0 => {
                let name = u8::from(!(s.has_moved && self.has(NumbersBeginAgain)));
                step("begin another", State { is_second_workflow: true, call_keys: 0, ..s.taking(name) });
            }
            _ => {}
        }
    }

    fn fold(&self, s: &State, out: &mut Vec<Step<State>>) {
        let mut step = |name, next| out.push(Step { name, needs: 0, next });
        if s.workflow == (Folding { is_suspended: false }) {
            step("suspend", State { workflow: Folding { is_suspended: true }, ..*s });
        }
        if !self.open_groups(s).any(|group| group & 1 << FOLDED_KEY != 0) {
            return;
        }
        // No watermark turns away the copies that a suspended workflow sends, so their outcome is stored for good.
        let (mut n, is_suspended) = (*s, s.workflow == Folding { is_suspended: true });
        let key = &mut n.keys[FOLDED_KEY];
        if key.watermark > 0 && !is_suspended {
            return;
        }
        if key.records[0].is_none() && !key.is_stored[0] {
            (key.records[0], key.used) = (Some(Record::Folded), key.used + 1);
        }
        key.is_stored[0] |= is_suspended;
        step("fold, and lose the reply", n);
        step("fold", State { workflow: Ended, commits: 1, ..n });
    }

    fn watermarks(&self, s: &State, out: &mut Vec<Step<State>>) {
        let has_outcome = matches!(s.workflow, Calling | Committing(_) | Ended | Folding { is_suspended: true });
        let is_passed = has_outcome || s.has_moved && self.has(WatermarkCoversSiblings);
        let watermark = s.watermark.max(s.name + u8::from(is_passed));
        out.push(Step { name: "send a watermark", needs: 0, next: State { watermark, ..*s } });
        for (group, watermark) in self.open_groups(s).flat_map(|group| (1..=s.watermark).map(move |it| (group, it))) {
            let keeps_folds = group & 1 << FOLDED_KEY != 0 && !(s.is_recut && self.has(FoldsAreCountedByGroup));
            let mut n = *s;
            keys_in(group).for_each(|key| n.keys[key].raise_watermark(watermark, true, keeps_folds));
            out.push(Step { name: "take in a watermark", needs: 0, next: n });
        }
    }

    fn recut(&self, s: &State, out: &mut Vec<Step<State>>) {
        let mut step = |name, needs, next| out.push(Step { name, needs, next });
        if !s.has_moved {
            let n = match s.workflow {
                Taking(_) if self.has(NameHasTheGroup) => s.taking(1),
                Taking(_) => s.taking(s.name),
                Committing(_) => State { workflow: Committing(0), ..*s },
                Releasing(_) => State { workflow: Releasing(0), ..*s },
                _ => *s,
            };
            step("recut the workflows' group", MAP, State { has_moved: true, ..n });
        }
        if s.is_recut {
            return;
        }
        if self.has(RestartForgetsClose) {
            step("checkpoint", 0, State { checkpoint: s.keys, ..*s });
        }
        for &group in s.groups() {
            let mut n = *s;
            keys_in(group).for_each(|key| _ = n.at_close[key].get_or_insert(s.keys[key]));
            step("close", 0, n);
        }
        step("abort", MAP, State { at_close: [None; 2], ..*s });
        if let [Some(first), Some(second)] = s.at_close {
            step("switch", MAP, self.heirs(s, [first, second]));
            if self.has(RestartForgetsClose) {
                step("restart and switch", MAP | FAULT, self.heirs(s, s.checkpoint));
            }
        }
    }

    fn heirs(&self, s: &State, mut keys: [Key; 2]) -> State {
        let [first, second] = keys.map(|key| key.watermark);
        for key in &mut keys {
            match self.has(MergeKeepsLowerWatermark) {
                true => key.watermark = first.min(second),
                false => key.raise_watermark(first.max(second), !self.has(MergeDropsHolds), !self.has(MergeDropsFolds)),
            }
        }
        State { keys, is_split: !s.is_split, is_recut: true, at_close: [None; 2], checkpoint: Default::default(), ..*s }
    }
}

impl State {
    fn groups(&self) -> &'static [u8] {
        if self.is_split {
            &[0b01, 0b10]
        } else {
            &[BOTH]
        }
    }

    fn taking(mut self, name: u8) -> State {
        self.was_sent[usize::from(name)] = true;
        State { workflow: Taking(0), name, ..self }
    }
}

impl Model for Recut {
    type State = State;

    fn initial(&self) -> Vec<State> {
        let start = |(folds, is_split)| State {
            folds,
            keys: Default::default(),
            is_split,
            is_recut: false,
            at_close: [None; 2],
            checkpoint: Default::default(),
            workflow: if folds { Folding { is_suspended: false } } else { Taking(0) },
            is_second_workflow: false,
            has_moved: false,
            name: 0,
            was_sent: [true, false],
            decisions: [None; NAMES],
            watermark: 0,
            commits: 0,
            call_keys: 0,
        };
        [(false, false), (false, true), (true, false), (true, true)].map(start).into()
    }

    fn steps(&self, state: &State, out: &mut Vec<Step<State>>) {
        if state.folds {
            self.fold(state, out)
        } else {
            self.takes(state, out)
        }
        self.watermarks(state, out);
        self.recut(state, out);
    }

    fn broken_invariant(&self, s: &State) -> Option<&'static str> {
        let any_key = |is_wrong: &dyn Fn(&Key) -> bool| s.keys.iter().any(is_wrong);
        if s.folds {
            let used = s.keys[FOLDED_KEY].used;
            (used > 1 || used < s.commits).then_some("a fold is applied twice, or is lost")
        } else if s.call_keys.count_ones() > 1 {
            Some("one call has two idempotency keys")
        } else if s.workflow == Calling && any_key(&|key| key.held == 0) {
            Some("a workflow pays for units that it does not hold")
        } else if any_key(&|key| key.held > 1) {
            Some("a take holds twice")
        } else if s.workflow == Ended && any_key(&|key| key.held > 0 || key.used != s.commits) {
            Some("units leak, or a commit is not counted once")
        } else {
            None
        }
    }

    fn goals(&self) -> Vec<Goal<State>> {
        let is_met = Box::new(|s: &State| s.workflow == Ended);
        vec![Goal { name: "the workflow ends, and need not give up", without: 0, applies: |_| true, is_met }]
    }
}
