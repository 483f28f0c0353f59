//! Takes a backup: a cut, then whatever the place lacks of each replica's image, and last the manifest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use becalm_cluster::{Cluster, Node};
use becalm_disk::image::{ImageFile, Manifest};
use becalm_node::{DISK, NodeId};
use becalm_operate::admin::{Admin, TIMEOUT};
use xxhash_rust::xxh3::Xxh3Default;

use crate::cut::{self, Cut, for_each, release, standing};
use crate::manifest::Owner;
use crate::progress::Progress;
use crate::upload::Upload;
use crate::{Backup, Place, Program, in_parallel, lock, while_ticking};

/// This is far less than [`becalm_server::backup::LEASE`].
const KEEP_EVERY: Duration = Duration::from_secs(2);
/// A replica is left out once it has given nothing for this long.
const SILENCE_LIMIT: Duration = Duration::from_secs(15);
/// Pinning waits for a checkpoint that is being written, and that may wait for compaction.
const PINNING_LIMIT: Duration = Duration::from_secs(300);
/// How many cuts may be lost while their images are being copied. Each keeps what those before it have copied.
const MOST_CUTS: usize = 5;

pub struct Options {
    /// The bytes a second that are read from each replica.
    pub rate: u64,
    /// How many replicas are read at once.
    pub parallel: usize,
    /// How long to wait for the place, and for a cut.
    pub patience: Duration,
}

/// What the caller knows of the cluster.
pub trait Source {
    /// The cluster as it is now.
    fn cluster(&self) -> Result<Cluster>;
    /// Gives [`Backup::file`] and [`Backup::of_up`]. If it fails, nothing is copied.
    fn without_secrets(&self, program: &Program) -> Result<(Cluster, Option<String>)>;
}

/// Returns the backup, and how many bytes were copied for it.
pub fn take(source: &dyn Source, place: &Place, options: &Options) -> Result<(Backup, u64)> {
    let (mut copied, mut cuts) = (0, BTreeSet::new());
    for _ in 0..MOST_CUTS {
        let attempt = || attempt(source, place, options, &mut copied, &mut cuts);
        match lock::hold(place, options.patience, None, attempt)? {
            Ok(backup) => return Ok((backup, copied)),
            Err(setback) => eprintln!("Taking another cut, since {setback:#}."),
        }
    }
    bail!("gave up after {MOST_CUTS} cuts. What was copied is kept for the next backup")
}

/// The inner error is one that another cut may not meet.
fn attempt(
    source: &dyn Source,
    place: &Place,
    options: &Options,
    copied: &mut u64,
    cuts: &mut BTreeSet<u64>,
) -> Result<Result<Backup>> {
    let cluster = source.cluster()?;
    let hash_seed = cluster.load_secrets()?.hash_seed;
    let upload = Upload::begin(place, &Owner::new(&cluster, hash_seed))?;
    let (cluster, cut) = await_cut(source, options.patience, cuts)?;
    let (file, of_up) = source.without_secrets(&cut.program)?;
    let images = Progress::show("Copied", |progress| {
        let images = copy_images(&cluster, &cut, &upload, options, progress);
        *copied += progress.done();
        images
    })?;
    let Cut { began, map, program, .. } = cut;
    let (id, copies) = (String::new(), BTreeMap::new());
    let shown = began.to_rfc3339_opts(chrono::SecondsFormat::Secs, true);
    let backup = Backup { format: DISK, id, began: shown, file, map, hash_seed, program, of_up, images, copies };
    match backup.check_majorities() {
        Ok(()) => upload.finish(backup, began),
        Err(setback) => Ok(Err(setback)),
    }
}

fn await_cut(source: &dyn Source, patience: Duration, cuts: &mut BTreeSet<u64>) -> Result<(Cluster, Cut)> {
    let (deadline, mut said) = (Instant::now() + patience, String::new());
    for attempt in 0.. {
        let cluster = source.cluster()?;
        let taken = cut::take(&Admin::new(&cluster, TIMEOUT)?, &cluster, attempt, cuts);
        match taken {
            Ok(cut) => return Ok((cluster, cut)),
            Err(obstacle) if Instant::now() >= deadline => return Err(obstacle.context("no backup was taken")),
            Err(obstacle) if std::mem::replace(&mut said, format!("{obstacle:#}")) == said => {}
            Err(_) => eprintln!("Waiting, since {said}."),
        }
        std::thread::sleep(Duration::from_secs(1));
    }
    unreachable!("the deadline passes")
}

/// Gives the manifests of the images that the place now has whole.
fn copy_images(
    cluster: &Cluster,
    cut: &Cut,
    upload: &Upload,
    options: &Options,
    progress: &Progress,
) -> Result<BTreeMap<NodeId, Manifest>> {
    let (admin, number, layout) = (&Admin::new(cluster, TIMEOUT)?, cut.number, cut.map.layout());
    let (unfinished, images) = (Mutex::new(cut.chosen.clone()), Mutex::new(BTreeMap::new()));
    let left = || BTreeSet::clone(&unfinished.lock().expect("no holder panics"));
    let copy = |id: NodeId| {
        let node = &cluster.nodes[id as usize];
        let copied =
            Replica { admin, node, number, rate: options.rate, due: Instant::now() }.copy_to(upload, progress)?;
        match copied {
            Ok(image) => _ = images.lock().expect("no holder panics").insert(id, image),
            Err(why) => eprintln!("Leaving `{}` out: {why:#}.", node.name),
        }
        unfinished.lock().expect("no holder panics").remove(&id);
        release(admin, node, number);
        Ok(())
    };
    // Where there are many shards, each has only one replica read at a time, and its quorums need not wait for that.
    let mut order = Vec::from_iter(left());
    order.sort_by_cached_key(|&id| layout.shard_and_index(id).map(|(_, index)| index));
    let keep = || _ = for_each((admin, cluster), &left(), |node| standing(admin, node, number).ok());
    let outcome = while_ticking(KEEP_EVERY, keep, || in_parallel(order, options.parallel, copy));
    for_each((admin, cluster), &left(), |node| {
        release(admin, node, number);
        Some(())
    });
    outcome.map(|()| images.into_inner().expect("no holder panics"))
}

/// One replica's image of a cut.
struct Replica<'a> {
    admin: &'a Admin<'a>,
    node: &'a Node,
    number: u64,
    rate: u64,
    /// When the next slice may be asked for.
    due: Instant,
}

impl Replica<'_> {
    /// The inner error is the replica's, and the outer one the place's.
    fn copy_to(&mut self, upload: &Upload, progress: &Progress) -> Result<Result<Manifest>> {
        let image = match self.manifest() {
            Ok(image) => image,
            failure => return Ok(failure),
        };
        let files = upload.wanted(&image)?;
        progress.expect(files.iter().map(|(stored, _)| stored.file.bytes).sum());
        for (stored, index) in files {
            let (mut offset, mut sum) = (0, Xxh3Default::new());
            for (name, bytes) in stored.pieces() {
                match self.piece((&stored.file, index), offset..offset + bytes, &mut sum) {
                    Ok(piece) => upload.place.put(&name, piece)?,
                    Err(why) => return Ok(Err(why)),
                }
                offset += bytes;
                progress.advance(bytes);
            }
        }
        Ok(Ok(image))
    }

    fn manifest(&mut self) -> Result<Manifest> {
        let deadline = Instant::now() + PINNING_LIMIT;
        loop {
            if let Some(bytes) = self.manifest_bytes()? {
                return Ok(Manifest::decode(&self.read(0, 0..bytes)?)?);
            }
            ensure!(Instant::now() < deadline, "it has not pinned its image");
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Gives `None` while the image is being pinned.
    fn manifest_bytes(&self) -> Result<Option<u64>> {
        let standing = standing(self.admin, self.node, self.number).context("it does not answer")?;
        ensure!(standing.point.is_some_and(|it| it.number == self.number), "its image is gone, as after a restart");
        standing.manifest_bytes.transpose().map_err(anyhow::Error::msg)
    }

    /// A file's last piece is given only if the whole is sound, so the place never has all of one that is not.
    fn piece(
        &mut self,
        (file, index): (&ImageFile, usize),
        range: std::ops::Range<u64>,
        sum: &mut Xxh3Default,
    ) -> Result<Vec<u8>> {
        let piece = self.read(index, range.clone())?;
        sum.update(&piece);
        if range.end == file.bytes {
            file.check(&format_args!("its {}", file.path("".as_ref()).display()), file.bytes, sum.digest128())?;
        }
        Ok(piece)
    }

    fn read(&mut self, file: usize, range: std::ops::Range<u64>) -> Result<Vec<u8>> {
        let (length, mut heard_at) = ((range.end - range.start) as usize, Instant::now());
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            std::thread::sleep(self.due.saturating_duration_since(Instant::now()));
            let (asked_at, offset) = (Instant::now(), range.start + bytes.len() as u64);
            let target = format!("/backup/file?slice={},{file},{offset}", self.number);
            match self.admin.send(self.node, "GET", &target, b"") {
                Ok(slice) if !slice.is_empty() => {
                    bytes.extend_from_slice(&slice[..slice.len().min(length - bytes.len())]);
                    self.due = asked_at + Duration::from_secs_f64(slice.len() as f64 / self.rate as f64);
                    heard_at = self.due;
                }
                answer if heard_at.elapsed() > SILENCE_LIMIT => {
                    return answer.and(Err(anyhow!("its disk gives nothing")));
                }
                Ok(_) => self.due = Instant::now() + (heard_at.elapsed() / 4).max(Duration::from_millis(1)),
                Err(_) => self.due = self.manifest_bytes().map(|_| Instant::now() + Duration::from_millis(200))?,
            }
        }
        Ok(bytes)
    }
}
