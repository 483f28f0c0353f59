//! Decodes the Huffman code of HPACK (RFC 7541, appendix B).
//!
//! The code is canonical: codes of one length are consecutive, in the order of their symbols, and shorter codes come
//! first. So the lengths alone define it.

/// The length in bits of the code for each byte, and last for the end of the string, which may never be sent.
const LENGTHS: [u8; 257] = [
    13, 23, 28, 28, 28, 28, 28, 28, 28, 24, 30, 28, 28, 30, 28, 28, 28, 28, 28, 28, 28, 28, 30, 28, 28, 28, 28, 28, 28,
    28, 28, 28, 6, 10, 10, 12, 13, 6, 8, 11, 10, 10, 8, 11, 8, 6, 6, 6, 5, 5, 5, 6, 6, 6, 6, 6, 6, 6, 7, 8, 15, 6, 12,
    10, 13, 6, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 8, 7, 8, 13, 19, 13, 14, 6, 15, 5, 6,
    5, 6, 5, 6, 6, 6, 5, 7, 7, 6, 6, 6, 5, 6, 7, 6, 5, 5, 6, 7, 7, 7, 7, 7, 15, 11, 14, 13, 28, 20, 22, 20, 20, 22, 22,
    22, 23, 22, 23, 23, 23, 23, 23, 24, 23, 24, 24, 22, 23, 24, 23, 23, 23, 23, 21, 22, 23, 22, 23, 23, 24, 22, 21, 20,
    22, 22, 23, 23, 21, 23, 22, 22, 24, 21, 22, 23, 23, 21, 21, 22, 21, 23, 22, 23, 23, 20, 22, 22, 22, 23, 22, 22, 23,
    26, 26, 20, 19, 22, 23, 22, 25, 26, 26, 26, 27, 27, 26, 24, 25, 19, 21, 26, 27, 27, 26, 27, 24, 21, 21, 26, 26, 28,
    27, 27, 27, 20, 24, 20, 21, 22, 21, 21, 23, 22, 22, 25, 25, 24, 24, 26, 23, 26, 27, 26, 26, 27, 27, 27, 27, 27, 28,
    27, 27, 27, 27, 27, 26, 30,
];
const SHORTEST_CODE: usize = 5;
const LONGEST_CODE: usize = 30;

struct Code {
    /// The symbols, in the order of their codes.
    symbols: [u16; 257],
    /// For each length: the first code, the place of its symbol in `symbols`, and how many codes there are.
    runs: [(u32, usize, u32); LONGEST_CODE + 1],
}

static CODE: Code = {
    let mut code = Code { symbols: [0; 257], runs: [(0, 0, 0); LONGEST_CODE + 1] };
    let (mut length, mut first, mut start) = (SHORTEST_CODE, 0, 0);
    while length <= LONGEST_CODE {
        let (mut symbol, mut count) = (0, 0);
        while symbol < LENGTHS.len() {
            if LENGTHS[symbol] as usize == length {
                code.symbols[start + count] = symbol as u16;
                count += 1;
            }
            symbol += 1;
        }
        code.runs[length] = (first, start, count as u32);
        (length, first, start) = (length + 1, (first + count as u32) << 1, start + count);
    }
    code
};

/// The symbol whose code each byte begins with, and that code's length, which is 0 if it is longer than the byte. The codes
/// of all letters and digits fit.
static SHORT_CODES: [(u8, u8); 256] = {
    let (mut table, mut byte) = ([(0, 0); 256], 0);
    while byte < table.len() {
        let mut length = SHORTEST_CODE;
        while length <= 8 {
            if let Some((symbol, _)) = symbol_of((byte as u64) << 56, length) {
                table[byte] = (symbol as u8, length as u8);
            }
            length += 1;
        }
        byte += 1;
    }
    table
};

/// Appends what `wire` stands for to `out`. Returns `None` if it is not a valid string.
pub fn decode(wire: &[u8], out: &mut Vec<u8>) -> Option<()> {
    // The next `count` bits are at the top of `bits`.
    let (mut wire, mut bits, mut count) = (wire.iter(), 0u64, 0);
    out.reserve(wire.len() * 8 / SHORTEST_CODE);
    loop {
        while count <= 56
            && let Some(&byte) = wire.next()
        {
            bits |= u64::from(byte) << (56 - count);
            count += 8;
        }
        let before = count;
        while let (symbol, length @ 1..) = SHORT_CODES[(bits >> 56) as usize]
            && usize::from(length) <= count
        {
            out.push(symbol);
            (bits, count) = (bits << length, count - usize::from(length));
        }
        if count < before {
            continue;
        }
        let Some((symbol, length)) =
            (SHORTEST_CODE..=count.min(LONGEST_CODE)).find_map(|length| symbol_of(bits, length))
        else {
            // What is left must be padding: up to seven ones.
            return (count < 8 && bits.leading_ones() as usize == count).then_some(());
        };
        out.push(u8::try_from(symbol).ok()?);
        (bits, count) = (bits << length, count - length);
    }
}

/// The symbol whose code is the top `length` bits, if there is one, with that length.
const fn symbol_of(bits: u64, length: usize) -> Option<(u16, usize)> {
    let (first, start, count) = CODE.runs[length];
    let offset = ((bits >> (64 - length)) as u32).wrapping_sub(first);
    if offset < count { Some((CODE.symbols[start + offset as usize], length)) } else { None }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode(text: &[u8]) -> Vec<u8> {
        let mut bits = Vec::new();
        for &byte in text {
            let length = usize::from(LENGTHS[usize::from(byte)]);
            let (first, start, _) = CODE.runs[length];
            let code = first + CODE.symbols[start..].iter().position(|&it| it == u16::from(byte)).unwrap() as u32;
            bits.extend((0..length).rev().map(|at| (code >> at & 1) as u8));
        }
        bits.resize(bits.len().next_multiple_of(8), 1);
        bits.chunks(8).map(|bits| bits.iter().fold(0, |byte, bit| byte << 1 | bit)).collect()
    }

    #[test]
    fn every_byte_is_decoded_wherever_its_code_begins() {
        for (byte, before) in (0..=u8::MAX).flat_map(|byte| (0..32).map(move |before| (byte, before))) {
            for after in [&b""[..], b"/\xff0"] {
                let text = [&vec![b'a'; before], &[byte][..], after].concat();
                let mut decoded = Vec::new();
                assert_eq!(decode(&encode(&text), &mut decoded), Some(()));
                assert_eq!(decoded, text);
            }
        }
    }
}
