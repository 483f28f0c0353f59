//! `becalm routes`: writes the routing map, by which a client of your own can send each request to its key's cell.

mod follower;
mod names;
mod weights;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};

pub use follower::{Follower, Source};

#[derive(clap::Args)]
#[command(after_help = "The map holds the cluster's secret `hash_seed`, so give it to no public client. \
                        See docs/operations/balancer.md.")]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// The file to write, which only its owner can read
    #[arg(long, value_name = "FILE", default_value = "routes.json")]
    to: PathBuf,
    /// Keep running, and write the file again whenever the cluster, its program or a gateway's weight changes
    #[arg(long)]
    follow: bool,
}

pub fn run(args: Args) -> Result<()> {
    read_own(&args.to, "\"hash_seed\":", "a routing map")?;
    let file = Arc::new(weights::MapFile::new(args.to.clone()));
    if args.follow {
        let file = file.clone();
        std::thread::spawn(move || file.follow_weights());
    }
    let publish = |cluster: &_, map: &_| {
        file.replace(cluster, map)?;
        Ok(format!("Wrote {}", args.to.display()))
    };
    Follower::new(&args.source).run(args.follow, publish, |cluster| file.refresh(cluster))
}

/// Reads a file that is to be replaced, unless it is missing or empty. One without `mark` in it is somebody else's, and is refused.
pub fn read_own(path: &Path, mark: &str, what: &str) -> Result<Option<String>> {
    let (Ok(found), shown) = (path.symlink_metadata(), path.display()) else { return Ok(None) };
    ensure!(found.is_file(), "{shown} is a folder, a link or a device: name a file with --to");
    let text = becalm_cluster::read_text(path).with_context(|| format!("cannot read {shown}"))?;
    if text.trim().is_empty() {
        return Ok(None);
    }
    ensure!(text.contains(mark), "{shown} exists, and is not {what}: move it away, or name another file with --to");
    Ok(Some(text))
}

/// Replaces a file all at once, with one that only its owner can read.
pub fn write_privately(path: &Path, text: &str) -> Result<()> {
    let write = || {
        let mut draft = tempfile::NamedTempFile::new_in(std::path::absolute(path)?.with_file_name(""))?;
        draft.write_all(text.as_bytes())?;
        draft.as_file().sync_all()?;
        anyhow::Ok(draft.persist(path).map(drop)?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
