//! The jobs under way, and when each is next due.
//!
//! Nearly every job is over in a few milliseconds, long before it is due. So a job goes in the place that was last
//! freed, which is still near the processor, and those that are due at the same moment share one timer.

use std::collections::BTreeMap;

use super::{Job, JobId};
use crate::Time;

/// A job's id is a serial number, and below that its place.
const PLACE_BITS: u32 = 24;

pub struct Jobs {
    /// The id of the job in each place, if there is one. Most lookups are for jobs that have ended, and stop here.
    ids: Vec<Option<JobId>>,
    places: Vec<Option<Job>>,
    free: Vec<usize>,
    pub serial: u64,
    /// The sum of what they have `gathered`.
    pub gathered: isize,
    /// Holds stale entries too: a job's `retry_at` is the truth.
    timers: BTreeMap<Time, Vec<JobId>>,
}

impl Jobs {
    /// `serial` is random, so that replies to an earlier process match nothing.
    pub fn new(serial: u64) -> Jobs {
        Jobs { ids: Vec::new(), places: Vec::new(), free: Vec::new(), serial, gathered: 0, timers: BTreeMap::new() }
    }

    /// The id that the next job will get.
    pub fn next_id(&self) -> JobId {
        self.serial << PLACE_BITS | self.free.last().copied().unwrap_or(self.ids.len()) as u64
    }

    pub fn insert(&mut self, job: Job) {
        let id = self.next_id();
        self.serial = self.serial.wrapping_add(1);
        self.remind(job.retry_at, id);
        if let Some(place) = self.free.pop() {
            (self.ids[place], self.places[place]) = (Some(id), Some(job));
        } else {
            assert!(self.ids.len() < 1 << PLACE_BITS, "the limits on requests and workflows allow far fewer jobs");
            self.ids.push(Some(id));
            self.places.push(Some(job));
        }
    }

    /// An id that no job will ever have.
    pub fn spend_id(&mut self) -> JobId {
        let id = self.next_id();
        self.serial = self.serial.wrapping_add(1);
        id
    }

    fn place(&self, id: JobId) -> Option<usize> {
        let place = (id % (1 << PLACE_BITS)) as usize;
        (*self.ids.get(place)? == Some(id)).then_some(place)
    }

    pub fn get(&mut self, id: JobId) -> Option<&mut Job> {
        self.place(id).and_then(|place| self.places[place].as_mut())
    }

    pub fn remove(&mut self, id: JobId) -> Option<Job> {
        let place = self.place(id)?;
        self.ids[place] = None;
        self.free.push(place);
        self.places[place].take().inspect(|job| self.gathered -= job.gathered)
    }

    pub fn retain(&mut self, keep: impl Fn(&Job) -> bool) {
        for place in 0..self.ids.len() {
            if let Some(id) = self.ids[place].filter(|_| self.places[place].as_ref().is_some_and(|job| !keep(job))) {
                self.remove(id);
            }
        }
    }

    /// For a job whose `retry_at` has just been set.
    pub fn remind(&mut self, at: Time, id: JobId) {
        self.timers.entry(at).or_default().push(id);
    }

    /// Also drops the stale timers before the first that is not, so that [`Jobs::next_timer`] wakes nobody in vain.
    pub fn take_due(&mut self, now: Time) -> Option<JobId> {
        loop {
            let (at, mut ids) = self.timers.pop_first()?;
            while let Some(&id) = ids.last() {
                if self.get(id).is_some_and(|job| job.retry_at == at) {
                    let due = ids.pop_if(|_| at <= now);
                    self.timers.insert(at, ids);
                    return due;
                }
                ids.pop();
            }
        }
    }

    pub fn next_timer(&self) -> Time {
        self.timers.first_key_value().map_or(Time::MAX, |(&at, _)| at)
    }

    pub fn len(&self) -> usize {
        self.ids.len() - self.free.len()
    }
}
