//! The earlier versions of a program that a build carries, so that each workflow is finished by the code that began it.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use becalm_launch::private_folder;

use crate::load::{Loaded, Source, load};

/// Each makes the build longer, and a workflow seldom outlasts more edits than this.
const REMEMBERED: usize = 3;

/// Those that were `named`, and the last few that were built in `dir`. The present one is remembered there in turn.
pub fn earlier(present: &Loaded, named: &[PathBuf], dir: &Path) -> Result<Vec<Loaded>> {
    let fingerprint = becalm_emit::fingerprint(&present.program);
    let objection = |other: &Loaded| {
        let before = becalm_emit::fingerprint(&other.program);
        (before != fingerprint).then(|| becalm_cluster::differences(&before, &fingerprint))
    };
    let mut versions = Vec::new();
    for path in named {
        let version = load(path)?;
        if let Some(changes) = objection(&version) {
            bail!("this edit of {} cannot be made to a program that has data: {changes}", path.display());
        }
        versions.push(version);
    }
    becalm_cluster::own_folder(dir)?;
    let remembered = remember(&present.source.text, &dir.join("versions"))?;
    versions.extend(remembered.into_iter().filter_map(Source::load_quietly).filter(|it| objection(it).is_none()));
    let mut seen = vec![present.source.text.clone()];
    versions.retain(|it| (!seen.contains(&it.source.text)).then(|| seen.push(it.source.text.clone())).is_some());
    Ok(versions)
}

/// Gives the others, newest first. The files are numbered in that order, from 0 for the present one.
fn remember(present: &str, folder: &Path) -> Result<Vec<Source>> {
    let path = |age: usize| folder.join(format!("{age}.calm"));
    let stored = (0..=REMEMBERED).filter_map(|age| Source::read(&path(age)).ok());
    let others: Vec<_> = stored.filter(|other| other.text != present).take(REMEMBERED).collect();
    let texts = [present].into_iter().chain(others.iter().map(|other| &other.text[..]));
    let write = || texts.enumerate().try_for_each(|(age, text)| fs::write(path(age), text));
    private_folder(folder)?;
    write().with_context(|| format!("cannot write {}", folder.display()))?;
    Ok(others)
}
