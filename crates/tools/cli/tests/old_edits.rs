//! Every chain of edits that an earlier release has built can be carried, however much stricter the rules have become.
//!
//! `old_edits/RELEASE.txt` has a line for each random program: its seed, the digest of its last version, and the seeds of the
//! edits that the release accepted. If the generator changes, record them again, with that release's binary in `BECALM_0_4` or
//! `BECALM_0_5` and `RECORD_OLD_EDITS=1`. With the binary alone, the test checks the record against it.

use std::path::Path;
use std::process::Command;
use std::{env, fs, thread};

use becalm_edits::Terms;
use becalm_emit::{Passes, Source};
use becalm_generate as random;

const PROGRAMS: u64 = 40;
/// A build of those releases carried the last three versions.
const EDITS: usize = 3;
const TRIES: u64 = 12;
const CONSENT: [&str; 2] = ["--accept-repeats", "--accept-expiry"];

fn first_version(seed: u64) -> String {
    let text = random::generate(seed);
    let text = random::with_a_receipt(&text, &becalm_resolve::resolve(&text).unwrap());
    random::with_rules_on_a_record(&text, seed)
}

fn edited(text: &str, seed: u64) -> Option<String> {
    let program = becalm_resolve::resolve(text).ok()?;
    match seed % 3 {
        0 => random::with_a_lifetime_and_arms(text, &program, seed),
        1 => random::edit_a_declaration(text, &program, seed).map(|it| it.text),
        _ => random::edit(text, &program, seed).map(|it| it.text),
    }
}

/// Builds the last of the `versions` as far as the call of cargo. Gives how many it carries, or else what it said.
fn build(becalm: &Path, home: &Path, versions: &[String], options: &[String]) -> Result<usize, String> {
    versions.iter().enumerate().for_each(|(age, text)| fs::write(home.join(format!("{age}.calm")), text).unwrap());
    _ = fs::remove_dir_all(home.join("dir/rust"));
    let mut command = Command::new(becalm);
    command.args(["build", &format!("{}.calm", versions.len() - 1), "--dir", "dir"]).args(options).current_dir(home);
    let said = command.env("BECALM_CACHE", "cache").env("CARGO", "/no/cargo").output().unwrap().stderr;
    let emitted = |name: String| home.join("dir/rust/src").join(name).exists();
    let carried = (1..).take_while(|age| emitted(format!("earlier_{age}.rs"))).count();
    if emitted("lib.rs".into()) { Ok(carried) } else { Err(String::from_utf8(said).unwrap()) }
}

/// Has a release build each version in turn in one folder, and tells whether the last build carries all the others.
fn is_carried_by(release: &Path, versions: &[String]) -> bool {
    let home = tempfile::tempdir().unwrap();
    (1..versions.len()).all(|last| {
        let keep = ["--keep".into(), format!("{}.calm", last - 1)];
        let options = Vec::from_iter(CONSENT.map(String::from).into_iter().chain(keep));
        (last > 1 || build(release, home.path(), &versions[..1], &[]).is_ok())
            && build(release, home.path(), &versions[..=last], &options) == Ok(last)
    })
}

fn digest(text: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(text.as_bytes())
}

fn record(release: &Path) -> String {
    let line = |program: u64| {
        let (mut versions, mut accepted) = (vec![first_version(program)], String::new());
        for seed in (0..TRIES).map(|it| program * (TRIES + 1) + it) {
            let next = edited(versions.last().unwrap(), seed);
            let Some(next) = next.filter(|it| versions.len() <= EDITS && !versions.contains(it)) else { continue };
            versions.push(next);
            match is_carried_by(release, &versions) {
                true => accepted += &format!(" {seed}"),
                false => _ = versions.pop(),
            }
        }
        format!("{program} {}{accepted}\n", digest(versions.last().unwrap()))
    };
    thread::scope(|scope| {
        let lines = Vec::from_iter((0..PROGRAMS).map(|program| scope.spawn(move || line(program))));
        lines.into_iter().map(|line| line.join().unwrap()).collect()
    })
}

fn chains(release: &str, variable: &str) -> Vec<Vec<String>> {
    let (path, binary) = (format!("tests/old_edits/{release}.txt"), env::var_os(variable));
    if let Some(binary) = binary.as_ref().filter(|_| env::var_os("RECORD_OLD_EDITS").is_some()) {
        fs::write(&path, record(binary.as_ref())).unwrap();
    }
    let chain = |line: &str| {
        let numbers = Vec::from_iter(line.split(' ').map(|it| it.parse::<u64>().unwrap()));
        let mut versions = vec![first_version(numbers[0])];
        for &seed in &numbers[2..] {
            versions.extend(edited(versions.last().unwrap(), seed));
        }
        assert_eq!(digest(versions.last().unwrap()), numbers[1], "the generator has changed: record {path} again");
        assert!(binary.as_ref().is_none_or(|it| is_carried_by(it.as_ref(), &versions)), "{release} refuses {line}");
        versions
    };
    fs::read_to_string(&path).unwrap().lines().map(chain).filter(|versions| versions.len() > 1).collect()
}

fn is_refused(before: &str, after: &str) -> bool {
    let programs = [before, after].map(|text| becalm_resolve::resolve(text).unwrap());
    let checked = programs.each_ref().map(|program| becalm_check::infer(program).0);
    let [old, new] = [0, 1].map(|it| {
        Source { name: "p", text: "", program: &programs[it], checked: &checked[it], passes: Passes::ALL }.edition()
    });
    let terms = Terms { accepts_repeats: true, accepts_expiry: true, ..Terms::default() };
    !becalm_edits::refusals(&old, &new, terms).is_empty()
}

/// Follows the manual's step for a new release, and gives how many of the chains have an edit that would be refused today.
fn carry_all(chains: &[Vec<String>]) -> usize {
    let becalm = Path::new(env!("CARGO_BIN_EXE_becalm"));
    let is_refused_today = |versions: &&Vec<String>| {
        let (home, last) = (tempfile::tempdir().unwrap(), versions.len() - 1);
        let carry = (0..last).rev().flat_map(|age| ["--carry".into(), format!("{age}.calm")]);
        let options = Vec::from_iter(carry.chain(["--served".into()]));
        assert_eq!(build(becalm, home.path(), versions, &options), Ok(last), "{}", versions[last]);
        versions.windows(2).any(|pair| is_refused(&pair[0], &pair[1]))
    };
    chains.iter().filter(is_refused_today).count()
}

#[test]
fn the_chains_of_release_0_4_are_carried() {
    let chains = chains("0.4.0", "BECALM_0_4");
    let refused = carry_all(&chains);
    assert!(chains.len() >= 20 && refused >= 5, "of {} chains, only {refused} meet a stricter rule", chains.len());
}

#[test]
fn the_chains_of_release_0_5_are_carried() {
    let chains = chains("0.5.0", "BECALM_0_5");
    carry_all(&chains);
    assert!(chains.len() >= 20, "there are only {} chains", chains.len());
}
