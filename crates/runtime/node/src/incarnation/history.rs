//! Histories: data that a founding did not take into account never joins the shard again.
//!
//! A founding forgets what only the missing data had, and the shard may then acknowledge things that contradict it,
//! such as a merge into a key that the missing data has sealed. Lattices merge whatever they are given, so such data
//! must stay out. It may also be the real data, if the shard was founded by mistake, so it is not dropped either: the
//! replica waits, and says so, until an operator chooses.

use super::{GroupProgress, Lifecycle};
use crate::env::Env;
use crate::storage::{Disk, Identity};
use crate::wire::Founding;
use crate::{Incarnation, SECOND, Time};

/// What a replica says of its data.
#[derive(Clone, Copy)]
struct Data {
    replica_index: usize,
    /// Data that has never had an incarnation holds nothing, and so fits every history.
    is_blank: bool,
    founding: Founding,
    digest: Option<u64>,
}

/// Asks for a checkpoint if data with this identity is going over to another founding. Until there is one, damage to the log
/// would take the data back into its former history, and only an operator could let it join again.
pub fn checkpoint_if_refounded(disk: &mut Disk, before: &Identity, founding: &Founding) {
    let has_a_history = !before.founding.is(&Founding::default());
    disk.wants_checkpoint |= has_a_history && !before.founding.is(founding);
}

impl Lifecycle {
    /// The founding that this replica is about to make, now that its peers have stopped.
    pub(super) fn new_founding(&self, now: Time) -> Founding {
        let nonce = self.intent.expect("a founder has asked its peers to stop");
        let present = self.heard.map(|it| it.heartbeat.digest);
        Founding { seconds: now.0 / SECOND, nonce, present, kind: self.intended_kind }
    }

    /// Whether this replica's data may join the history of a peer.
    pub(super) fn fits_history_of(&self, peer: usize, own: &GroupProgress) -> bool {
        self.covers(&self.peer_data(peer), &self.own_data(own))
    }

    /// Whether this replica waits, and its data and a peer's cannot both belong to the shard.
    pub fn has_another_history(&self, now: Time, own: &GroupProgress) -> bool {
        let differs =
            |peer: usize| !self.is_silent(now, peer) && !self.agree(&self.peer_data(peer), &self.own_data(own));
        self.is_waiting() && self.peers.iter().any(|peer| differs(peer.0))
    }

    /// Whether the shard can be founded from all of its replicas' data together.
    pub(super) fn all_have_one_history(&self, own: &GroupProgress) -> bool {
        let all = || self.peers.iter().map(|peer| self.peer_data(peer.0)).chain([self.own_data(own)]);
        all().all(|first| all().all(|second| self.agree(&first, &second)))
    }

    /// Ends this replica's incarnation if a peer runs beside it in another history, and returns whether it did. A
    /// founding supersedes the incarnations of every earlier one, unless nobody remembered them and the clocks were behind.
    pub fn stop_if_histories_differ(&mut self, env: &mut Env, disk: &mut Disk, peer: usize) -> bool {
        let heard = &self.heard[peer];
        let both_run = heard.offer.is_none() && !self.is_waiting() && self.knows_this_replica(env.now, peer);
        let must_stop = both_run && !heard.heartbeat.founding.is(&self.identity.founding);
        if must_stop {
            self.stop(env, disk);
        }
        must_stop
    }

    fn agree(&self, first: &Data, second: &Data) -> bool {
        self.covers(first, second) || self.covers(second, first)
    }

    /// Whether the history of `later` has taken all of `data` into account. Data that was present at the founding must
    /// also be the first to take its place. Otherwise the shard has gone on without it after all.
    fn covers(&self, later: &Data, data: &Data) -> bool {
        let was_present = data.digest.is_some() && later.founding.present[data.replica_index] == data.digest;
        data.is_blank || later.founding.is(&data.founding) || was_present && self.is_vacant(data.replica_index)
    }

    /// Whether the latest that any replica knows of a place is that a founder keeps it.
    fn is_vacant(&self, replica_index: usize) -> bool {
        let known = self.heard.iter().map(|it| it.incarnations[replica_index]);
        known.fold(self.identity.incarnations[replica_index], Incarnation::max).is_vacant()
    }

    fn own_data(&self, own: &GroupProgress) -> Data {
        let (replica_index, founding) = (self.replica_index, self.identity.founding);
        Data { replica_index, is_blank: self.own() == Incarnation::NONE, founding, digest: own.digest }
    }

    fn peer_data(&self, replica_index: usize) -> Data {
        let heard = &self.heard[replica_index];
        let is_blank = heard.incarnations[replica_index] == Incarnation::NONE;
        Data { replica_index, is_blank, founding: heard.heartbeat.founding, digest: heard.heartbeat.digest }
    }
}
