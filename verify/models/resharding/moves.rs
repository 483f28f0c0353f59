//! One replica moves to another machine, while an add races with that and the map may give the replica up for dead.
//!
//! Three disks may come to hold the replica: the source, the destination and a blank spare. Its two peers stay where they
//! are. A message, once sent, may arrive at any later time or never. The source may crash at any step, and call the move
//! off and begin it again any number of times. Once, a disk of the move is lost, or the source's whole machine is
//! rolled back to before its decision.

use crate::search::{machine, Goal, Model, Needs, Step, FAULT, MAP};
use Mistake::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mistake {
    /// The destination starts once it has the log's tail, and does not wait for the source's decision.
    StartsWithoutDecision,
    /// The source decides on the word that the destination is ready, which may be from an attempt that it called off.
    ReadyNamesNoPosition,
    DecisionIsNotLogged,
    /// The stopped source waits for the map to decide.
    MapDecides,
    /// The map does not reserve the move's generation before the move begins, and so gives it to the spare too.
    GenerationIsNotReserved,
    OlderGenerationIsAdmitted,
    /// Witnesses tell a source that has restarted only how far its log went, and not that it has been placed anew.
    ProbationIgnoresGeneration,
    /// The destination of an open move is not among those witnesses.
    ProbationSkipsDestination,
}

pub const MISTAKES: &[Mistake] = &[
    StartsWithoutDecision,
    ReadyNamesNoPosition,
    DecisionIsNotLogged,
    MapDecides,
    GenerationIsNotReserved,
    OlderGenerationIsAdmitted,
    ProbationIgnoresGeneration,
    ProbationSkipsDestination,
];

const SOURCE: usize = 0;
const DESTINATION: usize = 1;
const SPARE: usize = 2;
const DISKS: usize = 3;

fn peer_machine(peer: usize) -> Needs {
    machine(DISKS + peer)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Standing {
    /// No process runs the replica from this disk.
    #[default]
    Unused,
    Serving,
    /// The source has stopped answering. Only its memory says so, and so a crash calls the move off.
    Stopped,
    /// The destination has all of the stopped source's log, and an anchor that is not yet in place.
    Staged,
    /// The disk's incarnation has ended, or it is blank.
    Waiting,
    /// It has begun a new incarnation, and has copied from the peers in this mask.
    CatchingUp(u8),
}
use Standing::*;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    standing: Standing,
    has_add: bool,
    incarnation: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    has_add: bool,
    /// The moving replica's, as this peer has saved them.
    incarnation: u8,
    generation: u8,
}

/// An acknowledgement of the add: from which peer, if not from the moving replica, and the incarnation that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Vote(Option<usize>, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; DISKS],
    peers: [Peer; 2],
    /// The log positions at which the destination has said that it is ready: before the add, and after it.
    ready_at: [bool; 2],
    is_decided: bool,
    /// Whether some node has heard from the destination, and so knows its generation.
    destination_is_witnessed: bool,
    is_given_up: bool,
    has_had_fault: bool,
    incarnations_begun: u8,
    held_vote: Option<Vote>,
    is_acknowledged: bool,
}

pub struct Move(pub Option<Mistake>);

impl Move {
    fn has(&self, mistake: Mistake) -> bool {
        self.0 == Some(mistake)
    }

    fn generation(&self, disk: usize) -> u8 {
        if self.has(GenerationIsNotReserved) {
            disk.min(DESTINATION) as u8
        } else {
            disk as u8
        }
    }

    fn add(&self, s: &State, out: &mut Vec<Step<State>>) {
        let mut count = |mut n: State, vote: Vote, needs| {
            n.is_acknowledged |= s.held_vote.is_some_and(|held| is_majority(held, vote));
            n.held_vote = Some(vote).filter(|_| !n.is_acknowledged);
            out.push(Step { name: "add", needs, next: n });
        };
        for disk in (0..DISKS).filter(|&disk| s.disks[disk].standing == Serving) {
            let mut n = *s;
            n.disks[disk].has_add = true;
            count(n, Vote(None, s.disks[disk].incarnation), machine(disk));
        }
        for peer in 0..2 {
            let mut n = *s;
            n.peers[peer].has_add = true;
            count(n, Vote(Some(peer), s.peers[peer].incarnation), peer_machine(peer));
        }
    }

    fn carry(&self, s: &State, out: &mut Vec<Step<State>>) {
        let mut step = |name, needs, change: &dyn Fn(&mut State)| {
            let mut next = *s;
            change(&mut next);
            out.push(Step { name, needs, next });
        };
        let (source, destination) = (s.disks[SOURCE], s.disks[DESTINATION]);
        let decider = machine(SOURCE) | if self.has(MapDecides) { MAP } else { 0 };
        if source.standing == Serving && source.incarnation == 0 && !s.is_decided {
            step("stop", machine(SOURCE), &|n| n.disks[SOURCE].standing = Stopped);
        }
        if source.standing == Stopped {
            step("call off", decider, &|n| n.disks[SOURCE].standing = Serving);
            if matches!(destination.standing, Unused | Staged) {
                step("copy the tail", machine(SOURCE) | machine(DESTINATION), &|n| {
                    n.disks[DESTINATION] = Disk { standing: Staged, ..source };
                    n.ready_at[usize::from(source.has_add)] = true;
                });
            }
            if s.ready_at[usize::from(source.has_add)] || self.has(ReadyNamesNoPosition) && s.ready_at[0] {
                step("decide", decider, &|n| (n.is_decided, n.disks[SOURCE].standing) = (true, Unused));
            }
        }
        if destination.standing == Staged && (s.is_decided || self.has(StartsWithoutDecision)) {
            step("start", machine(DESTINATION), &|n| {
                (n.disks[DESTINATION].standing, n.destination_is_witnessed) = (Serving, true)
            });
        }
        if source.standing == Unused && self.has(DecisionIsNotLogged) {
            step("crash", FAULT | machine(SOURCE), &|n| n.disks[SOURCE].standing = Serving);
        }
        if !s.is_given_up {
            step("give up for dead", MAP, &|n| (n.is_given_up, n.disks[SPARE].standing) = (true, Waiting));
        }
        if s.has_had_fault {
            return;
        }
        for disk in [SOURCE, DESTINATION] {
            step("lose the disk", FAULT | machine(disk), &|n| {
                let runs = matches!(s.disks[disk].standing, Serving | Stopped | Waiting | CatchingUp(_));
                n.disks[disk] = Disk { standing: if runs { Waiting } else { Unused }, ..Disk::default() };
                n.has_had_fault = true;
            });
        }
        if source.standing == Unused {
            // The snapshot has all that the source ever acknowledged, so no witness has seen more of its log.
            let is_exposed = s.destination_is_witnessed && !self.has(ProbationIgnoresGeneration);
            step("roll back", FAULT | machine(SOURCE), &|n| {
                (n.disks[SOURCE].standing, n.has_had_fault) = (if is_exposed { Unused } else { Serving }, true);
                // The decision that it has forgotten may still be on its way. So a destination that is asked before it has
                // started drops what it has staged, and heeds no decision of that attempt.
                if !s.destination_is_witnessed && !self.has(ProbationSkipsDestination) {
                    (n.disks[DESTINATION], n.ready_at, n.is_decided) = Default::default();
                }
            });
        }
    }

    fn come_back(&self, s: &State, out: &mut Vec<Step<State>>) {
        for (disk, peer) in (0..DISKS).flat_map(|disk| [(disk, 0), (disk, 1)]) {
            let (mut n, needs) = (*s, machine(disk) | peer_machine(peer));
            let (own, theirs, generation) = (s.disks[disk], s.peers[peer], self.generation(disk));
            let is_admitted = generation >= theirs.generation || self.has(OlderGenerationIsAdmitted);
            let name = match own.standing {
                Serving | CatchingUp(_) if own.incarnation < theirs.incarnation => {
                    n.disks[disk].standing = Waiting;
                    "learn that the incarnation has ended"
                }
                Waiting if is_admitted && s.incarnations_begun < MOST_INCARNATIONS => {
                    n.incarnations_begun += 1;
                    n.disks[disk] = Disk { standing: CatchingUp(0), incarnation: n.incarnations_begun, ..own };
                    "begin an incarnation"
                }
                CatchingUp(heard) if is_admitted => {
                    n.peers[peer] = Peer { incarnation: own.incarnation, generation, ..theirs };
                    let heard = heard | 1 << peer;
                    n.disks[disk].has_add |= theirs.has_add;
                    n.disks[disk].standing = if heard == 0b11 { Serving } else { CatchingUp(heard) };
                    "catch up"
                }
                _ => continue,
            };
            out.push(Step { name, needs, next: n });
        }
    }
}

/// Two disks can supersede each other's incarnations until a peer has saved the later generation.
const MOST_INCARNATIONS: u8 = 4;

fn is_majority(a: Vote, b: Vote) -> bool {
    match (a, b) {
        (Vote(None, own), Vote(Some(_), known)) | (Vote(Some(_), known), Vote(None, own)) => own >= known,
        _ => a.0 != b.0,
    }
}

impl State {
    /// The disks that would make a majority with this peer.
    fn voters_with(&self, peer: usize) -> impl Iterator<Item = &Disk> {
        let known = self.peers[peer].incarnation;
        self.disks.iter().filter(move |disk| disk.standing == Serving && disk.incarnation >= known)
    }
}

impl Model for Move {
    type State = State;

    fn initial(&self) -> Vec<State> {
        let mut state = State::default();
        state.disks[SOURCE].standing = Serving;
        vec![state]
    }

    fn steps(&self, state: &State, out: &mut Vec<Step<State>>) {
        self.add(state, out);
        self.carry(state, out);
        self.come_back(state, out);
    }

    fn broken_invariant(&self, s: &State) -> Option<&'static str> {
        let lacks_add = |peer: usize| {
            !s.peers[peer].has_add && (!s.peers[1 - peer].has_add || s.voters_with(peer).any(|disk| !disk.has_add))
        };
        let spare = s.disks[SPARE];
        if s.is_acknowledged && (0..2).any(lacks_add) {
            Some("a majority lacks an acknowledged add")
        } else if (0..2).any(|peer| s.voters_with(peer).count() > 1) {
            Some("two disks vote as one replica")
        } else if spare.standing == Serving && s.peers.iter().any(|peer| peer.incarnation > spare.incarnation) {
            Some("a replaced machine has ended its replacement's incarnation")
        } else {
            None
        }
    }

    fn goals(&self) -> Vec<Goal<State>> {
        let adds_go_on = |peer: usize| Goal {
            name: "adds go on without the map and one peer",
            without: MAP | peer_machine(1 - peer),
            applies: |s: &State| !s.has_had_fault && !s.is_given_up,
            is_met: Box::new(move |s| s.voters_with(peer).count() > 0),
        };
        let is_whole = Goal {
            name: "three replicas serve again",
            without: 0,
            applies: |s: &State| s.incarnations_begun < MOST_INCARNATIONS,
            is_met: Box::new(|s| (0..2).all(|peer| s.voters_with(peer).count() > 0)),
        };
        vec![adds_go_on(0), adds_go_on(1), is_whole]
    }
}
