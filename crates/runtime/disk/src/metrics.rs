//! What the disk's threads count, for the admin port.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use becalm_node::Status;

#[derive(Default)]
pub struct Metrics {
    pub checkpoints: AtomicU64,
    /// How often compaction has caught up, which it tries at the start and after each checkpoint.
    pub compaction_rounds: AtomicU64,
    /// Reads of the store that found their key.
    pub store_hits: AtomicU64,
    pub scrubbed_bytes: AtomicU64,
    pub scrub_passes: AtomicU64,
    pub scrub_errors: AtomicU64,
    pub waits_for_space: AtomicU64,
    pub free_bytes: AtomicU64,
    pub margin_bytes: AtomicU64,
    /// 1 while the data folder holds data that was set aside. Damage restarts the node, so a counter would not show it.
    pub damaged: AtomicU64,
    /// 1 while the data folder holds leftovers that a start has kept.
    pub leftovers: AtomicU64,
    /// How many images are pinned.
    pub images: AtomicU64,
    pub purges: AtomicU64,
}

impl Metrics {
    pub fn add_to(&self, status: &mut Status) {
        let read = |(name, value): (&str, &AtomicU64)| (name.to_owned(), value.load(Relaxed));
        let counters = [
            ("store_checkpoints", &self.checkpoints),
            ("store_compaction_rounds", &self.compaction_rounds),
            ("store_hits", &self.store_hits),
            ("scrubbed_bytes", &self.scrubbed_bytes),
            ("scrub_passes", &self.scrub_passes),
            ("scrub_errors", &self.scrub_errors),
            ("disk_waits_for_space", &self.waits_for_space),
            ("disk_purges", &self.purges),
        ];
        let gauges = [
            ("disk_free_bytes", &self.free_bytes),
            ("disk_margin_bytes", &self.margin_bytes),
            ("disk_damaged", &self.damaged),
            ("disk_leftovers", &self.leftovers),
            ("disk_pinned_images", &self.images),
        ];
        status.counters.extend(counters.map(read));
        status.gauges.extend(gauges.map(read));
    }
}
