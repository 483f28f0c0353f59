//! Prints what each step with an image costs, for a store of a given size. `journal/images.md` has the results.
//!
//! ```sh
//! STORE_MIB=1024 TMPDIR=/dev/shm cargo test -p becalm-server --lib image::measure -- --ignored --nocapture
//! ```

use std::fs;
use std::time::{Duration, Instant};

use becalm_node::{Anchor, Incarnation, Position};
use xxhash_rust::xxh3::xxh3_64;

use super::super::{Disk, DiskEvent, Options, SEGMENT_BYTES};
use super::fixture::{ALL, Checkpoint, Data, META, await_end, identity, options_of, send, share};
use super::{Heir, Receiver};
use crate::mailbox::{Mailbox, Report};
use becalm_net::os;

const MEMORY: usize = 256 << 20;
const VALUE_BYTES: usize = 500;
const KEYS_IN_A_MIB: u64 = 2000;
const BATCH_BYTES: usize = 64 << 10;

struct Node {
    disk: Disk,
    reports: std::sync::mpsc::Receiver<Report>,
    last: Position,
    keys: u64,
}

impl Node {
    fn log(&mut self, batches: usize) -> Position {
        for _ in 0..batches {
            self.last += 1;
            self.disk.append(vec![(Anchor { incarnation: Incarnation(1), position: self.last }, vec![7; BATCH_BYTES])]);
            self.wait_for(&DiskEvent::Synced(self.last));
        }
        self.last
    }

    /// Writes a checkpoint of new keys, and compacts the store.
    fn grow(&mut self, mib: u64) {
        let entry = |number: u64| {
            let hash = xxh3_64(&number.to_le_bytes()).to_be_bytes();
            ([&[1][..], &hash, &number.to_be_bytes()].concat(), vec![hash[0]; VALUE_BYTES])
        };
        let mut entries: Data = (self.keys..self.keys + mib * KEYS_IN_A_MIB).map(entry).collect();
        entries.insert(META.into(), vec![1]);
        self.keys += mib * KEYS_IN_A_MIB;
        let position = self.log(1);
        self.disk.checkpoint(Checkpoint(position, entries));
        self.wait_for(&DiskEvent::Checkpointed(position));
        let metrics = &self.disk.shared.metrics;
        let count = |it: &std::sync::atomic::AtomicU64| it.load(std::sync::atomic::Ordering::Relaxed);
        while count(&metrics.compaction_rounds) <= count(&metrics.checkpoints) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    fn wait_for(&self, wanted: &DiskEvent) {
        let Ok(Report::Disk(event)) = self.reports.recv() else { panic!("the disk has gone") };
        assert_eq!(event, *wanted);
        self.disk.handle_event(event);
    }
}

/// Prints the time and the CPU time of a step, and how far the process's memory rose during it.
fn step<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let kib = |field: &str| {
        let status = fs::read_to_string("/proc/self/status").unwrap();
        status
            .lines()
            .find_map(|line| line.strip_prefix(field)?.trim().strip_suffix(" kB")?.parse::<u64>().ok())
            .unwrap()
    };
    // This resets the peak.
    fs::write("/proc/self/clear_refs", "5").unwrap();
    let (began, cpu, memory) = (Instant::now(), os::usage().0, kib("VmRSS:"));
    let outcome = work();
    let (ms, cpu) = (began.elapsed().as_secs_f64() * 1e3, (os::usage().0 - cpu) as f64 / 1e3);
    println!(
        "{name:32} {ms:9.1} ms {cpu:9.1} ms of CPU {:6.1} MiB",
        kib("VmHWM:").saturating_sub(memory) as f64 / 1024.0
    );
    outcome
}

#[test]
#[ignore = "it is a measurement, and needs three times STORE_MIB of space"]
fn each_step_with_an_image_is_timed() {
    // These make freed memory show. They are for the whole process, so not for a run among the other tests.
    if std::env::var_os("STORE_MIB").is_some() {
        os::use_huge_pages(false);
        os::give_memory_back(true);
    }
    let (mib, root) = (std::env::var("STORE_MIB").map_or(64, |it| it.parse().unwrap()), tempfile::tempdir().unwrap());
    let options = |name: &str, id| Options {
        memory: MEMORY,
        segment_bytes: SEGMENT_BYTES,
        look_every: Duration::from_millis(250),
        ..options_of(&root.path().join(name), id)
    };
    let (source, copy, heirs) = (options("source", 1), options("copy", 1), options("heir", 2));
    source.storage.prepare().unwrap();
    let (mailbox, reports) = Mailbox::new(mio::Poll::new().unwrap().registry()).unwrap();
    let mut node = Node { disk: Disk::start(&source, &mailbox).unwrap().0, reports, last: Position(0), keys: 0 };
    (0..mib / 16).for_each(|_| node.grow(16));

    let last = node.log(512);
    let first = step("pin, with 32 MiB of log", || node.disk.pin(last).wait().unwrap());
    println!("{} files, {} bytes of manifest", first.manifest.files().count(), first.manifest.encode().len());
    let mut receiver = Receiver::open(&copy.storage.data).unwrap();
    println!("{:?}", step("send it all", || send(&first, &mut receiver).unwrap()));
    step("verify it", || receiver.image().unwrap().verify().unwrap());
    let begin = || Heir::begin(&heirs.storage.data, &identity(2), share(0..ALL.end / 2), MEMORY, &[&first]);
    let heir = step("begin an heir of half", begin).unwrap();

    node.grow(4);
    let last = node.log(1);
    let second = step("pin after 4 MiB more", || node.disk.pin(last).wait().unwrap());
    println!("{:?}", step("send that", || send(&second, &mut receiver).unwrap()));
    let heir = step("advance the heir", || heir.advance(&[&second]).unwrap());

    let last = node.log(16);
    let tail = step("extend by 1 MiB of log", || node.disk.extend(&second, last).wait().unwrap());
    println!("{:?}", step("send the tail", || send(&tail, &mut receiver).unwrap()));
    step("install", || receiver.install(&copy.storage.anchor).unwrap());
    let finish = || heir.advance(&[&tail])?.finish(&[vec![0; 1 << 20]], &heirs.storage.anchor, None);
    step("finish the heir with the tail", finish).unwrap();

    let mut keys = Vec::new();
    for (name, options, batches) in [("start the copy", &copy, 17), ("start the heir", &heirs, 1)] {
        let (disk, recovered) = step(name, || Disk::start(options, &mailbox).unwrap());
        let mut count = 0;
        recovered.store.scan(&[1], &[2], &mut |key, value| {
            count += 1;
            value == [key[1]; VALUE_BYTES]
        });
        keys.push(count);
        assert_eq!(recovered.batches.count(), batches);
        drop((disk, recovered.store));
        await_end(options);
    }
    let in_first_half = (0..node.keys).filter(|number| xxh3_64(&number.to_le_bytes()) < 1 << 63).count();
    assert_eq!(keys, [node.keys, in_first_half as u64]);
}
