//! Batches: the commonest requests to a replica, and its commonest answers, many to a message.
//!
//! Each *row* of a batch stands for one [`Message::ToReplica`], and each *answer* for one [`Message::FromReplica`]. They
//! mean exactly what those do. They are only quicker to write and to read, and let a node judge their sender once for all.

use super::{CorrelationId, Count, FromReplica, KeyRef, Message, Phase, ToReplica};
use crate::bytes::{put_varint, take_varint};
use crate::sim_hooks::{Bug, planted};
use crate::{BULK_BYTES, FactsRef};

/// The kind of a row, and of its answer.
const READ: u8 = 0;
const CHECK: u8 = 1;
const MERGE: u8 = 2;

/// A read, a check that waits for a thaw, or a merge that is not forced.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    pub id: CorrelationId,
    pub key: KeyRef<'a>,
    kind: u8,
    limit: usize,
    facts: FactsRef<'a>,
}

impl<'a> Row<'a> {
    /// `None` if the request must be a message of its own.
    #[inline]
    pub fn of(id: CorrelationId, key: KeyRef<'a>, request: &ToReplica<'a>) -> Option<Row<'a>> {
        let (kind, facts, limit) = match *request {
            ToReplica::Read => (READ, FactsRef::default(), 0),
            ToReplica::Check { facts, waits_for_thaw: true } => (CHECK, facts, 0),
            ToReplica::Merge { facts, suppliers: None, .. } if planted(Bug::RowHasNoLimit) => (MERGE, facts, 0),
            ToReplica::Merge { facts, limit, suppliers: None } => (MERGE, facts, limit),
            _ => return None,
        };
        (is_short(id) && key.key.len() + facts.bytes().len() <= BULK_BYTES).then_some(Row {
            id,
            key,
            kind,
            limit,
            facts,
        })
    }

    #[inline]
    pub fn request(&self) -> ToReplica<'a> {
        match self.kind {
            READ => ToReplica::Read,
            CHECK => ToReplica::Check { facts: self.facts, waits_for_thaw: true },
            _ => ToReplica::Merge { facts: self.facts, limit: self.limit, suppliers: None },
        }
    }

    pub fn message(&self) -> Message<'a> {
        Message::ToReplica(self.id, self.key, self.request())
    }

    pub fn is_merge(&self) -> bool {
        self.kind == MERGE
    }

    #[inline]
    pub fn put(&self, out: &mut Vec<u8>) {
        put_head(out, self.id, self.kind);
        out.extend_from_slice(&self.key.table.to_le_bytes());
        put_bytes(out, self.key.key);
        if self.kind != READ {
            put_bytes(out, self.facts.bytes());
        }
        if self.kind == MERGE {
            put_varint(out, self.limit as u64);
        }
    }

    /// The rows end at the first that is malformed. The rest are lost, as any packet may be.
    pub fn all_in(mut batch: &'a [u8]) -> impl Iterator<Item = Row<'a>> {
        let rows = std::iter::from_fn(move || {
            let input = &mut batch;
            let (id, kind) = take_head(input)?;
            let key = KeyRef { table: u16::from_le_bytes(take_array(input)?), key: take_bytes(input)? };
            let facts = if kind == READ { FactsRef::default() } else { FactsRef::checked(take_bytes(input)?)? };
            let limit = if kind == MERGE { take_varint(input)? as usize } else { 0 };
            Some(Row { id, key, kind, limit, facts })
        });
        rows.fuse()
    }
}

/// Facts that are not bulk, a count, or the word that a merge is stored.
#[derive(Clone, Copy)]
pub struct RowAnswer<'a> {
    pub id: CorrelationId,
    kind: u8,
    phase: Phase,
    count: Count,
    facts: FactsRef<'a>,
}

impl<'a> RowAnswer<'a> {
    /// `None` if the reply must be a message of its own. One with much data then takes room, as no batch does.
    #[inline]
    pub fn of(id: CorrelationId, reply: &FromReplica<'a>) -> Option<RowAnswer<'a>> {
        let (kind, phase, count, facts) = match *reply {
            FromReplica::Facts(phase, facts) => (READ, phase, Count::default(), facts),
            FromReplica::Counted(phase, count) => (CHECK, phase, count, FactsRef::default()),
            FromReplica::Stored(phase) => (MERGE, phase, Count::default(), FactsRef::default()),
            _ => return None,
        };
        (is_short(id) && facts.bytes().len() <= BULK_BYTES).then_some(RowAnswer { id, kind, phase, count, facts })
    }

    #[inline]
    pub fn reply(&self) -> FromReplica<'a> {
        match self.kind {
            READ => FromReplica::Facts(self.phase, self.facts),
            CHECK => FromReplica::Counted(self.phase, self.count),
            _ => FromReplica::Stored(self.phase),
        }
    }

    #[inline]
    pub fn put(&self, out: &mut Vec<u8>) {
        put_head(out, self.id, self.kind);
        put_varint(out, self.phase.0);
        match self.kind {
            READ => put_bytes(out, self.facts.bytes()),
            CHECK => [self.count.facts, self.count.new].into_iter().for_each(|it| put_varint(out, it.into())),
            _ => {}
        }
    }

    /// The answers end at the first that is malformed.
    pub fn all_in(mut batch: &'a [u8]) -> impl Iterator<Item = RowAnswer<'a>> {
        let answers = std::iter::from_fn(move || {
            let input = &mut batch;
            let ((id, kind), phase) = (take_head(input)?, Phase(take_varint(input)?));
            let facts = if kind == READ { FactsRef::checked(take_bytes(input)?)? } else { FactsRef::default() };
            let mut number = || if kind == CHECK { u32::try_from(take_varint(input)?).ok() } else { Some(0) };
            Some(RowAnswer { id, kind, phase, count: Count { facts: number()?, new: number()? }, facts })
        });
        answers.fuse()
    }
}

fn is_short(id: CorrelationId) -> bool {
    id.sub_request | id.round <= u8::MAX.into()
}

#[inline]
fn put_head(out: &mut Vec<u8>, id: CorrelationId, kind: u8) {
    let [a, b, c, d, e, f, g, h] = id.rpc.to_le_bytes();
    out.extend_from_slice(&[a, b, c, d, e, f, g, h, id.sub_request as u8, id.round as u8, kind]);
}

#[inline]
fn take_head(input: &mut &[u8]) -> Option<(CorrelationId, u8)> {
    let (rpc, [sub_request, round, kind]) = (u64::from_le_bytes(take_array(input)?), take_array(input)?);
    (kind <= MERGE).then_some((CorrelationId { rpc, sub_request: sub_request.into(), round: round.into() }, kind))
}

#[inline]
fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put_varint(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

#[inline]
fn take_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_varint(input)? as usize;
    input.split_off(..length)
}

#[inline]
fn take_array<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    input.split_off(..N)?.try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Facts;
    use crate::bytes::encode;

    const ID: CorrelationId = CorrelationId { rpc: u64::MAX - 7, sub_request: 255, round: 3 };
    const KEY: KeyRef = KeyRef { table: 0x1234, key: &[7; 300] };

    #[test]
    fn every_prefix_of_a_batch_gives_the_whole_rows_in_it_as_they_were_sent() {
        let facts = Facts::one(b"path", &[1; 200]);
        let requests = [
            ToReplica::Merge { facts: facts.view(), limit: usize::MAX, suppliers: None },
            ToReplica::Read,
            ToReplica::Check { facts: facts.view(), waits_for_thaw: true },
        ];
        let (mut batch, mut ends) = (Vec::new(), Vec::new());
        for request in &requests {
            Row::of(ID, KEY, request).unwrap().put(&mut batch);
            ends.push(batch.len());
        }
        for length in 0..=batch.len() {
            let whole = requests.iter().zip(&ends).filter(|it| *it.1 <= length);
            let sent = whole.map(|(&request, _)| encode(&Message::ToReplica(ID, KEY, request)));
            assert!(Row::all_in(&batch[..length]).map(|row| encode(&row.message())).eq(sent), "{length}");
        }
    }

    #[test]
    fn every_prefix_of_a_batch_gives_the_whole_answers_in_it_as_they_were_sent() {
        let facts = Facts::one(b"path", &[1; 200]);
        let replies = [
            FromReplica::Counted(Phase(2), Count { facts: u32::MAX, new: 1 }),
            FromReplica::Facts(Phase(301), facts.view()),
            FromReplica::Stored(Phase::SEALED),
        ];
        let (mut batch, mut ends) = (Vec::new(), Vec::new());
        for reply in &replies {
            RowAnswer::of(ID, reply).unwrap().put(&mut batch);
            ends.push(batch.len());
        }
        for length in 0..=batch.len() {
            let sent = replies.iter().zip(&ends).filter(|it| *it.1 <= length).map(|(reply, _)| encode(&(ID, reply)));
            assert!(RowAnswer::all_in(&batch[..length]).map(|it| encode(&(it.id, it.reply()))).eq(sent), "{length}");
        }
    }

    #[test]
    fn what_a_batch_cannot_say_exactly_stays_out_of_it() {
        let long = Facts::one(b"path", &[1; BULK_BYTES]);
        assert!(Row::of(ID, KEY, &ToReplica::Check { facts: FactsRef::default(), waits_for_thaw: false }).is_none());
        assert!(Row::of(ID, KEY, &ToReplica::Merge { facts: long.view(), limit: 0, suppliers: None }).is_none());
        assert!(Row::of(CorrelationId { round: 256, ..ID }, KEY, &ToReplica::Read).is_none());
        assert!(RowAnswer::of(CorrelationId { sub_request: u32::MAX, ..ID }, &FromReplica::Stored(Phase(0))).is_none());
        assert!(RowAnswer::of(ID, &FromReplica::Facts(Phase(0), long.view())).is_none());
    }
}
