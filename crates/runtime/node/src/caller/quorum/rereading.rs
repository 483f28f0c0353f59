//! The read that comes before a merge of several facts is told `full`.
//!
//! Each fact may have been acknowledged by a different majority, so that most replicas lack one of them and are full. A read
//! repairs that: afterwards a majority has all of those facts, and so no majority is full. The check, reservation or merge is then tried again.

use std::mem::{replace, take};

use super::{Quorum, Reserver, Stage};
use crate::caller::{Responder, SubRequestStatus};
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::wire::{CorrelationId, FromReplica};
use crate::{Bytes, Facts, Outcome, Reserved};

/// What the exchange goes back to. A read leaves nothing that could land later, so `asked` is put back too.
pub struct Interrupted {
    stage: Stage,
    facts: Facts,
    asked: u8,
}

impl Quorum {
    pub fn handle_reply(
        &mut self,
        env: &mut Env,
        correlation_id: CorrelationId,
        from: &Responder,
        reply: FromReplica,
    ) -> SubRequestStatus {
        let Some(interrupted) = &self.interrupted else {
            return self.count_reply(env, correlation_id, from, reply);
        };
        // A frozen key must not hold up the others of its merge.
        match (&interrupted.stage, &reply) {
            (Stage::Check { waits_for_thaw: false }, FromReplica::Frozen(_)) => {
                return SubRequestStatus::Done(Outcome::FullKeys(Vec::new()));
            }
            (Stage::Reserve { reserver: Reserver::Workflow { waits: false }, .. }, FromReplica::Frozen(_)) => {
                return self.end_reservation(Reserved::Deferred { asked: interrupted.asked });
            }
            _ => {}
        }
        let status = self.count_reply(env, correlation_id, from, reply);
        if !matches!(status, SubRequestStatus::Done(_)) {
            return status;
        }
        if let Some(interrupted) = self.interrupted.take() {
            Interrupted { stage: self.stage, facts: self.facts, asked: self.asked } = *interrupted;
        }
        self.begin_round(env, correlation_id);
        SubRequestStatus::Waiting
    }

    /// This exchange as a reservation that is not decided yet, if it is one.
    pub fn as_deferred(&self) -> Option<(Bytes, Reserved)> {
        let (stage, asked) = self.interrupted.as_ref().map_or((&self.stage, self.asked), |it| (&it.stage, it.asked));
        matches!(stage, Stage::Reserve { .. }).then(|| (self.key.clone(), Reserved::Deferred { asked }))
    }

    pub(super) fn must_reread(&self) -> bool {
        self.facts.len() > 1 && !self.has_reread
    }

    pub(super) fn reread(&mut self, env: &mut Env, correlation_id: CorrelationId) {
        covered("key read before several facts were told full");
        let (stage, facts) = (replace(&mut self.stage, Stage::Read), take(&mut self.facts));
        self.has_reread = true;
        self.interrupted = Some(Box::new(Interrupted { stage, facts, asked: self.asked }));
        self.begin_round(env, correlation_id);
    }

    fn begin_round(&mut self, env: &mut Env, correlation_id: CorrelationId) {
        (self.votes, self.flagged, self.frozen, self.suppliers) = (0, 0, 0, 0);
        self.round += 1;
        self.send(env, correlation_id, u8::MAX);
    }
}
