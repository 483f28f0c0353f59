//! Edits a random program at random, and keeps whatever a cluster with data would accept.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;
use becalm_generate::{Edit, edit, edit_a_declaration};

use crate::load::{Loaded, Source, load_leniently};
use crate::versions::{refusals, terms_in_simulation};

/// How many edits are tried for each version. More would leave little of it as it was.
const TRIES: u64 = 40;

/// How many edits of each kind were accepted, were refused, and did not compile.
#[derive(Default)]
pub struct Tally(BTreeMap<&'static str, [u64; 3]>);

/// Gives the versions that follow a program, and saves them beside it. Every fifth program has one, in which only expressions
/// are edited, so that its builds are mixed in any order. The others have two, with edits of every kind.
pub fn apply(first: &Loaded, number: u64, tally: &mut Tally) -> Result<Vec<Loaded>> {
    let (mut versions, keeps_declarations) = (Vec::<Loaded>::new(), number.is_multiple_of(5));
    let fingerprint = |it: &Loaded| becalm_emit::fingerprint(&it.program, &it.checked);
    for round in 0..if keeps_declarations { 1 } else { 2 } {
        let (path, mut edited) = (first.source.path.with_extension(format!("edit{}.calm", round + 1)), None::<Loaded>);
        let before = versions.last().unwrap_or(first);
        let is_accepted = |next: &Loaded| {
            let mut earlier = versions.iter().rev().chain([first]).zip(terms_in_simulation());
            (!keeps_declarations || fingerprint(first) == fingerprint(next))
                && earlier.all(|(before, terms)| refusals(before, next, terms).is_empty())
        };
        for seed in (0..TRIES).map(|it| (2 * number + round) * TRIES + it) {
            let latest = edited.as_ref().unwrap_or(before);
            let edit = if keeps_declarations || seed % 2 == 0 { edit } else { edit_a_declaration };
            let Some(Edit { kind, text }) = edit(&latest.source.text, &latest.program, seed) else { continue };
            let [accepted, refused, invalid] = tally.0.entry(kind).or_default();
            let loaded = Source { path: path.clone(), text }.load_quietly();
            match loaded.filter(|it| becalm_check::check(&it.program).is_ok()) {
                Some(next) if is_accepted(&next) => (edited, *accepted) = (Some(next), *accepted + 1),
                Some(_) => *refused += 1,
                None => *invalid += 1,
            }
        }
        std::fs::write(&path, &edited.as_ref().unwrap_or(before).source.text)?;
        versions.push(load_leniently(&path)?);
    }
    Ok(versions)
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
