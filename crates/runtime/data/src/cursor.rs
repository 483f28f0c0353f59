//! The cursor of a [page](crate::page): a place just above or below the page's last element.
//!
//! Its text is `p`, and then this, encrypted with AES-SIV under a key that follows from the cluster's seed, in base64url:
//!
//! ```text
//! is_above   excerpt   [ 01 + is_split   order   excerpt ]   zeros, up to a multiple of 32 bytes
//! ```
//!
//! An excerpt has its length before it, in two bytes. The cipher is deterministic, so a live page that is unchanged makes no event.

use std::cmp::Ordering;

use aes_siv::KeyInit;
use aes_siv::siv::Aes128Siv;
use data_encoding::BASE64URL_NOPAD;
use sha2::{Digest, Sha256};

/// No hexadecimal digit, so that release 0.6.0 refuses the cursor and does not misread it.
const PREFIX: &str = "p";
const PADDED_TO: usize = 32;
const LONGEST_START: usize = 512;
const DIGEST_BYTES: usize = 16;
const NO_HEADERS: [&[u8]; 0] = [];

pub(crate) struct Cursor {
    pub is_above: bool,
    /// The element without its `?` fields.
    pub ordinary: Excerpt,
    /// Only for a type that has `?` fields.
    pub tie: Option<Tie>,
}

/// A place among elements that differ only in their `?` fields.
pub(crate) struct Tie {
    /// Whether the page ended between two such elements. Otherwise the cursor stands beyond all of them.
    pub is_split: bool,
    /// Tells apart versions that may have them in different orders.
    pub order: [u8; 8],
    pub whole: Excerpt,
}

/// Some bytes or, if those are many, their start and their digest.
#[derive(PartialEq)]
pub(crate) struct Excerpt(Vec<u8>);

impl Cursor {
    pub fn encrypt(&self, seed: u64) -> String {
        let mut plain = vec![u8::from(self.is_above)];
        self.ordinary.put(&mut plain);
        if let Some(tie) = &self.tie {
            plain.push(1 + u8::from(tie.is_split));
            plain.extend(tie.order);
            tie.whole.put(&mut plain);
        }
        plain.resize(plain.len().next_multiple_of(PADDED_TO), 0);
        let encrypted = cipher(seed).encrypt(NO_HEADERS, &plain).expect("only too many headers are an error");
        [PREFIX, &BASE64URL_NOPAD.encode(&encrypted)].concat()
    }

    /// `None` if this cluster did not give out the text.
    pub fn decrypt(text: &[u8], seed: u64) -> Option<Cursor> {
        let encrypted = BASE64URL_NOPAD.decode(text.strip_prefix(PREFIX.as_bytes())?).ok()?;
        let plain = cipher(seed).decrypt(NO_HEADERS, &encrypted).ok()?;
        let rest = &mut &plain[..];
        let (is_above, ordinary) = (*rest.split_off_first()? == 1, Excerpt::take(rest)?);
        let tie = match rest.split_off_first() {
            None | Some(0) => None,
            Some(&mark) => {
                let order = rest.split_off(..8)?.try_into().ok()?;
                Some(Tie { is_split: mark == 2, order, whole: Excerpt::take(rest)? })
            }
        };
        Some(Cursor { is_above, ordinary, tie })
    }
}

fn cipher(seed: u64) -> Aes128Siv {
    let key: [u8; 32] = Sha256::new().chain_update(b"becalm cursor").chain_update(seed.to_be_bytes()).finalize().into();
    Aes128Siv::new(&key.into())
}

impl Tie {
    pub fn order_of(optional_fields: &str) -> [u8; 8] {
        *Sha256::digest(optional_fields).first_chunk().expect("it has 32 bytes")
    }
}

impl Excerpt {
    pub fn of(bytes: &[u8]) -> Excerpt {
        match bytes.len() {
            ..=LONGEST_START => Excerpt(bytes.to_vec()),
            _ => Excerpt([&bytes[..LONGEST_START], &Sha256::digest(bytes)[..DIGEST_BYTES]].concat()),
        }
    }

    pub fn is_whole(&self) -> bool {
        self.0.len() <= LONGEST_START
    }

    /// Compares this with other bytes, as far as it has its own.
    pub fn compare_start(&self, other: &[u8]) -> Ordering {
        match self.is_whole() {
            true => self.0[..].cmp(other),
            false => self.0[..LONGEST_START].cmp(&other[..other.len().min(LONGEST_START)]),
        }
    }

    fn put(&self, out: &mut Vec<u8>) {
        out.extend((self.0.len() as u16).to_be_bytes());
        out.extend(&self.0);
    }

    fn take(rest: &mut &[u8]) -> Option<Excerpt> {
        let length = u16::from_be_bytes(rest.split_off(..2)?.try_into().ok()?);
        Some(Excerpt(rest.split_off(..usize::from(length))?.to_vec()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_cursor_fits_any_url_and_opens_only_in_its_own_cluster() {
        let long = || Excerpt::of(&[7; 100_000]);
        let tie = Some(Tie { is_split: true, order: [0; 8], whole: long() });
        let text = Cursor { is_above: true, ordinary: long(), tie }.encrypt(1);
        assert!(text.len() <= 1_500, "{}", text.len());
        assert!(Cursor::decrypt(text.as_bytes(), 1).is_some_and(|it| it.ordinary == long()));
        assert!(Cursor::decrypt(text.as_bytes(), 2).is_none());
    }
}
