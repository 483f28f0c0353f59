//! Which copies of a cluster may serve under `becalm up` on this computer.
//!
//! A restore has other keys than its original, so neither hears of the other, and both would sell and charge. So the user's cache
//! lists the copies, and each `up` locks a file of its copy's for as long as it lives. A copy takes the place of the others by
//! striking them off the list, which it does only while none is locked. One that is not listed does not start, unless it starts
//! held. A drill calls no service, and takes no part. `journal/copies.md` has the argument.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::Cluster;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// What the user says of a folder.
#[derive(Clone, Copy, PartialEq)]
pub enum Provenance {
    /// It has all that its cluster has acknowledged.
    Moved,
    /// It may lack some of that.
    Restored,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Member {
    /// The cluster that was never restored has none.
    restore: Option<String>,
    /// Where it last started.
    folder: PathBuf,
    standing: Standing,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Standing {
    /// It serves nothing until it is resumed. It has `missed_a_run` if another has begun to serve since it last looked.
    Held { missed_a_run: bool },
    /// It may serve.
    Started,
    /// It may serve, and `resume` has accepted it.
    Resumed,
}

/// What one copy finds of the others that may serve.
#[derive(Default)]
pub struct Sighting {
    /// The folders of those that are running, or starting.
    pub running: Vec<PathBuf>,
    /// Whether any has begun to serve since the last look.
    pub missed_a_run: bool,
    /// Whether the list knows what this copy replaces, or has replaced.
    pub is_accounted_for: bool,
}

/// The list, which nobody else can change while this lives.
pub struct Copies<'a> {
    cluster: &'a Cluster,
    path: &'a Path,
    members: Vec<Member>,
    _lock: File,
}

impl<'a> Copies<'a> {
    /// Gives `None` unless `up` runs the cluster, and its cache is here.
    pub fn open(cluster: &'a Cluster) -> Result<Option<Copies<'a>>> {
        let Some(path) = cluster.copies.as_deref() else { return Ok(None) };
        let folder = path.with_file_name("");
        let _lock = match File::open(&folder).and_then(|it| it.lock().map(|()| it)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            lock => lock.with_context(|| format!("cannot lock {}", folder.display()))?,
        };
        let mut copies = Copies { cluster, path, members: read_json(path)?.unwrap_or_default(), _lock };
        copies.follow_release_0_5()?;
        Ok(Some(copies))
    }

    /// Takes in what release 0.5.0 has added to its own list since that was last read. It can run again at any time, after a restore.
    fn follow_release_0_5(&mut self) -> Result<()> {
        let [list, note] = ["restores", "restores-read"].map(|extension| self.path.with_extension(extension));
        // That list has every copy, the oldest first.
        let Some(listed) = read_json::<Vec<Listed>>(&list)? else { return Ok(()) };
        let written = |path: &Path| fs::metadata(path).and_then(|it| it.modified()).ok();
        let known = match read_json::<Vec<Listed>>(&note)? {
            Some(known) if known == listed => return Ok(()),
            Some(known) => known,
            // Release 0.6.0 kept no note, and read that list before it first wrote its own.
            None if written(self.path) >= written(&list) => listed.clone(),
            None => Vec::new(),
        };
        let successor = |all: &[Listed]| all.iter().rposition(|it| it.has_taken_over);
        let latest = |all: &[Listed]| successor(all).map(|at| all[at].restore.clone());
        let is_a_takeover = latest(&listed).is_some() && latest(&listed) != latest(&known);
        self.members.retain(|it| !(is_a_takeover && it.may_serve()));
        for Listed { restore, folder, has_taken_over } in &listed[successor(&listed).unwrap_or(0)..] {
            let is_new = known.iter().all(|it| it.restore != *restore);
            if is_a_takeover || is_new && self.members.iter().all(|it| it.restore != *restore) {
                let standing = if *has_taken_over { Standing::Resumed } else { Standing::Started };
                self.add(Member { restore: restore.clone(), folder: folder.clone(), standing });
            }
        }
        self.save()?;
        save_json(&note, &listed)
    }

    /// Shows that this copy runs, for as long as the result lives.
    pub fn claim(&self) -> Result<File> {
        let path = self.lock_file(&self.cluster.restore);
        let lock = File::create(&path).with_context(|| format!("cannot make {}", path.display()))?;
        lock.try_lock().context("another copy of this folder is running, so nothing was started: stop that first")?;
        Ok(lock)
    }

    /// Forgets that this copy is held, since it has run under another cache, and may have been resumed there.
    pub fn doubt_the_hold(&mut self) -> Result<()> {
        self.members.retain(|it| it.restore != self.cluster.restore || it.may_serve());
        self.save()
    }

    /// Fails if this copy may not start, given what its user has `said`.
    pub fn check(&self, said: Option<Provenance>) -> Result<()> {
        match (said, self.own(), self.others().last()) {
            (Some(Provenance::Moved), ..) => self.others().try_for_each(|it| self.expect_stopped(it)),
            (None, None, Some(other)) => bail!(
                "the cluster that last ran in {} has taken the place of this one. Both could sell and charge for the same \
                 things, so nothing was started. Only if that one is stopped for good, and none of its requests count, add \
                 --moved, once",
                other.folder.display()
            ),
            _ => Ok(()),
        }
    }

    /// Notes a start, before any node runs. The anchors of a folder that is said to be restored must have been erased.
    pub fn start(mut self, folder: &Path, said: Option<Provenance>) -> Result<()> {
        self.check(said)?;
        let standing = match (said, self.own()) {
            (Some(Provenance::Moved), _) => {
                self.members.retain(|it| !it.may_serve());
                Standing::Started
            }
            (_, Some(own)) => own.standing,
            (Some(Provenance::Restored), None) => Standing::Held { missed_a_run: false },
            (None, None) => Standing::Started,
        };
        self.enter(folder.into(), standing)
    }

    /// Notes that this copy is about to be resumed. Unless it is to serve `beside` the others, it takes their place.
    pub fn resume(mut self, beside: bool) -> Result<()> {
        let Some(Member { folder, standing, .. }) = self.own().cloned() else { return Ok(()) };
        if !beside {
            let rivals = Vec::from_iter(self.rivals().cloned());
            rivals.iter().try_for_each(|it| self.expect_stopped(it))?;
            let is_unaware = standing == Standing::Held { missed_a_run: true };
            ensure!(!is_unaware, "another copy of the cluster has just run: see `becalm reconcile list`");
            self.members.retain(|it| !rivals.contains(it));
        }
        self.enter(folder, Standing::Resumed)
    }

    pub fn look(&self) -> Result<Sighting> {
        let mut running = Vec::new();
        for rival in self.rivals() {
            running.extend(self.is_running(rival)?.then(|| rival.folder.clone()));
        }
        let standing = self.own().map(|it| it.standing);
        // An earlier release's `up` neither takes a lock nor reads this list.
        let has_a_rival = self.rivals().any(|it| self.lock_file(&it.restore).exists());
        Ok(Sighting {
            running,
            missed_a_run: standing == Some(Standing::Held { missed_a_run: true }),
            is_accounted_for: standing.is_some_and(|it| it == Standing::Resumed || has_a_rival),
        })
    }

    /// Notes that the held shards now remember the run that this copy had missed.
    pub fn catch_up(mut self) -> Result<()> {
        let own = self.own().filter(|it| !it.may_serve()).map(|it| it.folder.clone());
        own.map_or(Ok(()), |folder| self.enter(folder, Standing::Held { missed_a_run: false }))
    }

    fn enter(&mut self, folder: PathBuf, standing: Standing) -> Result<()> {
        self.add(Member { restore: self.cluster.restore.clone(), folder, standing });
        self.save()
    }

    fn add(&mut self, member: Member) {
        self.members.retain(|it| it.restore != member.restore);
        for held in self.members.iter_mut().filter(|it| member.may_serve() && !it.may_serve()) {
            held.standing = Standing::Held { missed_a_run: true };
        }
        self.members.push(member);
    }

    fn save(&self) -> Result<()> {
        save_json(self.path, &self.members)
    }

    fn own(&self) -> Option<&Member> {
        self.members.iter().find(|it| it.restore == self.cluster.restore)
    }

    fn others(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|it| it.restore != self.cluster.restore && it.may_serve())
    }

    /// A copy that may serve beside others stops looking for them once the operator has deleted its `old_nodes`.
    fn rivals(&self) -> impl Iterator<Item = &Member> {
        let is_looking = !self.cluster.old_nodes.is_empty() || !self.own().is_some_and(Member::may_serve);
        self.others().filter(move |_| is_looking)
    }

    fn expect_stopped(&self, other: &Member) -> Result<()> {
        ensure!(!self.is_running(other)?, "the cluster in {} still answers: stop it first", other.folder.display());
        Ok(())
    }

    fn is_running(&self, other: &Member) -> Result<bool> {
        let path = self.lock_file(&other.restore);
        match File::open(&path).map_err(TryLockError::Error).and_then(|it| it.try_lock()) {
            Ok(()) => Ok(false),
            Err(TryLockError::WouldBlock) => Ok(true),
            Err(TryLockError::Error(error)) if error.kind() == ErrorKind::NotFound => Ok(false),
            Err(error) => Err(error).with_context(|| format!("cannot lock {}", path.display())),
        }
    }

    fn lock_file(&self, restore: &Option<String>) -> PathBuf {
        self.path.with_extension(format!("{}.lock", restore.as_deref().unwrap_or("original").replace('/', "_")))
    }
}

impl Member {
    fn may_serve(&self) -> bool {
        !matches!(self.standing, Standing::Held { .. })
    }
}

/// A copy as release 0.5.0 listed it. That could not tell a held one from one that was resumed with the waiver.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Listed {
    restore: Option<String>,
    folder: PathBuf,
    has_taken_over: bool,
}

fn save_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let saved = becalm_cluster::write_durably(path, &serde_json::to_vec(value)?, 0o644);
    saved.with_context(|| format!("cannot write {}", path.display()))
}

/// Gives `None` if there is no such file.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let found = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        found => found.map_err(anyhow::Error::from).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
    };
    found.map(Some).with_context(|| format!("cannot read {}", path.display()))
}

#[cfg(test)]
mod tests;
