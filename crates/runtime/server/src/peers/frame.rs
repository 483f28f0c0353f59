//! Frames on a stream: each has its length and a checksum in front. TCP's own checksum is only 16 bits.

use std::io;

use xxhash_rust::xxh3::xxh3_64;

/// All that the length can say. Nodes keep packets small, but one key or one snapshot's base goes whole, and a packet
/// that could never be sent would keep a replica from ever catching up. Only bytes that have come take memory.
pub const MAX_PACKET: usize = u32::MAX as usize - super::envelope::OVERHEAD;
const HEADER: usize = 12;

pub fn put(out: &mut Vec<u8>, packet: &[u8]) {
    out.extend_from_slice(&(packet.len() as u32).to_le_bytes());
    out.extend_from_slice(&xxh3_64(packet).to_le_bytes());
    out.extend_from_slice(packet);
}

/// Takes a packet of at most `limit` bytes from the front of `input`, if all of it is there.
pub fn take<'a>(input: &mut &'a [u8], limit: usize) -> io::Result<Option<&'a [u8]>> {
    let Some(([a, b, c, d, checksum @ ..], rest)) = input.split_first_chunk::<HEADER>() else { return Ok(None) };
    let length = u32::from_le_bytes([*a, *b, *c, *d]) as usize;
    if length > limit {
        return Err(super::refusal("sent a frame that is too long: is it a node, and does only one side use TLS?"));
    }
    let Some((packet, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    if xxh3_64(packet) != u64::from_le_bytes(*checksum) {
        return Err(super::refusal("sent a damaged frame"));
    }
    *input = rest;
    Ok(Some(packet))
}
