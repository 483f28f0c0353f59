//! One command at a time changes a place, so that none deletes a file which another has just copied.
//!
//! Each writes a lock of its own, and then looks for others. A lock that is not renewed lapses, by the place's own clock. Its
//! holder's requests may still land after that, so the lock only saves work. What keeps backups whole is in [`crate::notes`].

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::{Place, is_hex, while_ticking};

const LOCKS: &str = "locks";
const CONTENTS: &[u8] = b"lock";
const LAPSES_AFTER: chrono::TimeDelta = chrono::TimeDelta::seconds(20);
const RENEW_EVERY: Duration = Duration::from_secs(2);

/// Does `work` under the place's lock, for which it waits up to `patience`. If the lock cannot be written, the error has the
/// `advice`.
pub fn hold<T>(
    place: &Place,
    patience: Duration,
    advice: Option<&'static str>,
    work: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let nonce = becalm_cluster::nonce();
    let name = format!("{LOCKS}/{nonce}");
    let write =
        || place.put(&name, CONTENTS.into()).map_err(|error| advice.into_iter().fold(error, anyhow::Error::context));
    let outcome = take(place, &nonce, patience, write).and_then(|()| while_ticking(RENEW_EVERY, || _ = write(), work));
    // One that stays soon lapses.
    _ = place.delete(&name);
    outcome
}

fn take(place: &Place, nonce: &str, patience: Duration, write: impl Fn() -> Result<()>) -> Result<()> {
    let (deadline, mut has_said) = (Instant::now() + patience, false);
    let delete = |nonce: &str| place.delete(&format!("{LOCKS}/{nonce}"));
    loop {
        let began = Instant::now();
        write()?;
        let mut others = place.list(LOCKS)?;
        others.retain(|name, object| is_hex(name, nonce.len()) && object.size == CONTENTS.len() as u64);
        let now = others.remove(nonce).with_context(|| format!("{place} does not list what was just written"))?;
        if others.values().all(|other| (now.last_modified - other.last_modified).abs() > LAPSES_AFTER) {
            return others.keys().try_for_each(|lapsed| delete(lapsed));
        }
        delete(nonce)?;
        let why = format!("another command is writing to {place}, or was until under 20 s ago");
        ensure!(began < deadline, "{why}");
        if !std::mem::replace(&mut has_said, true) {
            eprintln!("Waiting, since {why}.");
        }
        // Two that have met draw apart.
        std::thread::sleep(Duration::from_millis(500 + u64::from(began.elapsed().subsec_nanos() % 1000)));
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn a_second_command_is_kept_out_until_the_first_has_ended_or_its_lock_has_lapsed() {
        let folder = tempfile::tempdir().unwrap();
        let place = Place::open(folder.path().to_str().unwrap()).unwrap();
        let enters = || hold(&place, Duration::ZERO, None, || Ok(true)).unwrap_or(false);
        assert!(!hold(&place, Duration::ZERO, None, || Ok(enters())).unwrap() && enters());

        // The second is from before a clock was set back.
        for written in [SystemTime::now() - Duration::from_secs(30), SystemTime::now() + Duration::from_secs(3600)] {
            let mut of_the_killed =
                std::fs::File::create(folder.path().join(LOCKS).join(becalm_cluster::nonce())).unwrap();
            of_the_killed.write_all(CONTENTS).unwrap();
            assert!(!enters());
            of_the_killed.set_modified(written).unwrap();
            assert!(enters() && place.list(LOCKS).unwrap().is_empty());
        }
    }
}
