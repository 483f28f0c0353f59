//! Judges an edit, and chooses the earlier versions that a build carries: to be served until the edit has gone out, and to
//! finish the workflows that they began.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::Clauses;
use becalm_edits::Terms;
use becalm_launch::{SERVED_FILE, private_folder};

use crate::load::{Loaded, Source, load_leniently};

/// Each makes the build longer, and a workflow seldom outlasts more edits than this.
pub const REMEMBERED: usize = 3;

// What an edit may do only with its operator's word. (Clap would show a documentation comment as the command's own.)
#[derive(Clone, Copy, clap::Args)]
pub struct Consent {
    /// Accept an edit across which a repeated request could take effect twice. No client may repeat one from before it
    // This lets a request change in place, with no new path. It is off because only the operator knows whether clients
    // still repeat old requests. Turn it on once none does. There is no gain to measure. See `journal/clauses.md`.
    #[arg(long)]
    accept_repeats: bool,
    /// Accept an edit that adds or shortens an expiry, and so deletes data
    // This lets stored data begin to expire. It is off because a mistyped duration would delete what no rollback brings
    // back. Turn it on once you have checked the duration. There is no gain to measure. See `journal/expiry.md`.
    #[arg(long)]
    accept_expiry: bool,
}

impl Consent {
    pub fn terms(self) -> Terms {
        Terms {
            is_at_once: false,
            is_bygone: false,
            accepts_repeats: self.accept_repeats,
            accepts_expiry: self.accept_expiry,
        }
    }
}

/// For a version of which only workflows are left.
pub const BYGONE: Terms = Terms { is_at_once: true, is_bygone: true, accepts_repeats: true, accepts_expiry: true };

/// Returns the earlier versions: those that were `named`, the one that the data in `dir` was last used with, and the last few
/// that were built there. It refuses an edit that may not follow the first two kinds, and otherwise records it for later builds.
pub fn earlier(present: &Loaded, named: &[PathBuf], dir: &Path, terms: Terms) -> Result<Vec<Loaded>> {
    let mut versions = named.iter().map(|path| load_leniently(path)).collect::<Result<Vec<_>>>()?;
    versions.iter().try_for_each(|version| allow_edit(version, present, terms))?;
    becalm_cluster::own_folder(dir)?;
    let path = |age: usize| dir.join("versions").join(format!("{age}.calm"));
    let read = |path: PathBuf| Source::read(&path).ok()?.load_quietly();
    let mut remembered = Vec::from_iter((0..=REMEMBERED).map(path).filter_map(read));
    let others = remembered.iter().map(|it| &it.source.text).filter(|&text| *text != present.source.text);
    let texts = Vec::from_iter([&present.source.text].into_iter().chain(others.take(REMEMBERED)).cloned());

    if let Some(stored) = Stored::in_folder(dir) {
        let is_writer = |it: &Loaded| stored.is_of(it);
        let last =
            read(dir.join(SERVED_FILE)).or_else(|| Some(remembered.remove(remembered.iter().position(is_writer)?)));
        last.iter().try_for_each(|last| allow_edit(last, present, terms))?;
        stored.allow(present, dir)?;
        versions.extend(last);
    }
    let declared =
        Vec::from_iter(versions.iter().chain([present]).flat_map(|it| &it.program.settings).map(|it| &it.name));
    remembered
        .retain(|it| becalm_launch::needed_when_carried(&it.program).iter().all(|it| declared.contains(&&it.name)));
    versions.extend(remembered.into_iter().filter(|it| refusals(it, present, BYGONE).is_empty()));
    let mut seen = vec![present.source.text.clone()];
    versions.retain(|it| (!seen.contains(&it.source.text)).then(|| seen.push(it.source.text.clone())).is_some());

    private_folder(&dir.join("versions"))?;
    for (age, text) in texts.iter().enumerate() {
        fs::write(path(age), text).with_context(|| format!("cannot write {}", path(age).display()))?;
    }
    Ok(versions)
}

pub fn refusals(before: &Loaded, after: &Loaded, terms: Terms) -> Vec<becalm_syntax::Diagnostic> {
    becalm_edits::refusals(&before.to_emit().edition(), &after.to_emit().edition(), terms)
}

/// Prints why `after` may not follow `before`, and fails; unless it may.
pub fn allow_edit(before: &Loaded, after: &Loaded, terms: Terms) -> Result<()> {
    let errors = refusals(before, after, terms);
    let Some(first) = errors.first() else { return Ok(()) };
    after.source.reject(&errors);
    bail!("this program cannot run on the data of {}: {}", before.source.path.display(), first.title)
}

/// The terms on which a simulated version follows each earlier one, the newest first. No real data expires there.
pub fn terms_in_simulation() -> impl Iterator<Item = Terms> {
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
