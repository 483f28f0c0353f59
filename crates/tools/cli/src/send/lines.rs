//! The lines of an input of any length, which may end in LF, CR LF or CR.

use std::collections::VecDeque;
use std::io::{self, BufRead, BufReader, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use encoding_rs::{Encoding, UTF_8};
use encoding_rs_io::DecodeReaderBytesBuilder;

/// One line of an export has all of a key's value.
const LONGEST_LINE: usize = 32 << 20;
/// No more than this is read to see what kind of file it is.
const LONGEST_START: u64 = 64 << 10;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct Line {
    /// From 1.
    pub number: u64,
    /// Bytes that are not UTF-8 are kept, so that they spoil only their own cell.
    pub bytes: Vec<u8>,
    /// Whether the line is too long, and `bytes` are only its start.
    pub is_cut: bool,
    /// The end of the line before, and any mark that has been taken from this one's start. A quoted cell keeps both.
    pub before: [&'static [u8]; 2],
}

pub struct Lines {
    input: BufReader<Box<dyn Read + Send>>,
    bytes_read: Arc<AtomicU64>,
    /// The lines that have been looked at, and not yet taken.
    ahead: VecDeque<Line>,
    last_number: u64,
    /// The byte that ended the latest line.
    last_end: Option<u8>,
    /// Whether the input is not UTF-8, so that U+FFFD stands for any bytes that its encoding lacks.
    pub is_decoded: bool,
    /// Whether the input is a file of rejects, to which the options that describe the first file do not apply.
    pub are_rejects: bool,
}

struct Counted(Box<dyn Read + Send>, Arc<AtomicU64>);

impl Read for Counted {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|&length| _ = self.1.fetch_add(length as u64, Ordering::Relaxed))
    }
}

impl Lines {
    pub fn new(input: Box<dyn Read + Send>, encoding: Option<&'static Encoding>) -> io::Result<Lines> {
        let (bytes_read, mut start) = (Arc::<AtomicU64>::default(), Vec::new());
        let mut input = BufReader::new(Counted(input, bytes_read.clone()));
        let mut limited = input.by_ref().take(LONGEST_START);
        while start.trim_ascii().is_empty() && limited.read_until(b'\n', &mut start)? > 0 {}
        let marked = Encoding::for_bom(&start);
        let first = marked.map_or(UTF_8, |it| it.0).decode_with_bom_removal(&start).0;
        let are_rejects = first.trim_start().starts_with('{')
            && first.contains(r#""_line""#)
            && serde_json::from_str::<serde_json::Value>(&first).map_or(true, |it| it.get("_line").is_some());
        let encoding = marked.map(|it| it.0).or(encoding.filter(|_| !are_rejects)).filter(|&it| it != UTF_8);
        let mut decoder = DecodeReaderBytesBuilder::new();
        decoder.encoding(encoding).bom_override(true).utf8_passthru(true).strip_bom(true);
        let input = Box::new(decoder.build(io::Cursor::new(start).chain(input)));
        let (input, is_decoded) = (BufReader::with_capacity(64 << 10, input as _), encoding.is_some());
        Ok(Lines { input, bytes_read, ahead: VecDeque::new(), last_number: 0, last_end: None, is_decoded, are_rejects })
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
        let end: &[u8] = match self.last_end.take() {
            Some(b'\r') if self.input.fill_buf()?.first() == Some(&b'\n') => {
                self.input.consume(1);
                b"\r\n"
            }
            Some(b'\r') => b"\r",
            _ => b"\n",
        };
        let mut line = Line { number: self.last_number + 1, bytes: Vec::new(), is_cut: false, before: [end, b""] };
        loop {
            let buffer = self.input.fill_buf()?;
            if buffer.is_empty() && line.bytes.is_empty() {
                return Ok(None);
            }
            let end = buffer.iter().position(|byte| matches!(byte, b'\n' | b'\r'));
            let (length, is_over) = (end.unwrap_or(buffer.len()), end.is_some() || buffer.is_empty());
            line.is_cut |= line.bytes.len() + length > LONGEST_LINE;
            line.bytes.extend_from_slice(&buffer[..if line.is_cut { 0 } else { length }]);
            self.last_end = buffer.get(length).copied();
            self.input.consume(length + usize::from(end.is_some()));
            if is_over {
                break;
            }
        }
        // Files that are joined keep their byte order marks, and DOS ends one with Ctrl-Z.
        if line.bytes.starts_with(BYTE_ORDER_MARK) {
            line.before[1] = BYTE_ORDER_MARK;
        } else if line.bytes == b"\x1a" {
            line.before[1] = b"\x1a";
        }
        line.bytes.drain(..line.before[1].len());
        self.last_number = line.number;
        Ok(Some(line))
    }
}
