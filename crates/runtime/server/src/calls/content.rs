//! What a response's headers say of how to read its body, and of when to try again. `becalm run` reads them likewise.

use std::io::Read;
use std::time::SystemTime;

use encoding_rs::{Encoding, UTF_8};
use flate2::bufread::{MultiGzDecoder, ZlibDecoder};

use super::response::MAX_RESPONSE;

/// A service's own, and a proxy's.
const MOST_COMPRESSIONS: usize = 2;

#[derive(Clone, Copy)]
enum Compression {
    Gzip,
    Deflate,
    Unknown,
}

/// How a body differs from plain UTF-8. Calls ask for no compression, but some services and proxies use it regardless.
#[derive(Default)]
pub struct Coding {
    /// In the order in which they were applied.
    compressions: Vec<Compression>,
    charset: Option<&'static Encoding>,
}

impl Coding {
    pub fn of<'a>(headers: impl Iterator<Item = (&'a str, &'a [u8])> + Clone) -> Coding {
        let codings = ["content-encoding", "transfer-encoding"].map(|name| values(headers.clone(), name));
        let codings = codings.into_iter().flatten().flat_map(|list| list.split(','));
        let compressions = codings.filter_map(|name| {
            let is = |names: &[&str]| names.iter().any(|it| name.trim().eq_ignore_ascii_case(it));
            match () {
                () if is(&["gzip", "x-gzip"]) => Some(Compression::Gzip),
                () if is(&["deflate"]) => Some(Compression::Deflate),
                () if is(&["br", "zstd", "compress", "x-compress"]) => Some(Compression::Unknown),
                // Besides `identity` and `chunked`, some services put `none` or `utf-8` here.
                () => None,
            }
        });
        let parameters =
            values(headers, "content-type").flat_map(|it| it.split(';')).filter_map(|it| it.split_once('='));
        let mut labels = parameters.filter(|(name, _)| name.trim().eq_ignore_ascii_case("charset"));
        let charset = labels.find_map(|(_, label)| Encoding::for_label(label.trim().trim_matches('"').as_bytes()));
        Coding { compressions: compressions.take(MOST_COMPRESSIONS + 1).collect(), charset }
    }

    pub fn is_compressed(&self) -> bool {
        !self.compressions.is_empty()
    }

    /// The body as UTF-8, with no byte order mark. It may be no longer than one that was sent so.
    pub fn decode(&self, status: u16, mut body: Vec<u8>) -> Result<Vec<u8>, String> {
        let unreadable = |why: &str| format!("the body of a response with status {status} {why}");
        if body.is_empty() {
            return Ok(body);
        }
        if self.compressions.len() > MOST_COMPRESSIONS {
            return Err(unreadable("is compressed too many times"));
        }
        for compression in self.compressions.iter().rev() {
            let decoder: Box<dyn Read> = match compression {
                Compression::Gzip => Box::new(MultiGzDecoder::new(&body[..])),
                Compression::Deflate => Box::new(ZlibDecoder::new(&body[..])),
                Compression::Unknown => return Err(unreadable("is compressed with neither gzip nor deflate")),
            };
            let mut plain = Vec::new();
            let read = decoder.take(MAX_RESPONSE as u64 + 1).read_to_end(&mut plain);
            if read.map_err(|error| unreadable(&format!("cannot be decompressed: {error}")))? > MAX_RESPONSE {
                return Err(unreadable("is too long once it is decompressed"));
            }
            body = plain;
        }
        // JSON is UTF-8 whatever its label says (RFC 8259, section 11), and many services label it wrongly.
        let charset = self.charset.filter(|it| !it.is_ascii_compatible() || str::from_utf8(&body).is_err());
        match charset.unwrap_or(UTF_8).decode(&body) {
            (text, ..) if text.as_bytes() == body => Ok(body),
            (_, _, true) => Ok(body),
            (text, ..) if text.len() > MAX_RESPONSE => Err(unreadable("is too long as UTF-8")),
            (text, ..) => Ok(text.into_owned().into_bytes()),
        }
    }
}

/// The seconds that `Retry-After` asks for, or 0. A date is compared with the response's own, if it has one, so that
/// this machine's clock has no say.
pub fn retry_after<'a>(headers: impl Iterator<Item = (&'a str, &'a [u8])> + Clone) -> u32 {
    let Some(asked) = values(headers.clone(), "retry-after").next() else { return 0 };
    let date = |text| httpdate::parse_http_date(text).ok();
    let seconds = asked.parse::<f64>().ok().or_else(|| {
        let now = values(headers, "date").find_map(date).unwrap_or_else(SystemTime::now);
        Some(date(asked)?.duration_since(now).ok()?.as_secs_f64())
    });
    seconds.map_or(0, |seconds| seconds.ceil() as u32)
}

fn values<'a>(headers: impl Iterator<Item = (&'a str, &'a [u8])>, name: &str) -> impl Iterator<Item = &'a str> {
    let values = headers.filter(move |header| header.0.eq_ignore_ascii_case(name));
    values.filter_map(|(_, value)| str::from_utf8(value).ok()).map(str::trim)
}

#[cfg(test)]
mod tests {
    use flate2::read::{GzEncoder, ZlibEncoder};

    use super::*;

    fn headers(lines: &str) -> impl Iterator<Item = (&str, &[u8])> + Clone {
        lines.lines().map(|line| line.split_once(": ").unwrap()).map(|(name, value)| (name, value.as_bytes()))
    }

    fn all_of(mut encoder: impl Read) -> Vec<u8> {
        let mut bytes = Vec::new();
        encoder.read_to_end(&mut bytes).unwrap();
        bytes
    }

    fn gzip(bytes: &[u8]) -> Vec<u8> {
        all_of(GzEncoder::new(bytes, Default::default()))
    }

    #[test]
    fn a_body_means_the_same_however_it_is_encoded() {
        let text = r#"{"name": "é"}"#;
        let (plain, utf16) = (text.as_bytes(), Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes)));
        let deflated = all_of(ZlibEncoder::new(plain, Default::default()));
        for (head, body) in [
            ("Content-Encoding: identity", plain.to_vec()),
            ("Content-Encoding: UTF-8", plain.to_vec()),
            ("Content-Encoding: GZIP", gzip(plain)),
            ("Transfer-Encoding: gzip, chunked\nContent-Encoding: deflate", gzip(&deflated)),
            ("", [b"\xEF\xBB\xBF", plain].concat()),
            ("", [b"\xFF\xFE", &utf16[..]].concat()),
            ("Content-Type: application/json; charset=utf-16le", utf16.clone()),
            ("Content-Type: application/json; Charset=\"ISO-8859-1\"", text.chars().map(|it| it as u8).collect()),
            ("Content-Type: application/json; charset=ISO-8859-1", plain.to_vec()),
        ] {
            assert_eq!(Coding::of(headers(head)).decode(200, body).as_deref(), Ok(plain), "{head}");
        }
    }

    #[test]
    fn a_compressed_body_that_is_cut_short_or_too_long_is_not_read() {
        let deflated = all_of(ZlibEncoder::new(&b"1234567"[..], flate2::Compression::none()));
        for (head, whole) in [("Content-Encoding: gzip", gzip(b"1234567")), ("Content-Encoding: deflate", deflated)] {
            let coding = Coding::of(headers(head));
            (1..whole.len())
                .for_each(|cut| assert!(coding.decode(200, whole[..cut].to_vec()).is_err(), "{head} {cut}"));
        }
        let length = |of| Coding::of(headers("Content-Encoding: gzip")).decode(200, gzip(&vec![b' '; of])).ok();
        assert_eq!([MAX_RESPONSE, MAX_RESPONSE + 1].map(|of| length(of).is_some()), [true, false]);
    }

    #[test]
    fn a_pause_may_be_asked_for_in_seconds_or_by_a_date() {
        for (asked, seconds) in [
            ("30", 30),
            ("0.5", 1),
            ("99999999999999999999999", u32::MAX),
            ("-5", 0),
            ("soon", 0),
            ("Sun, 06 Nov 1994 08:50:07 GMT", 30),
            ("Sunday, 06-Nov-94 08:50:07 GMT", 30),
            ("Sun, 06 Nov 1994 08:00:00 GMT", 0),
        ] {
            let head = format!("RETRY-AFTER: {asked}\nDate: Sun, 06 Nov 1994 08:49:37 GMT");
            assert_eq!(retry_after(headers(&head)), seconds, "{asked}");
        }
    }
}
