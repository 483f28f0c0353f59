//! Waits for a cluster to be healthy, on a disk that other tests may be saturating.

use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;

/// Most clusters are healthy by then, so that the disk need not be timed.
const TIME_THE_DISK_AFTER: Duration = Duration::from_secs(45);
/// A node takes such a sync to be late.
const LATE: Duration = Duration::from_millis(40);
/// A node calls its disk slow once late syncs have taken this long.
const SLOW_AFTER: Duration = Duration::from_millis(500);

/// Runs `status` with this `becalm`, for the cluster in `dir`. It must pass within a minute, unless its only complaint is a slow disk and
/// the test's own syncs show that to be true.
#[track_caller]
pub fn await_health(mut becalm: Command, dir: &Path) {
    let mut output = tempfile::NamedTempFile::new_in(dir).unwrap();
    becalm.args(["status", ".", "--wait", "60", "--json"]).current_dir(dir);
    let mut status = becalm.stdout(output.reopen().unwrap()).stderr(Stdio::inherit()).spawn().unwrap();
    let (began, mut probe, mut late) = (Instant::now(), tempfile::tempfile_in(dir).unwrap(), Duration::ZERO);
    while status.try_wait().unwrap().is_none() {
        if began.elapsed() > TIME_THE_DISK_AFTER {
            let started = Instant::now();
            probe.write_all(b"x").and_then(|()| probe.sync_data()).unwrap();
            late += Some(started.elapsed()).filter(|&took| took > LATE).unwrap_or_default();
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    let report: Value = serde_json::from_reader(&mut output).unwrap_or_default();
    let problems = Vec::from_iter(report["problems"].as_array().into_iter().flatten().map(|it| &it["name"]));
    let is_rightly_slow = late >= SLOW_AFTER && report["ready"] == true && problems == ["disk_slow"];
    assert!(status.wait().unwrap().success() || is_rightly_slow, "the cluster is not healthy: {report}");
}
