//! Whether bytes that a peer wants replicated are something that a leader could read. A follower asks before it logs
//! them, since it would otherwise find out only when it came to lead, and then at every start.

use serde::de::DeserializeOwned;

use super::decider::{Counter, Marker};
use super::journal::{Fence, Intent, Note};
use super::proposer::{Answer, Name};
use crate::disk::key::{Space, split};
use crate::env::Env;
use crate::{Bytes, TableId, TableKind};

pub fn are_notes(env: &Env, mut bytes: &[u8]) -> bool {
    use Intent::*;
    while let Ok((note, rest)) = postcard::take_from_bytes(bytes) {
        if let Note::Began(_, Merge { table, .. } | Deliver { table, .. } | Take { table, .. } | Fold { table, .. })
        | Note::Began(_, Seal(Fence { table, .. })) = note
            && kind(env, table).is_none()
        {
            return false;
        }
        bytes = rest;
    }
    bytes.is_empty()
}

pub fn is_marker(env: &Env, bytes: &[u8]) -> bool {
    match postcard::from_bytes(bytes) {
        Ok(Marker::Held(table, _)) => kind(env, table) == Some(TableKind::Bounded),
        other => other.is_ok(),
    }
}

pub fn is_stored(env: &Env, key: &[u8], value: &[u8]) -> bool {
    let Some((table, name)) = split(Space::Group, key) else { return false };
    match (name.first(), kind(env, table)) {
        _ if value.is_empty() => true,
        (Some(&Name::VALUE), Some(TableKind::Bounded)) => postcard::from_bytes(value).is_ok_and(Counter::is_sound),
        (Some(&Name::VALUE), _) => is::<Bytes>(value),
        (Some(&Name::ANSWER), _) => is::<Answer>(value),
        (Some(&Name::HOLD), _) => is_marker(env, value),
        (Some(&Name::JOURNAL), _) => postcard::from_bytes(value).is_ok_and(|notes| are_notes(env, notes)),
        _ => true,
    }
}

fn is<T: DeserializeOwned>(bytes: &[u8]) -> bool {
    postcard::from_bytes::<T>(bytes).is_ok()
}

fn kind(env: &Env, table: TableId) -> Option<TableKind> {
    env.table(table).map(|table| table.kind)
}
