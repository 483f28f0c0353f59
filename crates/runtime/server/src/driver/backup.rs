//! Pins an image at a replica's point of a backup's cut.

use becalm_node::Time;

use super::Driver;

impl Driver {
    /// Is called in the iteration in which the node hears of the cut, so no later checkpoint can have been asked for.
    pub(super) fn pin_for_a_backup(&mut self, now: Time) {
        if let Some((point, disk)) = self.node.take_cut_point().zip(self.disk.as_ref()) {
            self.pacer.sync_interval.take_all().into_iter().for_each(|batches| disk.append(batches));
            let pending = disk.pin_final(point.position);
            self.admin.backup.keep(now, point, pending);
        }
        self.admin.backup.advance(now);
    }
}
