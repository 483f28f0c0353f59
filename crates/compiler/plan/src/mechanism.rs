//! The runtime's protocols, as far as the compiler knows them: what each is called, and what it costs.

use serde::Serialize;

use crate::Latency;
use crate::latency::COMMIT;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Mechanism {
    MajorityMerge,
    MajorityRead,
    RacyRead,
    Wait,
    Forward,
    Once,
    Seal,
    SealDecision,
    Take,
    Fold,
    Settle,
    Increment,
    LeaderRead,
    Call,
    Expiry,
    Erase,
    Tombstone,
}

impl Mechanism {
    /// The time from sending a request to having its reply.
    pub fn round_trip(self) -> Latency {
        use Mechanism::*;
        let there_and_back = Latency { hops: 2, syncs: 0 };
        match self {
            MajorityRead | RacyRead | Wait | Once => there_and_back,
            // Each replica syncs before it replies.
            MajorityMerge | Forward | Seal | SealDecision | Tombstone => Latency { syncs: 1, ..there_and_back },
            // The leader asks its followers whether it still leads.
            LeaderRead => there_and_back + there_and_back,
            Take | Fold | Settle | Increment | Expiry => there_and_back + COMMIT,
            // The service is not part of the cluster.
            Call => Latency::default(),
            // It is in the entry that has its workflow's intent.
            Erase => Latency::default(),
        }
    }

    /// Whether it changes anything, so that a new leader must know that it may have been sent.
    pub fn has_effect(self) -> bool {
        use Mechanism::*;
        !matches!(self, MajorityRead | RacyRead | Wait | LeaderRead)
    }

    /// Whether it needs a consensus group, and so a leader.
    pub fn is_coordinated(self) -> bool {
        use Mechanism::*;
        !matches!(self, MajorityMerge | MajorityRead | RacyRead | Wait | Forward)
    }

    pub fn name(self) -> &'static str {
        self.wording().0
    }

    pub fn how(self) -> &'static str {
        self.wording().1
    }

    fn wording(self) -> (&'static str, &'static str) {
        match self {
            Mechanism::MajorityMerge => (
                "majority merge",
                "sent to every replica, done when a majority has it on disk; anti-entropy repairs the rest",
            ),
            Mechanism::MajorityRead => {
                ("majority read", "the union of a majority's copies, written back until a majority holds it")
            }
            Mechanism::RacyRead => ("racy read", "a majority read, whose value is used as it stands"),
            Mechanism::Wait => ("wait", "majority reads, repeated until the data is there"),
            Mechanism::Forward => ("forward", "each replica durably forwards what it derives, as a majority merge"),
            Mechanism::Once => {
                ("once", "the consensus group of the key's shard logs the event, each step's outcome and the answer")
            }
            Mechanism::Seal => {
                ("seal", "a fence on a majority of the key's replicas, and one agreement in the event's group")
            }
            Mechanism::SealDecision => (
                "seal decision",
                "the logged end of a seal, sent until a majority of the key's replicas has it on disk",
            ),
            Mechanism::Take => ("take", "the leader of the counter's shard decides, many takes to one log entry"),
            Mechanism::Fold => ("fold", "applied in the order of the log of the key's shard"),
            Mechanism::Settle => ("settle", "the logged end of a take, sent until the counter's leader has logged it"),
            Mechanism::Increment => ("increment", "goes through the log of the counter's shard, in any order"),
            Mechanism::LeaderRead => ("leader read", "answered by the leader of the key's shard"),
            Mechanism::Expiry => {
                ("expiry", "in the background, the consensus group of the key's shard logs that an idle key goes")
            }
            Mechanism::Erase => {
                ("erase", "the event's group waits until no seal holds the key, and logs that it is gone")
            }
            Mechanism::Tombstone => {
                ("tombstone", "the logged end of a key, sent until a majority of its replicas has it on disk")
            }
            Mechanism::Call => ("call", "a durable intent, then retries under one key derived from the event"),
        }
    }
}
