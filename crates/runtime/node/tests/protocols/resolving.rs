//! How the tests' operator halts and resolves calls.

use becalm_node::*;

use crate::cluster::{Cluster, QUIET_TIME};

/// The quiet time, the 3.5 s by which its leader's count of it could be fast, and a heartbeat or two.
const UNTIL_QUIET: Micros = QUIET_TIME + 4 * SECOND;

impl Cluster {
    /// A `resolve` that is refused has halted its call, so the operator here gives it again after the quiet time.
    pub fn input(&mut self, node: NodeId, input: Input) {
        if let Input::Resolve { workflow, idempotency_key, status, body } = &input {
            let (workflow, status) = (*workflow, *status);
            let (idempotency_key, body) = (idempotency_key.clone(), body.clone());
            self.input_once(node, Input::Resolve { workflow, idempotency_key, status, body });
            let refusal = self.last_refusal(node, workflow);
            if refusal != Some(ResolveRefusal::MayBeInFlight) {
                return;
            }
            self.wait(UNTIL_QUIET);
        }
        self.input_once(node, input)
    }

    /// Halts every call of this leader's, and waits out the quiet time.
    pub fn halt_calls(&mut self, leader: NodeId) {
        for mut listed in self.workflows(leader).into_iter().filter(|it| it.waits_for == WaitsFor::Call) {
            let (workflow, idempotency_key) = (listed.workflow, listed.calls.pop().unwrap());
            self.input(leader, Input::HaltCall { workflow, idempotency_key });
        }
        self.wait(UNTIL_QUIET);
    }

    /// Gives this status to each call that a forced recovery has halted, once its quiet time is over.
    pub fn answer_halted_calls(&mut self, status: u16) {
        let flows = self.nodes_of(1);
        let halted = |cluster: &Cluster| {
            let calls =
                flows.iter().flat_map(|&node| cluster.status(node).stuck_calls.into_iter().map(move |it| (node, it)));
            Vec::from_iter(calls.filter(|it| it.1.may_have_been_decided))
        };
        self.run_until(|cluster| flows.iter().all(|&node| !cluster.status(node).workflows_unexamined));
        if halted(self).is_empty() {
            return;
        }
        self.wait(UNTIL_QUIET);
        for (node, StuckCall { workflow, idempotency_key, .. }) in halted(self) {
            self.input(node, Input::Resolve { workflow, idempotency_key, status, body: Vec::new() });
        }
        self.wait(5 * SECOND);
    }

    pub fn resolve_by_hand(&mut self, node: NodeId, workflow: u64, idempotency_key: String) {
        self.input(node, Input::Resolve { workflow, idempotency_key, status: 200, body: Vec::new() });
    }
}
