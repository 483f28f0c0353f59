//! Pipelined connections to each shard's primary. No reply is released before all that it saw is on 2 of 3 disks.

use bytes::{Buf, Bytes, BytesMut};
use std::io::{Error, Result as IoResult};
use std::{sync::Mutex, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{oneshot, Notify};
use tokio::time::{sleep, sleep_until, timeout, Instant};

use crate::Problem;

/// A request waits for two batches at most, the one ahead and its own, and must be answered within 2 s.
const BATCH_LIMIT: Duration = Duration::from_millis(900);
const HEARTBEAT: Duration = Duration::from_millis(200);

/// One of these ends every batch: the first while the primary fsyncs every write, the second while it leaves that to
/// the replicas. WAITAOF covers only what precedes this connection's last write, hence the INCR. A replica reports its
/// fsynced offset when asked or once a second, and the first asking reaches it before it has fsynced. So WAIT asks once
/// and WAITAOF again; alone, WAITAOF would take up to a second.
const PRIMARY_AND_REPLICA: &[u8] = b"INCR batches\r\nWAIT 1 100\r\nWAITAOF 1 1 100\r\nCONFIG GET appendfsync\r\n";
const BOTH_REPLICAS: &[u8] = b"INCR batches\r\nWAIT 2 100\r\nWAITAOF 0 2 100\r\nCONFIG GET appendfsync\r\n";
const BARRIER_VALUES: usize = 6;

type Waiter = oneshot::Sender<Bytes>;

/// Redis prefetches this many keys of a command. Larger commands wait for memory, key by key.
const CHUNK: usize = 16;

/// What queues up during one round trip: FCALLs of adds and removals, other commands, then MGETs.
#[derive(Default)]
struct Batch {
    writes: Vec<u8>,
    write_keys: Vec<u8>,
    write_entries: Vec<u8>,
    writers: Vec<Waiter>,
    commands: Vec<u8>,
    callers: Vec<Waiter>,
    reads: Vec<u8>,
    read_keys: Vec<u8>,
    readers: Vec<Waiter>,
}

impl Batch {
    fn is_empty(&self) -> bool {
        self.writers.is_empty() && self.callers.is_empty() && self.readers.is_empty()
    }

    fn end_write_chunk(&mut self) {
        if !self.write_keys.is_empty() {
            let count = (self.writers.len() - 1) % CHUNK + 1;
            function(&mut self.writes, "write_carts", count, count);
            self.writes.append(&mut self.write_keys);
            self.writes.append(&mut self.write_entries);
        }
    }

    fn end_read_chunk(&mut self) {
        if !self.read_keys.is_empty() {
            header(&mut self.reads, b'*', (self.readers.len() - 1) % CHUNK + 2);
            bulk(&mut self.reads, &["MGET"]);
            self.reads.append(&mut self.read_keys);
        }
    }

    /// Moves the commands to `out`, and returns how many values they will be answered with.
    fn encode(&mut self, out: &mut Vec<u8>) -> usize {
        self.end_write_chunk();
        self.end_read_chunk();
        [&mut self.writes, &mut self.commands, &mut self.reads].into_iter().for_each(|part| out.append(part));
        self.writers.len().div_ceil(CHUNK) + self.callers.len() + self.readers.len()
    }

    fn answer(&mut self, mut values: impl Iterator<Item = Bytes>) {
        let mut verdicts = Bytes::new();
        for writer in self.writers.drain(..) {
            if verdicts.is_empty() {
                verdicts = values.next().unwrap();
            }
            let _ = writer.send(verdicts.split_to(1));
        }
        for (waiter, value) in self.callers.drain(..).chain(self.readers.drain(..)).zip(values) {
            let _ = waiter.send(value);
        }
    }
}

#[derive(Default)]
pub struct Shard {
    /// `None` while batches are not reaching a majority.
    queue: Mutex<Option<Batch>>,
    queued: Notify,
    /// When a batch was last taken. Connections line up for this lock, to take the next.
    taken: tokio::sync::Mutex<Option<Instant>>,
}

impl Shard {
    pub fn check(&self) -> Result<(), Problem> {
        self.queue.lock().unwrap().as_ref().map(drop).ok_or(Problem::NO_MAJORITY)
    }

    /// The value of a key, which is empty if there is none.
    pub async fn read(&self, prefix: &str, name: &str) -> Result<Bytes, Problem> {
        self.enqueue(|batch| {
            if batch.readers.len() % CHUNK == 0 {
                batch.end_read_chunk();
            }
            bulk(&mut batch.read_keys, &[prefix, name]);
            &mut batch.readers
        })
        .await
    }

    /// The verdict of `write_carts` on the entry made of these parts.
    pub async fn write_cart(&self, cart: &str, entry: &[&str]) -> Result<u8, Problem> {
        let verdict = self.enqueue(|batch| {
            if batch.writers.len() % CHUNK == 0 {
                batch.end_write_chunk();
            }
            bulk(&mut batch.write_keys, &["c:", cart]);
            bulk(&mut batch.write_entries, entry);
            &mut batch.writers
        });
        Ok(verdict.await?[0])
    }

    /// Calls a function of rules.lua. Each key is a prefix and a name.
    pub async fn call(&self, name: &str, keys: &[[&str; 2]], args: &[&str]) -> Result<Bytes, Problem> {
        self.enqueue(|batch| {
            function(&mut batch.commands, name, keys.len(), args.len());
            keys.iter().for_each(|key| bulk(&mut batch.commands, key));
            args.iter().for_each(|arg| bulk(&mut batch.commands, &[arg]));
            &mut batch.callers
        })
        .await
    }

    /// Runs a command that answers with one value.
    pub async fn command(&self, words: &[&str]) -> Result<Bytes, Problem> {
        self.enqueue(|batch| {
            header(&mut batch.commands, b'*', words.len());
            words.iter().for_each(|word| bulk(&mut batch.commands, &[word]));
            &mut batch.callers
        })
        .await
    }

    async fn enqueue(&self, add: impl FnOnce(&mut Batch) -> &mut Vec<Waiter>) -> Result<Bytes, Problem> {
        let (waiter, reply) = oneshot::channel();
        {
            let mut queue = self.queue.lock().unwrap();
            let batch = queue.as_mut().ok_or(Problem::NO_MAJORITY)?;
            if batch.is_empty() {
                self.queued.notify_one();
            }
            add(batch).push(waiter);
        }
        reply.await.map_err(|_| Problem::Unknown)
    }

    /// Sends batches on one connection for ever. All connections together send one in each `pace` at most.
    pub async fn run(&self, address: String, pace: Duration) {
        loop {
            let Err(error) = self.pipeline(&address, pace).await;
            if self.queue.lock().unwrap().take().is_some() {
                eprintln!("redis at {address}: {error}");
            }
            sleep(Duration::from_millis(50)).await;
        }
    }

    async fn pipeline(&self, address: &str, pace: Duration) -> IoResult<std::convert::Infallible> {
        let stream = timeout(BATCH_LIMIT, TcpStream::connect(address)).await??;
        stream.set_nodelay(true)?;
        let mut link = Link { stream, barrier: BOTH_REPLICAS, out: vec![], input: BytesMut::new(), values: vec![] };
        let mut batch = Batch::default();
        loop {
            let expected = batch.encode(&mut link.out);
            timeout(BATCH_LIMIT, link.commit(expected)).await??;
            batch.answer(link.values.drain(..));

            self.queue.lock().unwrap().get_or_insert_default();

            let mut taken = self.taken.lock().await;
            if self.queue.lock().unwrap().as_ref().is_some_and(Batch::is_empty) {
                let _ = timeout(HEARTBEAT, self.queued.notified()).await;
            }
            if let Some(last) = taken.filter(|last| last.elapsed() < pace) {
                sleep_until(last + pace).await;
            }
            *taken = Some(Instant::now());
            if let Some(queued) = self.queue.lock().unwrap().as_mut() {
                std::mem::swap(&mut batch, queued);
            }
        }
    }
}

struct Link {
    stream: TcpStream,
    barrier: &'static [u8],
    out: Vec<u8>,
    input: BytesMut,
    values: Vec<Bytes>,
}

impl Link {
    /// Sends `out` and reads its values, then repeats the barrier until WAITAOF counts two disks.
    async fn commit(&mut self, expected: usize) -> IoResult<()> {
        loop {
            self.out.extend_from_slice(self.barrier);
            self.stream.write_all(&self.out).await?;
            self.out.clear();
            while self.values.len() < expected + BARRIER_VALUES {
                if let Some(value) = next_value(&mut self.input)? {
                    self.values.push(value);
                    continue;
                }
                self.input.reserve(32 << 10);
                if self.stream.read_buf(&mut self.input).await? == 0 {
                    return Err(Error::other("the connection was closed"));
                }
            }
            let [_, _, primary, replicas, _, policy] = &self.values[expected..] else { unreachable!() };
            let disks = (primary[0] - b'0') + (replicas[0] - b'0');
            self.barrier = if policy == "always" { PRIMARY_AND_REPLICA } else { BOTH_REPLICAS };
            self.values.truncate(expected);
            if disks >= 2 {
                return Ok(());
            }
        }
    }
}

pub struct Shards(pub Vec<Shard>);

impl Shards {
    /// All stock is on one shard, so that one script takes all of an order's units or none.
    pub fn stock(&self) -> &Shard {
        &self.0[0]
    }

    /// FNV-1a, which every gateway of every build computes alike. The stock's shard gets half as many carts.
    pub fn of(&self, cart: &str) -> &Shard {
        let hash = cart.bytes().fold(0x811c_9dc5_u32, |hash, byte| (hash ^ byte as u32).wrapping_mul(0x0100_0193));
        &self.0[((hash >> 8) as usize % (2 * self.0.len() - 1)).div_ceil(2)]
    }
}

fn header(out: &mut Vec<u8>, kind: u8, number: usize) {
    out.push(kind);
    out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
    out.extend_from_slice(b"\r\n");
}

fn bulk(out: &mut Vec<u8>, parts: &[&str]) {
    header(out, b'$', parts.iter().map(|part| part.len()).sum());
    parts.iter().for_each(|part| out.extend_from_slice(part.as_bytes()));
    out.extend_from_slice(b"\r\n");
}

fn function(out: &mut Vec<u8>, name: &str, keys: usize, args: usize) {
    header(out, b'*', 3 + keys + args);
    for word in ["FCALL", name, itoa::Buffer::new().format(keys)] {
        bulk(out, &[word]);
    }
}

/// Takes the next RESP2 value if all of it has arrived. Arrays are flattened, and nil is empty.
fn next_value(input: &mut BytesMut) -> IoResult<Option<Bytes>> {
    while let Some(end) = memchr::memchr(b'\n', input) {
        let line = &input[1..end - 1];
        let (value, next) = match input[0] {
            b'*' => {
                input.advance(end + 1);
                continue;
            }
            b'+' | b':' => (1..end - 1, end + 1),
            b'$' if line == b"-1" => (0..0, end + 1),
            b'$' => {
                let stop = end + 1 + line.iter().fold(0, |length, digit| length * 10 + (digit - b'0') as usize);
                (end + 1..stop, stop + 2)
            }
            _ => return Err(Error::other(String::from_utf8_lossy(line))),
        };
        return Ok((next <= input.len()).then(|| input.split_to(next).freeze().slice(value)));
    }
    Ok(None)
}
