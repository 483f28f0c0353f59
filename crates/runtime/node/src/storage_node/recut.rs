//! What a replica does in a recut.

use super::StorageNode;
use crate::caller::Caller;
use crate::env::Env;

impl StorageNode {
    pub fn follow_layout(&mut self, env: &mut Env, caller: &mut Caller) {
        self.lifecycle.renew_witnesses(env);
        self.replica.evaluator.follow_layout(env);
        if env.is_retired(env.config.node) {
            caller.cancel_for_replica(env);
        }
    }
}
