//! JSON on its way out, written straight to bytes.

use crate::scan::{below, equal, find};

pub(crate) fn write_string(utf8: &[u8], out: &mut Vec<u8>) {
    out.push(b'"');
    if is_plain(utf8) {
        out.extend_from_slice(utf8)
    } else {
        write_escaped(utf8, out)
    }
    out.push(b'"');
}

#[inline]
pub(crate) fn is_plain(utf8: &[u8]) -> bool {
    first_escaped(utf8).is_none()
}

/// The place of the first byte that a string may not have as it is.
#[inline]
pub(crate) fn first_escaped(bytes: &[u8]) -> Option<usize> {
    find(bytes, |word| below(word, b' ') | equal(word, b'"') | equal(word, b'\\'))
}

#[cold]
pub(crate) fn write_escaped(utf8: &[u8], out: &mut Vec<u8>) {
    for &byte in utf8 {
        match byte {
            b'"' | b'\\' => out.extend([b'\\', byte]),
            b'\n' => out.extend_from_slice(b"\\n"),
            ..b' ' => {
                out.extend([b'\\', b'u', b'0', b'0', b'0' + byte / 16, b"0123456789abcdef"[usize::from(byte % 16)]])
            }
            _ => out.push(byte),
        }
    }
}

/// Every member from `start` on was written after a comma. Making the first comma the opening bracket saves a test
/// for each of them.
#[inline]
pub(crate) fn close(out: &mut Vec<u8>, start: usize, [open, close]: [u8; 2]) {
    match out.get_mut(start) {
        Some(comma) => *comma = open,
        None => out.push(open),
    }
    out.push(close);
}

#[inline]
pub fn close_object(out: &mut Vec<u8>, start: usize) {
    close(out, start, *b"{}");
}
