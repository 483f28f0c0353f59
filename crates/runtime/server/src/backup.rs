//! A replica's side of a backup: it keeps the image of its last cut, and gives that out on its admin port.
//!
//! | Request | |
//! | --- | --- |
//! | `POST /backup/open` | Opens a cut |
//! | `GET /backup?keep=CUT` | Gives the [`Standing`], and keeps that cut's image for another [`LEASE`] |
//! | `GET /backup/file?slice=CUT,FILE,OFFSET` | Gives a slice, or nothing until that has been read. File 0 is the manifest |
//! | `POST /backup/release?cut=CUT` | Deletes that cut's image |

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};

use becalm_node::{ClosedCut, CutPoint, Micros, Node, Request, SECOND, Time};
use serde::{Deserialize, Serialize};

use becalm_disk::image::{Image, Pending, Pinned};
use becalm_net::http::Response;
use becalm_net::os;

/// An image is deleted when nobody has asked for it for this long, as when the command was killed.
pub const LEASE: Micros = 20 * SECOND;
/// The node's thread signs and sends each slice, so this bounds what a request can wait behind.
const SLICE_BYTES: u64 = 512 << 10;

#[derive(Serialize, Deserialize)]
pub struct Standing {
    /// How the last cut that this node was told to open has ended, if it has.
    pub outcome: Option<Result<ClosedCut, String>>,
    pub point: Option<CutPoint>,
    /// The length of that point's manifest once its image is pinned, or else what went wrong.
    pub manifest_bytes: Option<Result<u64, String>>,
}

#[derive(Default)]
pub(crate) struct Backup(Option<Kept>);

struct Kept {
    point: CutPoint,
    until: Time,
    stage: Stage,
}

enum Stage {
    Pinning(Pending),
    Pinned(Box<Reader>),
    Failed(String),
}

/// A file's number and an offset in it.
type Slice = (usize, u64);

/// Reads on a thread of its own, one slice ahead. The image lasts as long as that thread, which ends when this is dropped.
struct Reader {
    manifest_bytes: u64,
    jobs: Sender<(Slice, Sender<io::Result<Vec<u8>>>)>,
    next: Option<(Slice, Receiver<io::Result<Vec<u8>>>)>,
}

impl Backup {
    pub fn keep(&mut self, now: Time, point: CutPoint, pending: Pending) {
        self.0 = Some(Kept { point, until: now + LEASE, stage: Stage::Pinning(pending) });
    }

    pub fn advance(&mut self, now: Time) {
        if self.0.take_if(|kept| kept.until < now).is_some() {
            tracing::info!("deleted the image for a backup, since nobody is fetching it");
        }
        if let Some(Kept { stage, .. }) = &mut self.0
            && let Stage::Pinning(pending) = stage
            && let Some(pinned) = pending.poll()
        {
            let reader = pinned.and_then(Reader::start).map(Box::new);
            *stage = reader.map_or_else(|error| Stage::Failed(error.to_string()), Stage::Pinned);
        }
    }

    /// Answers a signed request, if it is one of a backup's.
    pub fn answer(&mut self, now: Time, node: Option<&mut Node>, request: &Request) -> Option<Response<'static>> {
        let (target, node) = (request.target.strip_prefix("/backup")?, node?);
        let (command, query) = target.split_once('=').unwrap_or((target, ""));
        let numbers: Vec<u64> = serde_json::from_str(&format!("[{query}]")).ok()?;
        self.0.take_if(|kept| node.has_given_up(&kept.point));
        let mut named = self.0.as_mut().filter(|kept| Some(&kept.point.number) == numbers.first());
        named.iter_mut().for_each(|kept| kept.until = now + LEASE);
        match (request.method, command, &numbers[..], named) {
            ("POST", "/open", [], _) => node.open_cut(now),
            ("POST", "/release?cut", [_], Some(_)) => self.0 = None,
            ("POST", "/release?cut", [_], None) | ("GET", "?keep", [_], _) => {}
            ("GET", "/file?slice", &[_, file, offset], Some(Kept { stage: Stage::Pinned(reader), .. })) => {
                let failure = |error: io::Error| Response::problem(500, "internal", &error.kind().to_string());
                return Some(reader.take((file as usize, offset)).map_or_else(failure, |it| Response::json(200, it)));
            }
            ("GET", "/file?slice", ..) => {
                return Some(Response::problem(409, "conflict", "This node has no image of that cut."));
            }
            _ => return None,
        }
        Some(Response::json(200, serde_json::to_vec(&self.standing(node)).expect("plain data")))
    }

    fn standing(&self, node: &Node) -> Standing {
        Standing {
            outcome: node.cut_outcome().cloned(),
            point: self.0.as_ref().map(|kept| kept.point.clone()),
            manifest_bytes: self.0.as_ref().and_then(|kept| match &kept.stage {
                Stage::Pinning(_) => None,
                Stage::Pinned(reader) => Some(Ok(reader.manifest_bytes)),
                Stage::Failed(why) => Some(Err(why.clone())),
            }),
        }
    }
}

impl Reader {
    fn start(pinned: Pinned) -> io::Result<Reader> {
        let (jobs, queue) = mpsc::channel();
        let reader = Reader { manifest_bytes: pinned.manifest().encode().len() as u64, jobs, next: None };
        os::spawn("backup", move || {
            os::schedule(os::Urgency::Background);
            for ((file, offset), reply) in queue {
                _ = reply.send(Image::slice(&pinned, file, offset, SLICE_BYTES));
            }
        })?;
        Ok(reader)
    }

    fn take(&mut self, slice @ (file, offset): Slice) -> io::Result<Vec<u8>> {
        if self.next.as_ref().is_none_or(|(next, _)| *next != slice) {
            self.begin(slice);
        }
        let Some(read) = self.next.as_ref().and_then(|(_, reply)| reply.try_recv().ok()) else { return Ok(Vec::new()) };
        let is_full = read.as_ref().is_ok_and(|bytes| bytes.len() as u64 == SLICE_BYTES);
        self.begin(if is_full { (file, offset + SLICE_BYTES) } else { (file.saturating_add(1), 0) });
        read
    }

    fn begin(&mut self, slice: Slice) {
        let (reply, pending) = mpsc::channel();
        _ = self.jobs.send((slice, reply));
        self.next = Some((slice, pending));
    }
}
