//! By when each backup must be dropped, so that no erased bytes outstay the program's `within` in it.
//!
//! Nothing here deletes, since a clock can be wrong and a backup can be the only copy. `journal/copies.md` has the reasons.

use std::time::Duration;

use anyhow::Result;
use chrono::{DateTime, SecondsFormat, TimeDelta, Utc};

use crate::manifest::time_of;
use crate::{Backup, Place};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Deadline(DateTime<Utc>);

impl Deadline {
    pub fn has_passed(self) -> bool {
        self.0 <= Utc::now()
    }

    /// For a cut at `began`, of files whose last purge had begun `unpurged` earlier. A backup that does not say gets the longest
    /// time between purges. Half of `within` is the sweep's, which may take that long to delete an erased answer.
    fn of(began: DateTime<Utc>, within: Duration, unpurged: Option<Duration>) -> Option<Deadline> {
        let left = (within / 2).saturating_sub(unpurged.unwrap_or(within / 4));
        began.checked_add_signed(TimeDelta::from_std(left).ok()?).map(Deadline)
    }
}

impl std::fmt::Display for Deadline {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.0.to_rfc3339_opts(SecondsFormat::Secs, true))
    }
}

impl Backup {
    /// The time in which its cluster purged what was erased. There is none without an `erase`, or before disk format 26.
    pub fn within(&self) -> Option<Duration> {
        self.images.values().filter_map(|image| image.purging).map(|it| it.within).min()
    }

    /// A later edit may have added an `erase` or shortened its time, so the `latest` backup's counts too.
    pub fn deadline(&self, latest: Option<Duration>) -> Option<Deadline> {
        let within = self.within().into_iter().chain(latest).min()?;
        let unpurged = self.images.values().filter_map(|image| image.purging).map(|it| it.unpurged).max();
        Deadline::of(self.began.parse().ok()?, within, unpurged)
    }

    /// The ids of the backups before this one whose deadlines have passed. One that cannot be read goes by its id.
    pub fn overdue_before(&self, place: &Place) -> Result<Vec<String>> {
        let Some(within) = self.within() else { return Ok(Vec::new()) };
        let mut overdue = Vec::new();
        for id in Backup::ids(place)?.into_iter().filter(|id| *id < self.id) {
            let deadline = match Backup::read(place, &id)? {
                Ok(backup) => backup.deadline(Some(within)),
                Err(_) => time_of(&id).and_then(|began| Deadline::of(began.and_utc(), within, None)),
            };
            overdue.extend(deadline.is_some_and(Deadline::has_passed).then_some(id));
        }
        Ok(overdue)
    }
}

#[test]
fn a_deadline_allows_for_the_sweep_and_for_the_time_since_the_last_purge() {
    let days = |days: u64| Duration::from_secs(days * 86_400);
    let shown = |within, unpurged| Deadline::of(DateTime::UNIX_EPOCH, within, unpurged).map(|it| it.to_string());
    assert_eq!(shown(days(40), Some(days(3))).unwrap(), "1970-01-18T00:00:00Z");
    assert_eq!(shown(days(40), None).unwrap(), "1970-01-11T00:00:00Z");
    assert_eq!(shown(days(40), Some(days(90))).unwrap(), "1970-01-01T00:00:00Z");
    assert_eq!(shown(Duration::MAX, None), None);
}
