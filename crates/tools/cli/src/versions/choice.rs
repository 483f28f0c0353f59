//! Judges an edit against every version that has served, and chooses those that its build carries. `up`, `build` and `upgrade`
//! differ only in where they find them.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use becalm_cluster::guards::Judgement;
use becalm_edits::Terms;

use super::{Earlier, allow_beside, allow_carrying, allow_edit, clauses, reject_edit, version_of, workflows_of};
use crate::load::Loaded;

/// A version that is not served any more, if it ever was.
pub struct Bygone {
    pub version: Loaded,
    pub fate: Fate,
    /// Whether to carry it even if no workflow is known to need it.
    pub is_recent: bool,
    /// Whether the nodes will have the settings without which they cannot carry it.
    pub has_its_settings: bool,
}

impl Bygone {
    /// One that has served, and that the nodes carry no more.
    pub fn uncarried(version: Loaded) -> Bygone {
        Bygone { version, fate: Fate::Replaced, is_recent: false, has_its_settings: false }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    /// It came after the version that is served now.
    RolledBack,
    Replaced,
    /// It is not known to have served.
    Built,
}

/// The earlier versions to carry are all that are `served`, the first of which is now, and then some that are `bygone`. Those come the latest first.
/// `in_flight` has the version of each workflow that is known not to have ended.
pub fn choose(
    present: &Loaded,
    mut served: Vec<Loaded>,
    bygone: Vec<Bygone>,
    in_flight: BTreeSet<u64>,
    terms: Terms,
) -> Result<Earlier> {
    // An edit that some release has accepted already is not judged again.
    let is_new_edit = !terms.is_bygone && served.first().is_some_and(|it| version_of(it) != version_of(present));
    for (index, version) in served.iter().enumerate().filter(|it| version_of(it.1) != version_of(present)) {
        if terms.is_bygone {
            allow_carrying(version, present)?;
            continue;
        }
        let since = Vec::from_iter(served[..index].iter().map(|it| it.to_emit().edition()));
        let [old, new] = [version, present].map(|it| it.to_emit().edition());
        let terms = Terms { accepts_repeats: terms.accepts_repeats || !is_new_edit, ..terms };
        reject_edit(version, present, &becalm_edits::refusals_after(&old, &since, &new, terms))?;
    }
    if is_new_edit {
        allow_after(&served, &bygone, present, terms)?;
    }

    let judgement = if is_new_edit { judgement(&served, &bygone, present) } else { Judgement::default() };

    let mut seen = BTreeSet::from([version_of(present)]);
    served.retain(|version| seen.insert(version_of(version)));
    let (mut carried, mut is_carried) = (Vec::from_iter(served.iter().chain([present])), Vec::new());
    for (index, Bygone { version, is_recent, has_its_settings, .. }) in bygone.iter().enumerate() {
        let (is_needed, is_new) = (is_needed(version, &in_flight, &carried), seen.insert(version_of(version)));
        let is_wanted = is_new && (is_needed || *is_recent);
        let obstacle = is_wanted.then(|| obstacle(index, &bygone, &served, present)).flatten();
        // If another version has shut it out already, refusing this one would not help its workflows.
        if is_new_edit && is_needed && obstacle.is_none_or(|later| std::ptr::eq(later, present)) {
            allow_beside(version, &served[0], present).with_context(|| {
                let name = version_of(version);
                format!(
                    "workflows of version {name:016x} are in flight: let them end, or cancel them, before this edit"
                )
            })?;
        }
        is_carried.push(is_wanted && *has_its_settings && obstacle.is_none());
        carried.extend(is_carried[index].then_some(version));
    }
    warn_of_stranded(&bygone, &carried, &in_flight);
    let (mut earlier, own) = (Earlier { carried: served, history: Vec::new(), judgement }, clauses(present));
    for (Bygone { version, fate, .. }, is_carried) in bygone.into_iter().zip(is_carried) {
        let is_new = earlier.carried.iter().chain([present]).all(|it| version_of(it) != version_of(&version));
        if is_carried {
            earlier.carried.push(version);
        } else if is_new && fate != Fate::Built && own.covers(&clauses(&version)) {
            // Other clusters may be built for in the same folder.
            earlier.history.push(version);
        }
    }
    Ok(earlier)
}

fn judgement(served: &[Loaded], bygone: &[Bygone], present: &Loaded) -> Judgement {
    let with = |fate| bygone.iter().filter(move |it| it.fate == fate).map(|it| &it.version);
    let mut seen = BTreeSet::from([version_of(present)]);
    let follows = served.iter().chain(with(Fate::RolledBack)).map(version_of).filter(|&it| seen.insert(it)).collect();
    let earlier = with(Fate::Replaced).map(version_of).filter(|&it| seen.insert(it)).collect();
    Judgement { follows, earlier, ..Judgement::default() }
}

/// Names the workflows that will wait for their version, which no edit of the present one would help.
fn warn_of_stranded(bygone: &[Bygone], carried: &[&Loaded], in_flight: &BTreeSet<u64>) {
    for warning in stranded(bygone, carried, in_flight) {
        eprintln!(
            "warning: {warning}. Any that are in flight will wait: see `becalm workflows`, and docs/operations/workflows.md"
        );
    }
}

pub(super) fn stranded(bygone: &[Bygone], carried: &[&Loaded], in_flight: &BTreeSet<u64>) -> BTreeSet<String> {
    let dropped = bygone.iter().filter(|it| is_needed(&it.version, in_flight, carried)).map(|it| {
        let why =
            if it.has_its_settings { "they cannot use the data any more" } else { "a setting of theirs has no value" };
        format!("this build cannot run the workflows of version {:016x}, since {why}", version_of(&it.version))
    });
    let known =
        Vec::from_iter(bygone.iter().map(|it| &it.version).chain(carried.iter().copied()).flat_map(workflows_of));
    let lost = in_flight.iter().filter(|it| !known.contains(it));
    dropped.chain(lost.map(|it| format!("no text is at hand for the workflows with the `version` {it:016x}"))).collect()
}

/// Whether some workflow in flight may be of this version, and no `carried` one would read it alike. A workflow that formats 18
/// to 21 admitted has one number in programs whose enums differ.
fn is_needed(version: &Loaded, in_flight: &BTreeSet<u64>, carried: &[&Loaded]) -> bool {
    let runs = |other: &Loaded, workflow| {
        workflows_of(other).contains(&workflow)
            && other.to_emit().edition().has_variants_of(&version.to_emit().edition(), workflow)
    };
    workflows_of(version).into_iter().any(|it| in_flight.contains(&it) && !carried.iter().any(|other| runs(other, it)))
}

/// A client may repeat a request across several edits, and a counter keeps its identities for ever. So the edit is judged against
/// every version that has served. The one that is served now was judged against those before it, so what it does has had its consent.
fn allow_after(served: &[Loaded], bygone: &[Bygone], present: &Loaded, terms: Terms) -> Result<()> {
    let mut since = Vec::from_iter(served.iter().map(|it| &it.program));
    for Bygone { version, fate, .. } in bygone.iter().filter(|it| it.fate != Fate::Built) {
        let (old, new) = (&version.program, &present.program);
        if *fate == Fate::RolledBack {
            // This comes first, since the other tests take it that types have only grown.
            allow_edit(version, present, Terms { is_at_once: true, is_bygone: true, accepts_expiry: true, ..terms })?;
            reject_edit(version, present, becalm_edits::lowered_budget(old, new).as_slice())?;
        }
        reject_edit(version, present, &becalm_edits::harms_to_stored_facts(old, &since, new))?;
        if *fate == Fate::Replaced {
            reject_edit(version, present, &becalm_edits::repeats(old, &since[..1], new, terms))?;
        }
        since.push(old);
    }
    Ok(())
}

/// A later version that stores what the workflows of this bygone one cannot read or keep. The data may have that even after
/// an edit has undone the later version.
fn obstacle<'a>(index: usize, bygone: &'a [Bygone], served: &'a [Loaded], present: &'a Loaded) -> Option<&'a Loaded> {
    let (Bygone { version, fate, .. }, own) = (&bygone[index], clauses(&bygone[index].version));
    let has_served = |it: &'a Bygone| (it.fate != Fate::Built).then_some(&it.version);
    let is_later = |other: &&Loaded| {
        let theirs = clauses(other);
        theirs.covers(&own) && (*fate == Fate::Replaced || !own.covers(&theirs))
    };
    let later = served.iter().chain(bygone[..index].iter().filter_map(has_served)).filter(is_later);
    let own = version.to_emit().edition();
    later.chain([present]).find(|later| !becalm_edits::obstacles(&own, &later.to_emit().edition()).is_empty())
}
