//! Carries out the orders of the machine's agent, on the node's thread.

use std::io;
use std::path::PathBuf;

use anyhow::Result;
use becalm_cluster::{Handover, Order};
use becalm_node::{Anchor, Input, Position, RecutState, Time};
use signal_hook::consts::SIGTERM;

use super::Driver;
use becalm_disk::image::{Pending, Pinned};

#[derive(Default)]
pub struct Images {
    /// That of the last batch that the node has asked to append.
    pub anchor: Option<Anchor>,
    /// The last two, oldest first. An heir compares each image with the one before.
    pinned: Vec<Pinned>,
    pending: Option<(String, Pending)>,
    is_handing_over: bool,
}

impl Driver {
    /// Is called when all of the node's effects have been performed, and performs any new ones.
    pub(super) fn obey_agent(&mut self, now: Time) -> Result<()> {
        if let Some((peer, version)) = self.peers.later_map.take() {
            self.node.note_layout_of(peer, version);
        }
        let data = self.disk.as_ref().map(|disk| disk.data_folder());
        if let Some(layout) = self.admin.orders.follow_peers(&mut self.peers, data) {
            self.take_layout(now, layout);
            self.node.flush(now);
            self.perform_effects(now)?;
        }
        if let Some((id, pending)) = &self.images.pending
            && let Some(pinned) = pending.poll()
        {
            let folder = pinned.as_ref().map(|it| PathBuf::from(it.folder())).map_err(io::Error::to_string);
            self.admin.orders.image = Some((id.clone(), folder));
            self.images.pinned.extend(pinned);
            self.images.pending = None;
        }
        for order in std::mem::take(&mut self.admin.orders.queue) {
            self.obey(now, order)?;
            self.node.flush(now);
            self.perform_effects(now)?;
        }
        self.admin.orders.image_is_stale = !self.images.pinned.is_empty() && self.disk().has_stale_images();
        Ok(())
    }

    fn obey(&mut self, now: Time, order: Order) -> io::Result<()> {
        match order {
            Order::Follow(path) => {
                let layout = self.admin.orders.follow(&path, &mut self.peers);
                self.take_layout(now, layout)
            }
            Order::Stop => signal_hook::low_level::raise(SIGTERM)?,
            _ if self.disk.is_none() => {}
            Order::Checkpoint => self.node.handle(now, Input::Checkpoint),
            Order::Close { attempt } => self.node.handle(now, Input::Close { attempt }),
            Order::Reopen { attempt } => self.node.handle(now, Input::Reopen { attempt }),
            Order::Pin { id, extends_the_last, position } => match self.pin(extends_the_last, position) {
                Ok(pending) => self.images.pending = Some((id, pending)),
                Err(error) => self.admin.orders.image = Some((id, Err(error.to_string()))),
            },
            Order::Release => {
                self.images = Images { anchor: self.images.anchor, ..Images::default() };
                self.admin.orders.image = None;
            }
            Order::HandOver => {
                self.images.is_handing_over = true;
                signal_hook::low_level::raise(SIGTERM)?;
            }
        }
        Ok(())
    }

    fn take_layout(&mut self, now: Time, layout: std::sync::Arc<becalm_node::Layout>) {
        self.admin.orders.describe_peers(&mut self.node);
        self.pacer.batch_interval.follow_crowding(self.admin.orders.crowding());
        self.node.handle(now, Input::Layout(layout));
    }

    fn pin(&mut self, extends_the_last: bool, position: Option<Position>) -> io::Result<Pending> {
        let disk = self.disk.as_ref().expect("a gateway pins nothing");
        let position = position.or(self.images.anchor.map(|anchor| anchor.position));
        let position = position.ok_or_else(|| io::Error::other("the node has written nothing since it started"))?;
        if let Some(batches) = self.pacer.sync_interval.take_all() {
            disk.append(batches);
        }
        if matches!(self.node.recut_state(), RecutState::Retired { .. }) {
            disk.keep_images_despite_low_space();
        }
        let pinned = &mut self.images.pinned;
        pinned.drain(..pinned.len().saturating_sub(1));
        match pinned.last() {
            _ if !extends_the_last => Ok(disk.pin(position)),
            Some(base) => Ok(disk.extend(base, position)),
            None => Err(io::Error::other("the node has no image to extend, as after a restart")),
        }
    }

    /// Asks for the last image of a node that has drained for a move. The node must not be given any more input.
    pub(super) fn begin_handover(&mut self) -> Option<impl FnOnce() + use<>> {
        let incarnation = self.images.anchor.filter(|_| self.images.is_handing_over)?.incarnation;
        let (pending, path) = (self.pin(true, None), Handover::path(self.disk().data_folder()));
        Some(move || {
            let left = pending.and_then(Pending::wait).and_then(|pinned| {
                let handover = Handover { image: pinned.folder().into(), incarnation };
                // The image must outlast the process.
                std::mem::forget(pinned);
                std::fs::write(path, serde_json::to_vec(&handover)?)
            });
            match left {
                Ok(()) => tracing::info!("left its data for a move"),
                Err(error) => tracing::warn!(%error, "cannot leave its data for a move"),
            }
        })
    }
}
