//! Joint reads: a flow says that a leader's read will follow its read of a lattice, and the gateway asks for both at once.
//!
//! The flow still takes its steps one by one. The second outcome is given to it only if its very next operation is that read,
//! so no answer depends on what the flow had said.

use super::{Gateway, Task, TaskWait};
use crate::caller::{Caller, RpcId, Work};
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::wire::JointRead;
use crate::{Bytes, Op, Outcome, RequestId, Run, StepId, TableId, Trace};

/// The two reads that a task waits for.
pub struct Reads {
    pub rpc: RpcId,
    tables: [TableId; 2],
    key: Bytes,
}

/// The second outcome of a joint read, while the flow is being given the first.
pub struct ReadAhead(Reads, Outcome);

impl Task {
    /// Begins the operation as a joint read, if it can be one.
    #[inline]
    pub(super) fn begin_joint_read(
        &mut self,
        env: &mut Env,
        caller: &mut Caller,
        id: RequestId,
        op: &Op,
    ) -> Option<TaskWait> {
        let second = self.code.flow()?.schedule().then_reads?;
        let Op::Read { table, keys, .. } = op else { return None };
        let ([key], tables) = (&keys[..], [*table, second]) else { return None };
        // Another version that this node carries may let the keys end.
        if env.lifespans.of(*table).is_some() || env.lifespans.is_erasable(second) {
            return None;
        }
        let (rpc, account) = caller.begin_joint_read(env, id, tables, key)?;
        self.account = self.account.or(Some(account));
        Some(TaskWait::JointRead(Box::new(Reads { rpc, tables, key: key.clone() })))
    }
}

impl Gateway {
    /// Resumes a task with the outcomes of its joint read. If that was declined, it begins the first read alone.
    pub(super) fn finish_joint_read(
        &mut self,
        env: &mut Env,
        caller: &mut Caller,
        (id, mut task): (RequestId, Box<Task>),
        reads: Reads,
        outcome: Outcome,
    ) {
        let Some([first, second]) = JointRead::outcomes_in(&outcome) else {
            covered("joint read declined");
            env.counts.joint_reads_declined += 1;
            let read = Op::Read { table: reads.tables[0], keys: vec![reads.key], may_give_up: false };
            let work = Work::of(env, task.step, read, None);
            self.begin_work(env, caller, id, &mut task, work, false);
            self.tasks.insert(id, (task.deadline, task));
            return;
        };
        trace_end(env, id, task.step, reads.rpc, &first);
        self.read_ahead = Some(ReadAhead(reads, second));
        self.resume(env, caller, id, task, Some(first));
        self.read_ahead = None;
    }

    /// The outcome of the operation to which a flow has just come, if its joint read has brought that.
    #[inline]
    pub(super) fn take_read_ahead(&mut self, env: &mut Env, id: RequestId, step: StepId, op: &Op) -> Option<Outcome> {
        let ReadAhead(Reads { rpc, tables, key }, outcome) = self.read_ahead.take()?;
        matches!(op, Op::LeaderRead { table, keys, .. } if *table == tables[1] && keys[..] == [key]).then_some(())?;
        covered("joint read answered both steps");
        trace_end(env, id, step, rpc, &outcome);
        Some(outcome)
    }
}

fn trace_end(env: &mut Env, id: RequestId, step: StepId, rpc: RpcId, outcome: &Outcome) {
    env.trace(|| Trace::Ended { run: Run::Request(id), step, outcome: outcome.clone() });
    env.trace(|| Trace::ReadJointly { run: Run::Request(id), rpc });
}
