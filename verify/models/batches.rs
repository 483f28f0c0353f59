//! An exhaustive model of one merge under a limit that is sent as a row, and is then handed over to a quorum.
//!
//! **A merge that is told `full` is stored nowhere, and never will be.** The key has room for one fact, or for two at a
//! replica whose limit an edit has raised. Other facts arrive at any time. Any copy of the merge may arrive however late, and
//! more than once, and any reply may be lost. One replica may come back without its volume, which may be mounted again, and
//! the shard may be recut so that its replicas change their indexes.
//!
//! Each planted mistake must be found. Not modelled: the check for room, which `limit.rs` has; seals, eras and clocks.
//!
//! ```sh
//! rustc -O --edition 2021 verify/models/batches.rs -o /tmp/batches && /tmp/batches
//! ```

use std::collections::HashSet;

#[derive(Clone, Copy, PartialEq, Debug)]
enum Mistake {
    /// The batch is sent again whole, with the rows that have left it.
    BatchIsResentWhole,
    /// The quorum takes the incarnations at the hand-over for those of the first send.
    IncarnationsAreForgotten,
    /// A row outlives its layout, and its mask is read in the order of the heir.
    RowOutlivesItsLayout,
    /// A row has no limit, so a replica judges it by its own.
    RowHasNoLimit,
    /// The quorum does not know where the row went.
    RecipientsAreForgotten,
    /// The quorum begins with a check for room.
    QuorumChecksAgain,
}

use Mistake::*;

const MISTAKES: [Mistake; 6] =
    [BatchIsResentWhole, IncarnationsAreForgotten, RowOutlivesItsLayout, RowHasNoLimit, RecipientsAreForgotten, QuorumChecksAgain];
const ALL: u8 = 0b111;
const MAJORITIES: [u8; 4] = [0b011, 0b101, 0b110, ALL];

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Unsent,
    Row,
    Quorum,
    Check,
    ToldFull,
    ToldDone,
}

/// Each `u8` is a set of replicas, with one bit for each index.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    /// The replicas that have another fact, that have the merge's, and that serve the raised limit.
    other: u8,
    stored: u8,
    raised: u8,
    /// The replica that is in a new incarnation, and whether its old volume has the merge's fact.
    renewed: u8,
    is_on_old_volume: bool,
    /// Where a copy may arrive that has its sender's limit, and where one that has none.
    copies: u8,
    copies_without_limit: u8,
    /// Whether the shard has been recut, and whether the gateway has the new layout.
    is_recut: bool,
    has_new_layout: bool,
    /// The new incarnation, once the gateway has heard of it.
    heard: u8,
    stage: Stage,
    /// What the row's `Sent` has, and then its quorum.
    asked: u8,
    heard_at_first: u8,
    /// What the replies have said. Only a quorum learns from their headers.
    learnt: u8,
    votes: u8,
    full: u8,
}

fn is_majority(replicas: u8) -> bool {
    replicas.count_ones() > 1
}

fn rotated(replicas: u8) -> u8 {
    (replicas << 2 | replicas >> 1) & ALL
}

impl State {
    fn can_reach_shard(&self) -> bool {
        self.is_recut == self.has_new_layout
    }

    fn send(&mut self, replicas: u8, has_limit: bool) {
        let copies = if self.can_reach_shard() { replicas } else { 0 };
        *(if has_limit { &mut self.copies } else { &mut self.copies_without_limit }) |= copies;
    }

    /// The votes go along. They were all given under the incarnations of the first send.
    fn hand_over(&mut self, mistake: Option<Mistake>) {
        if self.stage != Stage::Row {
            return;
        }
        (self.stage, self.learnt) = (Stage::Quorum, if self.votes == 0 { 0 } else { self.heard_at_first });
        match mistake {
            Some(IncarnationsAreForgotten) => self.heard_at_first = self.heard,
            Some(RecipientsAreForgotten) => self.asked = 0,
            Some(QuorumChecksAgain) => (self.stage, self.votes) = (Stage::Check, 0),
            _ => {}
        }
    }

    fn follow_layout(&mut self, mistake: Option<Mistake>) {
        if mistake != Some(RowOutlivesItsLayout) {
            self.hand_over(mistake);
        }
        (self.has_new_layout, self.heard, self.heard_at_first) = (true, rotated(self.heard), rotated(self.heard_at_first));
        (self.learnt, self.votes, self.full) = (0, 0, 0);
        if self.stage == Stage::Quorum {
            self.asked = ALL;
        }
    }

    /// A replica handles a copy, and says whether it has the fact now.
    fn merge(&mut self, replica: u8, has_limit: bool) -> bool {
        if self.other & replica == 0 || !has_limit && self.raised & replica != 0 {
            self.stored |= replica;
        }
        self.stored & replica != 0
    }

    fn handle_reply(&mut self, mistake: Option<Mistake>, replica: u8, is_stored: bool, header: u8) {
        self.heard |= header;
        if !is_stored || header != self.heard_at_first {
            self.hand_over(mistake);
        }
        if self.stage != Stage::Row {
            let ended = header & !self.learnt;
            (self.learnt, self.votes, self.full) = (self.learnt | header, self.votes & !ended, self.full & !ended);
        }
        *(if is_stored { &mut self.votes } else { &mut self.full }) |= replica;
        let has_ended = (self.learnt ^ self.heard_at_first) & self.asked != 0;
        self.stage = match self.stage {
            Stage::Row | Stage::Quorum if is_majority(self.votes) => Stage::ToldDone,
            Stage::Quorum if is_majority(self.full) && self.asked & !self.full == 0 && !has_ended => Stage::ToldFull,
            Stage::Check if is_majority(self.full) => Stage::ToldFull,
            stage => stage,
        };
    }
}

fn successors(mistake: Option<Mistake>, state: State) -> Vec<State> {
    let mut all = Vec::new();
    let mut step = |is_enabled: bool, change: &dyn Fn(&mut State)| {
        let mut next = state;
        if is_enabled {
            change(&mut next);
            all.push(next);
        }
    };
    let (rows_have_limit, is_asking) =
        (mistake != Some(RowHasNoLimit), matches!(state.stage, Stage::Row | Stage::Quorum | Stage::Check));
    for present in MAJORITIES {
        step(state.stage == Stage::Unsent, &|it| {
            (it.stage, it.asked, it.heard_at_first) = (Stage::Row, present, it.heard);
            it.send(present, rows_have_limit);
        });
        step(state.stage == Stage::Quorum, &|it| {
            it.asked |= present;
            it.send(it.asked, true);
        });
    }
    step(true, &|it| it.hand_over(mistake));
    step(true, &|it| it.heard = if it.can_reach_shard() { it.renewed } else { it.heard });
    step(mistake == Some(BatchIsResentWhole) && state.stage != Stage::Unsent, &|it| it.send(ALL, true));
    // A retired shard answers nothing, so the copies on their way to it are lost.
    step(!state.is_recut, &|it| {
        [it.other, it.stored, it.raised, it.renewed] = [it.other, it.stored, it.raised, it.renewed].map(rotated);
        (it.is_recut, it.copies, it.copies_without_limit) = (true, 0, 0);
    });
    step(state.is_recut && !state.has_new_layout, &|it| it.follow_layout(mistake));
    for replica in [0b001, 0b010, 0b100] {
        step(true, &|it| it.other |= replica);
        step(true, &|it| it.raised |= replica);
        step(state.stored != 0, &|it| it.stored |= replica);
        // It catches up from both of its peers before it answers.
        step(state.renewed == 0, &|it| {
            let caught_up = |have: u8| if have & !replica == 0 { 0 } else { have | replica };
            (it.renewed, it.is_on_old_volume) = (replica, it.stored & replica != 0);
            (it.other, it.stored) = (caught_up(it.other), caught_up(it.stored));
        });
        for (copies, has_limit) in [(state.copies, true), (state.copies_without_limit, false)] {
            let has_copy = copies & replica != 0;
            step(has_copy, &|it| _ = it.merge(replica, has_limit));
            // A replica has caught up from its peers before it serves, so their headers name its incarnation too.
            step(has_copy && is_asking, &|it| {
                let is_stored = it.merge(replica, has_limit);
                it.handle_reply(mistake, replica, is_stored, it.renewed);
            });
        }
    }
    all
}

/// Gives the number of states, or `None` if a merge that was told `full` is stored in one.
fn explore(mistake: Option<Mistake>) -> Option<usize> {
    let (mut seen, mut stack) = (HashSet::from([State::default()]), vec![State::default()]);
    while let Some(state) = stack.pop() {
        if state.stage == Stage::ToldFull && (state.stored != 0 || state.is_on_old_volume) {
            return None;
        }
        stack.extend(successors(mistake, state).into_iter().filter(|&next| seen.insert(next)));
    }
    let can_end_at = |stage| seen.iter().any(|state| state.stage == stage);
    assert!(can_end_at(Stage::ToldFull) && can_end_at(Stage::ToldDone), "the model gives both answers");
    Some(seen.len())
}

fn main() {
    let mut is_as_expected = true;
    for mistake in [None].into_iter().chain(MISTAKES.map(Some)) {
        let states = explore(mistake);
        let verdict = states.map_or("a refused fact is stored".to_owned(), |states| format!("holds in {states} states"));
        println!("with the mistake {mistake:?}: {verdict}");
        is_as_expected &= states.is_some() == mistake.is_none();
    }
    assert!(is_as_expected, "the rule must hold, and each mistake must be found");
}
