//! Everything that was seen to happen in one run, in order. The oracle sees nothing else.

use std::ops::Range;

use becalm_ir::{Op, Program};
use becalm_node::{Call, MILLISECOND, Micros, NodeId, Outcome, Reply, RequestId, Run, SECOND, Shard, StepId, Trace};

use crate::release::Release;
use crate::scenario::{Client, Http};

/// An index into the history. Unlike times, no two are equal, so "before" is never in doubt.
pub type Moment = usize;

/// One process on one node: a restart makes another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Process {
    pub node: NodeId,
    pub starts: u32,
}

pub type History<'s> = Vec<(Micros, Entry<'s>)>;

#[derive(Debug)]
pub enum Entry<'s> {
    /// An attempt at the scenario's request of this number reached a gateway.
    Asked {
        attempt: RequestId,
        number: usize,
        gateway: NodeId,
        release: Release,
        http: &'s Http,
    },
    Replied {
        attempt: RequestId,
        reply: Reply,
    },
    Traced(Process, Trace),
    /// A process that was resumed from a VM image of its memory has ended a step that began before the snapshot. The
    /// history has that step's first end. This one only explains where the process goes next, and may not be logged.
    EndedAgain {
        process: Process,
        run: Run,
        step: StepId,
        outcome: Outcome,
    },
    /// The external service saw this key for the first time, and acted.
    Served {
        key: String,
        call: Call,
        status: u16,
        body: Vec<u8>,
        /// Otherwise it has only refused this attempt, and would act on another.
        is_saved: bool,
    },
    /// Some node serves this version, counted from 0. None has served it, or a later one, before.
    FirstServed(usize),
    /// The shard has been founded, so the workflows that it had begun may have done more than their journals say.
    Founded(Shard),
    /// The workflow's seal has met a key in doubt, so it may repeat a request that was forgotten.
    MetDoubt(Run),
    /// The operator has set about ending the workflow, since its leader lacks its version.
    Stranded(Run),
    /// This node's clock is set, or runs at a wrong rate, from now until this time.
    ClockUpset(NodeId, Micros),
    /// This node starts with a clock that is so far ahead of the one that it had.
    ClockLeapt(NodeId, Micros),
    /// A peer gets a packet that an earlier process of this node sent at this time, and so an old reading of its clock.
    HeardLate(NodeId, Micros),
    /// A leader begins a merge, which the clocks of these replicas will time. It had last read one of them at `read_at`.
    MergeTimed {
        run: Run,
        replicas: Vec<NodeId>,
        read_at: Micros,
    },
    /// Every node says that nothing is in flight, so no finished workflow still holds anything.
    Quiescent,
    /// The liveness phase begins. From here until any targeted scenario, a majority of every shard is in good health.
    LivenessPhase,
    TargetedScenario,
    /// A fault, or something else that helps to read a trace.
    Remark(String),
}

/// What else is seen of an overload scenario.
pub struct Load<'s> {
    /// When the capacity was measured, and for how much of that time the busiest node worked.
    pub measured: Range<Micros>,
    pub busiest: Micros,
    /// When the first phase began.
    pub began: Micros,
    pub visits: Vec<Visit<'s>>,
    /// What clients sent in the three phases, and what nodes sent again.
    pub attempts: u64,
    pub resends: u64,
    /// The most that any node's account of memory held.
    pub most_memory: usize,
    /// In a test of ends, a line on the replicas for each second.
    pub replicas: Vec<String>,
}

/// What became of one client's request.
pub struct Visit<'s> {
    pub client: &'s Client,
    /// Whether the request has a `once`, and so more time.
    pub is_durable: bool,
    pub began: Micros,
    pub attempts: Vec<RequestId>,
    /// The longest that the client waited for a reply, from the attempt's arrival at its machine.
    pub longest_wait: Micros,
    /// When the client heard the program's answer, if it ever did.
    pub answered: Option<Micros>,
}

impl<'s> Visit<'s> {
    pub fn new(client: &'s Client, program: &Program, began: Micros) -> Visit<'s> {
        let steps = program.requests[client.kind].flow.all_steps();
        let is_durable = steps.iter().any(|step| matches!(step.op, Op::Once { .. }));
        Visit { client, is_durable, began, attempts: Vec::new(), longest_wait: 0, answered: None }
    }

    /// An answer within this time is prompt. An impatient client waits no longer.
    pub fn patience(&self) -> Micros {
        if self.is_durable { 1500 * MILLISECOND } else { 300 * MILLISECOND }
    }

    /// The time within which a gateway promises some reply.
    pub fn time_limit(&self) -> Micros {
        if self.is_durable { 10 * SECOND } else { 2 * SECOND }
    }
}

/// Whether this is the runtime's word that the attempt stored nothing, and never will.
pub fn is_refusal(reply: &Reply) -> bool {
    is_problem(reply, 503, "refused")
}

/// Whether the reply comes from the program, and not from a runtime that could not run it to its end.
pub fn is_definite(reply: &Reply) -> bool {
    !is_refusal(reply) && !is_problem(reply, 504, "unknown")
}

fn is_problem(reply: &Reply, status: u16, code: &str) -> bool {
    let has_code = |body: serde_json::Value| body["code"] == code;
    reply.status == status && serde_json::from_slice(&reply.body).is_ok_and(has_code)
}
