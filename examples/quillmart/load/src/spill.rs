//! A history on disk, split by cart into files that are small enough to check in memory, one at a time.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};

use crate::history::Event;
use crate::ids::hash;
use crate::shop::Cart;

const EVENTS_PER_PART: u64 = 400_000;
const CHUNK_BYTES: usize = 32 << 10;

#[derive(Clone)]
pub struct Parts {
    folder: PathBuf,
    pub count: usize,
}

impl Parts {
    pub fn open(folder: &Path) -> Result<Parts> {
        let count = fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))?.count();
        Ok(Parts { folder: folder.into(), count })
    }

    pub fn of(&self, cart: Cart) -> usize {
        (hash(0, cart.0) % self.count as u64) as usize
    }

    /// The events of one part, by cart and then by the time they were sent.
    pub fn read(&self, part: usize) -> Result<Vec<Event>> {
        let bytes = fs::read(self.path(part))?;
        let (mut rest, mut events) = (bytes.as_slice(), Vec::<Event>::new());
        while !rest.is_empty() {
            let (event, tail) = postcard::take_from_bytes(rest).context("the history is damaged")?;
            events.push(event);
            rest = tail;
        }
        events.sort_by_cached_key(|event| (event.cart, event.sent));
        Ok(events)
    }

    fn path(&self, part: usize) -> PathBuf {
        self.folder.join(format!("{part}.events"))
    }
}

/// Writes on a thread of its own: a slow disk must not delay the traffic.
pub struct Spill {
    parts: Parts,
    chunks: Sender<(usize, Vec<u8>)>,
    writer: JoinHandle<io::Result<()>>,
}

impl Spill {
    pub fn create(folder: &Path, expected_events: u64) -> Result<Spill> {
        let parts =
            Parts { folder: folder.into(), count: (expected_events / EVENTS_PER_PART).clamp(16, 1024) as usize };
        let mut files = (0..parts.count).map(|part| File::create(parts.path(part))).collect::<io::Result<Vec<_>>>()?;
        let (chunks, inbox) = mpsc::channel::<(usize, Vec<u8>)>();
        let writer = thread::spawn(move || inbox.iter().try_for_each(|(part, chunk)| files[part].write_all(&chunk)));
        Ok(Spill { parts, chunks, writer })
    }

    pub fn recorder(&self) -> Recorder {
        let buffers = (0..self.parts.count).map(|_| chunk()).collect();
        Recorder { parts: self.parts.clone(), buffers, chunks: self.chunks.clone() }
    }

    /// Waits until every recorder has been dropped and all is written.
    pub fn finish(self) -> Result<Parts> {
        drop(self.chunks);
        self.writer.join().expect("the writer does not panic").context("could not write the history")?;
        Ok(self.parts)
    }
}

pub struct Recorder {
    parts: Parts,
    buffers: Vec<Vec<u8>>,
    chunks: Sender<(usize, Vec<u8>)>,
}

impl Recorder {
    pub fn record(&mut self, event: &Event) {
        let part = self.parts.of(event.cart);
        postcard::to_io(event, &mut self.buffers[part]).expect("a vector takes any bytes");
        if self.buffers[part].len() >= CHUNK_BYTES {
            self.flush(part);
        }
    }

    fn flush(&mut self, part: usize) {
        // If the writer has stopped, `finish` says why.
        let _ = self.chunks.send((part, std::mem::replace(&mut self.buffers[part], chunk())));
    }
}

/// Allocates a chunk, with spare capacity for the event that fills it.
fn chunk() -> Vec<u8> {
    Vec::with_capacity(CHUNK_BYTES + CHUNK_BYTES / 4)
}

impl Drop for Recorder {
    fn drop(&mut self) {
        (0..self.buffers.len()).for_each(|part| self.flush(part));
    }
}
