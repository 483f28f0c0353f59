//! Judges an edit, and chooses the earlier versions that a build carries: to be served until the edit has gone out, and to
//! finish the workflows that they began.

mod choice;
mod returns;
mod sources;
#[cfg(test)]
mod tests;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use becalm_cluster::{Clauses, Cluster};
use becalm_edits::Terms;
use becalm_launch::{CLUSTER_FILE, SERVED_FILE};

use crate::load::{Loaded, Source, load_leniently};
pub use choice::{Bygone, Fate, choose};
pub use returns::list_returns;
use sources::{Sources, read_if_any};

/// So many earlier versions are carried even if no workflow is known to need them. Each makes the build longer.
pub const REMEMBERED: usize = 3;

const EVERY_REQUEST: &str = "*";

// What an edit may do only with its operator's word. (Clap would show a documentation comment as the command's own.)
#[derive(Clone, clap::Args)]
pub struct Consent {
    /// Accept an edit across which a repeated request could take effect twice. No client may repeat one from before it.
    /// Name the request, and give this once for each; with no name it covers all
    // This lets a request change in place, with no new path. It is off because only the operator knows whether clients
    // still repeat old requests. Turn it on once none does. There is no gain to measure. See `journal/clauses.md`.
    #[arg(long, value_name = "REQUEST", num_args = 0..=1, require_equals = true, default_missing_value = EVERY_REQUEST)]
    accept_repeats: Vec<String>,
    /// Accept an edit that adds or shortens an expiry, and so deletes data
    // This lets stored data begin to expire. It is off because a mistyped duration would delete what no rollback brings
    // back. Turn it on once you have checked the duration. There is no gain to measure. See `journal/expiry.md`.
    #[arg(long)]
    accept_expiry: bool,
}

impl Consent {
    pub fn terms(&self) -> Terms<'_> {
        Terms {
            is_at_once: false,
            is_bygone: false,
            accepts_repeats: self.accept_repeats.iter().any(|it| it == EVERY_REQUEST),
            accepts_repeats_of: &self.accept_repeats,
            accepts_expiry: self.accept_expiry,
        }
    }
}

/// For a version of which only workflows are left. The guards have its lifetimes and tokens, and [`choose`] judges its repeats.
pub const BYGONE: Terms =
    Terms { is_at_once: true, is_bygone: true, accepts_repeats: true, accepts_repeats_of: &[], accepts_expiry: true };

/// [Chooses](choose) among the versions that were `named`, those that the data in `dir` has been used with, and the last few that
/// were built there. Unless that refuses the edit, it records it for later builds.
pub fn earlier(present: &Loaded, named: &[PathBuf], dir: &Path, terms: Terms) -> Result<Vec<Loaded>> {
    let mut served = named.iter().map(|path| load_leniently(path)).collect::<Result<Vec<_>>>()?;
    becalm_cluster::own_folder(dir)?;
    let (mut sources, stored) = (Sources::read(dir)?, Stored::in_folder(dir));
    let load = |source: &Source| Source { path: source.path.clone(), text: source.text.clone() }.load_quietly();
    let noted = read_if_any(&dir.join(SERVED_FILE))?.and_then(Source::load_quietly);
    let last = stored
        .as_ref()
        .and_then(|stored| noted.or_else(|| sources.built.iter().filter_map(load).find(|it| stored.is_of(it))));
    // A restore lists a version twice among those that were built, as an operator may among those that are named.
    let mut orders = vec![
        Vec::from_iter(served.iter().map(version_of)),
        Vec::from_iter(sources.built.iter().filter_map(load).map(|it| version_of(&it))),
    ];
    if let Some(kept) = served.first().filter(|_| !terms.is_at_once) {
        let others = sources.add_successor(&kept.source, &present.source).filter_map(load).map(|it| version_of(&it));
        orders.push([version_of(kept)].into_iter().chain(others).chain([version_of(kept)]).collect());
    }
    served.iter().rev().for_each(|named| sources.add(&present.source, Some(&named.source)));
    sources.add(&present.source, last.as_ref().map(|it| &it.source));
    served.extend(last);

    // The folder's cluster file still has the settings of the versions that its last build carried.
    let cluster = read_if_any(&dir.join(CLUSTER_FILE))?.and_then(|file| Cluster::parse(&file.text).ok());
    let declared = served.iter().chain([present]).flat_map(|it| &it.program.settings).map(|it| it.name.clone());
    let given = Vec::from_iter(declared.chain(cluster.into_iter().flat_map(|it| it.settings.into_keys())));
    let has = |list: &[Source], source: &Source| list.iter().any(|it| it.text == source.text);
    let unserved = sources.built.iter().filter(|source| !has(&sources.served, source));
    let bygone = unserved.chain(&sources.served).filter_map(load).map(|version| Bygone {
        fate: if has(&sources.served, &version.source) { Fate::Replaced } else { Fate::Built },
        is_recent: has(sources.recent(), &version.source),
        has_its_settings: becalm_launch::needed_when_carried(&version.program)
            .iter()
            .all(|it| given.contains(&it.name)),
        version,
    });
    let mut versions = choose(present, served, bygone.collect(), becalm_launch::workflows_in_flight(dir)?, terms)?;
    orders.iter().for_each(|order| list_returns(&mut versions, order));
    stored.iter().try_for_each(|stored| stored.allow(present, dir))?;
    sources.save().map(|()| versions)
}

/// The versions that have served before this one, as far as `dir` knows, and that its build does not carry.
pub fn history(present: &Loaded, carried: &[Loaded], dir: &Path) -> Result<Vec<Loaded>> {
    let is_carried = |version: &Loaded| carried.iter().chain([present]).any(|it| version_of(it) == version_of(version));
    let (own, served) = (clauses(present), Sources::read(dir)?.served.into_iter().filter_map(Source::load_quietly));
    // Other clusters may be built for in the same folder.
    Ok(served.filter(|it| !is_carried(it) && own.covers(&clauses(it))).collect())
}

/// Adds to the versions that a cluster's nodes carry those that they carried at an earlier upgrade from this folder.
pub fn with_the_forgotten(dir: &Path, served: &Loaded, mut bygone: Vec<Bygone>) -> Result<Vec<Bygone>> {
    let (mut sources, stored) = (Sources::read(dir)?, clauses(served));
    let has_served = bygone.iter().rev().filter(|it| it.fate != Fate::Built).map(|it| &it.version);
    has_served.chain([served]).for_each(|it| sources.add(&served.source, Some(&it.source)));
    let rolled_back = bygone.iter().filter(|it| matches!(it.fate, Fate::RolledBack | Fate::RolledBackEarlier));
    rolled_back.for_each(|it| sources.set_rolled_back(&it.version.source, true));
    sources.set_rolled_back(&served.source, false);
    sources.save()?;
    sources
        .served
        .retain(|source| bygone.iter().map(|it| &it.version).chain([served]).all(|it| it.source.text != source.text));
    // Other clusters may be upgraded from the same folder.
    let forgotten = sources.served.drain(..).filter_map(Source::load_quietly).filter(|it| stored.covers(&clauses(it)));
    bygone.extend(forgotten.map(Bygone::uncarried));
    for it in bygone.iter_mut().filter(|it| it.fate == Fate::Replaced && sources.is_rolled_back(&it.version.source)) {
        it.fate = Fate::RolledBackEarlier;
    }
    Ok(bygone)
}

pub fn version_of(loaded: &Loaded) -> u64 {
    becalm_emit::version(loaded.to_emit())
}

pub fn refusals(before: &Loaded, after: &Loaded, terms: Terms) -> Vec<becalm_syntax::Diagnostic> {
    becalm_edits::refusals(&before.to_emit().edition(), &after.to_emit().edition(), terms)
}

/// Prints why `after` may not follow `before`, and fails; unless it may.
pub fn allow_edit(before: &Loaded, after: &Loaded, terms: Terms) -> Result<()> {
    reject_edit(before, after, &refusals(before, after, terms))
}

/// Judges the edit from `served` to `present` for the workflows of an `earlier` version.
pub fn allow_beside(earlier: &Loaded, served: &Loaded, present: &Loaded) -> Result<()> {
    let [old, served, new] = [earlier, served, present].map(|it| it.to_emit().edition());
    reject_edit(earlier, present, &becalm_edits::refusals_since(&old, &served, &new, BYGONE))
}

/// Fails only if no release can have carried the `earlier` version beside the `later` one.
pub fn allow_carrying(earlier: &Loaded, later: &Loaded) -> Result<()> {
    let [old, new] = [earlier, later].map(|it| it.to_emit().edition().with_former_versions());
    reject_edit(earlier, later, &becalm_edits::obstacles(&old, &new))
}

fn reject_edit(before: &Loaded, after: &Loaded, errors: &[becalm_syntax::Diagnostic]) -> Result<()> {
    let Some(first) = errors.first() else { return Ok(()) };
    after.source.reject(errors);
    bail!("this program cannot run on the data of {}: {}", before.source.path.display(), first.title)
}

/// The terms on which a simulated version follows each earlier one, the newest first. No real data expires there.
pub fn terms_in_simulation() -> impl Iterator<Item = Terms<'static>> {
    [Terms { accepts_expiry: true, ..Terms::default() }].into_iter().chain(std::iter::repeat(BYGONE))
}

/// Names a program's version as `serve` does, and each of its workflows' as `becalm workflows --json` does.
pub fn describe(loaded: &Loaded) -> String {
    let workflows = becalm_emit::workflow_versions(&loaded.program).into_iter();
    let workflows: String =
        workflows.map(|(request, version)| format!("\n  workflow `{request}`: {version:016x}")).collect();
    format!("version {:016x}, from {}{workflows}", becalm_emit::version(loaded.to_emit()), loaded.source.path.display())
}

/// What a data folder says of its program. Formats 18 and 19 have only `declarations`, and later ones only `clauses`.
struct Stored {
    declarations: Vec<(String, u64)>,
    clauses: Clauses,
}

impl Stored {
    /// That of the data folder under `dir` which has come furthest, if there is any.
    fn in_folder(dir: &Path) -> Option<Stored> {
        let read = |folder: fs::DirEntry| {
            let text = fs::read_to_string(folder.path().join("identity")).ok()?;
            let identity: serde_json::Value = serde_json::from_str(text.lines().next()?).ok()?;
            let clauses: Clauses = serde_json::from_value(identity["charter"]["clauses"].clone()).unwrap_or_default();
            let declarations = serde_json::from_value(identity["charter"]["declarations"].clone()).unwrap_or_default();
            Some(Stored { clauses: clauses.without_values(), declarations })
        };
        let all = dir.join("data").read_dir().ok()?.flatten().filter_map(read);
        all.reduce(|one, other| if one.clauses.covers(&other.clauses) { one } else { other })
    }

    fn is_of(&self, version: &Loaded) -> bool {
        match self.clauses.is_empty() {
            true => {
                let of_code = self.declarations.iter().filter(|(name, _)| !name.starts_with("the value of"));
                of_code.eq(&becalm_emit::fingerprint(&version.program, &version.checked))
            }
            false => self.clauses == clauses(version),
        }
    }

    fn allow(&self, version: &Loaded, dir: &Path) -> Result<()> {
        let (own, dir) = (clauses(version), dir.display());
        ensure!(
            own.covers(&self.clauses),
            "this program cannot run on the data in {dir}: {}",
            own.differences(&self.clauses)
        );
        Ok(())
    }
}

pub fn clauses(version: &Loaded) -> Clauses {
    let mut clauses = Clauses::default();
    version
        .to_emit()
        .edition()
        .clauses
        .iter()
        .for_each(|it| clauses.insert(&it.subject, &it.aspect, bound(it.bound), it.value));
    clauses
}

fn bound(bound: becalm_edits::Bound) -> becalm_cluster::Bound {
    match bound {
        becalm_edits::Bound::Same => becalm_cluster::Bound::Same,
        becalm_edits::Bound::AtLeast => becalm_cluster::Bound::AtLeast,
        becalm_edits::Bound::WhileUsed => becalm_cluster::Bound::WhileUsed,
        becalm_edits::Bound::Retired => becalm_cluster::Bound::Retired,
    }
}
