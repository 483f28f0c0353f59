//! Whether bytes that a peer wants replicated are something that a leader could read. A follower asks before it logs
//! them, since it would otherwise find out only when it came to lead, and then at every start.

use serde::de::DeserializeOwned;

use super::decider::{Counter, Marker};
use super::journal::Note;
use super::proposer::Name;
use crate::disk::key::{Space, split};
use crate::env::Env;
use crate::{Bytes, Reply, TableId, TableKind};

pub fn is_note(bytes: &[u8]) -> bool {
    matches!(postcard::take_from_bytes::<Note>(bytes), Ok((_, [])))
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
        (Some(&Name::VALUE), Some(TableKind::Bounded)) => is::<Counter>(value),
        (Some(&Name::VALUE), _) => is::<Bytes>(value),
        (Some(&Name::ANSWER), _) => is::<Reply>(value),
        _ => true,
    }
}

fn is<T: DeserializeOwned>(bytes: &[u8]) -> bool {
    postcard::from_bytes::<T>(bytes).is_ok()
}

fn kind(env: &Env, table: TableId) -> Option<TableKind> {
    env.table(table).map(|table| table.kind)
}
