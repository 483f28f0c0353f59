//! The lines of an input of any length, which may end in LF, CR LF or CR.

use std::collections::VecDeque;
use std::io::{self, BufRead, BufReader, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use encoding_rs::Encoding;
use encoding_rs_io::DecodeReaderBytesBuilder;

/// One line of an export has all of a key's value.
const LONGEST_LINE: usize = 32 << 20;

pub struct Line {
    /// From 1.
    pub number: u64,
    /// Bytes that are not UTF-8 are kept, so that they spoil only their own cell.
    pub bytes: Vec<u8>,
    /// Whether the line is too long, and `bytes` are only its start.
    pub is_cut: bool,
}

pub struct Lines {
    input: BufReader<Box<dyn Read + Send>>,
    bytes_read: Arc<AtomicU64>,
    /// The lines that have been looked at, and not yet taken.
    ahead: VecDeque<Line>,
    last_number: u64,
    is_after_cr: bool,
}

struct Counted(Box<dyn Read + Send>, Arc<AtomicU64>);

impl Read for Counted {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|&length| _ = self.1.fetch_add(length as u64, Ordering::Relaxed))
    }
}

impl Lines {
    pub fn new(input: Box<dyn Read + Send>, encoding: Option<&'static Encoding>) -> Lines {
        let (bytes_read, mut decoder) = (Arc::<AtomicU64>::default(), DecodeReaderBytesBuilder::new());
        decoder.encoding(encoding.filter(|&it| it != encoding_rs::UTF_8));
        decoder.bom_override(true).utf8_passthru(true).strip_bom(true);
        let input =
            BufReader::with_capacity(64 << 10, Box::new(decoder.build(Counted(input, bytes_read.clone()))) as _);
        Lines { input, bytes_read, ahead: VecDeque::new(), last_number: 0, is_after_cr: false }
    }

    pub fn bytes_read(&self) -> Arc<AtomicU64> {
        self.bytes_read.clone()
    }

    /// The line that comes this many after the next.
    pub fn peek(&mut self, index: usize) -> io::Result<Option<&Line>> {
        while self.ahead.len() <= index
            && let Some(line) = self.read()?
        {
            self.ahead.push_back(line);
        }
        Ok(self.ahead.get(index))
    }

    pub fn take(&mut self) -> io::Result<Option<Line>> {
        self.ahead.pop_front().map_or_else(|| self.read(), |line| Ok(Some(line)))
    }

    /// Passes over the lines that have nothing but these `fillers` and spaces, and gives the next without taking it.
    pub fn skip_blanks(&mut self, fillers: &[u8]) -> io::Result<Option<&Line>> {
        let is_blank = |line: &Line| line.bytes.iter().all(|it| it.is_ascii_whitespace() || fillers.contains(it));
        while self.peek(0)?.is_some_and(is_blank) {
            self.take()?;
        }
        self.peek(0)
    }

    fn read(&mut self) -> io::Result<Option<Line>> {
        if std::mem::take(&mut self.is_after_cr) && self.input.fill_buf()?.first() == Some(&b'\n') {
            self.input.consume(1);
        }
        let mut line = Line { number: self.last_number + 1, bytes: Vec::new(), is_cut: false };
        loop {
            let buffer = self.input.fill_buf()?;
            if buffer.is_empty() && line.bytes.is_empty() {
                return Ok(None);
            }
            let end = buffer.iter().position(|byte| matches!(byte, b'\n' | b'\r'));
            let (length, is_over) = (end.unwrap_or(buffer.len()), end.is_some() || buffer.is_empty());
            line.is_cut |= line.bytes.len() + length > LONGEST_LINE;
            line.bytes.extend_from_slice(&buffer[..if line.is_cut { 0 } else { length }]);
            self.is_after_cr = buffer.get(length) == Some(&b'\r');
            self.input.consume(length + usize::from(end.is_some()));
            if is_over {
                break;
            }
        }
        // Files that are joined keep their byte order marks, and DOS ends one with Ctrl-Z.
        if line.bytes.starts_with("\u{feff}".as_bytes()) {
            line.bytes.drain(..3);
        } else if line.bytes == b"\x1a" {
            line.bytes.clear();
        }
        self.last_number = line.number;
        Ok(Some(line))
    }
}
