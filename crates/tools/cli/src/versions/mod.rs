//! Judges an edit, and chooses the earlier versions that a build carries: to be served until the edit has gone out, and to
//! finish the workflows that they began.

mod choice;
mod numbering;
mod sources;
mod takeovers;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::guards::{Guards, Judgement};
use becalm_cluster::{Clauses, Cluster};
use becalm_edits::Terms;
use becalm_launch::terms::guards_in;
use becalm_launch::{CLUSTER_FILE, SERVED_FILE};
use becalm_node::Version;

use crate::load::{Loaded, Source, load_leniently};
pub use choice::{Bygone, Fate, choose};
pub use numbering::{announce_number, is_same_text, numbered, numbered_like, version_of_text};
use sources::{Sources, is_named_by_version, noted_as_rolled_back, read_if_any};
pub use takeovers::allow_takeovers;

/// So many earlier versions are carried even if no workflow is known to need them. Each makes the build longer.
pub const REMEMBERED: usize = 3;

const EVERY_REQUEST: &str = "*";

// What an edit may do only with its operator's word. (Clap would show a documentation comment as the command's own.)
#[derive(Clone, Default, clap::Args)]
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
    /// Say that you have seen to what a release before 0.6.0 has left, where the command cannot tell. Its refusal, or `status`, says what to check
    // This lets such an edit go out by hand, and ends the doubt about old rollbacks. It is off because a build cannot see the
    // workflows, tags, erasures and rollbacks of such a release. There is no gain to measure. See `journal/old-data.md`.
    #[arg(long)]
    pub no_old_data: bool,
}

impl Consent {
    pub fn terms(&self) -> Terms<'_> {
        Terms {
            is_at_once: false,
            is_bygone: false,
            accepts_repeats: self.accept_repeats.iter().any(|it| it == EVERY_REQUEST),
            accepts_repeats_of: &self.accept_repeats,
            accepts_expiry: self.accept_expiry,
            accepts_takeover: self.no_old_data,
        }
    }
}

// What an operator says of versions that the cluster has served, and of which the command has no text.
#[derive(Default, clap::Args)]
pub struct Unknown {
    /// The text of a version that has served before, or a folder of them, such as the `versions` of an earlier --dir
    #[arg(long, value_name = "PATH")]
    history: Vec<PathBuf>,
    /// Judge no edit against this version any more, since its text is lost. No client may repeat a request of it
    // This lets a cluster be edited without that text. It is off because a repeat could take effect twice. Turn it on only
    // if no folder, binary or backup has the text. There is no gain to measure. See `journal/served-once.md`.
    #[arg(long, value_name = "VERSION", value_parser = |text: &str| Version::from_str_radix(text, 16))]
    forget: Vec<Version>,
    /// Say that the served version replaced this one, where `status` asks. No client may repeat a request that only it understands
    // This ends the refusal of such requests. It is off because they would take effect twice if the version had been rolled back.
    // Turn it on when `status` asks, and your records agree. There is no gain to measure. See `journal/served-once.md`.
    #[arg(long, value_name = "VERSION", value_parser = |text: &str| Version::from_str_radix(text, 16))]
    replaced: Vec<Version>,
    /// Say that this version was rolled back to the served one, where `status` asks
    #[arg(long, value_name = "VERSION", value_parser = |text: &str| Version::from_str_radix(text, 16))]
    rolled_back: Vec<Version>,
}

impl Unknown {
    fn add_to(&self, judgement: &mut Judgement) {
        judgement.forgotten = self.forget.clone();
        (judgement.replaced, judgement.rolled_back) = (self.replaced.clone(), self.rolled_back.clone());
    }

    fn sources(&self) -> Result<Vec<Source>> {
        let mut paths = Vec::new();
        for path in &self.history {
            if !path.is_dir() {
                paths.push(path.clone());
                continue;
            }
            let entries = path.read_dir().with_context(|| format!("cannot read {}", path.display()))?;
            let all = entries.map(|entry| Ok(entry?.path())).collect::<Result<BTreeSet<_>>>()?;
            paths.extend(all.into_iter().filter(|it| it.extension().is_some_and(|extension| extension == "calm")));
        }
        paths.iter().map(|path| Ok(load_leniently(path)?.source)).collect()
    }
}

/// What a build has of the versions before its newest.
#[derive(Default)]
pub struct Earlier {
    pub carried: Vec<Loaded>,
    /// The others that have served, the latest first. The binaries keep only their texts.
    pub history: Vec<Loaded>,
    pub judgement: Judgement,
}

impl Earlier {
    pub fn to_emit<'a>(&'a self, source: impl Fn(&'a Loaded) -> becalm_emit::Source<'a>) -> becalm_launch::Earlier<'a> {
        let [carried, history] = [&self.carried, &self.history].map(|all| all.iter().map(&source).collect());
        becalm_launch::Earlier { carried, history, judgement: self.judgement.clone() }
    }

    /// Answers for the data that an earlier release has left in a folder of `up`. That never rolls back, and a restore has given it
    /// every version that the backup's nodes carried.
    pub fn answer_for_old_data(&mut self, dir: &Path, present: &Loaded) {
        let (guards, judgement) = (guards_in(dir), &mut self.judgement);
        if !Stored::in_folder(dir).is_some_and(|it| it.has_served) || !guards.served().is_empty() {
            return;
        }
        judgement.carries_every_rollback = true;
        let carried = Vec::from_iter(self.carried.iter().chain([present]).map(version_of));
        let mut replaced = guards.successors(version_of(present));
        replaced.retain(|it| !carried.contains(it) && !judgement.rolled_back_unlisted.contains(it));
        judgement.replaced.extend(replaced);
    }

    /// Fails if nodes with these guards would not serve the `present` version.
    pub fn satisfy(&mut self, guards: &Guards, present: &Loaded, unknown: &Unknown) -> Result<()> {
        unknown.add_to(&mut self.judgement);
        match guards.objection(version_of(present), &self.judgement) {
            Some(objection) => bail!("nothing was changed, because {objection}"),
            None => Ok(()),
        }
    }
}

/// Releases before 0.6.0 carried a version again after those that were rolled back to it. Gives those, from such an `order`.
pub fn rolled_back_in(order: &[Version]) -> Vec<Version> {
    let between = |(first, version)| &order[first..order.iter().rposition(|it| it == version).unwrap_or(first)];
    order.iter().enumerate().flat_map(|it| between(it).iter().skip(1)).copied().collect()
}

/// See [`Judgement::unordered`]. Only the versions with these numbers have no known place.
pub fn unordered(all: &[&Loaded], unplaced: &[Version]) -> Vec<(Version, Version)> {
    let all = Vec::from_iter(all.iter().map(|it| (version_of(it), it.to_emit().edition().with_former_versions())));
    let pairs = all.iter().flat_map(|served| all.iter().map(move |other| (served, other)));
    let pairs = pairs.filter(|(served, other)| served.0 != other.0 && unplaced.contains(&other.0));
    pairs
        .filter(|(served, other)| becalm_edits::order_matters(&served.1, &other.1))
        .map(|it| (it.0.0, it.1.0))
        .collect()
}

/// For a version of which only workflows are left. The guards have its lifetimes and tokens, and [`choose`] judges its repeats.
pub const BYGONE: Terms = Terms {
    is_at_once: true,
    is_bygone: true,
    accepts_repeats: true,
    accepts_repeats_of: &[],
    accepts_expiry: true,
    accepts_takeover: true,
};

/// The version as which a program goes out from `dir`. Without data, only a build that `keeps` another knows what has served.
pub fn numbered_in(dir: &Path, program: Loaded, keeps: Option<&PathBuf>) -> Result<Loaded> {
    let (sources, mut listed) = (Sources::read(dir)?, guards_in(dir).served());
    let served = match keeps.filter(|_| listed.is_empty()) {
        Some(path) => {
            let kept = load_kept(path, &sources)?.source;
            listed.extend(sources.served.iter().rev().chain([&kept]).map(|it| version_of_text(&it.text)));
            Some(kept)
        }
        // To build the last text again is no edit, so it keeps its number.
        None => read_if_any(&dir.join(SERVED_FILE))?.or(sources.built.first().filter(|_| listed.is_empty()).cloned()),
    };
    Ok(numbered(program, served.as_ref().map(|it| &*it.text).as_slice(), &listed))
}

/// The operator's own file lacks the number that a build in this folder has given it. A file of a `versions` folder names one
/// version exactly, which may be an earlier one with that text.
fn load_kept(path: &Path, sources: &Sources) -> Result<Loaded> {
    let kept = load_leniently(path)?;
    if is_named_by_version(&kept.source) {
        return Ok(kept);
    }
    Ok(numbered_like(kept, sources.built.iter().chain(&sources.served).map(|it| &*it.text)))
}

/// [Chooses](choose) among the versions that were `named`, those that the data in `dir` has been used with, and the last few that
/// were built there. Unless that refuses the edit, it records it for later builds.
pub fn earlier(present: &Loaded, named: &[PathBuf], unknown: &Unknown, dir: &Path, terms: Terms) -> Result<Earlier> {
    let (mut sources, stored, guards) = (Sources::read(dir)?, Stored::in_folder(dir), guards_in(dir));
    let mut served = named.iter().map(|path| load_kept(path, &sources)).collect::<Result<Vec<_>>>()?;
    becalm_cluster::own_folder(dir)?;
    let load = |source: &Source| source.clone().load_quietly();
    let built = Vec::from_iter(sources.built.iter().filter_map(load));
    let mut in_flight = becalm_launch::workflows_in_flight(dir)?;
    let is_assumed = sources.is_inherited && stored.is_some();
    in_flight.extend(built.iter().filter(|_| is_assumed).flat_map(workflows_of));
    let rolled_back_unlisted = rolled_back_in(&Vec::from_iter(built.iter().map(version_of)));

    let listed = guards.served();
    sources.add_earlier(unknown.sources()?);
    sources.follow(&listed);
    // The nodes may have been killed before they listed the version that came up.
    let is_listed = |it: &Source| listed.is_empty() || listed.contains(&version_of_text(&it.text));
    let noted = read_if_any(&dir.join(SERVED_FILE))?.filter(is_listed);
    let noted = noted.or_else(|| sources.served.first().filter(|it| !listed.is_empty() && is_listed(it)).cloned());
    let last = stored.as_ref().and_then(|stored| {
        noted.and_then(Source::load_quietly).or_else(|| built.into_iter().find(|it| stored.is_of(it)))
    });
    served.iter().rev().for_each(|named| sources.add(&present.source, Some(&named.source)));
    sources.add(&present.source, last.as_ref().map(|it| &it.source));
    let rolled_back = last.as_ref().map(|it| guards.served_after(version_of(it))).unwrap_or_default();
    served.splice(..0, last);

    // The folder's cluster file still has the settings of the versions that its last build carried.
    let cluster = read_if_any(&dir.join(CLUSTER_FILE))?.and_then(|file| Cluster::parse(&file.text).ok());
    let declared = served.iter().chain([present]).flat_map(|it| &it.program.settings).map(|it| it.name.clone());
    let given = Vec::from_iter(declared.chain(cluster.into_iter().flat_map(|it| it.settings.into_keys())));
    let has = |list: &[Source], source: &Source| list.iter().any(|it| it.text == source.text);
    let unserved = sources.built.iter().filter(|source| !has(&sources.served, source));
    let bygone = unserved.chain(&sources.served).filter_map(load).map(|version| Bygone {
        fate: match has(&sources.served, &version.source) {
            true if rolled_back.contains(&version_of(&version)) => Fate::RolledBack,
            true => Fate::Replaced,
            false => Fate::Built,
        },
        is_recent: has(sources.recent(), &version.source)
            || rolled_back.iter().chain(&rolled_back_unlisted).any(|&it| it == version_of(&version)),
        has_its_settings: becalm_launch::needed_when_carried(&version.program)
            .iter()
            .all(|it| given.contains(&it.name)),
        version,
    });
    let bygone = Vec::from_iter(bygone);
    let before = bygone.iter().filter(|_| !served.is_empty()).map(|it| &it.version);
    let known = becalm_launch::inherited_workflows(dir).map(|inherited| &inherited | &in_flight);
    allow_takeovers(present, served.iter().chain(before), known.as_ref(), terms)?;
    let mut earlier = choose(present, served, bygone, in_flight.clone(), terms)?;
    stored.iter().try_for_each(|stored| stored.allow(present, dir))?;
    earlier.judgement.rolled_back_unlisted = rolled_back_unlisted;
    for folder in unknown.history.iter().chain([&dir.join("versions")]) {
        earlier.judgement.rolled_back_unlisted.extend(noted_as_rolled_back(folder)?);
    }
    // A restore may carry a version that stays unserved.
    match terms.is_bygone {
        true => unknown.add_to(&mut earlier.judgement),
        false => earlier.satisfy(&guards, present, unknown)?,
    }
    if is_assumed {
        sources.save_served()?;
        becalm_launch::assume_in_flight(dir, &in_flight)?;
    }
    sources.save(&earlier.carried).map(|()| earlier)
}

/// Gives a restored folder the texts of the versions that had served, and that its backup's binaries did not carry.
pub fn keep_history<'a>(dir: &Path, texts: impl Iterator<Item = &'a str>) -> Result<()> {
    let mut sources = Sources::read(dir)?;
    sources.add_earlier(texts.map(|text| Source { path: PathBuf::new(), text: text.into() }));
    sources.save_served()
}

/// Adds to the versions that a cluster's nodes have those that only this folder or the operator has, and keeps all their texts.
/// The `guards` then say which were rolled back from the `served` one.
pub fn with_the_folder(
    dir: &Path,
    [served, edited]: [&Loaded; 2],
    mut bygone: Vec<Bygone>,
    guards: &Guards,
    unknown: &Unknown,
) -> Result<Vec<Bygone>> {
    let (mut sources, stored, listed) = (Sources::read(dir)?, clauses(served), guards.served());
    let has_served = bygone.iter().rev().filter(|it| it.fate != Fate::Built).map(|it| &it.version);
    has_served.chain([served]).for_each(|it| sources.add(&edited.source, Some(&it.source)));
    sources.add_earlier(unknown.sources()?);
    sources.follow(&listed);
    sources.save(&[])?;
    let known = Vec::from_iter(bygone.iter().map(|it| &it.version).chain([served]).map(version_of));
    // Other clusters may be upgraded from the same folder.
    let is_missing = |it: &Loaded| {
        !known.contains(&version_of(it)) && (listed.contains(&version_of(it)) || stored.covers(&clauses(it)))
    };
    bygone
        .extend(sources.served.into_iter().filter_map(Source::load_quietly).filter(is_missing).map(Bygone::uncarried));
    let rolled_back = guards.served_after(version_of(served));
    for it in bygone.iter_mut().filter(|it| rolled_back.contains(&version_of(&it.version))) {
        (it.fate, it.is_recent) = (Fate::RolledBack, true);
    }
    bygone.sort_by_key(|it| it.fate != Fate::RolledBack);
    Ok(bygone)
}

fn workflows_of(version: &Loaded) -> Vec<u64> {
    becalm_emit::workflow_versions(&version.program).iter().map(|it| it.1).collect()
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
    /// False if this release made the folder, and its node has yet to note what it serves.
    has_served: bool,
}

impl Stored {
    /// That of the data folder under `dir` which has come furthest, if there is any.
    fn in_folder(dir: &Path) -> Option<Stored> {
        let read = |folder: fs::DirEntry| {
            let text = fs::read_to_string(folder.path().join("identity")).ok()?;
            let identity: serde_json::Value = serde_json::from_str(text.lines().next()?).ok()?;
            let clauses: Clauses = serde_json::from_value(identity["charter"]["clauses"].clone()).unwrap_or_default();
            let declarations = serde_json::from_value(identity["charter"]["declarations"].clone()).unwrap_or_default();
            let has_served = identity["charter"]["format"] != becalm_node::DISK || !identity["promised"].is_null();
            Some(Stored { clauses: clauses.without_values(), declarations, has_served })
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
