//! What a machine's agent and its nodes say to each other, as JSON on a node's admin port.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::{Path, PathBuf};

use becalm_node::{Incarnation, MAX_BODY, NodeId, Position, RecutState};
use serde::{Deserialize, Serialize};

use crate::Map;

/// The body of `POST /order`. A node carries it out before it reads its next request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Take the map in this file.
    Follow(PathBuf),
    /// Take the map once all of its pieces have come. This is only for a node that has no data.
    Take(MapPiece),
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

/// Part of a map's JSON, since the whole may be longer than a request can be.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MapPiece {
    /// These two are of the whole.
    digest: u64,
    length: usize,
    offset: usize,
    bytes: Vec<u8>,
}

impl MapPiece {
    pub fn all_of(map: &Map) -> Vec<MapPiece> {
        // A byte takes up to four in an order.
        const BYTES: usize = MAX_BODY / 5;
        let json = serde_json::to_vec(map).expect("plain data");
        let (digest, length) = (BuildHasherDefault::<DefaultHasher>::new().hash_one(&json), json.len());
        let piece =
            |(index, bytes): (usize, &[u8])| MapPiece { digest, length, offset: index * BYTES, bytes: bytes.into() };
        json.chunks(BYTES).enumerate().map(piece).collect()
    }

    /// Adds this to what has been `gathered`, and returns the map if that is now whole. Several agents may send at once.
    pub fn gather(self, gathered: &mut Option<MapPiece>) -> Option<Map> {
        match gathered.as_mut().filter(|start| start.digest == self.digest) {
            Some(start) if start.bytes.len() == self.offset => start.bytes.extend(self.bytes),
            None if self.offset == 0 => *gathered = Some(self),
            _ => return None,
        }
        serde_json::from_slice(&gathered.take_if(|all| all.bytes.len() == all.length)?.bytes).ok()
    }
}

/// The answer to `GET /standing`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    /// The version of the node's map, and how many of its moves have a verdict.
    pub map: (u64, usize),
    /// Whether some peer has shown a later version.
    pub has_seen_a_later_map: bool,
    pub is_ready: bool,
    pub is_draining: bool,
    pub is_held: bool,
    pub lagging: Vec<NodeId>,
    pub recut: RecutState,
    pub is_checkpointing: bool,
    /// The id of the last [`Order::Pin`] that has ended, and the image's folder or else what went wrong.
    pub image: Option<(String, Result<PathBuf, String>)>,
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

#[cfg(test)]
mod tests {
    use becalm_node::Layout;

    use super::*;
    use crate::Cluster;

    #[test]
    fn a_long_map_arrives_in_orders_that_fit_a_request_although_two_agents_send_it_at_once() {
        let cluster = Cluster { name: "z".repeat(3 * MAX_BODY), ..Cluster::default() };
        let map = Map::of_the_file(&cluster, Layout::new(1, 0, vec![vec![vec![0]]], 1, |_| 1));
        let (mut gathered, mut taken) = (None, Vec::new());
        assert_eq!(MapPiece::all_of(&Map { version: 7, ..map.clone() }).remove(0).gather(&mut gathered), None);
        for piece in MapPiece::all_of(&map).into_iter().flat_map(|piece| [piece.clone(), piece]) {
            assert!(serde_json::to_vec(&Order::Take(piece.clone())).unwrap().len() <= MAX_BODY);
            taken.extend(piece.gather(&mut gathered));
        }
        assert_eq!(taken, [map]);
    }
}
