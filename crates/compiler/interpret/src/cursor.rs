//! The text of a page's cursor, as `becalm-data` documents it.

use std::ops::Range;

use aes_siv::KeyInit;
use aes_siv::siv::Aes128Siv;
use data_encoding::BASE64URL_NOPAD;
use sha2::{Digest, Sha256};

use crate::Value;

const LONGEST_START: usize = 512;

/// A place just above or below an element, which it has as an [`excerpt`] of its bytes without `?` fields.
pub struct Cursor {
    pub is_above: bool,
    pub ordinary: Vec<u8>,
    pub tie: Option<Tie>,
}

/// The place among the elements that differ from that one only in their `?` fields.
pub struct Tie {
    pub is_split: bool,
    pub order: Vec<u8>,
    pub whole: Vec<u8>,
}

impl Cursor {
    pub fn spell(&self, seed: u64) -> String {
        let counted = |bytes: &[u8]| [&(bytes.len() as u16).to_be_bytes(), bytes].concat();
        let mut plain = [vec![self.is_above.into()], counted(&self.ordinary)].concat();
        if let Some(Tie { is_split, order, whole }) = &self.tie {
            plain.extend([vec![if *is_split { 2 } else { 1 }], order.clone(), counted(whole)].concat());
        }
        plain.resize(plain.len().div_ceil(32) * 32, 0);
        let encrypted = cipher(seed).encrypt([""; 0], &plain).expect("there are no headers");
        format!("p{}", BASE64URL_NOPAD.encode(&encrypted))
    }

    pub fn read(text: &str, seed: u64) -> Option<Cursor> {
        let encrypted = BASE64URL_NOPAD.decode(text.strip_prefix('p')?.as_bytes()).ok()?;
        let plain = cipher(seed).decrypt([""; 0], &encrypted).ok()?;
        let (&side, rest) = plain.split_first()?;
        let (ordinary, rest) = split_counted(rest)?;
        let tie = match rest {
            [] | [0, ..] => None,
            [mark, rest @ ..] => {
                let (order, rest) = rest.split_at_checked(8)?;
                Some(Tie { is_split: *mark == 2, order: order.to_vec(), whole: split_counted(rest)?.0.to_vec() })
            }
        };
        Some(Cursor { is_above: side == 1, ordinary: ordinary.to_vec(), tie })
    }
}

fn split_counted(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    rest.split_at_checked(u16::from_be_bytes(*length).into())
}

fn cipher(seed: u64) -> Aes128Siv {
    Aes128Siv::new(&digest(&[&b"becalm cursor"[..], &seed.to_be_bytes()].concat()).into())
}

pub fn digest(bytes: &[u8]) -> [u8; 32] {
    Sha256::digest(bytes).into()
}

pub fn excerpt(bytes: &[u8]) -> Vec<u8> {
    if bytes.len() > LONGEST_START { [&bytes[..LONGEST_START], &digest(bytes)[..16]].concat() } else { bytes.to_vec() }
}

/// The ranks of the elements that have this excerpt, or where those would be, and `true`. If the excerpt is of a long element
/// that has gone, the ranks of all that begin as it did, and `false`.
pub fn find(sorted: &[&Value], wanted: &[u8], bytes_of: &dyn Fn(&Value) -> Vec<u8>) -> (Range<usize>, bool) {
    let is_long = wanted.len() > LONGEST_START;
    let start_of = |bytes: &[u8]| bytes[..bytes.len().min(if is_long { LONGEST_START } else { usize::MAX })].to_vec();
    let alike = sorted.partition_point(|it| start_of(&bytes_of(it)) < start_of(wanted))
        ..sorted.partition_point(|it| start_of(&bytes_of(it)) <= start_of(wanted));
    let same = Vec::from_iter(alike.clone().filter(|&rank| excerpt(&bytes_of(sorted[rank])) == wanted));
    same.first().map_or((alike, !is_long), |&first| (first..first + same.len(), true))
}
