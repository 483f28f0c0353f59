//! HPACK, the compression of headers (RFC 7541).
//!
//! The decoder does not judge what it decodes. Its table is shared by all the streams of a connection, so it must read
//! every block to the end, even one whose request is malformed or no longer wanted. The encoder uses no table of its own.

use std::collections::VecDeque;

use super::huffman;

/// The protocol's default, which this server never changes.
const MAX_TABLE_SIZE: usize = 4096;
/// What the protocol adds to the size of each field, in a table and in a list of headers.
pub const FIELD_OVERHEAD: usize = 32;
/// One byte can stand for 4 KiB. No balancer passes on headers of this size, so decoding stops here.
const MAX_DECODED: usize = 1 << 20;

const STATIC_TABLE: [(&str, &str); 61] = [
    (":authority", ""),
    (":method", "GET"),
    (":method", "POST"),
    (":path", "/"),
    (":path", "/index.html"),
    (":scheme", "http"),
    (":scheme", "https"),
    (":status", "200"),
    (":status", "204"),
    (":status", "206"),
    (":status", "304"),
    (":status", "400"),
    (":status", "404"),
    (":status", "500"),
    ("accept-charset", ""),
    ("accept-encoding", "gzip, deflate"),
    ("accept-language", ""),
    ("accept-ranges", ""),
    ("accept", ""),
    ("access-control-allow-origin", ""),
    ("age", ""),
    ("allow", ""),
    ("authorization", ""),
    ("cache-control", ""),
    ("content-disposition", ""),
    ("content-encoding", ""),
    ("content-language", ""),
    ("content-length", ""),
    ("content-location", ""),
    ("content-range", ""),
    ("content-type", ""),
    ("cookie", ""),
    ("date", ""),
    ("etag", ""),
    ("expect", ""),
    ("expires", ""),
    ("from", ""),
    ("host", ""),
    ("if-match", ""),
    ("if-modified-since", ""),
    ("if-none-match", ""),
    ("if-range", ""),
    ("if-unmodified-since", ""),
    ("last-modified", ""),
    ("link", ""),
    ("location", ""),
    ("max-forwards", ""),
    ("proxy-authenticate", ""),
    ("proxy-authorization", ""),
    ("range", ""),
    ("referer", ""),
    ("refresh", ""),
    ("retry-after", ""),
    ("server", ""),
    ("set-cookie", ""),
    ("strict-transport-security", ""),
    ("transfer-encoding", ""),
    ("user-agent", ""),
    ("vary", ""),
    ("via", ""),
    ("www-authenticate", ""),
];

pub struct Decoder {
    /// The dynamic table, newest first.
    table: VecDeque<Field>,
    size: usize,
    max_size: usize,
}

struct Field {
    /// The name, and then the value.
    bytes: Box<[u8]>,
    name_length: usize,
}

impl Decoder {
    pub fn new() -> Decoder {
        Decoder { table: VecDeque::new(), size: 0, max_size: MAX_TABLE_SIZE }
    }

    /// Gives `take` the name and value of each field of a whole block, and returns their total size. After `None` the
    /// table is unusable, and the connection must end.
    pub fn decode(&mut self, mut block: &[u8], mut take: impl FnMut(&[u8], &[u8])) -> Option<usize> {
        let (mut decoded, mut plain_name, mut plain_value) = (0, Vec::new(), Vec::new());
        while let Some(&first) = block.first() {
            let (name, value) = match first {
                0x80.. => self.look_up(integer(&mut block, 7)?)?,
                0x20..0x40 => {
                    self.max_size = integer(&mut block, 5).filter(|&size| size <= MAX_TABLE_SIZE && decoded == 0)?;
                    self.shrink_to(self.max_size);
                    continue;
                }
                _ => {
                    let name = match integer(&mut block, if first >= 0x40 { 6 } else { 4 })? {
                        0 => string(&mut block, &mut plain_name)?,
                        index => self.look_up(index)?.0,
                    };
                    (name, string(&mut block, &mut plain_value)?)
                }
            };
            decoded = Some(decoded + name.len() + value.len() + FIELD_OVERHEAD).filter(|&it| it <= MAX_DECODED)?;
            take(name, value);
            if let 0x40..0x80 = first {
                self.insert(Field { bytes: [name, value].concat().into(), name_length: name.len() });
            }
        }
        Some(decoded)
    }

    fn look_up(&self, index: usize) -> Option<(&[u8], &[u8])> {
        let index = index.checked_sub(1)?;
        match STATIC_TABLE.get(index) {
            Some((name, value)) => Some((name.as_bytes(), value.as_bytes())),
            None => self.table.get(index - STATIC_TABLE.len()).map(|field| field.bytes.split_at(field.name_length)),
        }
    }

    /// Adds a field. One that is larger than the table only empties it.
    fn insert(&mut self, field: Field) {
        let size = field.bytes.len() + FIELD_OVERHEAD;
        self.shrink_to(self.max_size.saturating_sub(size));
        if size <= self.max_size {
            self.size += size;
            self.table.push_front(field);
        }
    }

    fn shrink_to(&mut self, size: usize) {
        while let Some(oldest) = self.table.pop_back_if(|_| self.size > size) {
            self.size -= oldest.bytes.len() + FIELD_OVERHEAD;
        }
    }
}

/// Takes an integer that begins in the low `prefix` bits of the first byte.
fn integer(block: &mut &[u8], prefix: u32) -> Option<usize> {
    let most = (1 << prefix) - 1;
    let mut value = usize::from(*block.split_off_first()?) & most;
    if value < most {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *block.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// Takes a string. Only one that is compressed is copied, into `plain`.
fn string<'a, 'b: 'a>(block: &mut &'b [u8], plain: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    let is_compressed = *block.first()? >= 0x80;
    let length = integer(block, 7)?;
    let bytes = block.split_off(..length)?;
    if !is_compressed {
        return Some(bytes);
    }
    plain.clear();
    plain.reserve(2 * length);
    huffman::decode(bytes, plain).map(|()| &plain[..])
}

/// Begins a block by saying that the encoder's table has no room, which suits any limit that the client may have set.
pub const NO_TABLE: u8 = 0x20;

/// The index of that name in the static table.
pub const CONTENT_LENGTH: u8 = 28;

/// Appends a field whose name is in the static table, and whose value is short.
pub fn encode(name: &str, value: &str, out: &mut Vec<u8>) {
    let index = 1 + STATIC_TABLE.iter().position(|field| field.0 == name).expect("the name is a standard one") as u8;
    encode_at(index, value, out);
}

/// The same, given the index of the name.
#[inline]
pub fn encode_at(index: u8, value: &str, out: &mut Vec<u8>) {
    assert!(value.len() < 0x7f, "the value's length fits in one byte");
    match index.checked_sub(0x0f) {
        None => out.push(index),
        Some(rest) => out.extend([0x0f, rest]),
    }
    out.push(value.len() as u8);
    out.extend_from_slice(value.as_bytes());
}

/// Appends a field with any name, and a value of any length.
pub fn encode_literally(name: &str, value: &str, out: &mut Vec<u8>) {
    out.push(0);
    for text in [name, value] {
        out.push(text.len().min(0x7f) as u8);
        if let Some(mut rest) = text.len().checked_sub(0x7f) {
            while rest >= 0x80 {
                out.push(rest as u8 | 0x80);
                rest >>= 7;
            }
            out.push(rest as u8);
        }
        out.extend_from_slice(text.as_bytes());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode(decoder: &mut Decoder, hex: &str) -> Option<String> {
        let block =
            Vec::from_iter((0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap()));
        let mut text = Vec::new();
        decoder.decode(&block, |name, value| text.extend([name, b"=", value, b";"].concat()))?;
        Some(text.into_iter().map(char::from).collect())
    }

    /// These are the examples of RFC 7541, appendix C.6, in which fields are evicted from a table of 256 bytes.
    #[test]
    fn the_standards_examples_are_decoded() {
        let decoder = &mut Decoder { max_size: 256, ..Decoder::new() };
        let common = "cache-control=private;date=Mon, 21 Oct 2013 20:13:21 GMT;location=https://www.example.com;";
        let first = "488264025885aec3771a4b6196d07abe941054d444a8200595040b8166e082a62d1bff6e919d29ad171863c78f0b97c8e9ae82ae43d3";
        assert_eq!(decode(decoder, first).unwrap(), format!(":status=302;{common}"));
        assert_eq!(decode(decoder, "4883640effc1c0bf").unwrap(), format!(":status=307;{common}"));
        assert_eq!((decoder.size, decoder.table.len()), (222, 4));
    }

    #[test]
    fn a_literal_field_of_any_length_is_decoded_again() {
        for value in (0..400).map(|length| "v".repeat(length)) {
            let (mut block, mut fields) = (Vec::new(), Vec::new());
            encode_literally("name", &value, &mut block);
            Decoder::new().decode(&block, |name, value| fields.push([name, value].concat())).unwrap();
            assert_eq!(fields, [format!("name{value}").into_bytes()]);
        }
    }

    /// Another implementation has encoded this value, which has every byte in order.
    #[test]
    fn every_byte_is_decoded_from_its_huffman_code() {
        let block = concat!(
            "01ffc803ffc7fffd8fffffe2fffffe3fffffe4fffffe5fffffe6fffffe7fffffe8ffffeafffffff3fffffa7fffffabffffffdfff",
            "ffebfffffecfffffedfffffeefffffefffffff0ffffff1ffffff2fffffffbfffffcffffffd3fffffd7fffffdbfffffdffffffe3f",
            "ffffe7fffffebfffffed4fe3f9ffaffcabf1febfafefe7fdfd2cbb00089969b71d79fb9f7fff20ffbff3ff50ddbd7f061c58f265",
            "cd9f469d5af66dddbf871e5f9cff7ff7fffc3ff9ffe45fff4719242cb34e6e9d68a6a3d7dac426defe3cfaf7fffbfe7ffbffdfff",
            "fffcfffe6ffff4bfff9ffffa3fffd3ffff53fffd5ffffb3fffeb7fffdaffffb7ffff73fffeeffffdeffffebffffbfffffd9ffffd",
            "bfffebffffe0ffffeeffffc3ffff8bffff1ffffe4fffee7fffb1ffff97fffd9ffffcdffff9fffffbffffdafffeeffff4ffffb7ff",
            "fee7fffe8ffffd3fffdeffffd5fffeeffffbdffffe1fffdfffff7fffff5ffffecffff07fff87fffe0ffff17fffedffff87ffff77",
            "fffeffffeaffff8bfffe3ffff93ffff87fffcbffff37ffff1fffff83ffffe1fffebfffe3ffff3fffff2ffffa3ffffd9fffff17ff",
            "ffc7fffff27ffffdefffffbffffff2fffff8fffffb7fff97fff8fffffe6fffffc1fffff87ffffe7fffffc5ffffe5fffe4ffff2ff",
            "fffd1fffff4ffffffefffffe3fffffc9fffff97fffb3ffffcffffb7fffcdffff4ffff9ffffd1ffffcffffeaffffafffffddffffe",
            "ffffff4fffff5fffffabffffa7ffffd7fffff9bffffecfffffb7fffff3fffffe8fffffd3fffffabfffff5fffffff7ffffecfffff",
            "dbfffffbbfffff7ffffff0fffffbbf"
        );
        let value = String::from_iter((0..=255).map(char::from));
        assert_eq!(decode(&mut Decoder::new(), block).unwrap(), format!(":authority={value};"));
    }

    #[test]
    fn broken_blocks_are_refused() {
        let (bad_padding, long_padding, end_of_string) = ("018100", "01821fff", "0184ffffffff");
        let (table_too_large, late_resize, long_integer) = ("3fe21f", "8220", "ff8080808000");
        let strings = [bad_padding, long_padding, end_of_string, "0105aa"];
        for block in strings.into_iter().chain([table_too_large, late_resize, long_integer, "80", "be"]) {
            assert_eq!(decode(&mut Decoder::new(), block), None, "{block}");
        }
    }
}
