//! UUIDs that look random to the service but carry a number, so that a history can hold the number alone.
//!
//! The high half is a keyed hash of the number; the low half is the number, masked by a hash of the high half. An id
//! that was garbled, or belongs under another key, fails to decode.

use std::fmt;

const NUMBER_BITS: u64 = (1 << 62) - 1;
const DIGITS: &[u8; 16] = b"0123456789abcdef";
/// Where each byte's two digits are.
const PLACES: [usize; 16] = [0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34];

/// SplitMix64's finalizer, over two words.
pub fn hash(key: u64, value: u64) -> u64 {
    let mix = |mut x: u64| {
        x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        x ^ (x >> 31)
    };
    mix(mix(key.wrapping_add(0x9e37_79b9_7f4a_7c15)) ^ value)
}

/// One family of ids, such as the lines of one cart.
#[derive(Clone, Copy)]
pub struct Ids {
    pub key: u64,
    /// The first eight digits of every id, if they are to be recognised without the key.
    pub prefix: Option<u32>,
}

impl Ids {
    pub fn encode(self, number: u64) -> Uuid {
        let mut text = [b'-'; 36];
        for (byte, place) in self.bits(number).to_be_bytes().into_iter().zip(PLACES) {
            (text[place], text[place + 1]) = (DIGITS[usize::from(byte >> 4)], DIGITS[usize::from(byte & 15)]);
        }
        Uuid(text)
    }

    pub fn decode(self, text: &str) -> Option<u64> {
        let text: &[u8; 36] = text.as_bytes().try_into().ok()?;
        // Anything but a digit gives some number whose id is not this text.
        let value = |place: usize| ((text[place] & 15) + 9 * (text[place] >> 6)) & 15;
        let bits = u128::from_be_bytes(PLACES.map(|place| value(place) << 4 | value(place + 1)));
        let number = (bits as u64 ^ hash(self.key, (bits >> 64) as u64)) & NUMBER_BITS;
        (self.encode(number).0 == *text).then_some(number)
    }

    fn bits(self, number: u64) -> u128 {
        let random = hash(self.key, number) & !0xf000 | 0x4000;
        let high = self.prefix.map_or(random, |prefix| u64::from(prefix) << 32 | random & 0xffff_ffff);
        let low = (number ^ hash(self.key, high)) & NUMBER_BITS | 1 << 63;
        u128::from(high) << 64 | u128::from(low)
    }
}

pub struct Uuid([u8; 36]);

impl Uuid {
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Display for Uuid {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(str::from_utf8(&self.0).expect("hex digits are ASCII"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_decodes_only_under_its_own_key() {
        let ids = Ids { key: 7, prefix: Some(0xabcd_0123) };
        let text = ids.encode(NUMBER_BITS - 5).to_string();
        assert!(text.starts_with("abcd0123-"));
        assert_eq!(ids.decode(&text), Some(NUMBER_BITS - 5));
        assert_eq!(Ids { key: 8, ..ids }.decode(&text), None);
        for garbled in [text.replace('-', ""), text.replace('-', "_"), text.to_uppercase()] {
            assert_eq!(ids.decode(&garbled), None);
        }
    }
}
