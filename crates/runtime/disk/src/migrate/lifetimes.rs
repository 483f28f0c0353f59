//! The file `lifetimes`, in which data folders of formats 20 and 21 kept the value of each setting that gave a lifetime.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use becalm_cluster::guards::{ERASE_SECONDS, Promise, Terms};
use becalm_node::Expiring;

pub const LIFETIMES_FILE: &str = "lifetimes";

/// The durations that the file in this folder remembers. `terms` are the served version's, and `own` are the same with this
/// node's settings, by which it would purge its files `within` so many seconds.
pub fn read_lifetimes(folder: &Path, terms: &Terms, own: &Terms, within: Option<u64>) -> Result<Terms> {
    let path = folder.join(LIFETIMES_FILE);
    let values: BTreeMap<String, u64> = crate::json_file::read(&path).with_context(|| {
        format!("cannot read {}. If the settings that give lifetimes are right, delete that file", path.display())
    })?;
    let mut remembered = terms.with_settings(|name| values.get(name).map(u64::to_string));
    remembered.all.retain(|term| term.is_a_duration() && term.setting.is_some());
    // The file has only the shortest time of all the node's roles.
    for mut term in own.all.iter().cloned() {
        if let (Promise::Seconds(Expiring::ErasedBytes(_), seconds), Some(&was)) =
            (&mut term.promise, values.get(ERASE_SECONDS))
            && Some(*seconds) == within
        {
            *seconds = was;
            remembered.all.push(term);
        }
    }
    Ok(remembered)
}

#[test]
fn the_old_file_gives_the_lifetimes_of_its_settings_and_the_time_to_erase_in() {
    let term = |name: &str, of| becalm_cluster::guards::Term {
        guard: name.into(),
        subject: String::new(),
        promise: Promise::Seconds(of, 60),
        setting: Some((name.into(), String::new())),
    };
    let [idle, sealed, erased] = [Expiring::IdleKeys(1), Expiring::SealedKeys(1), Expiring::ErasedBytes(0)];
    let terms = Terms { version: 0, all: vec![term("idle", idle), term("new", sealed), term("within", erased)] };
    let folder = tempfile::tempdir().unwrap();
    crate::json_file::write(&folder.path().join(LIFETIMES_FILE), &BTreeMap::from([("idle", 30), (ERASE_SECONDS, 7)]))
        .unwrap();
    let remembered =
        read_lifetimes(folder.path(), &terms, &terms.with_settings(|_| Some("2".into())), Some(120)).unwrap();
    let promises = Vec::from_iter(remembered.all.into_iter().map(|term| term.promise));
    assert_eq!(promises, [Promise::Seconds(idle, 1800), Promise::Seconds(erased, 7)]);
}
