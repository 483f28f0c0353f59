//! Tests of data folders that are mixed from several histories or several nodes. Each file in them is sound.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use becalm_node::{Anchor, Continuity, Incarnation, Position};
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::tests::{options, scratch, snapshot};
use super::writers::Changes;
use super::{Disk, DiskEvent, Options, adopt_anchor};
use crate::mailbox::{Mailbox, Report};

/// A node's data folder and anchor.
pub struct Machine(TempDir, Options);

/// A node that is running, and writes everything in one incarnation.
pub struct Running {
    pub disk: Disk,
    reports: Receiver<Report>,
    last: Position,
    anchor: Option<Anchor>,
    continuity: Continuity,
}

struct Checkpoint(Position);

impl Machine {
    pub fn new(node: &str) -> Machine {
        let folder = scratch();
        let mut options = options(folder.path());
        options.identity.node = node.into();
        options.storage.prepare().unwrap();
        Machine(folder, options)
    }

    /// The same machine, with a program that has an `erase`.
    pub fn erasing(self) -> Machine {
        Machine(self.0, Options { erased_within: Some(std::time::Duration::from_secs(86_400)), ..self.1 })
    }

    pub fn path(&self, path: &str) -> PathBuf {
        self.0.path().join(path)
    }

    pub fn run<T>(&self, work: impl FnOnce(&mut Running) -> T) -> T {
        let poll = mio::Poll::new().unwrap();
        let (mailbox, reports) = Mailbox::new(poll.registry()).unwrap();
        let (disk, recovered) = Disk::start(&self.1, &mailbox).unwrap();
        let last = recovered.checkpoint + recovered.batches.count() as u64;
        let outcome =
            work(&mut Running { disk, reports, last, anchor: recovered.anchor, continuity: recovered.continuity });
        drop(recovered.store);
        // The last of the disk's threads to end gives up the lock.
        let lock = fs::File::open(self.path("data/lock")).unwrap();
        lock.lock().and_then(|()| lock.unlock()).unwrap();
        outcome
    }

    /// Whether a node would take the data for all that it had.
    pub fn is_trusted(&self) -> bool {
        self.run(|node| node.anchor.is_some_and(|anchor| anchor.position <= node.last))
    }

    pub fn logs(&self) -> Vec<PathBuf> {
        snapshot(&self.path("data/log")).into_keys().collect()
    }

    /// Starts the node, which must set every file of its log aside.
    fn assert_sets_aside(&self) {
        let logs = self.logs().len();
        assert!(!self.is_trusted(), "the data is trusted");
        assert_eq!(fs::read_dir(self.path("data/damaged/1/log")).expect("nothing was set aside").count(), logs);
    }
}

impl Running {
    pub fn commit(&mut self, batches: u64, size: usize) -> &mut Running {
        for _ in 0..batches {
            self.last += 1;
            self.disk.append(vec![(Anchor { incarnation: Incarnation(1), position: self.last }, vec![7; size])]);
            self.wait_for(DiskEvent::Synced(self.last));
        }
        self
    }

    pub fn checkpoint(&mut self) -> &mut Running {
        self.disk.checkpoint(Checkpoint(self.last));
        self.wait_for(DiskEvent::Checkpointed(self.last));
        self
    }

    /// Waits for the compaction that follows the start and, at most, one checkpoint. It deletes files, so a copy of the
    /// folder could fail before that.
    pub fn settle(&mut self) -> &mut Running {
        let metrics = &self.disk.shared.metrics;
        assert!(metrics.checkpoints.load(Relaxed) <= 1, "several checkpoints may share one round");
        while metrics.compaction_rounds.load(Relaxed) <= metrics.checkpoints.load(Relaxed) {
            std::thread::sleep(Duration::from_millis(1));
        }
        self
    }

    fn wait_for(&self, event: DiskEvent) {
        let report = Report::Disk(event);
        while self.reports.recv_timeout(Duration::from_secs(30)).unwrap() != report {}
    }
}

impl Changes for Checkpoint {
    fn position(&self) -> Position {
        self.0
    }

    fn bytes(&self) -> usize {
        0
    }

    fn entries(&self) -> Box<dyn Iterator<Item = (&[u8], &[u8])> + '_> {
        Box::new([(&b"key"[..], &b"value"[..])].into_iter())
    }
}

/// Copies as `cp -a` does, which leaves the files that only `to` has.
pub fn copy(from: &Path, to: &Path) {
    for (path, bytes) in snapshot(from) {
        let path = to.join(path.strip_prefix(from).unwrap());
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, bytes)).unwrap();
    }
}

fn replace(from: &Path, to: &Path) {
    fs::remove_dir_all(to).unwrap();
    copy(from, to);
}

#[test]
fn a_backup_of_an_earlier_disk_that_is_copied_over_a_folder_is_set_aside() {
    let (earlier, present) = (Machine::new("a"), Machine::new("a"));
    earlier.run(|node| _ = node.commit(5, 10).checkpoint());
    for batches in [3, 10] {
        present.run(|node| _ = node.commit(batches, 10));
    }
    copy(&earlier.path("data"), &present.path("data"));
    present.assert_sets_aside();
}

#[test]
fn a_peers_store_is_set_aside_even_if_it_is_ahead_of_the_log() {
    let (peer, own) = (Machine::new("b"), Machine::new("a"));
    peer.run(|node| _ = node.commit(20, 2000).checkpoint());
    own.run(|node| _ = node.commit(3, 10));
    replace(&peer.path("data/store"), &own.path("data/store"));
    own.assert_sets_aside();
}

/// A backup of a running node can hold writes that a power cut then undoes, and whose positions are used again.
#[test]
fn writes_that_were_undone_do_not_pass_for_those_that_took_their_positions() {
    let (machine, before, backup) = (Machine::new("a"), scratch(), scratch());
    machine.run(|node| {
        node.commit(3, 10);
        copy(machine.0.path(), before.path());
        node.commit(5, 10);
        copy(&machine.path("data"), backup.path());
    });
    replace(before.path(), machine.0.path());
    machine.run(|node| _ = node.commit(2, 20));

    copy(backup.path(), &machine.path("data"));
    assert_eq!(machine.run(|node| node.last), Position(5), "the later run's writes count");
    assert!(machine.is_trusted());
    replace(backup.path(), &machine.path("data"));
    assert!(!machine.is_trusted() && !machine.path("data/damaged").exists());
}

#[test]
fn harm_to_an_older_log_file_sets_the_later_ones_aside() {
    let harms: [fn(&Path); 2] = [|log| fs::remove_file(log).unwrap(), |log| fs::write(log, [0; 100]).unwrap()];
    for (harm, victim) in harms.into_iter().flat_map(|harm| [(harm, 0), (harm, 1)]) {
        let machine = Machine::new("a");
        machine.run(|node| _ = node.commit(1, 2000).checkpoint().commit(8, 2000));
        let later = Vec::from_iter(machine.logs()[victim + 1..].iter().map(|log| fs::read(log).unwrap()));
        harm(&machine.logs()[victim]);
        assert!(!machine.is_trusted(), "the data is trusted");
        let kept = snapshot(&machine.path("data/leftovers"));
        assert!(!later.is_empty() && later.iter().all(|log| kept.values().any(|it| it == log)));
    }
}

#[test]
fn a_log_that_lacks_only_what_the_checkpoint_covers_is_trusted() {
    for later in [0, 2] {
        let machine = Machine::new("a");
        machine.run(|node| _ = node.commit(3, 2000).checkpoint().commit(later, 10));
        fs::remove_file(&machine.logs()[0]).unwrap();
        for _ in 0..2 {
            assert!(machine.is_trusted());
            machine.run(|node| _ = node.commit(1, 10));
        }
    }
}

/// Checkpoints lag behind the log by any amount, so they fall anywhere in a segment, and segments are used again.
#[test]
fn sound_data_is_trusted_wherever_checkpoints_and_restarts_fall() {
    for seed in 0..20u64 {
        let mut draws = (0u64..).map(|count| xxh3_64_with_seed(&count.to_le_bytes(), seed));
        let mut below = |bound| draws.next().unwrap() % bound;
        let (machine, mut last, mut checkpoint) = (Machine::new("a"), Position(0), Position(0));
        for _run in 0..12 {
            machine.run(|node| {
                assert_eq!((node.last, node.anchor.map_or(Position(0), |it| it.position)), (last, last), "seed {seed}");
                for _step in 0..below(8) {
                    last = node.commit(below(4), [0, 10, 3000, 7000][below(4) as usize]).last;
                    if checkpoint < last && below(2) == 0 {
                        checkpoint += 1 + below(last.0 - checkpoint.0);
                        node.disk.checkpoint(Checkpoint(checkpoint));
                        node.wait_for(DiskEvent::Checkpointed(checkpoint));
                        node.disk.handle_event(DiskEvent::Checkpointed(checkpoint));
                    }
                }
            });
        }
        assert!(!machine.path("data/damaged").exists(), "seed {seed}");
    }
}

/// The label would let that data be deleted.
#[test]
fn data_that_no_anchor_speaks_for_does_not_inherit_the_label_of_data_that_was_moved_away() {
    let (machine, other) = (Machine::new("a"), Machine::new("b"));
    [&machine, &other].iter().for_each(|machine| machine.run(|node| _ = node.commit(3, 10).checkpoint()));
    fs::remove_file(machine.path("data/identity")).unwrap();
    machine.assert_sets_aside();
    assert!(machine.path("data/damaged/1/incarnation").exists());

    for part in ["log", "store"] {
        fs::remove_dir_all(machine.path("data/damaged/1").join(part)).unwrap();
        replace(&other.path("data").join(part), &machine.path("data").join(part));
    }
    machine.assert_sets_aside();
    assert!(!machine.path("data/damaged/1/incarnation").exists(), "it is labelled as another incarnation's");
}

#[test]
fn a_quiet_log_is_replaced_in_time_so_that_rot_in_it_costs_nothing() {
    let mut machine = Machine::new("a");
    machine.1.renew_log_every = Duration::ZERO;
    let rotten = machine.run(|node| {
        node.wait_for(DiskEvent::LogIsOld);
        // These go to the file that is being written, which no checkpoint frees by itself.
        node.commit(3, 10);
        let rotten = machine.logs();
        assert!(matches!(node.disk.handle_event(DiskEvent::LogIsOld), becalm_node::Input::Checkpoint));
        node.commit(1, 10).checkpoint().commit(1, 10);
        rotten
    });
    rotten.iter().filter(|path| path.exists()).for_each(|path| fs::write(path, [0xff; 100]).unwrap());
    assert!(machine.is_trusted());
}

#[test]
fn anchors_that_were_swapped_can_be_swapped_back() {
    let machines = ["a", "b"].map(Machine::new);
    machines.iter().for_each(|machine| machine.run(|node| _ = node.commit(3, 10)));
    for is_swapped in [true, false] {
        let [one, other] = machines.each_ref().map(|machine| fs::read(&machine.1.storage.anchor).unwrap());
        fs::write(&machines[0].1.storage.anchor, other).unwrap();
        fs::write(&machines[1].1.storage.anchor, one).unwrap();
        assert_eq!(machines.each_ref().map(Machine::is_trusted), [!is_swapped; 2]);
    }
}

/// Puts a copy of the anchor in its place, as the restoring of a backup does.
fn replace_anchor_by_a_copy(machine: &Machine) {
    fs::copy(&machine.1.storage.anchor, machine.path("copy")).unwrap();
    fs::rename(machine.path("copy"), &machine.1.storage.anchor).unwrap();
}

#[test]
fn a_copied_anchor_counts_as_blank_until_it_is_written_again_or_adopted() {
    let mut machine = Machine::new("a");
    machine.1.detects_copies = true;
    machine.run(|node| _ = node.commit(3, 10));
    assert!(machine.is_trusted());
    replace_anchor_by_a_copy(&machine);
    assert_eq!([(); 2].map(|()| machine.is_trusted()), [false; 2]);
    adopt_anchor(&machine.1.storage.anchor).unwrap();
    assert!(machine.is_trusted());

    replace_anchor_by_a_copy(&machine);
    assert!(!machine.is_trusted(), "adoption serves for one move");
    machine.run(|node| _ = node.commit(1, 10));
    assert!(machine.is_trusted());
}

#[test]
fn a_disk_is_proven_only_as_this_machine_left_it_and_is_not_trusted_once_it_is_reverted_in_place() {
    // Another test's node of the same name could pass for a copy of this one.
    let mut machine = Machine::new(&becalm_net::os::random().to_string());
    machine.1.detects_copies = true;
    machine.run(|node| _ = node.commit(3, 10));
    assert_eq!(machine.run(|node| node.continuity), Continuity::Proven);
    let (data, anchor) = (snapshot(&machine.path("data")), fs::read(&machine.1.storage.anchor).unwrap());

    // This leaves the memory anchor as it is, as a run on another machine would.
    machine.1.detects_copies = false;
    machine.run(|node| _ = node.commit(1, 10));
    machine.1.detects_copies = true;
    assert_eq!(machine.run(|node| node.commit(1, 10).continuity), Continuity::Unknown);

    machine.logs().into_iter().for_each(|path| fs::remove_file(path).unwrap());
    data.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    fs::write(&machine.1.storage.anchor, anchor).unwrap();
    assert_eq!([(); 2].map(|()| machine.is_trusted()), [false; 2]);
    adopt_anchor(&machine.1.storage.anchor).unwrap();
    assert_eq!(machine.run(|node| node.continuity), Continuity::Vouched);
    assert!(machine.is_trusted());
}

#[test]
fn a_snapshot_from_after_an_adoption_does_not_bring_that_word_back() {
    let mut machine = Machine::new(&becalm_net::os::random().to_string());
    machine.1.detects_copies = true;
    machine.run(|node| _ = node.commit(3, 10));
    replace_anchor_by_a_copy(&machine);
    adopt_anchor(&machine.1.storage.anchor).unwrap();
    let (data, anchor) = (snapshot(&machine.path("data")), fs::read(&machine.1.storage.anchor).unwrap());
    assert_eq!(machine.run(|node| node.commit(1, 10).continuity), Continuity::Vouched);
    let revert = || {
        machine.logs().into_iter().for_each(|path| fs::remove_file(path).unwrap());
        data.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        fs::write(&machine.1.storage.anchor, &anchor).unwrap();
    };
    revert();
    assert!(!machine.is_trusted(), "the machine's memory knows better");

    revert();
    let origin = super::origin::Origin::of(&machine.1.storage.anchor).unwrap();
    super::memory_anchor::delete(machine.1.identity.first_label().owner(), &origin);
    assert_eq!(machine.run(|node| node.continuity), Continuity::Unknown, "after a boot it needs its peers");
}

#[test]
fn a_word_for_a_running_node_does_not_outlast_its_next_write() {
    let mut machine = Machine::new(&becalm_net::os::random().to_string());
    machine.1.detects_copies = true;
    let anchor = machine.run(|node| {
        node.commit(3, 10);
        adopt_anchor(&machine.1.storage.anchor).unwrap();
        let anchor = fs::read(&machine.1.storage.anchor).unwrap();
        node.commit(1, 10);
        anchor
    });
    fs::write(&machine.1.storage.anchor, anchor).unwrap();
    assert_eq!(machine.run(|node| node.continuity), Continuity::Unknown);
}

#[test]
fn a_word_for_a_busy_node_does_not_outlast_a_write_that_follows_it() {
    let mut machine = Machine::new(&becalm_net::os::random().to_string());
    machine.1.detects_copies = true;
    let path = &machine.1.storage.anchor;
    let origin = super::origin::Origin::of(path).unwrap();
    machine.run(|node| {
        for _ in 0..10 {
            node.commit(1, 10);
            std::thread::scope(|scope| {
                let adoption = scope.spawn(|| adopt_anchor(path).unwrap());
                while super::memory_anchor::read_word(&origin).is_none() && !adoption.is_finished() {
                    std::thread::yield_now();
                }
                node.commit(1, 10);
            });
            assert_eq!(super::memory_anchor::read_word(&origin), None);
        }
    });
}

#[test]
fn an_original_is_no_longer_proven_once_its_copy_has_been_adopted_on_the_same_machine() {
    let [mut original, mut moved] = ["a", "a"].map(Machine::new);
    (original.1.detects_copies, moved.1.detects_copies) = (true, true);
    original.run(|node| _ = node.commit(37, 10));
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("-a").args([original.path("."), moved.path(".")]).status().unwrap().success());
    adopt_anchor(&moved.1.storage.anchor).unwrap();
    moved.run(|node| _ = node.commit(1, 10));
    assert_eq!(original.run(|node| node.continuity), Continuity::Unknown);
}

#[test]
fn a_folder_that_went_back_to_an_earlier_release_is_not_held_to_the_abandoned_upgrade() {
    let mut machine = Machine::new(&becalm_net::os::random().to_string());
    machine.1.detects_copies = true;
    machine.run(|node| _ = node.commit(3, 10));
    let (data, anchor) = (snapshot(&machine.path("data")), fs::read(&machine.1.storage.anchor).unwrap());
    machine.run(|node| _ = node.commit(3, 10));
    machine.logs().into_iter().for_each(|path| fs::remove_file(path).unwrap());
    data.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    fs::write(&machine.1.storage.anchor, anchor).unwrap();
    let label = fs::read_to_string(machine.path("data/identity")).unwrap();
    let label = label.lines().next().unwrap().replace(&format!(r#""format":{}"#, becalm_node::DISK), r#""format":21"#);
    fs::write(machine.path("data/identity"), super::identity::with_checksum(label.as_bytes())).unwrap();
    // The start that upgrades the folder is killed just after that.
    let origin = super::Origin::of(&machine.1.storage.anchor).unwrap();
    drop(super::Folder::open(&machine.1.storage.data, &machine.1.identity, Some(&origin)).unwrap());
    assert_eq!(machine.run(|node| node.continuity), Continuity::Unknown);
    assert!(machine.is_trusted());
}

#[test]
fn an_anchor_from_before_origins_is_believed_wherever_it_is_and_is_then_given_one() {
    let mut machine = Machine::new("a");
    machine.run(|node| _ = node.commit(3, 10));
    machine.1.detects_copies = true;
    for is_trusted in [true, false] {
        replace_anchor_by_a_copy(&machine);
        assert_eq!(machine.is_trusted(), is_trusted);
    }
}

/// Otherwise its owner would find the older of its two copies, and take that for its anchor.
#[test]
fn the_first_write_to_anothers_anchor_erases_all_of_it() {
    let [owner, other] = ["a", "b"].map(Machine::new);
    owner.run(|node| _ = node.commit(3, 10));
    fs::copy(&owner.1.storage.anchor, &other.1.storage.anchor).unwrap();
    other.run(|node| _ = node.commit(1, 10));
    fs::copy(&other.1.storage.anchor, &owner.1.storage.anchor).unwrap();
    assert_eq!(owner.run(|node| node.anchor), None);
}

#[test]
fn a_table_of_another_store_is_set_aside_at_the_start() {
    let [other, own] = ["a", "a"].map(Machine::new);
    [&other, &own].iter().for_each(|machine| machine.run(|node| _ = node.commit(3, 10).checkpoint()));
    let [from, to] = [&other, &own].map(|machine| snapshot(&machine.path("data/store/tables")).pop_first().unwrap().0);
    fs::copy(from, to).unwrap();
    own.assert_sets_aside();
}
