//! The earlier versions of a program that a build carries, so that each workflow is finished by the code that began it.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use becalm_launch::private_folder;

use crate::load::{Loaded, Source, load};

/// Each makes the build longer, and a workflow seldom outlasts more edits than this.
const REMEMBERED: usize = 3;

/// Returns the earlier versions: those that were `named`, and the last few that were built in `dir`. It also records
/// the present version there, for later builds.
pub fn earlier(present: &Loaded, named: &[PathBuf], dir: &Path) -> Result<Vec<Loaded>> {
    let mut versions = named.iter().map(|path| load(path)).collect::<Result<Vec<_>>>()?;
    versions.iter().try_for_each(|version| allow_edit(version, present))?;
    becalm_cluster::own_folder(dir)?;
    let remembered = remember(&present.source.text, &dir.join("versions"))?;
    versions
        .extend(remembered.into_iter().filter_map(Source::load_quietly).filter(|it| allow_edit(it, present).is_ok()));
    let mut seen = vec![present.source.text.clone()];
    versions.retain(|it| (!seen.contains(&it.source.text)).then(|| seen.push(it.source.text.clone())).is_some());
    Ok(versions)
}

/// Fails, and names what has changed, unless `after` can run on the data of `before`.
pub fn allow_edit(before: &Loaded, after: &Loaded) -> Result<()> {
    let [old, new] = [before, after].map(|version| becalm_emit::fingerprint(&version.program, &version.checked));
    let path = before.source.path.display();
    ensure!(old == new, "this program cannot run on the data of {path}: {}", becalm_cluster::differences(&old, &new));
    Ok(())
}

/// Names a program's version as `serve` does, and each of its workflows' as `becalm workflows --json` does.
pub fn describe(loaded: &Loaded) -> String {
    let workflows = becalm_emit::workflow_versions(&loaded.program).into_iter();
    let workflows: String =
        workflows.map(|(request, version)| format!("\n  workflow `{request}`: {version:016x}")).collect();
    format!("version {:016x}, from {}{workflows}", becalm_emit::version(loaded.to_emit()), loaded.source.path.display())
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
