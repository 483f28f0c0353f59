//! The lattices' half of a recut: one key passes from its source shard to its heir, while an add and a seal race.
//!
//! Each of three machines has one replica of both shards, and switches alone. A caller holds one reply for any length of
//! time, and completes a majority with another. Any machine may crash during its switch. Machine 0 may lose its disk or
//! only its heir's folder, or be rolled back. Once every replica is whole again, machine 1 may lose its disk too.
//!
//! `seal.rs` checks the seal itself. Here a frozen replica simply acknowledges no add.

use crate::search::{machine, Goal, Model, Step, FAULT, MAP};
use Mistake::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mistake {
    /// A machine switches once all have voted, though the map may abort.
    SwitchesWithoutDecision,
    LatticesStopWhenPrepared,
    /// A machine learns the decision only from the map's shard, and not from any node that knows it.
    OnlyTheMapTells,
    /// The source goes on answering after the heir has taken its log's tail.
    SourceOutlastsTheCopy,
    HeirForgetsFences,
    /// A caller counts a vote from the source together with one from the heir.
    VotesOfTwoShardsAreMixed,
    VotesNeedNotAgree,
    PreparedShardAdmitsIncarnation,
    /// A source that has lost its data yields an heir that is trusted.
    BlankSourceYieldsTrustedHeir,
    /// The source's anchor is still there when the heir serves.
    HeirServesBeforeErasure,
    /// The source's anchor is erased before the heir is whole.
    ErasureComesFirst,
    /// A source that has restarted serves again, though a witness knows the newer map.
    ProbationIgnoresTheMap,
    /// An heir skips its probation because its source has passed one since it restarted.
    HeirTrustsRestartedSource,
}

pub const MISTAKES: &[Mistake] = &[
    SwitchesWithoutDecision,
    LatticesStopWhenPrepared,
    OnlyTheMapTells,
    SourceOutlastsTheCopy,
    HeirForgetsFences,
    VotesOfTwoShardsAreMixed,
    VotesNeedNotAgree,
    PreparedShardAdmitsIncarnation,
    BlankSourceYieldsTrustedHeir,
    HeirServesBeforeErasure,
    ErasureComesFirst,
    ProbationIgnoresTheMap,
    HeirTrustsRestartedSource,
];

const SOURCE: usize = 0;
const HEIR: usize = 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Standing {
    #[default]
    Blank,
    /// It has copied from the machine with this index, and not yet from the other.
    CatchingUp(u8),
    Whole,
}
use Standing::*;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    standing: Standing,
    has_add: bool,
    is_frozen: bool,
    /// The replicas of its shard that it knows to be in their second incarnations, as a mask.
    renewed: u8,
}

/// How far a machine has come, as its disk says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    #[default]
    Copying,
    Aborted,
    Prepared,
    /// It knows of the commit, and its source answers nothing more.
    Retired,
    /// The heir has the log's tail, and an anchor.
    Built,
    /// The source's anchor is erased.
    Erased,
    Switched,
}
use Stage::*;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Machine {
    stage: Stage,
    replicas: [Replica; 2],
    /// What its source knew of the incarnations when it voted.
    vote: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Reply {
    shard: u8,
    from: u8,
    is_renewed: bool,
    has_add: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    machines: [Machine; 3],
    /// Whether the map has committed, if it has decided.
    decision: Option<bool>,
    faults: u8,
    /// Whether witnesses remember an heir that machine 0 no longer has, since it was rolled back.
    remembers_lost_heir: bool,
    adder: Option<Reply>,
    sealer: Option<Reply>,
    is_acknowledged: bool,
    /// Whether the sealed value has the add, once there is one.
    sealed: Option<bool>,
}

pub struct Recut(pub Option<Mistake>);

impl Recut {
    fn has(&self, mistake: Mistake) -> bool {
        self.0 == Some(mistake)
    }

    fn runs(&self, s: &State, shard: usize, i: usize) -> bool {
        match s.machines[i].stage {
            Prepared if self.has(LatticesStopWhenPrepared) => false,
            Retired | Built if self.has(SourceOutlastsTheCopy) => shard == SOURCE,
            Copying | Aborted | Prepared => shard == SOURCE,
            Retired | Built | Erased => false,
            Switched => shard == HEIR,
        }
    }

    fn serves(&self, s: &State, shard: usize, i: usize) -> bool {
        self.runs(s, shard, i) && s.machines[i].replicas[shard].standing == Whole
    }

    fn is_majority(&self, held: Reply, shard: usize, i: usize, replica: &Replica) -> bool {
        let has_ended = !held.is_renewed && replica.renewed & 1 << held.from != 0;
        let is_same_shard = usize::from(held.shard) == shard;
        usize::from(held.from) != i && if is_same_shard { !has_ended } else { self.has(VotesOfTwoShardsAreMixed) }
    }

    fn requests(&self, s: &State, out: &mut Vec<Step<State>>) {
        for (shard, i) in replicas().filter(|&(shard, i)| self.serves(s, shard, i)) {
            let replica = s.machines[i].replicas[shard];
            let is_renewed = replica.renewed & 1 << i != 0;
            let reply = Reply { shard: shard as u8, from: i as u8, is_renewed, has_add: replica.has_add };
            let completes = |held: Option<Reply>| held.filter(|&held| self.is_majority(held, shard, i, &replica));
            if !replica.is_frozen && !s.is_acknowledged {
                let mut n = State { is_acknowledged: completes(s.adder).is_some(), ..*s };
                n.machines[i].replicas[shard].has_add = true;
                n.adder = Some(Reply { has_add: true, ..reply }).filter(|_| !n.is_acknowledged);
                out.push(Step { name: "add", needs: machine(i), next: n });
            }
            if s.sealed.is_none() {
                let mut n = State { sealed: completes(s.sealer).map(|held| held.has_add || reply.has_add), ..*s };
                n.machines[i].replicas[shard].is_frozen = true;
                n.sealer = Some(reply).filter(|_| n.sealed.is_none());
                out.push(Step { name: "fence", needs: machine(i), next: n });
            }
        }
    }

    fn catch_up(&self, s: &State, out: &mut Vec<Step<State>>) {
        for (shard, i) in replicas().filter(|&(shard, i)| self.runs(s, shard, i)) {
            let admits = |peer: usize| s.machines[peer].stage != Prepared || self.has(PreparedShardAdmitsIncarnation);
            for peer in (0..3).filter(|&peer| peer != i && self.serves(s, shard, peer) && admits(peer)) {
                let mut n = *s;
                n.machines[peer].replicas[shard].renewed |= 1 << i;
                let (own, theirs) = (s.machines[i].replicas[shard], n.machines[peer].replicas[shard]);
                let standing = match own.standing {
                    Blank => CatchingUp(peer as u8),
                    CatchingUp(first) if usize::from(first) != peer => Whole,
                    _ => continue,
                };
                n.machines[i].replicas[shard] = Replica {
                    standing,
                    has_add: own.has_add || theirs.has_add,
                    is_frozen: own.is_frozen || theirs.is_frozen,
                    renewed: own.renewed | theirs.renewed,
                };
                out.push(Step { name: "catch up", needs: machine(i) | machine(peer), next: n });
            }
        }
    }

    fn decide(&self, s: &State, out: &mut Vec<Step<State>>) {
        let votes = s.machines.map(|it| it.vote);
        let all_agree = votes.iter().all(|vote| vote.is_some() && (*vote == votes[0] || self.has(VotesNeedNotAgree)));
        if s.decision.is_none() {
            out.push(Step { name: "abort", needs: MAP, next: State { decision: Some(false), ..*s } });
            if all_agree {
                out.push(Step { name: "commit", needs: MAP, next: State { decision: Some(true), ..*s } });
            }
        }
        for i in (0..3).filter(|&i| matches!(s.machines[i].stage, Copying | Prepared)) {
            let mut tell = |name, needs, stage| out.push(Step { name, needs, next: s.with_stage(i, stage) });
            if let Some(is_committed) = s.decision {
                tell("hear from the map", MAP | machine(i), if is_committed { Retired } else { Aborted });
            }
            for peer in (0..3).filter(|&peer| s.machines[peer].stage >= Retired && !self.has(OnlyTheMapTells)) {
                tell("hear from a peer", machine(peer) | machine(i), Retired);
            }
            if all_agree && self.has(SwitchesWithoutDecision) {
                tell("hear of the votes", machine(i), Retired);
            }
        }
    }

    fn switch(&self, s: &State, i: usize, out: &mut Vec<Step<State>>) {
        let Machine { stage, replicas: [source, _], vote } = s.machines[i];
        let mut n = *s;
        let own = &mut n.machines[i];
        let name = match stage {
            Copying if source.standing == Whole && vote.is_none() => {
                (own.stage, own.vote) = (Prepared, Some(source.renewed));
                "prepare"
            }
            Retired => {
                let is_as_voted =
                    source.standing == Whole && vote.is_some_and(|it| (it ^ source.renewed) & 1 << i == 0);
                if is_as_voted || self.has(BlankSourceYieldsTrustedHeir) {
                    let is_frozen = source.is_frozen && !self.has(HeirForgetsFences);
                    own.replicas[HEIR] = Replica { standing: Whole, is_frozen, renewed: 0, ..source };
                }
                own.stage = Built;
                "build the heir"
            }
            Built => {
                own.stage = Erased;
                "erase the source's anchor"
            }
            Erased => {
                if i == 0 && s.remembers_lost_heir && !self.has(HeirTrustsRestartedSource) {
                    own.replicas[HEIR] = Replica::default();
                }
                own.stage = Switched;
                "start the heir"
            }
            _ => return,
        };
        out.push(Step { name, needs: machine(i), next: n });
    }

    fn faults(&self, s: &State, out: &mut Vec<Step<State>>) {
        let mut fail = |name, i, next| out.push(Step { name, needs: FAULT | machine(i), next });
        for i in (0..3).filter(|&i| matches!(s.machines[i].stage, Retired | Built)) {
            // An heir that is half built is worth nothing, and is built again from its source.
            let mut n = s.with_stage(i, Retired);
            n.machines[i].replicas[HEIR] = Replica::default();
            if self.has(ErasureComesFirst) {
                n.machines[i].replicas[SOURCE] = Replica::default();
            }
            fail("crash", i, n);
        }
        let i = usize::from(s.faults);
        // Where a crash loses data, that is the fault.
        if i > 1 || !s.is_whole() || self.has(ErasureComesFirst) {
            return;
        }
        let (own, mut n) = (s.machines[i], State { faults: s.faults + 1, ..*s });
        n.machines[i] = Machine { vote: own.vote, ..Machine::default() };
        fail("lose the disk", i, n);
        if i == 0 && own.stage == Switched {
            let replicas = [own.replicas[SOURCE], Replica::default()];
            let stage = if self.has(HeirServesBeforeErasure) { Retired } else { Switched };
            n.machines[i] = Machine { stage, replicas, ..own };
            fail("lose the heir's folder", i, n);
            // The snapshot has all that the source ever acknowledged, so the source passes its own probation.
            n.machines[i].stage = if self.has(ProbationIgnoresTheMap) { Prepared } else { Retired };
            fail("roll back", i, State { remembers_lost_heir: true, ..n });
        }
    }

    /// The pairs of replicas of one shard that serve.
    fn majorities<'a>(&'a self, s: &'a State) -> impl Iterator<Item = [(usize, Replica); 2]> + 'a {
        let pairs = replicas().map(|(shard, i)| (shard, [i, (i + 1) % 3]));
        let serving = pairs.filter(move |&(shard, pair)| pair.iter().all(|&i| self.serves(s, shard, i)));
        serving.map(|(shard, pair)| pair.map(|i| (i, s.machines[i].replicas[shard])))
    }
}

/// Each shard with each machine.
fn replicas() -> impl Iterator<Item = (usize, usize)> {
    [SOURCE, HEIR].into_iter().flat_map(|shard| (0..3).map(move |i| (shard, i)))
}

impl State {
    fn with_stage(mut self, i: usize, stage: Stage) -> State {
        self.machines[i].stage = stage;
        self
    }

    /// Whether every replica has caught up, as far as an operator could tell.
    fn is_whole(&self) -> bool {
        let is_whole = |it: &Machine| it.replicas[usize::from(it.stage >= Built)].standing == Whole;
        self.machines.iter().all(is_whole) && (!self.remembers_lost_heir || self.machines[0].stage == Switched)
    }
}

impl Model for Recut {
    type State = State;

    fn initial(&self) -> Vec<State> {
        let replicas = [Replica { standing: Whole, ..Replica::default() }, Replica::default()];
        vec![State { machines: [Machine { replicas, ..Machine::default() }; 3], ..State::default() }]
    }

    fn steps(&self, state: &State, out: &mut Vec<Step<State>>) {
        self.requests(state, out);
        self.catch_up(state, out);
        self.decide(state, out);
        (0..3).for_each(|i| self.switch(state, i, out));
        self.faults(state, out);
    }

    fn broken_invariant(&self, s: &State) -> Option<&'static str> {
        let some_majority_lacks =
            |has: fn(&Replica) -> bool| self.majorities(s).any(|pair| !pair.iter().any(|(_, replica)| has(replica)));
        if s.is_acknowledged && s.sealed == Some(false) {
            Some("the sealed value lacks an acknowledged add")
        } else if s.is_acknowledged && some_majority_lacks(|it| it.has_add) {
            Some("a majority lacks an acknowledged add")
        } else if s.sealed.is_some() && some_majority_lacks(|it| it.is_frozen) {
            Some("a majority has forgotten the fence")
        } else if s.decision == Some(false) && s.machines.iter().any(|it| it.stage == Switched) {
            Some("an heir serves that the map does not have")
        } else {
            None
        }
    }

    fn goals(&self) -> Vec<Goal<State>> {
        let mistake = self.0;
        let adds_go_on = |dead: Option<usize>| Goal {
            name: "adds go on without the map, after any one fault",
            without: MAP | dead.map_or(0, machine),
            applies: if dead.is_some() { State::is_whole } else { |_| true },
            is_met: Box::new(move |s| {
                Recut(mistake).majorities(s).any(|pair| pair.iter().all(|it| Some(it.0) != dead))
            }),
        };
        let is_whole = Goal {
            name: "three replicas serve again",
            without: 0,
            applies: |_| true,
            is_met: Box::new(move |s| Recut(mistake).majorities(s).count() == 3),
        };
        [None, Some(0), Some(1), Some(2)].into_iter().map(adds_go_on).chain([is_whole]).collect()
    }
}
