//! Reads the files that people write, however their editors save them.

use std::io::{self, ErrorKind};
use std::path::Path;

/// The file's text, with no byte order mark, and with each line ending in LF.
pub fn read_text(path: impl AsRef<Path>) -> io::Result<String> {
    Ok(with_line_feeds(&decode(&std::fs::read(path)?)?))
}

/// The bytes are UTF-8, unless a byte order mark says that they are UTF-16.
pub(crate) fn decode(bytes: &[u8]) -> io::Result<String> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    // Without its mark, UTF-16 passes for UTF-8 that is full of zeros.
    if !is_malformed && !text.chars().take(2).any(|it| it == '\0') {
        return Ok(text.into_owned());
    }
    let at = text.find(['\0', char::REPLACEMENT_CHARACTER]).expect("one of these was seen");
    let line = 1 + with_line_feeds(&text[..at]).matches('\n').count();
    Err(io::Error::new(ErrorKind::InvalidData, format!("line {line} is in another encoding: save the file as UTF-8")))
}

fn with_line_feeds(text: &str) -> String {
    text.replace("\r\n", "\n").replace('\r', "\n")
}

#[cfg(test)]
mod tests {
    use super::decode;

    #[test]
    fn another_encoding_is_refused_with_its_line() {
        for (bytes, line) in
            [(&b"a\r\nb\rcaf\xE9"[..], "line 3 "), (b"a\0b\0", "line 1 "), (b"\xFF\xFE\0\0a\0\0\0", "line 1 ")]
        {
            assert!(decode(bytes).unwrap_err().to_string().starts_with(line), "{bytes:?}");
        }
        assert_eq!(decode("\u{fffd}".as_bytes()).unwrap(), "\u{fffd}");
    }
}
