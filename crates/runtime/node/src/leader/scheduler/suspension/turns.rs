//! Which suspended workflow is looked at next. Each reason for a look has its turn, so none waits for another's backlog.
//!
//! Looks are paced, because they may achieve nothing for ever. Those at deadlines are not: each wait has only a few.

use crate::leader::Context;
use crate::leader::calendar::Kind;
use crate::leader::scheduler::Scheduler;
use crate::leader::scheduler::suspension::paging::memory_for_looks;
use crate::leader::suspended::{MAX_REPORTED, StoredJournal, WORK_OF_A_LOOK, WORK_OF_A_REMINDER, ends_at_a_call};
use crate::{MILLISECOND, Micros, Time, WorkflowId, metered};

/// Looks are made in bursts that take this long to pay for, so that their writes share an entry.
const BURST: Micros = 10 * MILLISECOND;

#[derive(Clone, Copy, PartialEq)]
enum Turn {
    Reminder(Kind),
    /// For a workflow that its key has woken.
    Woken,
    Survey,
}

const AT_A_DEADLINE: Turn = Turn::Reminder(Kind::Deadlines);
const ROUND: [Turn; 4] = [AT_A_DEADLINE, Turn::Reminder(Kind::Retries), Turn::Woken, Turn::Reminder(Kind::Waits)];
/// The survey only brings looks forward, so it has one turn after every three rounds.
const TURNS: usize = 3 * ROUND.len() + 1;

fn turn(number: usize) -> Turn {
    (number % TURNS).checked_sub(1).map_or(Turn::Survey, |number| ROUND[number % ROUND.len()])
}

fn turn_after(last: usize, can_be_taken: impl Fn(Turn) -> bool) -> Option<usize> {
    (last + 1..=last + TURNS).find(|&number| can_be_taken(turn(number)))
}

impl Scheduler {
    fn is_due(&self, turn: Turn) -> bool {
        match turn {
            Turn::Reminder(kind) => self.shared.suspended.has_due(kind),
            Turn::Woken => !self.watches.woken.is_empty(),
            Turn::Survey => self.survey.is_due(),
        }
    }

    pub(in crate::leader::scheduler) fn has_looks_due(&self) -> bool {
        ROUND.into_iter().chain([Turn::Survey]).any(|turn| self.is_due(turn))
    }

    pub(in crate::leader::scheduler) fn next_turn_at(&self) -> Time {
        if self.is_due(AT_A_DEADLINE) { Time::MIN } else { self.paging.paid_at }
    }

    /// The number of the next turn that can be taken now.
    fn next_turn(&self, now: Time) -> Option<usize> {
        let can_be_taken = |turn| self.is_due(turn) && (turn == AT_A_DEADLINE || self.paging.paid_at <= now + BURST);
        turn_after(self.paging.turn, can_be_taken)
    }

    /// The first look needs no time to be left in the iteration, since the run queue may take all of every one.
    pub(in crate::leader::scheduler) fn look(&mut self, cx: &mut Context) {
        let mut is_first = true;
        while self.has_looks_due()
            && let Some(number) = self.next_turn(cx.env.now)
        {
            let is_out_of_memory = self.paging.total.looked_at >= memory_for_looks(cx.env).max(self.looks.spared() + 1);
            self.paging.is_held_up =
                is_out_of_memory || self.shared.responses.are_too_many(cx.env) || !cx.proposer.has_room();
            if self.paging.is_held_up || !is_first && !cx.run_queue.has_time(cx.env) {
                return;
            }
            (is_first, self.paging.turn) = (false, number % TURNS);
            self.take_turn(cx, turn(number));
        }
    }

    fn take_turn(&mut self, cx: &mut Context, turn: Turn) {
        let due = self.next_due(cx, turn);
        let due = due.filter(|(id, _)| !self.running.contains_key(id) && !self.shared.responses.has_one_for(*id));
        match (due, turn) {
            (Some((id, journal)), AT_A_DEADLINE) => {
                self.page_in(cx, id, &journal, None, |_, _, _| {});
                cx.run_queue.charge(cx.env, WORK_OF_A_LOOK);
            }
            (None, AT_A_DEADLINE) => cx.run_queue.charge(cx.env, WORK_OF_A_REMINDER),
            (Some((id, journal)), _) => self.look_at(cx, id, &journal, None),
            (None, _) => self.paging.charge(cx.env, WORK_OF_A_REMINDER),
        }
    }

    fn next_due(&mut self, cx: &mut Context, turn: Turn) -> Option<(WorkflowId, StoredJournal)> {
        match turn {
            Turn::Reminder(kind) => self.shared.suspended.next_due(cx, kind, self.looks.are_being_dropped(cx.env.now)),
            Turn::Woken => {
                let id = self.watches.woken.pop_front()?;
                Some((id, self.shared.suspended.journal(cx, id)?))
            }
            Turn::Survey => {
                let (id, journal) = self.survey.next(cx, &self.shared.suspended)?;
                if ends_at_a_call(&journal.bytes) {
                    self.examine(cx, id, &journal);
                    return None;
                }
                (!self.watches.has(id)).then_some((id, journal))
            }
        }
    }

    /// Finds out whether a suspended workflow's call is stuck. A look would cut short the pause before its retry.
    fn examine(&mut self, cx: &mut Context, id: WorkflowId, journal: &StoredJournal) {
        if self.shared.suspended.troubled.len() < MAX_REPORTED {
            let (replayed, work) = metered(|| self.replay(cx, id, &journal.bytes, Some(journal.notes)));
            cx.run_queue.charge(cx.env, work);
            self.paging.charge(cx.env, work);
            if let Some(replayed) = replayed {
                let summary = replayed.summary(cx, &self.shared, cx.env.now);
                self.shared.suspended.note(summary);
            }
        }
    }
}

#[test]
fn the_survey_has_its_turns_although_reminders_are_always_due() {
    let taken = std::iter::successors(Some(1), |&last| turn_after(last, |_| true));
    assert_eq!(taken.take(130).filter(|&number| turn(number) == Turn::Survey).count(), 10);
}
