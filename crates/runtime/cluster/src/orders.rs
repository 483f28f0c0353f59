//! What a machine's agent and its nodes say to each other, as JSON on a node's admin port.

use std::path::{Path, PathBuf};

use becalm_node::{Incarnation, NodeId, Position, RecutState};
use serde::{Deserialize, Serialize};

use crate::MapStage;

/// The body of `POST /order`. A node carries it out before it reads its next request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Take the map in this file.
    Follow(PathBuf),
    Checkpoint,
    /// Pin an image, up to `position` or else the end of the log. The node keeps its last two images.
    Pin {
        id: String,
        extends_the_last: bool,
        position: Option<Position>,
    },
    /// Delete the images.
    Release,
    Close {
        attempt: u64,
    },
    Reopen {
        attempt: u64,
    },
    /// Drain, and exit.
    Stop,
    /// Drain, extend the last image to the end of the log, leave a [`Handover`], and exit.
    HandOver,
}

/// The answer to `GET /standing`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    pub map: MapStage,
    /// Whether some peer has shown a later version.
    pub has_seen_a_later_map: bool,
    pub is_ready: bool,
    pub is_draining: bool,
    pub is_held: bool,
    #[serde(default)]
    pub is_low_on_space: bool,
    /// See [`becalm_node::Status::disk_unreadable`].
    #[serde(default)]
    pub is_unreadable: bool,
    /// See [`becalm_node::Status::founding`].
    pub founding: Option<u64>,
    pub lagging: Vec<NodeId>,
    pub recut: RecutState,
    pub is_checkpointing: bool,
    /// The id of the last [`Order::Pin`] that has ended, and the image's folder or else what went wrong.
    pub image: Option<(String, Result<PathBuf, String>)>,
    /// Whether the images that have been pinned since the last [`Order::Release`] keep erased bytes that a purge would take.
    #[serde(default)]
    pub image_is_stale: bool,
}

impl Standing {
    /// Whether the replica has its shard's data, and a peer could catch up from it. `becalm status --ready` asks the same of
    /// every replica, and so does a node of its peers before it deletes what it has set aside.
    pub fn is_sound(&self) -> bool {
        self.is_ready && !self.is_unreadable
    }
}

/// What a replica leaves behind when it stops for a move. Its next start deletes this, so while it is there and the data
/// folder is locked, the image has all that the replica ever wrote.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Handover {
    pub image: PathBuf,
    /// That of the replica's anchor.
    pub incarnation: Incarnation,
}

impl Handover {
    pub fn path(data: &Path) -> PathBuf {
        data.join("images").join("handover")
    }
}
