//! A whole machine goes back to a VM image of itself: its data, its anchor, and perhaps its memory.
//!
//! A node cannot be copied, but it is deterministic. So its memory is got back by giving a new one the same inputs.

use std::collections::BTreeSet;
use std::sync::Arc;

use becalm_node::{
    Anchor, CallId, Config, Effect, Incarnation, Input, Layout, MILLISECOND, Micros, Node, NodeId, Partition, Position,
    Program, Request, RequestId, Run, Term, Time, Trace,
};

use super::disk::{Backup, Disk};
use super::machine::{Local, Machine};
use super::{Event, World};
use crate::history::{Entry, History, Moment};
use crate::random::Random;

/// A witness's next heartbeat must have arrived by then.
const NEXT_HEARTBEAT: Micros = 400 * MILLISECOND;

pub struct VmImage {
    node: NodeId,
    layout: Arc<Layout>,
    data: Backup,
    anchor: Option<Anchor>,
    memory: Option<Recording>,
    taken: Moment,
}

/// All that has gone into one process, with the time that it was told.
#[derive(Clone)]
pub struct Recording {
    began: Micros,
    program: &'static Program,
    config: Config,
    data: Backup,
    anchor: Option<Anchor>,
    memory_anchor: Option<Anchor>,
    pub steps: Vec<(Micros, Step)>,
}

#[derive(Clone)]
pub enum Step {
    Flush {
        delay: Micros,
    },
    Pace {
        proposal_interval: Micros,
        epoch: Micros,
    },
    HungUp(RequestId),
    Request {
        id: RequestId,
        method: String,
        target: String,
        authorization: Option<Vec<u8>>,
        signature: Option<Vec<u8>>,
        body: Option<Vec<u8>>,
    },
    CheckpointWritten,
    Packet(NodeId, Vec<u8>),
    Fetched(Vec<u8>, Option<Vec<u8>>),
    Synced(Position),
    Checkpointed,
    DiskFailed,
    Found(Term, becalm_node::FoundingKind),
    Called(CallId, Result<becalm_node::CallResponse, becalm_node::NoResponse>),
    Resolve(u64, String, u16, Vec<u8>),
    HaltCall(u64, String),
    Cancel(u64),
    Resume(u64),
    Abandon(u64, becalm_node::Abandonment),
    LeaveNumbers(u64),
    AskForLeaders,
    Restrain(becalm_node::Restraints),
    Layout(Arc<Layout>),
    Checkpoint,
    TrustDisk,
    Close(u64),
    Reopen(u64),
    InPartition(Partition, Box<Step>),
}

/// A process as it was after the last step of its recording.
struct Revived {
    node: Node,
    disk: Disk,
    /// What the host had yet to tell it.
    owed: Vec<Local>,
    /// The workflows that were in the middle of a step.
    doing: BTreeSet<Run>,
}

/// A machine that resumes with its memory need not know that anything has happened. Nothing is promised until a
/// witness's next packet has reached it, so until then it hears nobody else.
pub struct Unaware {
    node: NodeId,
    witnesses: Vec<NodeId>,
    until: Micros,
}

/// The workflows that began after a VM image was made. A leader that resumes from the image gives their numbers to other
/// events, until it finds out. Those are other workflows, which must never be admitted, and so must have no effect.
#[derive(Default)]
pub struct Forgotten {
    runs: BTreeSet<Run>,
    /// The incarnation of the image. A later one has caught up, and knows those workflows for what they are.
    incarnation: Option<Incarnation>,
}

/// Sets a workflow's number apart from all that leaders give. Its low bits, which name its group, stay as they are.
const NUMBER_USED_AGAIN: u64 = 1 << 63;

impl Forgotten {
    fn since(history: &History, image: Moment, anchor: Option<Anchor>) -> Forgotten {
        let runs = |entries: &[(Micros, Entry)]| {
            BTreeSet::from_iter(entries.iter().filter_map(|(_, entry)| match entry {
                Entry::Traced(_, Trace::Began { run, .. } | Trace::Admitted { run, .. }) => Some(*run),
                _ => None,
            }))
        };
        let runs = &runs(&history[image..]) - &runs(&history[..image]);
        Forgotten { runs, incarnation: anchor.map(|anchor| anchor.incarnation) }
    }

    /// Gives a workflow a number of its own if it has a forgotten one's. Returns whether it did.
    pub fn rename(&mut self, effect: &mut Effect) -> bool {
        match effect {
            Effect::Append { anchor, .. } if Some(anchor.incarnation) != self.incarnation => self.runs.clear(),
            Effect::Trace(
                Trace::Began { run, .. }
                | Trace::Ended { run, .. }
                | Trace::Errored { run }
                | Trace::MergeGranted { run, .. }
                | Trace::Finished { run },
            ) if self.runs.contains(run) => {
                if let Run::Workflow { number, .. } = run {
                    *number |= NUMBER_USED_AGAIN;
                    return true;
                }
            }
            _ => {}
        }
        false
    }
}

impl Unaware {
    pub fn packet_is_sent(&mut self, from: NodeId, to: NodeId, arrives: Micros) {
        if to == self.node && self.witnesses.contains(&from) {
            self.until = self.until.min(arrives);
        }
    }

    pub fn misses(&self, now: Micros, from: NodeId, to: NodeId) -> bool {
        to == self.node && now <= self.until && !self.witnesses.contains(&from)
    }
}

impl Step {
    pub fn of(input: &Input) -> Step {
        match input {
            Input::Request { id, request, .. } => Step::Request {
                id: *id,
                method: request.method.to_owned(),
                target: request.target.to_owned(),
                authorization: request.authorization.map(<[u8]>::to_vec),
                signature: request.signature.map(<[u8]>::to_vec),
                body: request.body.map(<[u8]>::to_vec),
            },
            Input::HungUp { id } => Step::HungUp(*id),
            Input::Packet { from, bytes } => Step::Packet(*from, bytes.to_vec()),
            Input::Fetched { key, value } => Step::Fetched(key.to_vec(), value.map(<[u8]>::to_vec)),
            Input::Synced(position) => Step::Synced(*position),
            Input::Checkpointed => Step::Checkpointed,
            Input::DiskFailed => Step::DiskFailed,
            Input::Found { after_term, kind } => Step::Found(*after_term, *kind),
            Input::Called { id, response } => Step::Called(*id, response.clone()),
            Input::Resolve { workflow, idempotency_key, status, body } => {
                Step::Resolve(*workflow, idempotency_key.clone(), *status, body.clone())
            }
            Input::HaltCall { workflow, idempotency_key } => Step::HaltCall(*workflow, idempotency_key.clone()),
            Input::Cancel { workflow } => Step::Cancel(*workflow),
            Input::Resume { founding } => Step::Resume(*founding),
            Input::Abandon { workflow, abandonment } => Step::Abandon(*workflow, abandonment.clone()),
            Input::Layout(layout) => Step::Layout(layout.clone()),
            Input::TrustDisk => Step::TrustDisk,
            Input::Checkpoint => Step::Checkpoint,
            Input::Close { attempt } => Step::Close(*attempt),
            Input::Reopen { attempt } => Step::Reopen(*attempt),
            _ => unreachable!("the world gives a replica no other input"),
        }
    }

    pub fn within(self, partition: Option<Partition>) -> Step {
        partition.into_iter().fold(self, |step, partition| Step::InPartition(partition, Box::new(step)))
    }

    fn repeat(self, now: Time, partition: Option<Partition>, node: &mut Node, disk: &mut Disk) {
        match self {
            Step::Flush { delay } => {
                node.report_delay(delay);
                node.flush(now)
            }
            Step::Pace { proposal_interval, epoch } => {
                node.space_proposals(proposal_interval);
                node.keep_epochs(epoch);
            }
            Step::HungUp(id) => node.handle(now, Input::HungUp { id }),
            Step::Request { id, method, target, authorization, signature, body } => {
                let (authorization, body) = (authorization.as_deref(), body.as_deref());
                let request = Request {
                    method: &method,
                    target: &target,
                    authorization,
                    signature: signature.as_deref(),
                    accepts_events: false,
                    body,
                };
                node.handle(now, Input::Request { id, request, waited: 0 })
            }
            Step::CheckpointWritten => disk.finish_checkpoint(),
            Step::Packet(from, bytes) => node.handle(now, Input::Packet { from, bytes: &bytes }),
            Step::Fetched(key, value) => node.handle(now, Input::Fetched { key: &key, value: value.as_deref() }),
            Step::Synced(position) => {
                disk.sync(position);
                node.handle(now, Input::Synced(position));
            }
            Step::Checkpointed => node.handle(now, Input::Checkpointed),
            Step::DiskFailed => node.handle(now, Input::DiskFailed),
            Step::Found(after_term, kind) => node.handle(now, Input::Found { after_term, kind }),
            Step::Called(id, response) => node.handle(now, Input::Called { id, response }),
            Step::Resolve(workflow, idempotency_key, status, body) => {
                node.handle_in(now, partition, Input::Resolve { workflow, idempotency_key, status, body })
            }
            Step::HaltCall(workflow, idempotency_key) => {
                node.handle_in(now, partition, Input::HaltCall { workflow, idempotency_key })
            }
            Step::Cancel(workflow) => node.handle_in(now, partition, Input::Cancel { workflow }),
            Step::Resume(founding) => node.handle(now, Input::Resume { founding }),
            Step::Abandon(workflow, abandonment) => {
                node.handle_in(now, partition, Input::Abandon { workflow, abandonment })
            }
            Step::Layout(layout) => node.handle(now, Input::Layout(layout)),
            Step::TrustDisk => node.handle(now, Input::TrustDisk),
            Step::Checkpoint => node.handle(now, Input::Checkpoint),
            Step::Close(attempt) => node.handle(now, Input::Close { attempt }),
            Step::Reopen(attempt) => node.handle(now, Input::Reopen { attempt }),
            Step::InPartition(partition, step) => step.repeat(now, Some(partition), node, disk),
            Step::AskForLeaders => node.ask_for_leaders(),
            Step::Restrain(restraints) => node.restrain(now, restraints),
            Step::LeaveNumbers(left) => node.leave_numbers(left),
        }
    }
}

impl Recording {
    pub fn begin(began: Micros, program: &'static Program, config: Config, disk: &Disk) -> Recording {
        Recording {
            began,
            program,
            config,
            data: disk.backup(),
            anchor: disk.anchor,
            memory_anchor: disk.memory_anchor,
            steps: Vec::new(),
        }
    }

    fn replay(self) -> Revived {
        let (mut doing, mut fetches) = (BTreeSet::new(), BTreeSet::new());
        let (mut disk, mut calls, mut checkpointing) = (Disk::default(), BTreeSet::new(), false);
        disk.restore(self.data);
        (disk.anchor, disk.memory_anchor) = (self.anchor, self.memory_anchor);
        let mut node = Node::start(Time(self.began), self.program, self.config, Some(disk.recover()));
        for (now, step) in self.steps {
            match step {
                Step::Called(id, _) => _ = calls.remove(&id),
                Step::Checkpointed => checkpointing = false,
                Step::Fetched(ref key, _) => _ = fetches.remove(key),
                _ => {}
            }
            step.repeat(Time(now), None, &mut node, &mut disk);
            while let Some(effect) = node.poll_effect() {
                match effect {
                    Effect::Append { anchor, batch } => disk.append(anchor, batch),
                    Effect::Checkpoint(checkpoint) => {
                        disk.begin_checkpoint(checkpoint);
                        checkpointing = true;
                    }
                    Effect::Call { id, .. } => _ = calls.insert(id),
                    Effect::Fetch(keys) => fetches.extend(keys.into_iter().map(|key| key.0)),
                    Effect::Warm { name, .. } => _ = fetches.insert(name.0),
                    Effect::Trace(Trace::Began { run, .. }) => _ = doing.insert(run),
                    Effect::Trace(Trace::Ended { run, .. }) => _ = doing.remove(&run),
                    _ => {}
                }
            }
        }
        let checkpoint = if disk.is_checkpointing() { Local::CheckpointWritten } else { Local::Checkpointed };
        let owed = calls.into_iter().map(|id| Local::Called(id, None)).chain(checkpointing.then_some(checkpoint));
        let owed = owed.chain(fetches.into_iter().map(|key| Local::Fetched(key, None)));
        Revived { node, disk, owed: owed.collect(), doing }
    }
}

impl Machine {
    /// The entry for this trace, if it is the second end of a step that began before the snapshot.
    pub fn second_end<'s>(&mut self, trace: &Trace) -> Option<Entry<'s>> {
        let (Trace::Began { run, .. } | Trace::Ended { run, .. }) = trace else { return None };
        match (self.revived_in_a_step.remove(run), trace) {
            (true, Trace::Ended { step, outcome, .. }) => {
                Some(Entry::EndedAgain { process: self.process, run: *run, step: *step, outcome: outcome.clone() })
            }
            _ => None,
        }
    }
}

impl World<'_> {
    pub(super) fn take_vm_image(&mut self, node: NodeId) {
        let machine = &self.machines[node as usize];
        let (data, anchor, memory) = (machine.disk.backup(), machine.disk.anchor, machine.recording.clone());
        // The oracle has each attempt do each step once, so a front's memory is kept only while it has no request.
        let memory = memory.filter(|_| !self.clients.wait_for(node));
        self.vm_image =
            Some(VmImage { node, layout: machine.layout.clone(), data, anchor, memory, taken: self.history.len() });
    }

    /// The runtime promises nothing unless a peer knows better. So the node must have written something since the
    /// VM image by now, and it goes back only when the fault is over, by when it has had time to tell its peers.
    pub(super) fn begin_rollback(&mut self, index: usize, node: NodeId, until: Micros) -> &'static str {
        let anchor = self.machines[node as usize].disk.anchor;
        let Some(snapshot) =
            self.vm_image.as_ref().filter(|snapshot| snapshot.node == node && snapshot.anchor != anchor)
        else {
            return "fault: none, since no peer would know of it";
        };
        let with_memory = snapshot.memory.is_some();
        self.schedule(until, Event::Lift(index, node));
        if with_memory { "fault: machine rolled back with its memory" } else { "fault: machine rolled back" }
    }

    pub(super) fn roll_back(&mut self, random: &mut Random, id: NodeId, witnesses: &[NodeId]) {
        let VmImage { layout, data, anchor, memory, taken, .. } = self.vm_image.take().expect("the snapshot was taken");
        // A memory goes back only where a witness's heartbeat comes next, and a retired peer sends none.
        let is_in_a_recut = self.layout.shard_and_index(id).is_some_and(|(shard, _)| self.family_of(shard).is_some());
        if !self.machines[id as usize].exists || is_in_a_recut && memory.is_some() {
            return;
        }
        self.machines[id as usize].layout = layout;
        self.remark(format!("node {id} goes back to {anchor:?}"));
        self.crash(random, id);
        let machine = &mut self.machines[id as usize];
        let Some(memory) = memory else {
            machine.disk.restore(data);
            (machine.disk.anchor, machine.disk.has_gone_back) = (anchor, true);
            self.maybe_reboot(id);
            return self.start(id);
        };
        let Revived { node, disk, owed, doing } = memory.replay();
        assert_eq!(disk.anchor, anchor, "the same inputs bring a node to the same place");
        (machine.node, machine.disk, machine.revived_in_a_step) = (Some(node), disk, doing);
        machine.disk.has_gone_back = true;
        machine.forgotten = Forgotten::since(&self.history, taken, anchor);
        self.unaware = Some(Unaware { node: id, witnesses: witnesses.to_vec(), until: self.now + NEXT_HEARTBEAT });
        owed.into_iter().for_each(|local| self.later(id, self.now, local));
        self.wake(id, self.now);
    }
}

#[cfg(test)]
mod tests {
    use becalm_node::{Op, Shard};

    use super::*;
    use crate::history::Process;

    fn began(number: u64) -> Trace {
        Trace::Began { run: Run::Workflow { shard: Shard { tier: 0, index: 0 }, number }, step: 0, op: Op::Poll }
    }

    #[test]
    fn only_numbers_from_after_the_image_are_set_apart_and_only_until_the_next_incarnation() {
        let history = [1, 2, 1].map(|number| (0, Entry::Traced(Process { node: 0, starts: 0 }, began(number)))).into();
        let anchor = |incarnation| Anchor { incarnation: Incarnation(incarnation), position: Position(1) };
        let mut forgotten = Forgotten::since(&history, 1, Some(anchor(7)));
        let mut renamed_after_appending = |incarnation| {
            forgotten.rename(&mut Effect::Append { anchor: anchor(incarnation), batch: Vec::new() });
            [1, 2, 3].map(|number| forgotten.rename(&mut Effect::Trace(began(number))))
        };
        assert_eq!(renamed_after_appending(7), [false, true, false]);
        assert_eq!(renamed_after_appending(8), [false; 3]);
    }
}
