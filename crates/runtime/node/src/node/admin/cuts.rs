//! A backup's *cut*: one position in each replica's log, which together are a state that a power cut could have left.
//!
//! One replica *opens* the cut, and every packet carries its sender's latest. A replica's *point* is the end of its log when
//! it first hears of the cut, before it handles that packet. So nothing before a point depends on anything after another.
//! Clients and services carry no cut, so they are told nothing while one is open, which is for about a round trip.
//!
//! No clock closes a cut. A node that tires of waiting asks replicas to *void* it, which they do by giving up their points. A cut
//! is closed by its opener, once every shard has its points, or by any node that knows a majority of one shard to have voided it.
//!
//! `journal/backup.md` has the rules, and the attacks on them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::node::Node;
use crate::sim_hooks::{Bug, covered, planted};
use crate::stored::record::BackupCut;
use crate::wire::{ClosedCut, CutPoint, Header, Incarnations, Message};
use crate::{Effect, Input, Layout, MILLISECOND, Micros, NoResponse, NodeId, Reply, SECOND, Shard, Time};

/// A node has a cut voided after this long, as it must if the opener has died.
const OPEN_AT_MOST: Micros = SECOND;
/// An opener has its own cut voided after this long.
const CLOSE_WITHIN: Micros = OPEN_AT_MOST / 2;
/// A node that cannot have a cut voided within this time tells its clients that it does not know, and fails its calls.
const VOID_WITHIN: Micros = OPEN_AT_MOST / 2;
/// It asks one more shard this often.
const VOID_EVERY: Micros = 100 * MILLISECOND;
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
    /// This node's wait for the close, while that cut is open.
    wait: Option<Wait>,
    /// What clients and services will be told once it is closed.
    withheld: VecDeque<Effect>,
    /// The answers that rest on no stored data, and so need not wait.
    exempt: VecDeque<Effect>,
    point: Option<CutPoint>,
    /// This node has given up its points of the cuts up to this number.
    voided: u64,
    opening: Option<Opening>,
    outcome: Option<Result<ClosedCut, String>>,
}

struct Wait {
    /// Who told this node of the cut, and when.
    teller: NodeId,
    since: Time,
    ask_at: Time,
    /// From when this node asks replicas to void the cut, how often it has, and those that have, with the incarnations they know.
    void_at: Time,
    asks: usize,
    voiders: BTreeMap<NodeId, Incarnations>,
}

/// The opener first calls the roll. That opens its links, shows it every earlier cut, and makes no client wait.
struct Opening {
    nonce: u32,
    /// The replicas that have answered, each with its boot id. A later process could not know that its point was given up.
    present: BTreeMap<NodeId, u32>,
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
        let asks = self.wait.iter().map(|it| it.ask_at);
        asks.chain(self.opening.as_ref().map(|it| it.ask_at)).fold(Time::MAX, Time::min)
    }

    pub fn withholds_nothing(&self) -> bool {
        self.withheld.is_empty()
    }

    /// Lets the answers among `effects` pass, from this index on.
    pub fn exempt(&mut self, effects: &mut VecDeque<Effect>, from: usize) {
        if self.latest.is_open {
            for effect in effects.split_off(from) {
                let is_answer = matches!(effect, Effect::Respond { .. });
                if is_answer { &mut self.exempt } else { &mut *effects }.push_back(effect);
            }
        }
    }

    /// Gives the first of `effects` that may be carried out now.
    pub fn next_effect(&mut self, effects: &mut VecDeque<Effect>) -> Option<Effect> {
        loop {
            let Some(effect) = effects.pop_front() else { return self.exempt.pop_front() };
            match effect {
                // These promise nothing that a backup could lack.
                effect @ Effect::Respond { reply: Reply { status: 503 | 504, .. }, .. } => return Some(effect),
                Effect::Abandon(id)
                    if !self.withheld.iter().any(|it| matches!(it, Effect::Call { id: call, .. } if *call == id)) =>
                {
                    return Some(Effect::Abandon(id));
                }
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
        let (nonce, present) = (self.env.random() as u32, BTreeMap::new());
        let is_able = self.storage_node.is_some() && !self.disk_failed;
        self.cuts.opening = is_able.then_some(Opening { nonce, present, cut: None, since: now, ask_at: now });
        self.cuts.outcome = (!is_able).then(|| Err("the node that was asked cannot open a cut".into()));
    }

    pub fn cut_outcome(&self) -> Option<&Result<ClosedCut, String>> {
        self.cuts.outcome.as_ref()
    }

    /// Whether this replica has given up a point, in which case the host must show it to nobody. A retired replica has,
    /// since its heirs may void the cut without it.
    pub fn has_given_up(&self, point: &CutPoint) -> bool {
        point.number <= self.cuts.voided || self.env.is_retired(self.env.config.node)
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
            && present.get(&from) == Some(&header.progress.boot_id)
        {
            cut.heard.insert(from, header.progress.boot_id);
        }
    }

    /// Handles an answer to the roll call, a request to void a cut, or the answer to that.
    pub(in crate::node) fn handle_cut_message(&mut self, from: NodeId, header: &Header, message: &Message) {
        let is_open = |number| self.cuts.latest == BackupCut { number, is_open: true };
        match *message {
            Message::Recalled(echo) if header.serving => {
                if let Some(Opening { nonce, present, cut: None, since, .. }) = &mut self.cuts.opening
                    && echo == *nonce
                    && present.insert(from, header.progress.boot_id).is_none()
                {
                    *since = self.env.now;
                }
            }
            Message::VoidCut(number) if is_open(number) => {
                self.cuts.voided = number;
                self.env.outbox.send(from, &Message::CutVoided(number));
            }
            // The header shows that the cut is closed, or that there is a later one.
            Message::VoidCut(_) => self.env.outbox.send(from, &Message::Recalled(0)),
            Message::CutVoided(number) if is_open(number) && header.serving => self.count_voider(from, header),
            _ => {}
        }
    }

    /// Closes the cut if a majority of this replica's shard has voided it. One that another knows to be replaced does not count.
    fn count_voider(&mut self, from: NodeId, header: &Header) {
        let (Some(Wait { voiders, .. }), Some((shard, _))) = (&mut self.cuts.wait, self.env.shard_and_index(from))
        else {
            return;
        };
        voiders.insert(from, header.incarnations);
        let replicas = self.env.replicas(shard);
        let all = || replicas.iter().enumerate().filter_map(|(index, node)| Some((index, voiders.get(node)?)));
        let current = all().filter(|&(index, own)| all().all(|(_, other)| other[index] <= own[index]));
        if current.count() > replicas.len() / 2 {
            covered("cut closed without its opener");
            self.set_cut(BackupCut { is_open: false, ..self.cuts.latest }, from);
        }
    }

    fn take_cut(&mut self, cut: BackupCut, from: NodeId) {
        // The close of a later cut frees what this one has withheld, so it must show that this one is void.
        if self.cuts.latest.is_open && cut.number > self.cuts.latest.number {
            self.cuts.voided = self.cuts.latest.number;
        }
        if cut.is_open {
            self.cuts.point = self.storage_node.as_ref().and_then(|it| it.cut_point(&self.env, cut.number));
        }
        self.set_cut(cut, from);
    }

    fn set_cut(&mut self, cut: BackupCut, teller: NodeId) {
        let since = self.env.now;
        let (ask_at, void_at) = (since + FIRST_WAIT, since + OPEN_AT_MOST);
        self.cuts.latest = cut;
        self.cuts.wait =
            cut.is_open.then(|| Wait { teller, since, ask_at, void_at, asks: 0, voiders: BTreeMap::new() });
        self.storage_node.iter_mut().filter(|_| !planted(Bug::CutIsNotLogged)).for_each(|it| it.disk.cut = cut);
        // What an earlier cut withheld depends on nothing after this one, but that cut's opener may not know that it has failed.
        if !cut.is_open && !self.cuts.withheld.is_empty() {
            self.cuts.withheld.append(&mut self.env.effects);
            self.env.effects = std::mem::take(&mut self.cuts.withheld);
        }
    }

    pub(in crate::node) fn advance_cuts(&mut self) {
        if let Some(mut opening) = self.cuts.opening.take() {
            self.cuts.outcome = self.advance_opening(&mut opening).transpose();
            self.cuts.opening = self.cuts.outcome.is_none().then_some(opening);
        }
        let (now, env) = (self.env.now, &mut self.env);
        let Some(wait) = self.cuts.wait.as_mut().filter(|it| it.ask_at <= now) else { return };
        if now < wait.void_at {
            wait.ask_at = (now + now.since(wait.since)).min(wait.void_at);
            if wait.teller != env.config.node && (wait.teller as usize) < env.config.layout.nodes {
                env.outbox.send(wait.teller, &Message::Recall(0));
            }
            return;
        }
        // It begins with a shard to which it has links: its own, or else the teller's.
        let layout = env.config.layout.clone();
        let shards = Vec::from_iter(layout.shards());
        let first = [env.config.node, wait.teller].into_iter().find_map(|it| Some(layout.shard_and_index(it)?.0));
        let next = shards.iter().position(|&it| Some(it) == first).unwrap_or(0) + wait.asks;
        let replicas = shards.iter().cycle().nth(next).into_iter().flat_map(|&shard| layout.replicas(shard));
        replicas.for_each(|&node| env.outbox.send(node, &Message::VoidCut(self.cuts.latest.number)));
        // This counts asks, so that a clock which jumps leaves time for their answers.
        let is_overdue = wait.asks as Micros * VOID_EVERY >= VOID_WITHIN;
        (wait.ask_at, wait.asks) = (now + VOID_EVERY, wait.asks + 1);
        if is_overdue {
            self.fail_withheld();
        }
    }

    /// Ends what is withheld without telling anybody of it. A call that left much later could come after its `retry for`.
    fn fail_withheld(&mut self) {
        for effect in std::mem::take(&mut self.cuts.withheld) {
            covered("answer or call failed for a cut");
            match effect {
                Effect::Respond { id, .. } => {
                    self.env.effects.push_back(Effect::Respond { id, reply: Reply::unknown() })
                }
                Effect::Call { id, .. } if !self.disk_failed => {
                    let cause = NoResponse { is_unsent: true, .."a backup's cut held it back".into() };
                    self.handle_storage_input(Input::Called { id, response: Err(cause) })
                }
                _ => {}
            }
        }
    }

    fn advance_opening(&mut self, opening: &mut Opening) -> Result<Option<ClosedCut>, String> {
        let (now, own, layout) = (self.env.now, self.env.config.node, self.env.config.layout.clone());
        let Opening { nonce, present, cut, since, ask_at } = opening;
        let waited = now.since(*since);
        match cut {
            None if without_a_majority(&layout, |node| present.contains_key(node)).is_some() => {
                let absence = "the replica that was to open it cannot reach a majority of every shard";
                (waited <= ROLL_CALL_LIMIT).then_some(()).ok_or(absence)?
            }
            None if waited >= ROLL_CALL_GRACE || all_replicas(&layout).all(|node| present.contains_key(&node)) => {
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
                if waited > CLOSE_WITHIN {
                    self.cuts.wait.iter_mut().for_each(|wait| (wait.ask_at, wait.void_at) = (now, now));
                    return Err("some shard's replicas took over half a second to answer".into());
                } else if is_enough && (waited >= GRACE || cut.heard.len() == present.len()) {
                    self.set_cut(BackupCut { number: cut.number, is_open: false }, own);
                    present.keys().for_each(|&node| self.env.outbox.send(node, &Message::Recalled(0)));
                    return Ok(Some(cut.clone()));
                }
            }
        }
        if *ask_at <= now {
            *ask_at = now + ASK_EVERY;
            let is_awaited = |node: &NodeId| match cut {
                Some(cut) => present.contains_key(node) && !cut.heard.contains_key(node),
                None => !present.contains_key(node),
            };
            all_replicas(&layout)
                .filter(is_awaited)
                .for_each(|node| self.env.outbox.send(node, &Message::Recall(*nonce)));
        }
        Ok(None)
    }
}
