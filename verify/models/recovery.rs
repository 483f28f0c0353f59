//! Exhaustive model of paying for one key while its workflows' shard is forced to recover, with an operator who follows the manual.
//!
//!     rustc -O --edition 2021 recovery.rs
//!     ./recovery          # every case (about two minutes); exits 1 on an unexpected result
//!     ./recovery NAME     # one case, with its shortest counterexample
//!
//! The cases whose names begin with `safe` are the protocol that the runtime has. Every other is a mistake that must be found.
//!
//! Scope: the key's 3 replicas, one add, two requests that each seal, may call a service, and commit or release, and one
//! recovery. That goes back to any earlier log, which is a lagging replica's or a backup's, or to none. A backup stands for
//! a replica that ran on while it was replaced, too. In the cases that
//! *lose everything*, one shard has the key too, which goes back to what one replica had at that moment.
//! The shard is then held, until the operator has kept or refunded each payment that it has forgotten.
//!
//! No workflow from before the recovery calls, unless the case *trusts a survivor* that only lagged, as recoveries up to format 25 did.
//! The mistakes are made in that protocol, since some need such a call.
//!
//! It builds on `seal.rs`, which goes reply by reply. Here a quorum is read at one moment. A phase that has been sent
//! can reach any replica at any time, until a recovery. From then on it spreads only from a replica that has it.
//!
//! Not modelled: entries that were never committed, a recovery of the key's shard alone, takes, a second call, liveness.

use std::collections::{HashMap, VecDeque};

/// open(0) = 0 < frozen(1) = 1 < open(1) = 2 < ... < SEALED, as in the runtime.
type Phase = u8;
type Token = u8;
const TOKENS: Token = 3;
const SEALED: Phase = 2 * TOKENS + 1;
const RECOVERIES: u8 = 1;
const MAJORITIES: [&[usize]; 3] = [&[0, 1], &[0, 2], &[1, 2]];
const EVERY_REPLICA: &[usize] = &[0, 1, 2];

fn frozen(token: Token) -> Phase {
    2 * token - 1
}

fn reopened(token: Token) -> Phase {
    2 * token
}

/// A departure from the safe protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mistake {
    ThawIgnoresDoubt,
    FenceIgnoresDoubt,
    /// A probe that finds one replica sealed leaves it to the fence to find that again.
    FenceAfterHearingOfASeal,
    ReleaseIgnoresDoubt,
    CallWithoutConfirming,
    CommitWithoutConfirming,
    ConfirmWithAMajority,
    EndDoubtWithAMajority,
    DecideWithoutEveryReplica,
    CallAfterABackup,
    /// A workflow from before a recovery is answered 409 if its journal has no call.
    CancelledMeansNoCall,
    /// A recovered shard serves at once.
    NoHold,
    /// A held shard starts no workflow, but lets those that it has inherited begin their calls.
    CallWhileHeld,
    /// A mark stops new seals, but not a workflow that has its seal already.
    MarkSparesHolders,
    KeepWithoutMarking,
    RefundWithoutBarring,
}
use Mistake::*;

/// Where a workflow's journal ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Absent,
    Sealing,
    Holding,
    Calling,
    Paid,
    Committing,
    Releasing,
    Ended,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Journal {
    stage: Stage,
    token: Token,
    /// Whether the sealed value has the add.
    has_add: bool,
    is_halted: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Log {
    journals: [Journal; 2],
    /// The tokens up to this are from before a recovery that may have forgotten an operator's decision.
    decisions_doubted: Token,
    /// Whether a commit has ended, or an operator has marked the key as sealed.
    is_marked: bool,
    is_barred: [bool; 2],
}

/// What the next recovery will go on from.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Survivor {
    log: Log,
    is_backup: bool,
    /// The phase of the key's one surviving replica, and whether that has the add, if the recovery loses everything.
    key: Option<(Phase, bool)>,
}

/// What the service's books say of a request's idempotency key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Payment {
    #[default]
    Unheard,
    /// It is unheard of, and an operator has declined the call or cancelled its workflow.
    Forbidden,
    Declined,
    Charged,
    Refunded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Violation {
    PaidTwice,
    CalledAgainstTheOperator,
    /// The add was acknowledged, and the key is sealed without it.
    NotInOrder,
    /// The request that the key is sealed for has had its money back.
    RefundedOrder,
    CancelledAfterPaying,
    /// A request is told that it has paid, after its refund.
    ConfirmedWithNoMoney,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    phases: [Phase; 3],
    /// Which replicas have the add.
    has_add: [bool; 3],
    is_acknowledged: bool,
    /// The phases that are under way, one bit each.
    sent: u8,
    /// The request whose commit has reached a replica, and whether its value has the add.
    seal: Option<(usize, bool)>,
    log: Log,
    last_token: Token,
    /// The tokens up to this are from before a recovery.
    doubted: Token,
    /// Whether each workflow has confirmed its hold since the last recovery.
    has_confirmed: [bool; 2],
    survivor: Option<Survivor>,
    recoveries: u8,
    is_held: bool,
    payments: [Payment; 2],
    violation: Option<Violation>,
}

type Out = Vec<(&'static str, State)>;

impl State {
    fn greatest(&self, replicas: &[usize]) -> Phase {
        replicas.iter().map(|&i| self.phases[i]).max().unwrap()
    }

    /// The freeze in doubt that a probe of these replicas finds, if it is no later than `up_to`.
    fn doubt(&self, replicas: &[usize], up_to: Token) -> Option<Token> {
        (1..=self.doubted.min(up_to)).find(|&token| self.greatest(replicas) == frozen(token))
    }

    fn sending(self, phase: Phase) -> State {
        State { sent: self.sent | 1 << phase, ..self }
    }

    fn at(mut self, request: usize, stage: Stage) -> State {
        let journal = self.log.journals[request];
        self.log.journals[request] = match stage {
            Stage::Ended => Journal { stage, ..Journal::default() },
            _ => Journal { stage, is_halted: false, ..journal },
        };
        self
    }

    fn paying(mut self, request: usize, payment: Payment) -> State {
        self.payments[request] = payment;
        self
    }

    fn refunding(self, request: usize) -> State {
        if self.payments[request] == Payment::Charged { self.paying(request, Payment::Refunded) } else { self }
    }

    /// Whether the request's journal shows that it has begun its call, or its answer that it has paid.
    fn remembers_call(&self, request: usize) -> bool {
        match self.log.journals[request].stage {
            Stage::Calling | Stage::Paid | Stage::Committing => true,
            stage => stage == Stage::Ended && self.log.is_marked,
        }
    }

    /// The workflow that has the key's lock.
    fn owner(&self) -> Option<Journal> {
        self.log.journals.into_iter().find(|it| !matches!(it.stage, Stage::Absent | Stage::Ended))
    }

    fn violation(&self) -> Option<Violation> {
        match self.seal {
            _ if self.payments == [Payment::Charged; 2] => Some(Violation::PaidTwice),
            Some((_, false)) if self.is_acknowledged => Some(Violation::NotInOrder),
            _ => self.violation,
        }
    }
}

struct Model {
    mistake: Option<Mistake>,
    loses_everything: bool,
    trusts_a_survivor: bool,
}

impl Model {
    fn has(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    /// The sets of replicas that may answer a probe which is meant to hear from all.
    fn all_unless(&self, mistake: Mistake) -> &'static [&'static [usize]] {
        if self.has(mistake) { &MAJORITIES } else { &[EVERY_REPLICA] }
    }

    fn replicas(&self, s: &State, out: &mut Out) {
        for i in 0..3 {
            for phase in (s.phases[i] + 1..=SEALED).filter(|&it| s.sent & 1 << it != 0 || s.phases.contains(&it)) {
                let mut n = *s;
                n.phases[i] = phase;
                out.push(("a replica hears of a phase", n));
            }
            if s.phases[i] % 2 == 0 {
                let mut n = *s;
                n.has_add[i] = true;
                n.is_acknowledged |= n.has_add.iter().filter(|&&it| it).count() >= 2;
                out.push(("a replica stores the add", n));
            }
        }
    }

    fn workflow(&self, s: &State, request: usize, out: &mut Out) {
        let Journal { stage, token, has_add, is_halted } = s.log.journals[request];
        let must_confirm = token <= s.doubted && !s.has_confirmed[request];
        if must_confirm && matches!(stage, Stage::Holding | Stage::Calling | Stage::Paid) {
            self.confirm(s, request, out);
        }
        let is_forbidden = s.log.is_barred[request] || s.log.is_marked && !self.has(MarkSparesHolders);
        let may_go_on = !is_forbidden && (!s.is_held || self.has(CallWhileHeld));
        match stage {
            Stage::Absent if s.is_held || s.log.is_barred[request] => {}
            Stage::Absent if s.owner().is_none() && s.last_token < TOKENS => {
                let mut n = State { last_token: s.last_token + 1, ..s.at(request, Stage::Sealing) };
                n.log.journals[request].token = n.last_token;
                out.push(("a request comes", n));
            }
            Stage::Sealing => self.seal(s, request, out),
            Stage::Holding if !is_halted => {
                out.push(("it releases", s.at(request, Stage::Releasing)));
                if may_go_on && (!must_confirm || self.has(CallWithoutConfirming)) {
                    out.push(("it logs its call", s.at(request, Stage::Calling)));
                }
                if may_go_on && (!must_confirm || self.has(CommitWithoutConfirming)) {
                    out.push(("it commits with no call", s.at(request, Stage::Committing)));
                }
            }
            Stage::Calling => {
                let may_be_decided = token <= s.log.decisions_doubted && !self.has(CallAfterABackup);
                if !is_halted && !may_be_decided && (!must_confirm || self.has(CallWithoutConfirming)) {
                    self.call(s, request, out);
                }
            }
            Stage::Paid if !is_halted && (!must_confirm || self.has(CommitWithoutConfirming)) => {
                out.push(("it logs its commit", s.at(request, Stage::Committing)));
            }
            Stage::Committing => {
                for i in (0..3).filter(|&i| s.phases[i] == frozen(token)) {
                    let mut n = State { seal: s.seal.or(Some((request, has_add))), ..*s };
                    n.phases[i] = SEALED;
                    out.push(("a replica takes the commit", n));
                }
                let is_forgotten = s.phases.iter().all(|&it| it != frozen(token) && it != SEALED);
                if s.phases.iter().filter(|&&it| it == SEALED).count() >= 2 || is_forgotten && self.loses_everything {
                    let mut n = s.at(request, Stage::Ended);
                    n.log.is_marked = true;
                    out.push(("the commit ends", n));
                }
            }
            Stage::Releasing => {
                for replicas in MAJORITIES {
                    let is_in_doubt = s.doubt(replicas, token).is_some() && !self.has(ReleaseIgnoresDoubt);
                    if s.greatest(replicas) == SEALED || replicas.iter().all(|&i| s.phases[i] >= reopened(token)) {
                        out.push(("the release ends", s.at(request, Stage::Ended)));
                    } else if !is_in_doubt {
                        out.push(("it sends its release", s.sending(reopened(token))));
                    }
                }
            }
            _ => {}
        }
    }

    fn seal(&self, s: &State, request: usize, out: &mut Out) {
        let token = s.log.journals[request].token;
        out.push(("the seal gives up", s.at(request, Stage::Releasing)));
        for replicas in MAJORITIES {
            let is_in_doubt = s.doubt(replicas, token - 1).is_some() && !self.has(FenceIgnoresDoubt);
            let is_sealed = s.greatest(replicas) == SEALED && !self.has(FenceAfterHearingOfASeal);
            // A group that was never recovered does not probe.
            if s.recoveries == 0 || !is_in_doubt && !is_sealed {
                out.push(("it sends its fence", s.sending(frozen(token))));
            }
            let may_hold = !s.log.is_marked && !(s.is_held && self.loses_everything);
            if may_hold && replicas.iter().all(|&i| s.phases[i] == frozen(token)) {
                let mut n = s.at(request, Stage::Holding);
                n.log.journals[request].has_add = replicas.iter().any(|&i| s.has_add[i]);
                out.push(("it has the sealed value", n));
            }
        }
    }

    fn confirm(&self, s: &State, request: usize, out: &mut Out) {
        let Journal { stage, token, .. } = s.log.journals[request];
        for replicas in self.all_unless(ConfirmWithAMajority) {
            let is_own_seal = s.greatest(replicas) == SEALED && s.seal.is_some_and(|it| it.0 == request);
            if s.greatest(replicas) == frozen(token) || is_own_seal && stage != Stage::Holding {
                let mut n = *s;
                n.has_confirmed[request] = true;
                out.push(("it confirms its hold", n));
            } else if stage == Stage::Paid {
                out.push(("the operator refunds a lost hold", s.refunding(request).at(request, Stage::Releasing)));
            }
        }
    }

    fn call(&self, s: &State, request: usize, out: &mut Out) {
        match s.payments[request] {
            Payment::Unheard => {
                out.push(("the service charges", s.paying(request, Payment::Charged)));
                out.push(("the service declines", s.paying(request, Payment::Declined)));
            }
            Payment::Forbidden => {
                out.push(("it calls", State { violation: Some(Violation::CalledAgainstTheOperator), ..*s }));
            }
            Payment::Declined => out.push(("it is declined", s.at(request, Stage::Releasing))),
            Payment::Charged => out.push(("it has paid", s.at(request, Stage::Paid))),
            Payment::Refunded => {
                out.push(("the service repeats itself", State { violation: Some(Violation::ConfirmedWithNoMoney), ..*s }));
            }
        }
    }

    fn thaw(&self, s: &State, out: &mut Out) {
        for replicas in MAJORITIES.into_iter().filter(|it| s.greatest(it) != SEALED) {
            let is_in_doubt = s.doubt(replicas, TOKENS).is_some() && !self.has(ThawIgnoresDoubt);
            if s.owner().is_none() && s.last_token < TOKENS && !is_in_doubt {
                let last_token = s.last_token + 1;
                out.push(("the leader thaws", State { last_token, ..s.sending(reopened(last_token)) }));
            }
        }
    }

    /// The operator halts a workflow, and then cancels it, or resolves its call by the service's books.
    fn decide(&self, s: &State, request: usize, out: &mut Out) {
        let Journal { stage: stage @ (Stage::Holding | Stage::Calling), token, is_halted, .. } = s.log.journals[request]
        else {
            return;
        };
        let mut n = *s;
        if !is_halted {
            n.log.journals[request].is_halted = true;
            return out.push(("the operator halts it", n));
        }
        let is_known = s.survivor.is_none_or(|it| it.is_backup || it.log.journals[request] == s.log.journals[request]);
        if !is_known && !self.has(DecideWithoutEveryReplica) {
            return;
        }
        let has_paid = matches!(s.payments[request], Payment::Charged | Payment::Refunded);
        if s.payments[request] == Payment::Unheard {
            n = n.paying(request, Payment::Forbidden);
        }
        let is_told_409 = stage == Stage::Holding && (token > s.doubted || self.has(CancelledMeansNoCall));
        // The repeat of a request that was forgotten whole is a known issue.
        if is_told_409 && has_paid && token <= s.doubted {
            n.violation = Some(Violation::CancelledAfterPaying);
        }
        let next = if stage == Stage::Calling && has_paid { Stage::Paid } else { Stage::Releasing };
        out.push(("the operator decides", n.at(request, next)));
    }

    /// The operator bars a request whose payment the shard has forgotten, and refunds it.
    fn refund(&self, s: State, request: usize) -> State {
        if s.payments[request] != Payment::Charged {
            return s;
        }
        let mut n = s.refunding(request);
        n.log.is_barred[request] = !self.has(RefundWithoutBarring);
        n
    }

    /// The operator keeps or refunds each payment that the shard has forgotten, and then resumes it.
    fn reconcile(&self, s: &State, out: &mut Out) {
        let is_open = |&request: &usize| {
            s.payments[request] == Payment::Charged && !s.remembers_call(request) && !s.log.is_barred[request]
        };
        for request in (0..2).filter(|_| s.is_held).filter(is_open) {
            let mut n = *s;
            (n.log.is_barred[request], n.log.is_marked) = (true, s.log.is_marked || !self.has(KeepWithoutMarking));
            out.push(("the operator keeps a payment", n));
            if s.greatest(EVERY_REPLICA) != SEALED {
                out.push(("the operator refunds a payment", self.refund(*s, request)));
            }
        }
        // While the key's replicas remember, nothing may go wrong even if the operator reconciles nothing.
        if s.is_held && !(self.loses_everything && (0..2).any(|request| is_open(&request))) {
            out.push(("the operator resumes the shard", State { is_held: false, ..*s }));
        }
    }

    /// The operator refunds whatever was paid for a key in doubt, unless that is marked, and reopens it.
    fn end_doubt(&self, s: &State, out: &mut Out) {
        let up_to = match s.owner() {
            None => TOKENS,
            Some(Journal { stage: Stage::Sealing, token, .. }) => token - 1,
            Some(Journal { stage: Stage::Releasing, token, .. }) => token,
            Some(_) => return,
        };
        for token in MAJORITIES.into_iter().filter_map(|replicas| s.doubt(replicas, up_to)) {
            if self.all_unless(EndDoubtWithAMajority).iter().any(|replicas| s.greatest(replicas) != SEALED) {
                let violation = s.seal.map(|_| Violation::RefundedOrder);
                let n = State { violation, ..if s.log.is_marked { *s } else { self.refund(self.refund(*s, 0), 1) } };
                out.push(("the operator reopens the key", n.sending(reopened(token))));
            }
        }
    }

    fn recover(&self, s: &State, out: &mut Out) {
        let Some(Survivor { mut log, is_backup, key }) = s.survivor else {
            for is_backup in [false, true].into_iter().filter(|_| s.recoveries < RECOVERIES) {
                let step = if is_backup { "a backup is taken" } else { "the survivor falls behind" };
                for key in (0..3).map(|i| self.loses_everything.then_some((s.phases[i], s.has_add[i]))) {
                    out.push((step, State { survivor: Some(Survivor { log: s.log, is_backup, key }), ..*s }));
                }
            }
            return;
        };
        if is_backup || !self.trusts_a_survivor {
            log.decisions_doubted = s.last_token;
        }
        let (doubted, recoveries) = (s.last_token, s.recoveries + 1);
        let mut n = State { log, doubted, recoveries, sent: 0, has_confirmed: [false; 2], survivor: None, ..*s };
        n.is_held = !self.has(NoHold);
        if let Some((phase, has_add)) = key {
            (n.phases, n.has_add, n.is_acknowledged) = ([phase; 3], [has_add; 3], false);
            n.seal = s.seal.filter(|_| phase == SEALED);
        }
        // The repeat of a request that was forgotten whole is a new one, which no earlier decision is about.
        for request in (0..2).filter(|&it| is_backup && log.journals[it].stage == Stage::Absent) {
            if n.payments[request] == Payment::Forbidden {
                n = n.paying(request, Payment::Unheard);
            }
        }
        out.push(("the shard is recovered", n));
    }

    fn successors(&self, s: &State) -> Out {
        let mut out = Out::new();
        self.replicas(s, &mut out);
        for request in 0..2 {
            self.workflow(s, request, &mut out);
            self.decide(s, request, &mut out);
        }
        self.thaw(s, &mut out);
        self.end_doubt(s, &mut out);
        self.reconcile(s, &mut out);
        self.recover(s, &mut out);
        out
    }

    /// Searches breadth first. Gives the number of states, and the way to the first violation, which is empty if there is none.
    fn check(&self) -> (usize, Out) {
        let mut parents = HashMap::from([(State::default(), None)]);
        let mut queue = VecDeque::from([State::default()]);
        while let Some(mut s) = queue.pop_front() {
            if s.violation().is_some() {
                let mut trace = Out::new();
                while let Some((step, parent)) = parents[&s] {
                    trace.insert(0, (step, s));
                    s = parent;
                }
                return (parents.len(), trace);
            }
            for (step, next) in self.successors(&s) {
                let next = next.sorted();
                parents.entry(next).or_insert_with(|| {
                    queue.push_back(next);
                    Some((step, s))
                });
            }
        }
        (parents.len(), Out::new())
    }
}

impl State {
    /// States that differ only in the order of the replicas count as one, as do those that differ in phases which all have passed.
    fn sorted(self) -> State {
        let mut replicas = [0, 1, 2].map(|i| (self.phases[i], self.has_add[i]));
        replicas.sort();
        let sent = self.sent >> replicas[0].0 >> 1 << 1 << replicas[0].0;
        State { phases: replicas.map(|it| it.0), has_add: replicas.map(|it| it.1), sent, ..self }
    }
}

const CASES: &[(&str, Option<Mistake>)] = &[
    ("safe", None),
    ("safe-trusting", None),
    ("thaw-ignores-doubt", Some(ThawIgnoresDoubt)),
    ("fence-ignores-doubt", Some(FenceIgnoresDoubt)),
    ("fence-after-hearing-of-a-seal", Some(FenceAfterHearingOfASeal)),
    ("release-ignores-doubt", Some(ReleaseIgnoresDoubt)),
    ("call-without-confirming", Some(CallWithoutConfirming)),
    ("commit-without-confirming", Some(CommitWithoutConfirming)),
    ("confirm-with-a-majority", Some(ConfirmWithAMajority)),
    ("end-doubt-with-a-majority", Some(EndDoubtWithAMajority)),
    ("decide-without-every-replica", Some(DecideWithoutEveryReplica)),
    ("call-after-a-backup", Some(CallAfterABackup)),
    ("cancelled-means-no-call", Some(CancelledMeansNoCall)),
    ("refund-without-barring", Some(RefundWithoutBarring)),
];

const CASES_THAT_LOSE_EVERYTHING: &[(&str, Option<Mistake>)] = &[
    ("safe-losing-everything", None),
    ("safe-losing-everything-trusting", None),
    ("no-hold", Some(NoHold)),
    ("call-while-held", Some(CallWhileHeld)),
    ("mark-spares-holders", Some(MarkSparesHolders)),
    ("keep-without-marking", Some(KeepWithoutMarking)),
];

fn main() {
    let filter = std::env::args().nth(1);
    let mut surprises = 0;
    let cases = CASES.iter().map(|it| (it, false)).chain(CASES_THAT_LOSE_EVERYTHING.iter().map(|it| (it, true)));
    for (&(name, mistake), loses_everything) in cases.filter(|it| filter.as_ref().is_none_or(|name| name == it.0 .0)) {
        let trusts_a_survivor = mistake.is_some() || name.ends_with("trusting");
        let (states, trace) = Model { mistake, loses_everything, trusts_a_survivor }.check();
        let violation = trace.last().and_then(|it| it.1.violation());
        let verdict = violation.map_or("holds".to_string(), |it| format!("{it:?}"));
        let expected = violation.is_some() == mistake.is_some();
        surprises += !expected as u32;
        println!("{name:32} {states:>10} states  {verdict}{}", if expected { "" } else { "  UNEXPECTED" });
        for (step, s) in trace.iter().filter(|_| filter.is_some()) {
            let journals = s.log.journals.map(|it| (it.stage, it.token));
            println!("    {step:34} phases {:?}, journals {journals:?}, payments {:?}", s.phases, s.payments);
        }
    }
    std::process::exit((surprises > 0) as i32);
}
