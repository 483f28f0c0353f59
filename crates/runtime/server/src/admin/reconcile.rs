//! The operator's commands to a cluster that has a held shard.

use becalm_node::{Corrections, Input, Node, Time};

use crate::http::Response;

fn done() -> Response<'static> {
    Response::json(200, &b"{}"[..])
}

/// The body is the nonce of the founding.
pub fn resume(now: Time, node: Option<&mut Node>, body: &[u8]) -> Response<'static> {
    let (Some(node), Ok(founding)) = (node, serde_json::from_slice(body)) else {
        return Response::problem(400, "invalid", "Send a replica the number of its shard's founding.");
    };
    tracing::warn!(founding, "an operator asked to resume the shard");
    node.handle(now, Input::Resume { founding });
    done()
}

pub fn correct(now: Time, node: Option<&mut Node>, body: &[u8]) -> Response<'static> {
    let (Some(node), Ok(corrections)) = (node, serde_json::from_slice::<Corrections>(body)) else {
        return Response::problem(400, "invalid", "Send a replica a batch of corrections.");
    };
    tracing::info!(count = corrections.items.len(), "an operator sent corrections");
    match node.reconcile(now, corrections) {
        true => done(),
        false => Response::problem(409, "conflict", "These corrections are not for the program that this node runs."),
    }
}

/// Answers with `null` until the batch is over.
pub fn findings(node: Option<&mut Node>, id: &str) -> Response<'static> {
    let findings = node.zip(id.parse().ok()).and_then(|(node, id)| node.findings(id));
    Response::json(200, serde_json::to_vec(&findings).expect("plain data"))
}

/// The body is a list of forgotten takes, each as its number and its partition.
pub fn commit_takes(now: Time, node: Option<&mut Node>, body: &[u8]) -> Response<'static> {
    let (Some(node), Ok(takes)) = (node, serde_json::from_slice::<Vec<(u64, _)>>(body)) else {
        return Response::problem(400, "invalid", "Send a leader a list of pairs of a number and a partition.");
    };
    tracing::warn!(?takes, "an operator asked to commit forgotten takes");
    takes.into_iter().for_each(|(take, partition)| node.handle_in(now, partition, Input::CommitForgottenTake { take }));
    done()
}
