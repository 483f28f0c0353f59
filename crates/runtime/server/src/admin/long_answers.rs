//! Answers that are too long for the admin port's buffers, whatever they are of. An operator fetches each in slices.
//!
//! Such an answer is replaced by a 206 that has its id and its length. `GET /slice?of=ID,OFFSET` gives its bytes from there on.

use std::collections::VecDeque;

use becalm_net::http::Response;
use becalm_node::{Micros, SECOND, Time};

const SLICE_BYTES: usize = 1 << 20;
/// A further answer displaces the oldest.
const MOST_KEPT: usize = 8;
const WAIT_FOR_A_FETCH: Micros = 30 * SECOND;

#[derive(Default)]
pub struct LongAnswers {
    kept: VecDeque<Kept>,
    last_id: u64,
}

struct Kept {
    id: u64,
    bytes: Vec<u8>,
    until: Time,
}

impl LongAnswers {
    /// Gives what is sent for this response.
    pub fn keep_if_long(&mut self, now: Time, response: Response<'static>) -> Response<'static> {
        if response.status != 200 || response.body.len() <= SLICE_BYTES {
            return response;
        }
        // The time keeps an id from meaning another answer after a restart.
        self.last_id = now.0.max(self.last_id + 1);
        let (id, length) = (self.last_id, response.body.len());
        self.kept.truncate(MOST_KEPT - 1);
        self.kept.push_front(Kept { id, bytes: response.body.into_owned(), until: now + WAIT_FOR_A_FETCH });
        Response::json(206, format!("[{id},{length}]").into_bytes())
    }

    /// The query is `ID,OFFSET`. The last slice ends the answer's stay.
    pub fn slice(&mut self, now: Time, query: &str) -> Response<'static> {
        let Ok((id, offset)) = serde_json::from_str::<(u64, usize)>(&format!("[{query}]")) else {
            return Response::problem(400, "invalid", "Send two numbers.");
        };
        let Some(kept) = self.kept.iter_mut().find(|it| it.id == id && offset < it.bytes.len()) else {
            return Response::problem(409, "conflict", "This node no longer has that answer. Ask again.");
        };
        let rest = &kept.bytes[offset..];
        kept.until = if rest.len() > SLICE_BYTES { now + WAIT_FOR_A_FETCH } else { now };
        Response::json(200, rest[..rest.len().min(SLICE_BYTES)].to_vec())
    }

    pub fn expire(&mut self, now: Time) {
        self.kept.retain(|it| now < it.until);
    }
}
