//! What is stored under [`Name::Answer`](super::Name::Answer).

use serde::{Deserialize, Serialize};

use super::Stamp;
use super::packed::{is_packed, pack, unpack};
use crate::bytes::{put, try_decode};
use crate::{Fence, Reply, WorkflowNumber};

#[derive(Deserialize)]
#[serde(try_from = "StoredAnswer")]
pub enum Answer {
    /// The answer, and the fences of the seals that gave up on the way to it.
    Given(Reply, Vec<Fence>),
    Suspended(WorkflowNumber),
    /// The answer was stored with a decision, and its workflow was suspended before it could tell it.
    Withheld(WorkflowNumber, Reply),
    /// Like `Given`, for an answer that expires.
    Stamped(Stamp, Reply, Vec<Fence>),
    /// Like `Suspended`, for a workflow that has told this early answer. So a repeat need not read its journal.
    Early(WorkflowNumber, Reply, Vec<Fence>),
}

/// The variants of [`Answer`], each with its reply as a status and a body, and its shorter spellings.
#[derive(Serialize, Deserialize)]
enum StoredAnswer<'a> {
    Given(u16, #[serde(with = "serde_bytes")] &'a [u8], Vec<Fence>),
    Suspended(WorkflowNumber),
    Withheld(WorkflowNumber, u16, #[serde(with = "serde_bytes")] &'a [u8]),
    Stamped(Stamp, u16, #[serde(with = "serde_bytes")] &'a [u8], Vec<Fence>),
    /// Stands for `Given` or `Stamped`, with a body that is [packed](super::packed).
    Packed(Option<Stamp>, u16, #[serde(with = "serde_bytes")] &'a [u8], Vec<Fence>),
    Early(WorkflowNumber, u16, #[serde(with = "serde_bytes")] &'a [u8], Vec<Fence>),
}

impl Serialize for Answer {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let stored = match self {
            Answer::Given(reply, fences) => StoredAnswer::Given(reply.status, &reply.body, fences.clone()),
            Answer::Suspended(number) => StoredAnswer::Suspended(*number),
            Answer::Withheld(number, reply) => StoredAnswer::Withheld(*number, reply.status, &reply.body),
            Answer::Stamped(stamp, it, fences) => StoredAnswer::Stamped(*stamp, it.status, &it.body, fences.clone()),
            Answer::Early(number, it, fences) => StoredAnswer::Early(*number, it.status, &it.body, fences.clone()),
        };
        stored.serialize(serializer)
    }
}

impl Answer {
    /// The shortest encoding of `Stamped`, or of `Given` if there is no stamp.
    pub fn encode_given(stamp: Option<Stamp>, &Reply { status, ref body }: &Reply, fences: &[Fence]) -> Vec<u8> {
        let packed = pack(body).filter(|packed| packed.len() + 1 < body.len());
        let stored = match (&packed, stamp) {
            (Some(packed), _) => StoredAnswer::Packed(stamp, status, packed, fences.into()),
            (None, Some(stamp)) => StoredAnswer::Stamped(stamp, status, body, fences.into()),
            (None, None) => StoredAnswer::Given(status, body, fences.into()),
        };
        let mut encoded = Vec::with_capacity(packed.as_ref().unwrap_or(body).len() + 16);
        put(&mut encoded, &stored);
        encoded
    }

    /// Whether these bytes would decode. This does not unpack the body.
    pub fn is_encoded(bytes: &[u8]) -> bool {
        try_decode(bytes).is_some_and(|it| !matches!(it, StoredAnswer::Packed(_, _, body, _) if !is_packed(body)))
    }

    /// The stamp of an encoded answer that has been given, if it has one. This does not unpack the body.
    pub fn stamp_if_given(encoded: &[u8]) -> Option<Option<Stamp>> {
        match try_decode(encoded)? {
            StoredAnswer::Given(..) => Some(None),
            StoredAnswer::Stamped(stamp, ..) => Some(Some(stamp)),
            StoredAnswer::Packed(stamp, ..) => Some(stamp),
            StoredAnswer::Suspended(_) | StoredAnswer::Withheld(..) | StoredAnswer::Early(..) => None,
        }
    }
}

impl TryFrom<StoredAnswer<'_>> for Answer {
    type Error = &'static str;

    fn try_from(stored: StoredAnswer) -> Result<Answer, Self::Error> {
        let reply = |status, body: &[u8]| Reply { status, body: body.into() };
        Ok(match stored {
            StoredAnswer::Given(status, body, fences) => Answer::Given(reply(status, body), fences),
            StoredAnswer::Suspended(number) => Answer::Suspended(number),
            StoredAnswer::Withheld(number, status, body) => Answer::Withheld(number, reply(status, body)),
            StoredAnswer::Stamped(stamp, status, body, fences) => Answer::Stamped(stamp, reply(status, body), fences),
            StoredAnswer::Early(number, status, body, fences) => Answer::Early(number, reply(status, body), fences),
            StoredAnswer::Packed(stamp, status, packed, fences) => {
                let reply = Reply { status, body: unpack(packed).ok_or("a body is not packed")?.into() };
                match stamp {
                    Some(stamp) => Answer::Stamped(stamp, reply, fences),
                    None => Answer::Given(reply, fences),
                }
            }
        })
    }
}
