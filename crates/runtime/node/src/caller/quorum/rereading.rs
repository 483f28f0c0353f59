//! The read that settles whether a key is full, when the replicas' own counts do not.
//!
//! It comes before a merge of several facts is told `full`. Each fact may have been acknowledged by a different majority, so that most replicas lack one of them and are full. A read
//! repairs that: afterwards a majority has all of those facts, and so no majority is full. The check, reservation or merge is then tried again.
//!
//! It also comes when the counts that answer a check do not show that there is room. If the union of a majority's facts has
//! room, the merge goes on at once. If not, the key is full, which is said once a majority holds that union.

use std::mem::{replace, take};

use super::{Quorum, Reserver, Stage};
use crate::caller::overlaps::Overlaps;
use crate::caller::{Responder, SubRequestStatus};
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::wire::{CorrelationId, FromReplica};
use crate::{Bytes, Facts, Outcome, Reserved};

/// What the exchange goes back to. A read leaves nothing that could land later, so `asked` is put back too.
#[derive(Clone)]
pub struct Interrupted {
    pub(super) stage: Stage,
    pub facts: Facts,
    asked: u8,
}

impl Quorum {
    pub fn handle_reply(
        &mut self,
        env: &mut Env,
        overlaps: &mut Overlaps,
        correlation_id: CorrelationId,
        from: &Responder,
        reply: FromReplica,
    ) -> SubRequestStatus {
        let Some(interrupted) = &self.interrupted else {
            return self.count_reply(env, correlation_id, from, reply);
        };
        // A frozen key must not hold up the others of its merge.
        match (&interrupted.stage, &reply) {
            (Stage::Check { waits_for_thaw: false }, FromReplica::Frozen(_))
                if matches!(self.stage, Stage::ReadRepair) && self.is_current(correlation_id, from) =>
            {
                return self.end_check(self.lacks_room_in(env, &self.facts, &interrupted.facts));
            }
            (Stage::Reserve { reserver: Reserver::Workflow { waits: false }, .. }, FromReplica::Frozen(_)) => {
                return self.end_reservation(Reserved::Deferred { asked: interrupted.asked });
            }
            _ => {}
        }
        let status = self.count_reply(env, correlation_id, from, reply);
        let SubRequestStatus::Done(read) = status else { return status };
        let has_found_room = matches!((&self.stage, &read), (Stage::Read, Outcome::Done));
        if has_found_room {
            self.note_overlap(env, overlaps);
        }
        if let Some(interrupted) = self.interrupted.take() {
            Interrupted { stage: self.stage, facts: self.facts, asked: self.asked } = *interrupted;
        }
        match (&self.stage, &read) {
            _ if has_found_room => return self.end_check(false),
            (Stage::Check { .. }, Outcome::Facts(read)) => {
                return self.end_check(self.lacks_room_in(env, &read[0], &self.facts));
            }
            _ => self.begin_round(env, correlation_id, u8::MAX),
        }
        SubRequestStatus::Waiting
    }

    fn lacks_room_in(&self, env: &Env, read: &Facts, new: &Facts) -> bool {
        read.view().union(new.view(), self.order).len() > self.limit(env).max(read.len())
    }

    /// Whether this read is for a check, whose facts fit beside those read. Then nothing is shown, so nothing is repaired.
    pub(super) fn has_read_that_there_is_room(&self, env: &Env) -> bool {
        let check = self.interrupted.as_ref().filter(|it| matches!(it.stage, Stage::Check { .. }));
        check.is_some_and(|check| self.facts.view().union(check.facts.view(), self.order).len() <= self.limit(env))
    }

    pub(super) fn reads_past_a_freeze(&self) -> bool {
        self.interrupted.as_ref().is_some_and(|it| matches!(it.stage, Stage::Check { waits_for_thaw: false }))
    }

    /// This exchange as a reservation that is not decided yet, if it is one.
    pub fn as_deferred(&self) -> Option<(Bytes, Reserved)> {
        let (stage, asked) = self.interrupted.as_ref().map_or((&self.stage, self.asked), |it| (&it.stage, it.asked));
        matches!(stage, Stage::Reserve { .. }).then(|| (self.key.clone(), Reserved::Deferred { asked }))
    }

    /// Takes every replica for one that has been asked, if any has, since their indexes may have changed.
    pub fn forget_who_was_asked(&mut self) {
        let masks = [&mut self.asked].into_iter().chain(self.interrupted.as_mut().map(|it| &mut it.asked));
        masks.filter(|asked| **asked != 0).for_each(|asked| *asked = u8::MAX);
    }

    pub(super) fn must_reread(&self) -> bool {
        self.facts.len() > 1 && !self.has_reread
    }

    pub(super) fn reread(&mut self, env: &mut Env, correlation_id: CorrelationId, replica_mask: u8) {
        if self.must_reread() && self.flagged != 0 {
            covered("key read before several facts were told full");
        }
        let (stage, facts) = (replace(&mut self.stage, Stage::Read), take(&mut self.facts));
        self.has_reread = true;
        self.interrupted = Some(Box::new(Interrupted { stage, facts, asked: self.asked }));
        self.asked = 0;
        self.begin_round(env, correlation_id, replica_mask);
    }

    pub(super) fn begin_round(&mut self, env: &mut Env, correlation_id: CorrelationId, replica_mask: u8) {
        (self.votes, self.flagged, self.frozen, self.suppliers) = (0, 0, 0, 0);
        self.round += 1;
        self.send(env, correlation_id, replica_mask);
    }
}
