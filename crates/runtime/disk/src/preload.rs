//! Warms a new heir's cache with the lattices that its sources changed last, which requests are the likeliest to need.
//!
//! Those are in its newest tables. To scan them costs less than to read each key when it is asked for, and is done on other
//! threads than the node's. See `journal/unnoticed-splits.md`.

use std::io;
use std::ops::Range;

use becalm_net::os;
use becalm_node::{Partition, Position};

use crate::image::{LATTICES, keys_of};
use crate::mailbox::Report;
use crate::{Disk, DiskState};

const THREADS: usize = 4;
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
        // The node meets any error again, if it needs the key.
        _ = self.tree.scan_since(since, &keys.start, &keys.end, &mut |key, stored| {
            // An empty value may stand for an older one.
            entries.extend((!stored.is_empty()).then(|| (key.into(), stored.into())));
            if entries.len() == ENTRIES_AT_ONCE {
                self.mailbox.post(Report::Preloaded(checkpoint, std::mem::take(&mut entries)));
            }
            true
        });
        self.mailbox.post(Report::Preloaded(checkpoint, entries));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Options;
    use crate::image::Share;
    use crate::mailbox::Mailbox;
    use crate::tests::{options, scratch};

    #[test]
    fn the_lattices_of_the_newest_checkpoints_are_reported_with_their_last_values() {
        let (folder, poll) = (scratch(), mio::Poll::new().unwrap());
        let share = Share { partitions: 0..becalm_node::PARTITIONS as Partition, replica_index: 0 };
        let options = Options { share, ..options(folder.path()) };
        options.storage.prepare().unwrap();
        let (mailbox, reports) = Mailbox::new(poll.registry()).unwrap();
        let (disk, _recovered) = Disk::start(&options, &mailbox).unwrap();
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
            Report::Preloaded(checkpoint, entries) => Some((checkpoint, entries)),
            _ => None,
        });
        let entries = preloaded.take(THREADS).inspect(|it| assert_eq!(it.0, Position(3))).flat_map(|it| it.1);
        let mut entries = Vec::from_iter(entries.map(|(key, value)| (key[1], value[0])));
        entries.sort_unstable();
        assert_eq!(entries, [(70, 3), (255, 2)]);
    }
}
