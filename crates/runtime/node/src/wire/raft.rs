//! Raft's messages, entries and snapshots in this project's own encoding, so that protobuf never parses the wire.

use ::raft::eraftpb::{Entry, EntryType, Message, MessageType};
use serde::{Deserialize, Serialize};

use super::{Entries, RaftEntry, SnapshotMeta};
use crate::Bytes;

/// The kinds that cross the network.
const KINDS: [MessageType; 10] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgSnapshot,
    MessageType::MsgTimeoutNow,
];

#[derive(Debug, Serialize, Deserialize)]
pub struct RaftMessage<'a> {
    kind: u8,
    pub to: u64,
    pub term: u64,
    /// The term of the entry at `index`. In a snapshot offer, both are the snapshot's.
    log_term: u64,
    pub index: u64,
    commit: u64,
    commit_term: u64,
    reject: Option<u64>,
    /// Whether a vote is asked for at the leader's own wish, and so may be given although that leader is alive.
    is_handover: bool,
    #[serde(borrow)]
    pub entries: Vec<(RaftEntry<'a>, Option<Checksum>)>,
}

/// What an entry's leader computed of it as it proposed it. That leader keeps this in the entry's context, and nobody stores it.
pub type Checksum = [u8; 8];

/// How far a snapshot has been copied: the first `end` of the group's hashes are as the log had them at `index`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Copied {
    pub end: u64,
    pub index: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub term: u64,
    /// Where `keys` begin, counted like `Copied::end`. It is 0 if the copy has to begin again.
    pub first: u64,
    /// The writes since the last chunk to the keys before `first`.
    pub writes: Entries,
    pub keys: Entries,
    /// For a member with no log, the encoded changes that bring its deduplication records to `copied.index`. They begin
    /// from none in the chunk that overtakes the copy which it keeps. The chunks before that one have no such changes.
    pub dedup_changes: Bytes,
    pub copied: Copied,
    pub snapshot_meta: Option<SnapshotMeta>,
}

impl<'a> RaftMessage<'a> {
    pub fn of(message: &'a Message) -> Option<RaftMessage<'a>> {
        let (index, log_term) = match message.snapshot.as_ref().map(|snapshot| snapshot.get_metadata()) {
            Some(snapshot) => (snapshot.index, snapshot.term),
            None => (message.index, message.log_term),
        };
        Some(RaftMessage {
            kind: KINDS.iter().position(|&kind| kind == message.msg_type)? as u8,
            to: message.to,
            term: message.term,
            log_term,
            index,
            commit: message.commit,
            commit_term: message.commit_term,
            reject: message.reject.then_some(message.reject_hint),
            is_handover: message.context == ::raft::CAMPAIGN_TRANSFER,
            entries: message.entries.iter().map(|it| (RaftEntry::of(it), it.context[..].try_into().ok())).collect(),
        })
    }

    pub fn to_raft(&self, from: u64) -> Option<Message> {
        Some(Message {
            msg_type: *KINDS.get(self.kind as usize).filter(|_| (1..1 << 62).contains(&self.term))?,
            to: self.to,
            from,
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject.is_some(),
            reject_hint: self.reject.unwrap_or(0),
            context: if self.is_handover { ::raft::CAMPAIGN_TRANSFER.into() } else { Default::default() },
            entries: self.entries.iter().map(|(entry, _)| entry.to_raft()).collect(),
            ..Default::default()
        })
    }
}

impl<'a> RaftEntry<'a> {
    pub fn of(entry: &'a Entry) -> RaftEntry<'a> {
        let membership = entry.entry_type == EntryType::EntryConfChange;
        let data = if membership { &entry.context } else { &entry.data };
        RaftEntry { index: entry.index, term: entry.term, membership, data }
    }

    pub fn to_raft(&self) -> Entry {
        let entry = Entry { index: self.index, term: self.term, ..Default::default() };
        match self.membership {
            true => Entry { entry_type: EntryType::EntryConfChange, context: self.data.to_vec().into(), ..entry },
            false => Entry { data: self.data.to_vec().into(), ..entry },
        }
    }
}

/// A vote that lost its `commit_term` could stall an election during a change of members.
#[test]
fn a_message_of_each_kind_crosses_the_wire_whole() {
    for msg_type in KINDS {
        let mut sent = Message { msg_type, to: 1, from: 2, term: 3, log_term: 4, index: 5, ..Default::default() };
        (sent.commit, sent.commit_term, sent.reject, sent.reject_hint) = (6, 7, true, 8);
        sent.context = ::raft::CAMPAIGN_TRANSFER.into();
        let bytes = crate::bytes::encode(&RaftMessage::of(&sent).unwrap());
        assert_eq!(postcard::from_bytes::<RaftMessage>(&bytes).unwrap().to_raft(2), Some(sent));
    }
}
