//! The operator's commands to a cluster that has a held shard.

use becalm_node::{Corrections, Input, Micros, Node, SECOND, Time};

use becalm_net::http::Response;

use crate::guards::Keeper;

/// The most bytes of JSON in a batch. That is enough for a value of the greatest budget.
const LONGEST_BATCH: u64 = 192 << 20;
const WAIT_FOR_A_PIECE: Micros = 60 * SECOND;

/// A batch of corrections that is too long for one request, and so comes in pieces. A new one displaces it.
#[derive(Default)]
pub struct LongBatch(Option<Pieces>);

struct Pieces {
    id: u64,
    bytes: Vec<u8>,
    until: Time,
}

impl LongBatch {
    /// `place` has the batch's id, the piece's offset and the batch's length. The last piece has the batch carried out.
    pub fn add(&mut self, now: Time, node: Option<&mut Node>, place: &str, piece: &[u8]) -> Response<'static> {
        let numbers = place.split(',').map(|it| it.parse().ok()).collect::<Option<Vec<u64>>>();
        let Some(&[id, offset, length @ ..=LONGEST_BATCH]) = numbers.as_deref() else {
            return Response::problem(
                400,
                "invalid",
                "Send piece as an id, an offset and a length of at most 192 MiB.",
            );
        };
        let is_continued = |it: &mut Pieces| (it.id, it.bytes.len() as u64) == (id, offset);
        let before = if offset == 0 { Some(Vec::new()) } else { self.0.take_if(is_continued).map(|it| it.bytes) };
        let Some(mut bytes) = before else {
            return Response::problem(409, "conflict", "This node lacks the pieces before this one.");
        };
        bytes.extend(piece);
        if bytes.len() as u64 >= length {
            return correct(now, node, &bytes);
        }
        self.0 = Some(Pieces { id, bytes, until: now + WAIT_FOR_A_PIECE });
        done()
    }

    pub fn expire(&mut self, now: Time) {
        self.0.take_if(|it| now >= it.until);
    }
}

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

/// Answers with a page of the keys that this replica stores.
pub fn keys(node: Option<&mut Node>, from: &str) -> Response<'static> {
    match node.zip(from.parse().ok()).and_then(|(node, from)| node.stored_keys(from)) {
        Some(page) => Response::json(200, serde_json::to_vec(&page).expect("plain data")),
        None => Response::problem(409, "conflict", "Send a hash to a replica that is ready."),
    }
}

/// The body has a retired state's id, and the hash at which a page of its keys begins.
pub fn delete_retired(now: Time, node: Option<&mut Node>, keeper: &Keeper, body: &[u8]) -> Response<'static> {
    let deleted = node.zip(serde_json::from_slice(body).ok()).and_then(|(node, (table, from))| {
        if from == 0 {
            tracing::warn!(table, "an operator asked to delete a retired state");
        }
        node.delete_retired(now, table, from).inspect(|_| keeper.note_deletion(table))
    });
    match deleted {
        Some(page) => Response::json(200, serde_json::to_vec(&page).expect("plain data")),
        None => Response::problem(409, "conflict", "Send a state that is retired to a replica that is ready."),
    }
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
