//! The packed form of JSON text, in which answers are stored. It takes about two fifths of the bytes.
//!
//! It is a list of the text's tokens, and needs no type and no dictionary. So it gives back the same bytes whatever has
//! become of the program. Commas and colons are left out, a field's name is spelt only once, and names, numbers and UUIDs
//! take only the bits that they need. Each token begins with a tag.

use smallvec::SmallVec;

use crate::bytes::{put_varint, take_varint};

/// The tags from 0 on stand for these.
const FIXED: [&[u8]; 7] = [b"{", b"[", b"}", b"]", b"null", b"false", b"true"];
/// The 16 bytes of a UUID in lower case follow.
const UUID: u8 = 7;
/// A varint follows.
const NATURAL: u8 = 8;
const NEGATIVE: u8 = 9;
/// A length follows, and then what a string has between its quotes.
const STRING: u8 = 10;
/// The string that follows is a field's name, which has not come before.
const NEW_NAME: u8 = 11;
/// These are the first of [`RUN`] tags each: a string of so many letters of [`ALPHABET`], which take six bits each; a field's
/// name, by the order in which they first came; and a number.
const WORD: u8 = 64;
const NAME: u8 = 128;
const SMALL: u8 = 192;
const RUN: usize = 64;

const ALPHABET: &[u8; 64] = b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ-_";
/// Each byte's place in [`ALPHABET`], or 255. That of a hexadecimal digit is its value.
const PLACES: [u8; 256] = {
    let (mut places, mut place) = ([u8::MAX; 256], 0);
    while place < ALPHABET.len() {
        places[ALPHABET[place] as usize] = place as u8;
        place += 1;
    }
    places
};
/// Where each byte of a UUID is spelt. Hyphens fill the gaps.
const UUID_PAIRS: [usize; 16] = [0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34];
const UUID_LENGTH: usize = 36;

/// Returns `None` for text that [`unpack`] would not give back, such as any with spaces between its tokens.
pub fn pack(mut text: &[u8]) -> Option<Vec<u8>> {
    let (mut out, mut names) = (Vec::with_capacity(text.len() / 2 + 16), SmallVec::<[&[u8]; 16]>::new());
    let mut follows_a_value = false;
    while let Some(first) = text.first() {
        if follows_a_value && !b"}]".contains(first) {
            text = text.strip_prefix(b",").filter(|rest| !matches!(rest, [b'}' | b']', ..]))?;
        }
        follows_a_value = true;
        match text.first()? {
            b'"' => {
                let string = take_string(&mut text)?;
                let Some(rest) = text.strip_prefix(b":") else {
                    put_string(&mut out, string);
                    continue;
                };
                (text, follows_a_value) = (rest, false);
                if let Some(at) = names.iter().position(|&name| name == string) {
                    out.push(NAME + at as u8);
                } else {
                    names.extend((names.len() < RUN).then_some(string));
                    out.push(NEW_NAME);
                    put_string(&mut out, string);
                }
            }
            b'-' | b'0'..=b'9' => pack_number(&mut text, &mut out)?,
            &first => {
                let tag = FIXED.iter().position(|token| token[0] == first)?;
                (text, follows_a_value) = (text.strip_prefix(FIXED[tag])?, !b"{[".contains(&first));
                out.push(tag as u8);
            }
        }
    }
    Some(out)
}

/// Takes a string from the start of the text, and returns what it has between its quotes. Escapes stay as they are.
fn take_string<'a>(text: &mut &'a [u8]) -> Option<&'a [u8]> {
    let mut end = 1;
    loop {
        end += text.get(end..)?.iter().position(|&byte| byte == b'"' || byte == b'\\')?;
        if text[end] == b'"' {
            return text.split_off(..=end).map(|quoted| &quoted[1..end]);
        }
        end += 2;
    }
}

fn put_string(out: &mut Vec<u8>, string: &[u8]) {
    let place = |at: usize| PLACES[usize::from(string[at])];
    if string.len() == UUID_LENGTH
        && [8, 13, 18, 23].iter().all(|&at| string[at] == b'-')
        && UUID_PAIRS.iter().fold(0, |bits, &at| bits | place(at) | place(at + 1)) < 16
    {
        out.push(UUID);
        out.extend_from_slice(&UUID_PAIRS.map(|at| place(at) << 4 | place(at + 1)));
    } else if string.len() < RUN && (0..string.len()).all(|at| place(at) != u8::MAX) {
        out.push(WORD + string.len() as u8);
        for letters in string.chunks(4) {
            let bits = letters.iter().rfold(0, |bits, &letter| bits << 6 | u32::from(PLACES[usize::from(letter)]));
            out.extend(bits.to_le_bytes().into_iter().take(letters.len().min(3)));
        }
    } else {
        out.push(STRING);
        put_varint(out, string.len() as u64);
        out.extend_from_slice(string);
    }
}

fn pack_number(text: &mut &[u8], out: &mut Vec<u8>) -> Option<()> {
    let is_negative = text[0] == b'-';
    *text = &text[usize::from(is_negative)..];
    let digits = text.split_off(..text.iter().take_while(|byte| byte.is_ascii_digit()).count())?;
    if matches!(digits, [] | [b'0', _, ..]) {
        return None;
    }
    let number =
        digits.iter().try_fold(0u64, |number, digit| number.checked_mul(10)?.checked_add((digit - b'0').into()))?;
    if !is_negative && number < RUN as u64 {
        out.push(SMALL + number as u8);
    } else {
        out.push(if is_negative { NEGATIVE } else { NATURAL });
        put_varint(out, number);
    }
    Some(())
}

/// Returns `None` if these are not whole tokens.
pub fn unpack(mut packed: &[u8]) -> Option<Vec<u8>> {
    let (mut text, mut names, mut follows_a_value) = (Vec::with_capacity(3 * packed.len()), Vec::new(), false);
    while !packed.is_empty() {
        let (token, is_new_name) = take_token(&mut packed)?;
        if follows_a_value && !matches!(token, Token::Fixed(b"}" | b"]")) {
            text.push(b',');
        }
        follows_a_value = !is_new_name && !matches!(token, Token::Fixed(b"{" | b"[") | Token::Name(_));
        let start = text.len();
        match token {
            Token::Fixed(token) => text.extend_from_slice(token),
            Token::Integer(sign, number) => text.extend(sign.bytes().chain(number.to_string().bytes())),
            Token::Name(at) => text.extend_from_within(std::ops::Range::clone(names.get(at)?)),
            Token::String(tag, bytes) => write_string(&mut text, tag, bytes),
        }
        if is_new_name {
            text.push(b':');
            names.push(start..text.len());
        }
    }
    Some(text)
}

/// Whether [`unpack`] would give some text.
pub fn is_packed(mut packed: &[u8]) -> bool {
    let mut names = 0;
    while !packed.is_empty() {
        match take_token(&mut packed) {
            Some((Token::Name(at), _)) if at >= names => return false,
            Some((_, is_new_name)) => names += usize::from(is_new_name),
            None => return false,
        }
    }
    true
}

enum Token<'a> {
    Fixed(&'a [u8]),
    Integer(&'a str, u64),
    Name(usize),
    /// The tag, and the bytes that spell the string.
    String(u8, &'a [u8]),
}

/// Also returns whether the token is a new name.
#[inline]
fn take_token<'a>(packed: &mut &'a [u8]) -> Option<(Token<'a>, bool)> {
    let is_new_name = packed.first() == Some(&NEW_NAME);
    let tag = *packed.split_off(..=usize::from(is_new_name))?.last()?;
    let token = match tag {
        SMALL.. => Token::Integer("", (tag - SMALL).into()),
        NAME.. => Token::Name((tag - NAME).into()),
        WORD.. => Token::String(tag, packed.split_off(..(6 * usize::from(tag - WORD)).div_ceil(8))?),
        UUID => Token::String(tag, packed.split_off(..UUID_PAIRS.len())?),
        NATURAL => Token::Integer("", take_varint(packed)?),
        NEGATIVE => Token::Integer("-", take_varint(packed)?),
        STRING => {
            let length = usize::try_from(take_varint(packed)?).ok()?;
            Token::String(tag, packed.split_off(..length)?)
        }
        _ => Token::Fixed(FIXED.get(usize::from(tag))?),
    };
    Some((token, is_new_name)).filter(|(token, _)| !is_new_name || matches!(token, Token::String(..)))
}

fn write_string(text: &mut Vec<u8>, tag: u8, bytes: &[u8]) {
    text.push(b'"');
    match tag {
        STRING => text.extend_from_slice(bytes),
        UUID => {
            let mut uuid = [b'-'; UUID_LENGTH];
            for (at, byte) in UUID_PAIRS.into_iter().zip(bytes) {
                [uuid[at], uuid[at + 1]] = [byte >> 4, byte & 15].map(|digit| ALPHABET[usize::from(digit)]);
            }
            text.extend_from_slice(&uuid);
        }
        _ => {
            let groups =
                bytes.chunks(3).map(|bytes| bytes.iter().rfold(0, |bits, &byte| bits << 8 | usize::from(byte)));
            let letters =
                groups.flat_map(|bits| [0, 6, 12, 18].map(|shift| ALPHABET[(bits >> shift) % ALPHABET.len()]));
            text.extend(letters.take((tag - WORD).into()));
        }
    }
    text.push(b'"');
}

#[cfg(test)]
mod tests;
