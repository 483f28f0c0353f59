//! The cluster lists the versions that it has served, in the order in which each first did.
//!
//! A version joins the list only from a build that was judged against all of it, and it joins once. So the versions after the
//! one that a node serves are those that were rolled back, or of which its binaries know nothing. See `journal/served-once.md`.

use std::collections::BTreeMap;

use becalm_node::Version;
use serde::{Deserialize, Serialize};

use super::Guards;

const SERVED: &str = "served version ";
const FORGOTTEN: &str = "forgotten version ";
/// Such a version is listed as if it had been rolled back, since nothing showed that it had not.
const UNORDERED: &str = "unordered version ";
const REPLACED: &str = "replaced version ";
const ROLLED_BACK: &str = "rolled back version ";
/// Such a version last served before the list began, so no guard names the routes on which it read more fields.
const UNDESCRIBED: &str = "undescribed version ";
pub(super) const UNTRACED: &str = "data with no trace of rollbacks";
/// Such data has traced its rollbacks for a while, and does not show whether it is older than that.
pub(super) const PARTLY_TRACED: &str = "data that may be older than its trace of rollbacks";
const DELETED: &str = "deleted state ";
const ALL_CARRIED: &str = "every untraced rollback is carried";

/// What the newest version of a build was judged against.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Judgement {
    /// The version that it is to replace, and then any that were rolled back to that. There are none if it is no edit.
    pub follows: Vec<Version>,
    /// Those that served before, whose requests may still be repeated.
    pub earlier: Vec<Version>,
    /// Those whose texts are lost, and without which the operator has agreed to go on.
    pub forgotten: Vec<Version>,
    /// Those that a release before 0.6.0, which kept no list, had rolled back.
    pub rolled_back_unlisted: Vec<Version>,
    /// Pairs of carried versions. The second may have been rolled back to the first, which would then mistake its repeats.
    #[serde(default)]
    pub unordered: Vec<(Version, Version)>,
    /// What the operator says of such a second version: that it served before the first, or after it.
    #[serde(default)]
    pub replaced: Vec<Version>,
    #[serde(default)]
    pub rolled_back: Vec<Version>,
    /// Whether the build is known to carry every version that was rolled back with no trace in the data.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub carries_every_rollback: bool,
}

impl Judgement {
    pub fn covers(&self, version: Version) -> bool {
        self.follows.contains(&version) || self.earlier.contains(&version)
    }
}

impl Guards {
    /// The place of each listed version. Nodes that list one at the same moment may differ, and the best informed counts.
    fn places(&self) -> BTreeMap<Version, usize> {
        let entry = |rest: &str| {
            let (version, place) = rest.split_once(": ")?;
            Some((Version::from_str_radix(version, 16).ok()?, place.parse().ok()?))
        };
        let mut entries = Vec::from_iter(self.names_after(SERVED).filter_map(entry));
        entries.sort();
        let is_replaced = |it| self.says(UNORDERED, it) && self.is_said_to_be_replaced(it);
        entries.into_iter().map(|(version, place)| (version, if is_replaced(version) { 0 } else { place })).collect()
    }

    fn says(&self, what: &str, version: Version) -> bool {
        self.0.contains_key(&format!("{what}{version:016x}"))
    }

    /// Whether an operator has begun to delete this retired state. No version that has it could serve again.
    pub fn has_deleted(&self, table: becalm_node::TableId) -> bool {
        self.0.contains_key(&format!("{DELETED}{table}"))
    }

    pub fn note_deletion(&mut self, table: becalm_node::TableId) {
        self.mark(format!("{DELETED}{table}"));
    }

    pub(super) fn has_forgotten(&self, version: Version) -> bool {
        self.says(FORGOTTEN, version)
    }

    pub(super) fn is_said_to_be_replaced(&self, version: Version) -> bool {
        self.says(REPLACED, version) && !self.says(ROLLED_BACK, version)
    }

    /// Whether the cluster has data that shows no rollback, and nobody has said that the list has every one.
    pub(super) fn may_lack_a_rollback(&self) -> bool {
        self.0.contains_key(UNTRACED) && !self.0.contains_key(ALL_CARRIED)
    }

    /// The same for any data of a release before 0.6.0. That of 0.5.0 may have come from an earlier one, and hardly any has.
    pub fn lacks_the_word_on_rollbacks(&self) -> bool {
        self.has_old_data() && !self.0.contains_key(ALL_CARRIED)
    }

    /// Whether some replica has upgraded data of a release before 0.6.0.
    pub fn has_old_data(&self) -> bool {
        self.0.contains_key(UNTRACED) || self.0.contains_key(PARTLY_TRACED)
    }

    pub(super) fn note_every_rollback_is_carried(&mut self) {
        self.mark(ALL_CARRIED.into());
    }

    /// Adds a version that was rolled back before the list began.
    pub(super) fn list_rolled_back(&mut self, version: Version) {
        self.list(version);
        self.mark(format!("{UNDESCRIBED}{version:016x}"));
    }

    /// Those that were rolled back to this one before the list began. Only a build that carries them can tell their requests.
    pub(super) fn undescribed_after(&self, version: Version) -> Vec<Version> {
        self.served_after(version).into_iter().filter(|&it| self.says(UNDESCRIBED, it)).collect()
    }

    /// Adds a version to the end of the list, where it stays unless an operator says that it was replaced.
    pub(super) fn list_unordered(&mut self, version: Version) {
        self.list_rolled_back(version);
        self.mark(format!("{UNORDERED}{version:016x}"));
    }

    pub(super) fn take_statements(&mut self, judgement: &Judgement) {
        for (what, versions) in [(REPLACED, &judgement.replaced), (ROLLED_BACK, &judgement.rolled_back)] {
            versions.iter().for_each(|version| self.mark(format!("{what}{version:016x}")));
        }
    }

    /// Those that are only taken to have served later than this one.
    pub(super) fn unordered_after(&self, version: Version) -> Vec<Version> {
        let later = self.served_after(version).into_iter();
        later.filter(|&it| self.says(UNORDERED, it) && !self.says(ROLLED_BACK, it)).collect()
    }

    /// The listed versions, the oldest first.
    pub fn served(&self) -> Vec<Version> {
        let mut all = Vec::from_iter(self.places());
        all.sort_by_key(|&(_, place)| place);
        all.into_iter().map(|(version, _)| version).collect()
    }

    /// Those that first served later than this one did. There are none if it is not listed.
    pub fn served_after(&self, version: Version) -> Vec<Version> {
        let places = self.places();
        let is_later = |other: &Version| places.get(&version).is_some_and(|own| places[other] > *own);
        self.served().into_iter().filter(is_later).collect()
    }

    /// Adds a version to the end of the list, unless that has it.
    pub(super) fn list(&mut self, version: Version) {
        let places = self.places();
        if !places.contains_key(&version) {
            self.mark(format!("{SERVED}{version:016x}: {}", places.values().max().map_or(1, |last| last + 1)));
        }
    }

    /// Adds a version that served before the list began.
    pub(super) fn list_first(&mut self, version: Version) {
        self.mark(format!("{SERVED}{version:016x}: 0"));
    }

    /// No later build need be judged against this version.
    pub(super) fn forget(&mut self, version: Version) {
        self.mark(format!("{FORGOTTEN}{version:016x}"));
    }

    /// Why a build may not bring its `newest` version into service, in words for an operator.
    pub fn objection(&self, newest: Version, judgement: &Judgement) -> Option<String> {
        let served = self.served();
        if served.contains(&newest) {
            return self.served_after(newest).iter().any(|it| judgement.follows.contains(it)).then(|| {
                format!(
                    "version {newest:016x} has served before, and cannot follow a later one. Add a comment to its text"
                )
            });
        }
        let replaced = judgement.follows.first().filter(|it| served.contains(it)).or(served.last())?;
        let of_late = [vec![*replaced], self.served_after(*replaced)].concat();
        let is_settled = |&version: &Version| {
            judgement.forgotten.contains(&version)
                || self.has_forgotten(version)
                || if of_late.contains(&version) {
                    judgement.follows.contains(&version)
                } else {
                    judgement.covers(version)
                }
        };
        let missing = served.iter().rev().find(|it| !is_settled(it))?;
        let option =
            if of_late.contains(missing) { "`--keep` (to `becalm upgrade`, with `--history`)" } else { "`--history`" };
        Some(format!(
            "version {newest:016x} was not judged against version {missing:016x}, which this cluster has served. Give its text \
             with {option}; or, if that is lost and no client will repeat its requests, give `--forget {missing:016x}`"
        ))
    }
}
