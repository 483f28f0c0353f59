//! Warms a new heir's cache with the lattices that its sources changed last, which requests are the likeliest to need.
//!
//! Those are in its newest tables. To scan them costs less than to read each key when it is asked for, and is done on other
//! threads than the node's. See `journal/unnoticed-splits.md`.

use std::io;
use std::ops::Range;
use std::sync::mpsc;

use becalm_net::os;
use becalm_node::{Partition, Position};

use crate::image::{LATTICES, keys_of};
use crate::mailbox::{Report, Unhandled};
use crate::{Disk, DiskState};

const THREADS: usize = 4;
/// Each thread has at most one report of so many in the mailbox, which bounds the work that they add to an iteration of the node.
const ENTRIES_AT_ONCE: usize = 1024;

impl Disk {
    /// Reports the lattices of the newest checkpoints, whose tables have up to this many bytes.
    pub fn preload(&self, bytes: u64) -> io::Result<()> {
        let DiskState { tree, options, .. } = &*self.shared;
        let (checkpoint, since) = (tree.position(), tree.start_of_newest(bytes));
        let Range { start, end } = options.share.partitions;
        let bound = |nth: usize| start + (usize::from(end - start) * nth / THREADS) as Partition;
        (0..THREADS).try_for_each(|nth| {
            let (shared, partitions) = (self.shared.clone(), bound(nth)..bound(nth + 1));
            os::spawn("preload", move || shared.preload(checkpoint, since, partitions))
        })
    }
}

impl DiskState {
    fn preload(&self, checkpoint: Position, since: Position, partitions: Range<Partition>) {
        let (keys, mut entries) = (keys_of(LATTICES, partitions), Vec::new());
        let mut last = mpsc::channel().1;
        let mut post = |entries| {
            let (sender, receiver) = mpsc::channel();
            _ = std::mem::replace(&mut last, receiver).recv();
            self.mailbox.post(Report::Preloaded(checkpoint, entries, Unhandled { _sender: sender }));
        };
        // The node meets any error again, if it needs the key.
        _ = self.tree.scan_since(since, &keys.start, &keys.end, &mut |key, stored| {
            // An empty value may stand for an older one.
            entries.extend((!stored.is_empty()).then(|| (key.into(), stored.into())));
            if entries.len() == ENTRIES_AT_ONCE {
                post(std::mem::take(&mut entries));
            }
            true
        });
        post(entries);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Options;
    use crate::image::Share;
    use crate::mailbox::Mailbox;
    use crate::tests::{options, scratch};

    fn started(folder: &std::path::Path, poll: &mio::Poll) -> (Disk, mpsc::Receiver<Report>) {
        let share = Share { partitions: 0..becalm_node::PARTITIONS as Partition, replica_index: 0 };
        let options = Options { share, ..options(folder) };
        options.storage.prepare().unwrap();
        let (mailbox, reports) = Mailbox::new(poll.registry()).unwrap();
        (Disk::start(&options, &mailbox).unwrap().0, reports)
    }

    #[test]
    fn a_preload_waits_for_the_node_to_handle_each_report() {
        let (folder, poll) = (scratch(), mio::Poll::new().unwrap());
        let (disk, reports) = started(folder.path(), &poll);
        let keys = (0..5 * ENTRIES_AT_ONCE as u32).map(|nth| [&[LATTICES, 0][..], &nth.to_be_bytes()].concat());
        disk.shared.tree.put(Position(1), keys.map(|key| (key, vec![1])), u64::MAX).unwrap();
        disk.preload(1 << 20).unwrap();
        let is_full = |report: &Report| matches!(report, Report::Preloaded(_, entries, _) if !entries.is_empty());
        for _ in 0..5 {
            let _unhandled = reports.iter().find(is_full).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(50));
            assert!(!reports.try_iter().any(|report| is_full(&report)));
        }
    }

    #[test]
    fn the_lattices_of_the_newest_checkpoints_are_reported_with_their_last_values() {
        let (folder, poll) = (scratch(), mio::Poll::new().unwrap());
        let (disk, reports) = started(folder.path(), &poll);
        let key = |space, hash| vec![space, hash, 0, 0, 0];
        let checkpoints = [
            vec![(key(LATTICES, 0), vec![1; 1 << 20]), (key(LATTICES, 255), vec![1])],
            vec![(key(LATTICES, 70), vec![2]), (key(LATTICES, 140), vec![2]), (key(LATTICES, 255), vec![2])],
            vec![(key(LATTICES, 70), vec![3]), (key(LATTICES, 140), vec![]), (key(LATTICES + 1, 0), vec![3])],
        ];
        for (entries, position) in checkpoints.into_iter().zip(1..) {
            disk.shared.tree.put(Position(position), entries.into_iter(), u64::MAX).unwrap();
        }
        disk.preload(1 << 20).unwrap();
        let preloaded = reports.iter().filter_map(|report| match report {
            Report::Preloaded(checkpoint, entries, _) => Some((checkpoint, entries)),
            _ => None,
        });
        let entries = preloaded.take(THREADS).inspect(|it| assert_eq!(it.0, Position(3))).flat_map(|it| it.1);
        let mut entries = Vec::from_iter(entries.map(|(key, value)| (key[1], value[0])));
        entries.sort_unstable();
        assert_eq!(entries, [(70, 3), (255, 2)]);
    }
}
