//! What a frame holds: a run of envelopes, each addressed from one node to another. A hub reads only the address.

use std::io;

use becalm_node::NodeId;

/// The most that an envelope adds to its body.
pub const OVERHEAD: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// The body is a packet for the node.
    Packet,
    /// Asks for an echo, which the transport gives without troubling the node.
    Probe,
    Echo,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Envelope<'a> {
    pub kind: Kind,
    /// How many hubs it has passed.
    pub hops: u8,
    pub from: NodeId,
    pub to: NodeId,
    pub body: &'a [u8],
}

impl<'a> Envelope<'a> {
    pub fn put(&self, out: &mut Vec<u8>) {
        out.push(self.hops << 2 | self.kind as u8);
        for mut number in [self.from, self.to, self.body.len() as u32] {
            while number >= 0x80 {
                out.push(number as u8 | 0x80);
                number >>= 7;
            }
            out.push(number as u8);
        }
        out.extend_from_slice(self.body);
    }

    pub fn take(input: &mut &'a [u8]) -> io::Result<Envelope<'a>> {
        let mut take = || {
            let first = *input.split_off_first()?;
            let kind = *[Kind::Packet, Kind::Probe, Kind::Echo].get(usize::from(first & 3))?;
            let (from, to, length) = (take_number(input)?, take_number(input)?, take_number(input)?);
            Some(Envelope { kind, hops: first >> 2, from, to, body: input.split_off(..length as usize)? })
        };
        take().ok_or_else(|| super::refusal("sent a malformed envelope"))
    }
}

fn take_number(input: &mut &[u8]) -> Option<u32> {
    let mut number = 0;
    for shift in (0..32).step_by(7) {
        let byte = *input.split_off_first()?;
        number |= u32::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn envelopes_are_whole_or_refused() {
        for (from, to, length) in [(0, 127, 0), (128, 599, 300), (NodeId::MAX, 1, 20_000)] {
            let (envelope, mut wire) =
                (Envelope { kind: Kind::Echo, hops: 3, from, to, body: &vec![7; length] }, vec![]);
            envelope.put(&mut wire);
            assert!(wire.len() <= length + OVERHEAD);
            assert_eq!(Envelope::take(&mut &wire[..]).unwrap(), envelope);
            assert!((0..wire.len()).all(|length| Envelope::take(&mut &wire[..length]).is_err()));
        }
    }
}
