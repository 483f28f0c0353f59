//! The upgrade of a folder of format 18, stopped or failed at every system call.

use std::fs;
use std::path::Path;

use becalm_node::DISK;
use xxhash_rust::xxh3::xxh3_64;

use super::super::files::sync;
use super::kernel::{Kind, Mount};
use super::run::{CrashPoint, Fault, Scenario};
use super::{full_grown, go_on_from, in_parallel, power_cuts, scenario};
use becalm_net::os::Ending;

/// The identity of the tests' node, as format 18 wrote it.
const OF_FORMAT_18: &str = r#"{"charter":{"format":18,"cluster":"","fingerprint":0,"layout_version":0,"groups":0,"shards":0},"node":"a","id":0}"#;

/// A folder of format 18 with checkpoints, a log and an anchor, whose process was killed with writes under way. The host's
/// files differ from this format's only in the identity.
fn killed_in_format_18(mount: Mount) -> CrashPoint {
    let run = scenario(2, mount).live(&full_grown(mount), |node| {
        let path = node.root.join("data/identity");
        fs::write(&path, format!("{OF_FORMAT_18}\n{:016x}\n", xxh3_64(OF_FORMAT_18.as_bytes()))).unwrap();
        sync(&path).unwrap();
        node.commit(3);
    });
    let is_unsynced = |it: &&CrashPoint| !it.volume.unsynced.is_empty() && !it.contract.is_synced();
    let killed = run.crash_points.iter().rfind(is_unsynced).unwrap().clone();
    assert_eq!(format_of(&killed), 18);
    killed
}

fn format_of(crash_point: &CrashPoint) -> u32 {
    let files = crash_point.volume.list();
    let identity = files.iter().find(|(path, ..)| path == Path::new("data/identity")).and_then(|it| it.2.clone());
    let mut values = serde_json::Deserializer::from_slice(identity.as_ref().expect("it has an identity")).into_iter();
    let json: serde_json::Value = values.next().unwrap().unwrap();
    json["charter"]["format"].as_u64().unwrap() as u32
}

/// Nothing may be lost, and the release before must refuse any folder to which this one may have logged.
fn assert_is_whole_and_truly_labelled(cut: &CrashPoint, before: &CrashPoint) {
    let has_logged = cut.contract.last() > before.contract.last();
    assert!(format_of(cut) == DISK || format_of(cut) == 18 && !has_logged, "{}", cut.story);
    cut.check();
}

#[test]
fn an_upgrade_outlasts_a_kill_or_a_power_cut_at_every_step_and_again_in_the_next_start() {
    for mount in [Mount::Buffered, Mount::Direct, Mount::Apart] {
        let from = killed_in_format_18(mount);
        let run = scenario(3, mount).live(&from, |node| node.commit(3));
        assert!(run.has("node", Kind::Write, "data/identity.new") && run.last().contract.last() > from.contract.last());
        in_parallel(&run.crash_points, |killed| {
            power_cuts(killed).for_each(|cut| assert_is_whole_and_truly_labelled(&cut, &from));
            for stopped in power_cuts(killed).take(2).chain([killed.clone()]) {
                let next = scenario(4, mount).live(&stopped, |node| node.commit(3));
                assert_eq!(format_of(&power_cuts(next.last()).nth(1).unwrap()), DISK, "{}", next.last().story);
            }
            go_on_from(killed, mount);
        });
    }
}

#[test]
fn an_upgrade_outlasts_a_failure_of_every_call_and_waits_for_space() {
    let (mount, from) = (Mount::Buffered, killed_in_format_18(Mount::Buffered));
    let sites = scenario(3, mount).live(&from, |_| {}).sites.into_iter().filter(|site| site.thread == "node");
    let faults = sites.flat_map(|site| {
        let full = (site.kind == Kind::Write).then(|| Fault::Full(site.clone(), 3));
        full.into_iter().chain([Fault::Once(site, libc::EIO)])
    });
    in_parallel(&Vec::from_iter(faults), |fault| {
        let run = Scenario { fault: Some(fault.clone()), ..scenario(3, mount) }.live(&from, |_| {});
        let may_fail = matches!(fault, Fault::Once(..));
        assert!(run.ending.is_none() || may_fail && run.ending == Some(Ending::Fail), "{}", run.last().story);
        power_cuts(run.last()).take(3).for_each(|cut| assert_is_whole_and_truly_labelled(&cut, &from));
        go_on_from(run.last(), mount);
    });
}
