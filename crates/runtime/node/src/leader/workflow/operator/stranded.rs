//! How an operator ends a workflow whose version is missing, and which is *stranded* at a step that only that version can finish.
//!
//! A call is halted, and given up after its quiet time. A fold is sent again as *void*: its shard then gives the outcome that it
//! has, or records that the fold never happens.

use crate::consensus::Name;
use crate::consensus::journal::Intent;
use crate::env::Env;
use crate::leader::workflow::call::idempotency_key;
use crate::leader::workflow::{Body, SchedulerState, Workflow};
use crate::{Op, SECOND, StuckCall};

impl Workflow {
    /// Whether the flow cannot go on, because its version is missing or it waits for an operator.
    pub(in crate::leader::workflow) fn has_stopped(&self) -> bool {
        matches!(self.body, Body::Missing | Body::Errored)
    }

    /// The pending call, if it is stranded. Only the flow knows its service and its body.
    pub(in crate::leader::workflow) fn stranded_call(&self, env: &Env, shared: &SchedulerState) -> Option<StuckCall> {
        let (true, Some((step, Intent::Call { since }))) = (self.has_stopped(), &self.obligations.pending) else {
            return None;
        };
        let quiet_times = env.services.quiet_times.get(&shared.group.index).filter(|_| self.obligations.is_halted);
        let left = quiet_times.and_then(|it| it.left(self.id, &env.clocks.sure));
        let (config, request) = (&env.config, Name::request_of(&self.name));
        Some(StuckCall {
            workflow: self.id.number.0,
            partition: self.id.partition,
            idempotency_key: idempotency_key(&config.cluster, config.layout.seed, request, *step),
            seconds: env.clocks.latest(env.now).agreed_age(since) / SECOND,
            expired: self.obligations.is_halted,
            may_be_in_flight: left != Some(0),
            quiet_seconds_left: left.map(|left| left.div_ceil(SECOND)),
            ..StuckCall::default()
        })
    }

    pub fn is_stranded_at_a_fold(&self, env: &Env) -> bool {
        let is_at_a_fold = match &self.obligations.pending {
            Some((_, Intent::Named { op: Op::Fold { table, .. }, .. })) => !env.lacks_table(*table),
            _ => false,
        };
        is_at_a_fold && self.has_stopped()
    }

    /// Whether nothing that the workflow has begun keeps an operator from ending it. One from before a forced recovery may be ended
    /// after its calls too, since its takes may have been released and sold again, and it cannot finish while its shard is held.
    /// That is not so if it holds a seal, with which it waits for no data, and which it may have paid for.
    pub(in crate::leader::workflow) fn has_nothing_to_finish(&self, env: &Env, shared: &SchedulerState) -> bool {
        match self.obligations.pending {
            None if self.may_have_forgotten_effects(shared) && self.obligations.frozen().next().is_none() => true,
            None => self.obligations.calls.is_empty() || self.has_stopped(),
            Some((_, Intent::Call { .. })) => self.stranded_call(env, shared).is_some_and(|it| !it.may_be_in_flight),
            Some(_) => self.is_stranded_at_a_fold(env),
        }
    }
}
