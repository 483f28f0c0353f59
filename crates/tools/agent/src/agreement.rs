//! How the agents agree on the map: one instance of Paxos for each version, among the machines that serve in the version
//! before. There is no I/O here.
//!
//! An agent whose ledger is lost, or may have been reverted, may have forgotten what it promised. The map names each voter's
//! ledger, so such an agent counts towards no majority until a later version names its new one.
//! Before the first map there are no such names, so each agent says for itself whether it may have forgotten.
//! All voters together are a quorum in any case.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use becalm_cluster::Map;
use serde::{Deserialize, Serialize};

use crate::plan;

/// A proposer that is outbid this often gives way.
const MOST_BALLOTS: usize = 8;

/// A round, and a nonce that tells proposers apart.
pub type Ballot = (u64, String);

#[derive(Clone, Serialize, Deserialize)]
pub struct Motion {
    /// The version before the one that is being decided.
    pub base: Map,
    pub ballot: Ballot,
    /// `None` asks only for a promise.
    pub next: Option<Map>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Vote {
    /// The acceptor as it is after the motion, and its ledger's number.
    Cast(String, Acceptor),
    /// The same for the first map, from a ledger that may have forgotten a vote for that.
    Doubtful(Acceptor),
    /// That version has been decided, and this is the agent's map.
    Decided(Map),
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Acceptor {
    /// The version that the rest is about.
    pub version: u64,
    promised: Ballot,
    pub accepted: Option<(Ballot, Map)>,
}

pub struct Outcome {
    /// A map that has been agreed, and is later than the base.
    pub map: Map,
    pub is_as_proposed: bool,
}

impl Acceptor {
    /// The result must be durable before anyone is told of it.
    pub fn after(&self, Motion { base, ballot, next }: &Motion) -> Acceptor {
        let version = base.version + 1;
        let known = if version > self.version { Acceptor { version, ..Acceptor::default() } } else { self.clone() };
        if version < known.version || *ballot < known.promised {
            return known;
        }
        let accepted = next.clone().map(|map| (ballot.clone(), map)).or(known.accepted);
        Acceptor { version, promised: ballot.clone(), accepted }
    }
}

/// The number for a ledger that is the same file as `ledger`, but whose disk may have been reverted, as after any boot.
pub fn unproven_successor(ledger: &str, nonce: &str) -> String {
    format!("{}.{nonce}", first_number(ledger))
}

fn first_number(ledger: &str) -> &str {
    ledger.split_once('.').map_or(ledger, |(first, _)| first)
}

/// The number that the map has for a machine's ledger, if that is the same file.
fn listed_number<'a>(map: &'a Map, machine: &str, ledger: &str) -> Option<&'a String> {
    map.member(machine)?.ledger.as_ref().filter(|listed| first_number(listed) == first_number(ledger))
}

impl Vote {
    /// The vote as it counts on an operator's word that no disk has been reverted.
    pub fn trusted(self, base: &Map, machine: &str) -> Vote {
        match self {
            Vote::Cast(ledger, acceptor) => {
                Vote::Cast(listed_number(base, machine, &ledger).cloned().unwrap_or(ledger), acceptor)
            }
            Vote::Doubtful(acceptor) => Vote::Cast(String::new(), acceptor),
            decided => decided,
        }
    }
}

enum Count {
    /// The last map that any of a quorum has accepted.
    Carried(Option<Map>),
    Decided(Map),
    Outbid(u64),
}

/// `poll` puts a motion to the voters, and gives the votes of those that answer, each with the name of its machine.
pub fn propose<Votes>(base: &Map, edited: Map, nonce: String, mut poll: impl FnMut(Motion) -> Votes) -> Result<Outcome>
where
    Votes: Iterator<Item = (String, Vote)>,
{
    let proposed = Map { version: base.version + 1, ..edited };
    let mut motion = Motion { base: base.clone(), ballot: (1, nonce), next: None };
    for _ in 0..2 * MOST_BALLOTS {
        match (count(&motion, poll(motion.clone()))?, motion.next.take()) {
            (Count::Decided(map), _) | (Count::Carried(_), Some(map)) => {
                return Ok(Outcome { is_as_proposed: map == proposed, map });
            }
            (Count::Carried(accepted), None) => motion.next = Some(accepted.unwrap_or(proposed.clone())),
            (Count::Outbid(round), _) => motion.ballot.0 = round + 1,
        }
    }
    bail!("others are changing the map at the same time")
}

fn count(Motion { base, ballot, .. }: &Motion, votes: impl Iterator<Item = (String, Vote)>) -> Result<Count> {
    let (voters, is_founded) = (plan::voters(base).len(), base.version > base.first.version);
    let (mut ayes, mut last, mut outbid) = (BTreeMap::new(), None::<(Ballot, Map)>, None);
    let mut trustable = 0;
    for (machine, vote) in votes {
        let (acceptor, remembers, is_trustable) = match vote {
            Vote::Decided(map) => return Ok(Count::Decided(map)),
            Vote::Doubtful(acceptor) => (acceptor, false, true),
            Vote::Cast(_, acceptor) if !is_founded => (acceptor, true, true),
            Vote::Cast(ledger, acceptor) => {
                let listed = listed_number(base, &machine, &ledger);
                (acceptor, listed == Some(&ledger), listed.is_some())
            }
        };
        if (acceptor.version, &acceptor.promised) == (base.version + 1, ballot) {
            trustable += usize::from(is_trustable);
            ayes.insert(machine, remembers);
            last = last.into_iter().chain(acceptor.accepted).max_by(|a, b| a.0.cmp(&b.0));
        } else {
            outbid = outbid.max(Some(acceptor.promised.0));
        }
        if ayes.len() == voters || 2 * ayes.values().filter(|&&remembers| remembers).count() > voters {
            return Ok(Count::Carried(last.map(|(_, map)| map)));
        }
    }
    match outbid {
        Some(round) => Ok(Count::Outbid(round.max(ballot.0))),
        None if 2 * trustable > voters => bail!(
            "the map cannot change until every agent answers, since too many have booted or are new, and their disks may have been reverted. \
             If none has forgotten an earlier change, run `becalm scale CLUSTER --trust-disks`"
        ),
        None if 2 * ayes.len() > voters => {
            let (forgetful, _) = ayes.iter().find(|(_, remembers)| !**remembers).expect("no majority remembers");
            let silent =
                plan::voters(base).into_iter().find(|it| !ayes.contains_key(&it.name)).expect("not all voted").name;
            bail!(
                "the map cannot change until every agent answers, since `{forgetful}` has a new ledger. If `{silent}` is gone \
                 for good, give another machine its name: `becalm agent --machine {silent} --address NEW`"
            )
        }
        None => bail!("the map cannot change while too few agents answer: {} of {voters} did", ayes.len()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::tests::founded;

    struct Voters {
        base: Map,
        all: Vec<(String, Acceptor)>,
    }

    impl Voters {
        fn new() -> Voters {
            let base = founded(3, 3, 1);
            Voters {
                all: base.members.iter().map(|it| (it.ledger.clone().unwrap(), Acceptor::default())).collect(),
                base,
            }
        }

        /// Each mask says which voters hear one of the two phases. Returns the value that was agreed, if any was.
        fn propose(&mut self, value: u64, masks: [u8; 2]) -> Option<u64> {
            let poll = |motion: Motion| {
                let mask = masks[usize::from(motion.next.is_some())];
                let reached = self.all.iter_mut().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
                let votes = reached.map(|(index, (ledger, acceptor))| {
                    *acceptor = acceptor.after(&motion);
                    (self.base.members[index].machine.name.clone(), Vote::Cast(ledger.clone(), acceptor.clone()))
                });
                Vec::from_iter(votes).into_iter()
            };
            let edited = Map { replace_after: value, ..self.base.clone() };
            propose(&self.base, edited, becalm_cluster::nonce(), poll).ok().map(|outcome| outcome.map.replace_after)
        }
    }

    #[test]
    fn proposers_agree_whichever_voters_hear_each_phase_and_whichever_one_loses_its_ledger() {
        let mut agreed_twice = 0;
        for (masks, forgetful) in (0..1u16 << 12).flat_map(|masks| (0..4).map(move |forgetful| (masks, forgetful))) {
            let (mut voters, mask) = (Voters::new(), |index: u16| (masks >> (3 * index) & 7) as u8);
            let first = voters.propose(1, [mask(0), mask(1)]);
            voters
                .all
                .iter_mut()
                .skip(forgetful)
                .take(1)
                .for_each(|voter| *voter = ("new".into(), Acceptor::default()));
            let second = voters.propose(2, [mask(2), mask(3)]);
            let last = voters.propose(3, [7, 7]).expect("all voters are a quorum");
            assert!([first, second].iter().flatten().all(|&value| value == last), "{masks:o}, {forgetful}");
            agreed_twice += usize::from(first.is_some() && second.is_some());
        }
        assert!(agreed_twice > 0);
    }

    #[test]
    fn a_motion_for_an_earlier_version_or_ballot_changes_nothing() {
        let base = founded(3, 3, 1);
        let motion = |version, round| Motion {
            base: Map { version, ..base.clone() },
            ballot: (round, String::new()),
            next: Some(base.clone()),
        };
        let acceptor = Acceptor::default().after(&motion(5, 5));
        assert!(acceptor.after(&motion(4, 9)) == acceptor && acceptor.after(&motion(5, 4)) == acceptor);
    }
}
