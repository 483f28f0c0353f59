//! A backup's *cut*: one position in each replica's log, which together are a state that a power cut could have left.
//!
//! One replica *opens* the cut, and every packet carries its sender's latest. A replica's *point* is the end of its log when
//! it first hears of the cut, before it handles that packet. So nothing before a point depends on anything after another.
//! Clients and services carry no cut, so they are told nothing while one is open, which is for about a round trip.
//!
//! `journal/backup.md` has the rules, and the attacks on them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::node::Node;
use crate::sim_hooks::{Bug, covered, planted};
use crate::stored::record::BackupCut;
use crate::wire::{ClosedCut, CutPoint, Header, Message};
use crate::{Effect, Layout, MILLISECOND, Micros, NodeId, SECOND, Shard, Time};

/// A node closes a cut by itself after this long, as it must if the opener has died.
const OPEN_AT_MOST: Micros = SECOND;
/// A cut counts only if its opener has closed it within this time, and so before any node could do that by itself.
const CLOSE_WITHIN: Micros = OPEN_AT_MOST / 2;
/// How long clients wait for the last replicas, once a majority of every shard has its point.
const GRACE: Micros = 50 * MILLISECOND;
/// A roll call ends this long after its last answer. It fails after the longer time, if some shard has no majority.
const ROLL_CALL_GRACE: Micros = 300 * MILLISECOND;
const ROLL_CALL_LIMIT: Micros = 3 * SECOND;
const ASK_EVERY: Micros = 25 * MILLISECOND;
/// A node asks whether a cut is closed after this long, and again each time that its wait has doubled.
const FIRST_WAIT: Micros = 2 * MILLISECOND;

#[derive(Default)]
pub(in crate::node) struct Cuts {
    pub latest: BackupCut,
    /// While that is open: who told this node, when, and when to ask it next.
    told: Option<(NodeId, Time, Time)>,
    /// What clients and services will be told once it is closed.
    withheld: VecDeque<Effect>,
    point: Option<CutPoint>,
    /// See [`Node::timed_out_cut`].
    timed_out: u64,
    opening: Option<Opening>,
    outcome: Option<Result<ClosedCut, String>>,
}

/// The opener first calls the roll. That opens its links, shows it every earlier cut, and makes no client wait.
struct Opening {
    nonce: u32,
    present: BTreeSet<NodeId>,
    /// The cut, once the roll call has ended.
    cut: Option<ClosedCut>,
    /// The time of the roll call's last answer, and then that at which the cut was opened.
    since: Time,
    ask_at: Time,
}

impl ClosedCut {
    /// The replicas whose images make a backup, or else a shard of which too few do. They count by the rules of a read's quorum.
    pub fn choose(&self, layout: &Layout, points: &BTreeMap<NodeId, CutPoint>) -> Result<BTreeSet<NodeId>, Shard> {
        let mut chosen = BTreeSet::new();
        for shard in layout.shards() {
            let point_of = |(index, node): (usize, &NodeId)| {
                let point =
                    points.get(node).filter(|it| (it.number, it.recuts) == (self.number, layout.recuts.len()))?;
                (self.heard.get(node) == Some(&point.boot_id)).then_some((index, *node, point))
            };
            let all = Vec::from_iter(layout.replicas(shard).iter().enumerate().filter_map(point_of));
            for &(index, node, own) in &all {
                let agrees =
                    |it: &CutPoint| it.incarnations[index] <= own.incarnations[index] && it.founding == own.founding;
                chosen.extend(all.iter().all(|(.., other)| agrees(other)).then_some(node));
            }
        }
        without_a_majority(layout, |node| chosen.contains(node)).map_or(Ok(chosen), Err)
    }
}

fn without_a_majority(layout: &Layout, counts: impl Fn(&NodeId) -> bool) -> Option<Shard> {
    layout.shards().find(|&shard| {
        let replicas = layout.replicas(shard);
        let needed = if planted(Bug::BackupOfOneReplica) { 1 } else { replicas.len() / 2 + 1 };
        replicas.iter().filter(|node| counts(node)).count() < needed
    })
}

fn all_replicas(layout: &Layout) -> impl Iterator<Item = NodeId> {
    layout.shards().flat_map(|shard| layout.replicas(shard)).copied()
}

impl Cuts {
    pub fn next_timer(&self) -> Time {
        let asks = self.told.map(|(.., ask_at)| ask_at).into_iter();
        asks.chain(self.opening.as_ref().map(|it| it.ask_at)).fold(Time::MAX, Time::min)
    }

    pub fn withholds_nothing(&self) -> bool {
        self.withheld.is_empty()
    }

    /// Gives the first of `effects` that may be carried out now.
    pub fn next_effect(&mut self, effects: &mut VecDeque<Effect>) -> Option<Effect> {
        loop {
            match effects.pop_front()? {
                effect @ (Effect::Respond { .. } | Effect::Call { .. } | Effect::Abandon(_))
                    if self.latest.is_open && !planted(Bug::CutTellsClients) =>
                {
                    covered("answer or call waited for a cut");
                    self.withheld.push_back(effect)
                }
                effect => return Some(effect),
            }
        }
    }
}

impl Node {
    /// Begins a backup's cut, if this is a replica. [`Node::cut_outcome`] says how that has ended.
    pub fn open_cut(&mut self, now: Time) {
        self.set_time(now);
        let (nonce, present) = (self.env.random() as u32, BTreeSet::new());
        let is_able = self.storage_node.is_some() && !self.disk_failed;
        self.cuts.opening = is_able.then_some(Opening { nonce, present, cut: None, since: now, ask_at: now });
        self.cuts.outcome = (!is_able).then(|| Err("the node that was asked cannot open a cut".into()));
    }

    pub fn cut_outcome(&self) -> Option<&Result<ClosedCut, String>> {
        self.cuts.outcome.as_ref()
    }

    /// The number of the last cut that this node has closed by its own clock. If that is fast, it has done so before the opener,
    /// and clients may have carried what came after one shard's point to before another's. So no backup is made of such a cut.
    pub fn timed_out_cut(&self) -> u64 {
        self.cuts.timed_out
    }

    /// The number of the latest cut that this node has heard of, and whether that is open.
    #[cfg(feature = "sim")]
    pub fn latest_cut(&self) -> (u64, bool) {
        (self.cuts.latest.number, self.cuts.latest.is_open)
    }

    /// This replica's point of a cut, once. The host must ask after each flush's effects, and pin an image up to there at once.
    pub fn take_cut_point(&mut self) -> Option<CutPoint> {
        self.cuts.point.take()
    }

    /// Goes on from the last cut in the log. One that was open still is, and this replica has no point of it.
    pub(in crate::node) fn recover_cut(&mut self) {
        let logged = self.storage_node.as_ref().map(|it| it.disk.cut).unwrap_or_default();
        self.set_cut(logged, self.env.config.node);
    }

    /// Is called before anything else is done with a packet.
    pub(in crate::node) fn follow_cut(&mut self, from: NodeId, header: &Header) {
        let (known, named) = (self.cuts.latest, header.cut);
        if named != known && !(self.storage_node.is_none() && planted(Bug::GatewayDropsCut)) {
            if named.number > known.number || named.number == known.number && known.is_open {
                self.take_cut(named, from);
            }
        } else if let Some(Opening { cut: Some(cut), present, .. }) = &mut self.cuts.opening
            && named.number == cut.number
            && present.contains(&from)
        {
            cut.heard.entry(from).or_insert(header.progress.boot_id);
        }
    }

    /// Notes an answer to the roll call.
    pub(in crate::node) fn note_presence(&mut self, from: NodeId, header: &Header, message: &Message) {
        if let Some(Opening { nonce, present, cut: None, since, .. }) = &mut self.cuts.opening
            && matches!(message, Message::Recalled(echo) if echo == nonce)
            && header.serving
            && present.insert(from)
        {
            *since = self.env.now;
        }
    }

    fn take_cut(&mut self, cut: BackupCut, from: NodeId) {
        if cut.is_open {
            self.cuts.point = self.storage_node.as_ref().and_then(|it| it.cut_point(&self.env, cut.number));
        }
        self.set_cut(cut, from);
    }

    fn set_cut(&mut self, cut: BackupCut, from: NodeId) {
        let now = self.env.now;
        (self.cuts.latest, self.cuts.told) = (cut, cut.is_open.then_some((from, now, now + FIRST_WAIT)));
        self.storage_node.iter_mut().filter(|_| !planted(Bug::CutIsNotLogged)).for_each(|it| it.disk.cut = cut);
        // What an earlier cut withheld depends on nothing after this one, but that cut's opener may not know that it has failed.
        if !cut.is_open && !self.cuts.withheld.is_empty() {
            self.cuts.withheld.append(&mut self.env.effects);
            self.env.effects = std::mem::take(&mut self.cuts.withheld);
        }
    }

    pub(in crate::node) fn advance_cuts(&mut self) {
        let (now, own) = (self.env.now, self.env.config.node);
        if let Some((teller, since, ask_at)) = self.cuts.told.as_mut().filter(|(.., ask_at)| *ask_at <= now) {
            *ask_at = (now + now.since(*since)).min(*since + OPEN_AT_MOST);
            if now.since(*since) >= OPEN_AT_MOST {
                covered("cut closed without its opener");
                self.cuts.timed_out = self.cuts.latest.number;
                self.set_cut(BackupCut { is_open: false, ..self.cuts.latest }, own);
            } else if *teller != own && (*teller as usize) < self.env.config.layout.nodes {
                self.env.outbox.send(*teller, &Message::Recall(0));
            }
        }
        if let Some(mut opening) = self.cuts.opening.take() {
            self.cuts.outcome = self.advance_opening(&mut opening).transpose();
            self.cuts.opening = self.cuts.outcome.is_none().then_some(opening);
        }
    }

    fn advance_opening(&mut self, opening: &mut Opening) -> Result<Option<ClosedCut>, String> {
        let (now, own, layout) = (self.env.now, self.env.config.node, self.env.config.layout.clone());
        let Opening { nonce, present, cut, since, ask_at } = opening;
        let waited = now.since(*since);
        match cut {
            None if without_a_majority(&layout, |node| present.contains(node)).is_some() => {
                let absence = "the replica that was to open it cannot reach a majority of every shard";
                (waited <= ROLL_CALL_LIMIT).then_some(()).ok_or(absence)?
            }
            None if waited >= ROLL_CALL_GRACE || all_replicas(&layout).all(|node| present.contains(&node)) => {
                // No two openers choose the same number.
                let number = ((self.cuts.latest.number >> 16) + 1) << 16 | u64::from(own as u16);
                self.take_cut(BackupCut { number, is_open: true }, own);
                (*cut, *since, *ask_at) = (Some(ClosedCut { number, heard: BTreeMap::new() }), now, now);
            }
            None => {}
            Some(cut) if self.cuts.latest != (BackupCut { number: cut.number, is_open: true }) => {
                return Err("another node closed it first, or opened another".into());
            }
            Some(cut) => {
                let is_enough = without_a_majority(&layout, |node| cut.heard.contains_key(node)).is_none();
                if waited > CLOSE_WITHIN || is_enough && (waited >= GRACE || cut.heard.len() == present.len()) {
                    self.set_cut(BackupCut { number: cut.number, is_open: false }, own);
                    present.iter().for_each(|&node| self.env.outbox.send(node, &Message::Recalled(0)));
                    let late = || "some shard's replicas took over half a second to answer".to_owned();
                    return (waited <= CLOSE_WITHIN).then(|| Some(cut.clone())).ok_or_else(late);
                }
            }
        }
        if *ask_at <= now {
            *ask_at = now + ASK_EVERY;
            let is_awaited = |node: &NodeId| match cut {
                Some(cut) => present.contains(node) && !cut.heard.contains_key(node),
                None => !present.contains(node),
            };
            all_replicas(&layout)
                .filter(is_awaited)
                .for_each(|node| self.env.outbox.send(node, &Message::Recall(*nonce)));
        }
        Ok(None)
    }
}
