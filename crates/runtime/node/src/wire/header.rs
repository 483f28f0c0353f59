//! The header that ends every packet: what the sender knows of itself and its shard.

use serde::{Deserialize, Serialize};

use super::{Incarnations, Message, PerGroup};
use crate::bytes::put;
use crate::clocks::ClockState;
use crate::last_seen::{LastSeen, LogProgress};
use crate::stored::record::BackupCut;
use crate::{Credits, Incarnation, Term};

/// What the sender knows of itself and its shard. A gateway sends the default, but for the version, the cut and the `last_seen`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Header {
    /// The version of the sender's layout. It is only a hint that there is a later one, since a shard never changes.
    pub layout_version: u64,
    /// The latest cut of a backup that the sender has heard of.
    pub cut: BackupCut,
    pub incarnations: Incarnations,
    /// See [`crate::eras`].
    #[serde(with = "postcard::fixint::le")]
    pub era: u32,
    /// Whether the sender counts towards majorities.
    pub serving: bool,
    /// Whether the sender's shard is held after a forced recovery, so that nothing irreversible may rest on its word.
    pub is_held: bool,
    /// The sender's peers that are silent or not serving, as a mask of replica indexes.
    pub absent_peers: u8,
    pub troubles: Troubles,
    /// How many credits the receiver may have in use at the sender, in each of its windows.
    pub credits: Credits,
    /// Whether the sender has no room for new writes.
    pub overloaded: bool,
    /// How many new events the receiver may have waiting at each group that the sender leads. It is absent if none has a limit.
    pub admissions: Option<PerGroup<Admissions>>,
    /// A term of each of the shard's Raft groups, and the replica index of its leader.
    pub leaders: PerGroup<Option<(Term, u8)>>,
    /// The incarnation that the sender would begin, if it is waiting. Then nothing but its heartbeats is believed.
    pub offer: Option<Incarnation>,
    pub progress: LogProgress,
    /// The sender's clock, which is used to time external calls. See [`crate::clocks`].
    pub clock: ClockState,
    /// The furthest log position that the sender has seen from the receiver. A receiver whose log is shorter has been
    /// rolled back, and must start a new incarnation. It stays the last field: see [`SharedHeader`].
    pub last_seen: LastSeen,
}

impl Header {
    pub fn admissions_at(&self, group_index: u8) -> Admissions {
        self.admissions.map_or(Admissions::ANY, |of_groups| of_groups[usize::from(group_index)])
    }
}

/// A number of events that have been sent to a leader and are not yet admitted. A leader that takes none still takes other
/// requests, which may be what its workflows are waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admissions(pub u8);

impl Admissions {
    pub const NONE: Admissions = Admissions(0);
    /// As many as the receiver has credits for.
    pub const ANY: Admissions = Admissions(u8::MAX);
}

impl Default for Admissions {
    fn default() -> Admissions {
        Admissions::ANY
    }
}

/// What ails the sender. It is sent as one byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub struct Troubles {
    /// Whether the sender should be passed over where another replica will do, as a reader or a coordinator. It is
    /// draining, has only just come back, or has a slow or nearly full disk.
    pub last_resort: bool,
    /// Whether the sender is [spared for its lag](crate::lag). It is then passed over too.
    pub lags: bool,
    /// Whether the sender's disk is slow or becoming so. A heartbeat would say it too late, since that waits for a sync.
    pub disk_is_late: bool,
}

impl From<Troubles> for u8 {
    fn from(troubles: Troubles) -> u8 {
        u8::from(troubles.lags) | u8::from(troubles.disk_is_late) << 1 | u8::from(troubles.last_resort) << 2
    }
}

impl From<u8> for Troubles {
    fn from(bits: u8) -> Troubles {
        Troubles { lags: bits & 1 != 0, disk_is_late: bits & 2 != 0, last_resort: bits & 4 != 0 }
    }
}

/// A packet's last byte is the length of its header, unless it is this. The two bytes before it then have that length.
const LONG_HEADER: u8 = u8::MAX;

pub fn close_packet(packet: &mut Vec<u8>, header: &Header) {
    let start = packet.len();
    put(packet, header);
    put_length(packet, packet.len() - start);
}

/// A header that is encoded once for many packets, but for its last field, which depends on the receiver.
pub struct SharedHeader {
    bytes: [u8; MOST_HEADER_BYTES],
    length: usize,
}

const MOST_HEADER_BYTES: usize = 512;

impl SharedHeader {
    pub fn new(header: &Header) -> SharedHeader {
        let mut bytes = [0; MOST_HEADER_BYTES];
        let last_field = postcard::to_slice(&header.last_seen, &mut bytes).expect("it is short").len();
        let length = postcard::to_slice(header, &mut bytes).expect("a header has no field that grows").len();
        SharedHeader { bytes, length: length - last_field }
    }

    pub fn close_packet(&self, packet: &mut Vec<u8>, last_seen: LastSeen) {
        let start = packet.len();
        packet.extend_from_slice(&self.bytes[..self.length]);
        put(packet, &last_seen);
        put_length(packet, packet.len() - start);
    }
}

/// The messages end at the first that is malformed. The rest are lost, as any packet may be.
pub fn open_packet(packet: &[u8]) -> Option<(Header, impl Iterator<Item = Message<'_>>)> {
    let (mut messages, header) = split_off_header(packet)?;
    let messages = std::iter::from_fn(move || {
        let (message, rest) = postcard::take_from_bytes(messages).ok()?;
        messages = rest;
        Some(message)
    });
    Some((postcard::from_bytes(header).ok()?, messages))
}

fn put_length(packet: &mut Vec<u8>, length: usize) {
    if length >= LONG_HEADER.into() {
        packet.extend(u16::try_from(length).expect("a header has no field that grows").to_le_bytes());
    }
    packet.push(length.try_into().unwrap_or(LONG_HEADER));
}

fn split_off_header(packet: &[u8]) -> Option<(&[u8], &[u8])> {
    let (rest, length) = match packet {
        [rest @ .., low, high, LONG_HEADER] => (rest, u16::from_le_bytes([*low, *high])),
        [rest @ .., length] => (rest, u16::from(*length)),
        [] => return None,
    };
    Some(rest.split_at(rest.len().checked_sub(length.into())?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_of_any_length_is_found_again() {
        for length in (0..600).chain([65_535]) {
            let header = vec![LONG_HEADER; length];
            let mut packet = [b"messages", &header[..]].concat();
            put_length(&mut packet, length);
            assert_eq!(split_off_header(&packet), Some((&b"messages"[..], &header[..])));
        }
    }

    #[test]
    fn a_shared_header_closes_a_packet_as_a_whole_one_does() {
        let last_seen = LastSeen { incarnation: Incarnation(u64::MAX), boot_id: 7, position: crate::Position(300) };
        let mut header = Header { credits: 1000, serving: true, ..Header::default() };
        header.incarnations.fill(Incarnation(u64::MAX));
        header.leaders.iter_mut().for_each(|leader| *leader = Some((Term(u64::MAX), 2)));
        let (mut shared, mut whole) = (b"messages".to_vec(), b"messages".to_vec());
        SharedHeader::new(&header).close_packet(&mut shared, last_seen);
        close_packet(&mut whole, &Header { last_seen, ..header });
        assert_eq!(shared, whole);
    }

    #[test]
    fn each_trouble_is_received_as_it_was_sent() {
        for trouble in 0..4 {
            let [last_resort, lags, disk_is_late] = [0, 1, 2].map(|it| it == trouble);
            let (mut packet, troubles) = (Vec::new(), Troubles { last_resort, lags, disk_is_late });
            close_packet(&mut packet, &Header { troubles, ..Header::default() });
            assert_eq!(open_packet(&packet).unwrap().0.troubles, troubles);
        }
    }

    #[test]
    fn a_packet_that_is_shorter_than_its_header_is_dropped() {
        for packet in [&[][..], &[1], &[LONG_HEADER], &[0, LONG_HEADER], &[9, 0, LONG_HEADER]] {
            assert!(open_packet(packet).is_none());
        }
    }
}
