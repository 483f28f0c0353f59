//! Edits a random program at random, and keeps whatever its fingerprint lets through.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;
use becalm_generate::{Edit, edit};

use crate::load::{Loaded, Source, load_leniently};
use crate::versions::beyond_the_simulator;

/// How many edits are tried on each program. More would leave little of it as it was.
const TRIES: u64 = 40;

/// How many edits of each kind were accepted, were refused, and did not compile.
#[derive(Default)]
pub struct Tally(BTreeMap<&'static str, [u64; 3]>);

/// Gives the program with all of the edits that were accepted, and saves that beside it.
pub fn apply(first: &Loaded, number: u64, tally: &mut Tally) -> Result<Loaded> {
    let (path, mut edited) = (first.source.path.with_extension("edited.calm"), None::<Loaded>);
    for seed in number * TRIES..(number + 1) * TRIES {
        let latest = edited.as_ref().unwrap_or(first);
        let Some(Edit { kind, text }) = edit(&latest.source.text, &latest.program, seed) else { continue };
        let [accepted, refused, invalid] = tally.0.entry(kind).or_default();
        match (Source { path: path.clone(), text }).load_quietly() {
            Some(next) if beyond_the_simulator(first, &next).is_none() => {
                (edited, *accepted) = (Some(next), *accepted + 1)
            }
            Some(_) => *refused += 1,
            None => *invalid += 1,
        }
    }
    std::fs::write(&path, &edited.as_ref().unwrap_or(first).source.text)?;
    load_leniently(&path)
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:>12}{:>12}{:>12}", "accepted", "refused", "invalid")?;
        let mut rows = self.0.iter();
        rows.try_for_each(|(kind, [accepted, refused, invalid])| {
            writeln!(f, "{accepted:>12}{refused:>12}{invalid:>12}  {kind}")
        })
    }
}
