//! The keys at which workflows wait, and what the leaders' listings cannot show of them.

use std::collections::BTreeMap;

use anyhow::Result;
use becalm_node::{ListedKeys, WaitsFor};

use crate::admin::Admin;

/// The workflows that are reading one state, or waiting at it.
#[derive(Default)]
pub struct Awaited {
    pub workflows: usize,
    /// Each whole key as hex, with the number of its workflows.
    pub keys: BTreeMap<String, usize>,
    /// The numbers of the workflows that may wait at other keys too, after the reason why those are not known.
    gaps: BTreeMap<&'static str, Vec<u64>>,
}

const NO_VERSION: &str = "the binaries lack their version (repeat each `becalm upgrade`, or build with `--keep`)";
const MANY_KEYS: &str = "they read more keys than a listing keeps (take those from your own records)";
const LONG_KEY: &str = "they read a key of over 1,000 bytes (take it from your own records)";
const MOST_NAMED: usize = 10;

impl Admin<'_> {
    /// `names` are those that the state has in each version.
    pub fn awaited(&self, names: &[&str]) -> Result<Awaited> {
        let mut awaited = Awaited::default();
        for (_, it) in self.examined_workflows()? {
            awaited.add(names, it.workflow, it.waits_for, it.reading);
        }
        Ok(awaited)
    }
}

impl Awaited {
    fn add(&mut self, names: &[&str], workflow: u64, waits_for: WaitsFor, reading: Option<ListedKeys>) {
        let mut note_gap = |reason| self.gaps.entry(reason).or_default().push(workflow);
        if waits_for == WaitsFor::Program {
            note_gap(NO_VERSION);
        }
        let Some(reading) = reading.filter(|it| names.contains(&&*it.state)) else { return };
        let (cut, whole): (Vec<_>, Vec<_>) = reading.keys.into_iter().partition(|it| it.0.ends_with("..."));
        if reading.more > 0 {
            note_gap(MANY_KEYS);
        }
        if !cut.is_empty() {
            note_gap(LONG_KEY);
        }
        self.workflows += 1;
        whole.into_iter().for_each(|(key, _)| *self.keys.entry(key).or_default() += 1);
    }

    /// A sentence for each reason why some keys may be missing.
    pub fn gaps(&self) -> Vec<String> {
        let describe = |(reason, workflows): (_, &Vec<u64>)| {
            let named = Vec::from_iter(workflows.iter().take(MOST_NAMED).map(u64::to_string)).join(", ");
            format!("Workflows whose keys may be missing, since {reason}: {}, such as {named}.", workflows.len())
        };
        self.gaps.iter().map(describe).collect()
    }
}

#[test]
fn each_workflow_whose_keys_are_not_all_known_is_named_and_no_cut_key_is_listed() {
    let reading = |state: &str, keys: &[&str], more| {
        Some(ListedKeys { state: state.into(), keys: keys.iter().map(|&it| (it.into(), None)).collect(), more })
    };
    let mut awaited = Awaited::default();
    awaited.add(&["paid"], 1, WaitsFor::Data, reading("paid", &["aa", "bb"], 0));
    awaited.add(&["paid"], 2, WaitsFor::Data, reading("other", &["cc..."], 9));
    awaited.add(&["paid"], 3, WaitsFor::Call, None);
    assert!(awaited.gaps().is_empty() && awaited.workflows == 1);
    awaited.add(&["paid"], 4, WaitsFor::Program, None);
    awaited.add(&["paid"], 5, WaitsFor::Data, reading("paid", &["aa"], 9));
    awaited.add(&["paid"], 6, WaitsFor::Data, reading("paid", &["dd..."], 0));
    assert_eq!(awaited.gaps, [(NO_VERSION, vec![4]), (MANY_KEYS, vec![5]), (LONG_KEY, vec![6])].into());
    assert_eq!(awaited.keys, [("aa".into(), 2), ("bb".into(), 1)].into());
}
