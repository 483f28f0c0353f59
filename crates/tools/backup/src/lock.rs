//! One command at a time changes a place, so that none deletes a file on which another is about to rely.
//!
//! Each writes a lock of its own, and then looks for others. A lock that is not renewed lapses, by the place's own clock.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::{Place, while_ticking};

const LAPSES_AFTER: chrono::TimeDelta = chrono::TimeDelta::seconds(20);
/// A holder relies on its lock for this long after it began to renew it.
const RELIED_ON_FOR: Duration = Duration::from_secs(12);
const RENEW_EVERY: Duration = Duration::from_secs(2);

/// Has the time until which the lock has surely been held without a break.
pub struct Lock(Mutex<Instant>);

impl Lock {
    /// Does `work` under the place's lock, for which it waits up to `patience`.
    pub fn hold<T>(place: &Place, patience: Duration, work: impl FnOnce(&Lock) -> Result<T>) -> Result<T> {
        let name = &format!("locks/{}", becalm_cluster::nonce());
        let outcome = Lock::take(place, name, patience).and_then(|lock| {
            let renew = || {
                let began = Instant::now();
                if place.put(name, b"lock".into()).is_ok() && lock.is_held() {
                    *lock.0.lock().expect("no holder panics") = began + RELIED_ON_FOR;
                }
            };
            while_ticking(RENEW_EVERY, renew, || work(&lock))
        });
        // One that stays soon lapses.
        _ = place.delete(name);
        outcome
    }

    pub fn is_held(&self) -> bool {
        Instant::now() < *self.0.lock().expect("no holder panics")
    }

    fn take(place: &Place, name: &str, patience: Duration) -> Result<Lock> {
        let (deadline, mut has_said) = (Instant::now() + patience, false);
        loop {
            let began = Instant::now();
            place.put(name, b"lock".into())?;
            let mut others = place.list("locks")?;
            let now = others.remove(name).with_context(|| format!("{place} does not list what was just written"))?;
            if others.values().all(|other| now.last_modified - other.last_modified > LAPSES_AFTER) {
                others.keys().try_for_each(|lapsed| place.delete(lapsed))?;
                return Ok(Lock(Mutex::new(began + RELIED_ON_FOR)));
            }
            place.delete(name)?;
            let why = format!("another command is writing to {place}, or was until under 20 s ago");
            ensure!(began < deadline, "{why}");
            if !std::mem::replace(&mut has_said, true) {
                eprintln!("Waiting, since {why}.");
            }
            // Two that have met draw apart.
            std::thread::sleep(Duration::from_millis(500 + u64::from(began.elapsed().subsec_nanos() % 1000)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn a_second_command_is_kept_out_until_the_first_has_ended_or_its_lock_has_lapsed() {
        let folder = tempfile::tempdir().unwrap();
        let place = Place::open(folder.path().to_str().unwrap()).unwrap();
        let enters = || Lock::hold(&place, Duration::ZERO, |lock| Ok(lock.is_held())).unwrap_or(false);
        assert!(!Lock::hold(&place, Duration::ZERO, |_| Ok(enters())).unwrap() && enters());

        let of_the_killed = std::fs::File::create(folder.path().join("locks/killed")).unwrap();
        assert!(!enters());
        of_the_killed.set_modified(SystemTime::now() - Duration::from_secs(30)).unwrap();
        assert!(enters() && place.list("locks").unwrap().is_empty());
    }
}
