//! What a flow can ask of the runtime, and the outcomes. Journals have both.

use serde::{Deserialize, Serialize};

use super::{Sender, Senders, Watermark};
use crate::{Bytes, Facts, FencingToken, RoleId, Shard, StepId, TableId, Version};

/// An operation that a flow asks the runtime to perform. Keys within one operation are distinct, and there may be none.
/// The variants from `Seal` on are for workflows only.
///
/// This is the runtime's one type for an operation: a journal records it, and a leader is sent its own part of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Op {
    /// Merges facts into lattices (CRDTs). Gives `Done`, `Sealed` or `Full`.
    Merge { table: TableId, writes: Vec<(Bytes, Facts)> },
    /// Reads a lattice. Gives `Facts`; `Final` if a key is sealed; or `Unavailable` if it `may_give_up`.
    /// Like `LeaderRead`, it gives `RuntimeError` if it has several keys, and they hold too much.
    /// With a [`Reducer`](crate::Reducer), that depends on their values alone, and it gives `Reduced` if their facts are too large.
    Read { table: TableId, keys: Vec<Bytes>, may_give_up: bool },
    /// Forgets the `Read` just made, and waits until one of its keys may have changed, before the flow makes it again.
    /// Gives `Done`.
    Poll,
    /// Adds to bounded counters. Gives `Done`.
    Increment { table: TableId, increments: Vec<Increment> },
    /// Reads bounded counters or ordered values. Gives `Units` or `Values`; or `Unavailable` if it `may_give_up`.
    LeaderRead { table: TableId, keys: Vec<Bytes>, may_give_up: bool },
    /// Hands the event to the workflow of this step. At the gateway only. Gives `Answer`.
    Once { role: RoleId, version: Version, key: Bytes, identity: Bytes, event: Bytes },
    /// Freezes a key and reads its value. Gives `SealedValue`, which is a hold; or `Busy`, `Sealed` or `Unavailable`.
    Seal { table: TableId, key: Bytes },
    /// Reserves units of bounded counters. Gives `Done`, which is a hold; or `Short`, `Busy` or `Unavailable`.
    Take { table: TableId, amounts: Vec<(Bytes, u64)> },
    /// Applies the update of this step, exactly once. Gives `Folded` or `RuntimeError`.
    Fold { table: TableId, key: Bytes, event: Bytes },
    /// Ends holds, named by the steps that took them. Gives `Done`. A flow that ends releases any that are left.
    Settle { holds: Vec<(StepId, Verdict)> },
    /// Ends the workflow's own key: its answers at this role, and the key in these lattices and ordered states. Gives `Done`.
    Erase { role: RoleId, key: Bytes, tables: Vec<TableId> },
    /// Makes this the workflow's answer, whatever it goes on to do. Gives `Done`, from when it is told.
    EarlyAnswer(Reply),
    /// Calls an external service, and retries until a response `resolves` the call. Gives `Response`.
    /// It is never logged or sent to a node. It comes last, since a variant that is not decoded takes no number.
    #[serde(skip_deserializing)]
    Call {
        call: Box<Call>,
        retry_seconds: u64,
        #[serde(skip)]
        resolves: fn(u16, &[u8]) -> bool,
    },
}

impl Op {
    /// The state that the operation reads or changes, if it names one.
    pub fn table(&self) -> Option<TableId> {
        match *self {
            Op::Merge { table, .. }
            | Op::Read { table, .. }
            | Op::Increment { table, .. }
            | Op::LeaderRead { table, .. }
            | Op::Seal { table, .. }
            | Op::Take { table, .. }
            | Op::Fold { table, .. } => Some(table),
            Op::Poll
            | Op::Once { .. }
            | Op::Settle { .. }
            | Op::Erase { .. }
            | Op::EarlyAnswer(_)
            | Op::Call { .. } => None,
        }
    }

    /// The keys of an operation on counters or ordered values. Any other operation has none.
    pub(crate) fn leader_keys(&self) -> impl Iterator<Item = &Bytes> {
        let (mut keys, mut increments, mut amounts): (&[Bytes], &[Increment], &[(Bytes, u64)]) = Default::default();
        match self {
            Op::LeaderRead { keys: these, .. } => keys = these,
            Op::Fold { key, .. } => keys = std::slice::from_ref(key),
            Op::Increment { increments: these, .. } => increments = these,
            Op::Take { amounts: these, .. } => amounts = these,
            _ => {}
        }
        keys.iter().chain(increments.iter().map(|increment| &increment.key)).chain(amounts.iter().map(|(key, _)| key))
    }

    /// Whether a workflow stops waiting for the operation after a while, with the outcome `Unavailable`.
    pub(crate) fn may_give_up(&self) -> bool {
        match *self {
            Op::Read { may_give_up, .. } | Op::LeaderRead { may_give_up, .. } => may_give_up,
            _ => matches!(self, Op::Seal { .. } | Op::Take { .. }),
        }
    }
}

/// An addition to a bounded counter. Increments with the same key, identity and amount are duplicates, and count once.
/// One operation may have several increments for a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Increment {
    pub key: Bytes,
    pub identity: Bytes,
    pub amount: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// The payload is empty for a take.
    Commit {
        payload: Bytes,
    },
    Release,
}

/// A request to an external service.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct Call {
    /// The name of the service, which has a window of its own.
    #[serde(skip)]
    pub service: &'static str,
    pub method: &'static str,
    pub url: String,
    /// The secret, as a bearer token unless `headers` says otherwise. It is never logged, and it may be changed while a call is in flight.
    #[serde(skip)]
    pub bearer: Option<String>,
    #[serde(skip)]
    pub headers: CallHeaders,
    /// Empty if the call has no body.
    pub content_type: &'static str,
    pub body: Bytes,
}

/// The headers that a program gives a call. Their names are in lower case.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct CallHeaders {
    /// Those that have no secret, each as `name: value` and a CRLF.
    pub lines: String,
    /// The secret's header up to the secret, such as `x-api-key: `, unless it is sent as a bearer token.
    pub before_secret: Option<&'static str>,
}

impl CallHeaders {
    /// Refuses a value that might end its line, or never be accepted. An error ends a sentence about a setting.
    pub fn check_value(value: &[u8]) -> Result<(), String> {
        match value.iter().all(|byte| (b' '..=b'~').contains(byte)) {
            true => Ok(()),
            false => Err("is sent in a header, so it must be printable ASCII".into()),
        }
    }
}

impl Call {
    /// Writes the lines of the program's headers, and then that of its secret.
    pub fn write_headers(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.headers.lines.as_bytes());
        if let Some(secret) = &self.bearer {
            let start = self.headers.before_secret.unwrap_or("authorization: Bearer ");
            [start, secret, "\r\n"].iter().for_each(|part| out.extend_from_slice(part.as_bytes()));
        }
    }

    pub fn has_header(&self, name: &str) -> bool {
        let mut lines = self.headers.lines.lines().chain(self.headers.before_secret);
        lines.any(|line| line.strip_prefix(name).is_some_and(|rest| rest.starts_with(':')))
    }
}

impl std::fmt::Debug for Call {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        // The token is a secret.
        write!(f, "{} {} {:?}", self.method, self.url, self.body)
    }
}

/// The result of an [`Op`]. Lists are in the order of the operation's keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Sealed,
    Full,
    Busy,
    Unavailable,
    RuntimeError,
    Facts(Vec<Facts>),
    Final {
        facts: Facts,
        payload: Bytes,
    },
    /// The units of each counter that are neither taken nor held, capped at the largest `Int`.
    Units(Vec<i64>),
    /// The ordered values, with `None` for a key that was never folded.
    Values(Vec<Option<Bytes>>),
    Answer(Reply),
    SealedValue(Facts),
    Short(Vec<Bytes>),
    Folded {
        before: Option<Bytes>,
        after: Bytes,
    },
    Response {
        status: u16,
        body: Bytes,
    },
    /// The keys that can take no new fact of a workflow's merge. The runtime asks for this itself, and no flow is given it.
    FullKeys(Vec<Bytes>),
    Reduced(Vec<Reduced>),
    /// The key is frozen under this token, from before a forced recovery. No flow is given this either.
    InDoubt {
        table: TableId,
        key: Bytes,
        token: u64,
    },
    /// A key is no longer frozen under the token that was to be confirmed. Nor is any flow given this.
    HoldLost,
    /// The answer of a workflow that gave up on some seals. A gateway reopens their keys, and gives its flow an `Answer`.
    AnswerAndReopen(Box<AnswerAndReopen>),
    /// A page of a group's holds, and where the next begins. No flow is given this, so no journal has it.
    Holds {
        holds: Vec<(Sender, HeldUnits)>,
        next: Option<u64>,
    },
    /// What has become of a workflow's reservation in each of these keys. No flow is given this.
    Reserved(Vec<(Bytes, Reserved)>),
    /// The low watermark of these senders. No flow is given this.
    Watermark(Box<(Senders, Watermark)>),
    /// A key of the operation is gone. A merge has still reached its other keys.
    Expired,
    /// The read is not made, because its wait is over: the last one fell short, and had begun after the deadline.
    Late,
    /// A key of the merge is gone, and nobody can tell whether it had the facts first; or the answer of a `once` is gone or
    /// its time is wrong, and this attempt may have begun its workflow. No flow is given this.
    MaybeMerged,
    /// The key has a seal with no note, and these facts if it was read. A flow ends at this with a runtime error.
    NoteLost(Facts),
}

/// What has become of the reservation in one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reserved {
    /// The grant holds until the key's shard is founded again. `founding` is the nonce of its last founding.
    Granted {
        founding: u64,
    },
    Refused,
    /// It has to wait, and must not hold up the merge's other keys. `asked` is the mask of the replicas that it has gone to.
    Deferred {
        asked: u8,
    },
    /// It had been granted, but a forced recovery came before the facts.
    Void,
    /// It has not been asked for, since the key seemed full while it was frozen. But the key has room.
    HasRoom,
}

/// The units that one take holds in one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldUnits {
    /// The numbers of the take and of its workflow.
    pub take: u64,
    pub workflow: u64,
    pub table: TableId,
    pub amounts: Vec<(Bytes, u64)>,
}

/// What is kept of one key's facts: what a [`Reducer`](crate::Reducer) made of them, and a digest by which to watch for a change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reduced {
    pub value: Bytes,
    pub digest: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnswerAndReopen {
    pub reply: Reply,
    pub fences: Vec<Fence>,
    /// The workflow's shard, and the token below which that takes a frozen key to be in doubt.
    pub decider: Shard,
    pub doubted_below: FencingToken,
}

/// One attempt to seal one key, under a fencing token that no other attempt has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    pub table: TableId,
    pub key: Bytes,
    pub token: FencingToken,
}

impl Outcome {
    /// What a read gives of a key that is sealed with this [payload](super::SealPayload).
    pub(crate) fn of_sealed(facts: Facts, payload: &[u8]) -> Outcome {
        match payload {
            super::SealPayload::WITHOUT_NOTE => Outcome::NoteLost(facts),
            _ => Outcome::Final { facts, payload: super::SealPayload::decode(payload).note.into() },
        }
    }

    pub(crate) fn bytes_read(&self) -> usize {
        match self {
            Outcome::Facts(facts) => facts.iter().map(|facts| facts.view().bytes().len()).sum(),
            Outcome::Final { facts, payload } => facts.view().bytes().len() + payload.len(),
            Outcome::NoteLost(facts) => facts.view().bytes().len(),
            Outcome::Reduced(keys) => keys.iter().map(|key| key.value.len()).sum(),
            Outcome::Values(values) => values.iter().flatten().map(|value| value.len()).sum(),
            _ => 0,
        }
    }

    /// About how long a message with this outcome is, if that can be much.
    pub(crate) fn bytes_carried(&self) -> usize {
        match self {
            Outcome::Answer(reply) => reply.body.len(),
            Outcome::SealedValue(facts) => facts.view().bytes().len(),
            Outcome::Folded { before, after } => before.as_ref().map_or(0, |before| before.len()) + after.len(),
            other => other.bytes_read(),
        }
    }
}

/// An HTTP answer. The body is JSON if the status is 2xx, and otherwise a problem document.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    pub status: u16,
    pub body: Bytes,
}
