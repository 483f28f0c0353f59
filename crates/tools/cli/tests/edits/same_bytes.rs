//! Chains of random edits and rollbacks. After each edit that is accepted, the reference interpreter is sent the same bytes under
//! the new version and under each earlier one, and what they would store is compared as bytes.
//!
//! To search further, set `SAME_BYTES_SEEDS` to a range such as `1000..50000`, and give `--no-capture` for the counts.

use std::collections::{BTreeMap, BTreeSet};

use becalm_edits::{Edition, Terms};
use becalm_emit::{Passes, Source};
use becalm_generate::tree::{DIVIDER, Tree};
use becalm_ir::Program;
use fastrand::Rng;

use crate::harms::{self, Harm};

const MOST_VERSIONS: usize = 5;
const TRIES: usize = 12;

/// A version that has served, and how it went out.
#[derive(Clone)]
struct Link {
    tree: Tree,
    has_consent: bool,
    is_rolled_back: bool,
}

struct Version {
    link: Link,
    text: String,
    program: Program,
    checked: becalm_check::Checked,
}

impl Version {
    fn new(link: Link, pruned: &BTreeSet<u64>) -> Option<Version> {
        let text = link.tree.text(pruned);
        let program = becalm_resolve::resolve(&text).ok()?;
        Some(Version { checked: becalm_check::check(&program).ok()?, link, text, program })
    }

    fn edition(&self) -> Edition<'_> {
        Source { name: "p", text: "", program: &self.program, checked: &self.checked, passes: Passes::ALL }.edition()
    }
}

fn served(chain: &[Version]) -> usize {
    chain.iter().rposition(|it| !it.link.is_rolled_back).unwrap()
}

/// Judges an edit as `becalm upgrade` does, against the `present` version and every other that has served.
fn is_accepted(chain: &[Version], present: &Edition, new: &Version) -> bool {
    let terms = Terms { is_at_once: true, accepts_repeats: new.link.has_consent, ..Terms::default() };
    let (edition, served) = (new.edition(), served(chain));
    let mut since = vec![present.program];
    becalm_edits::refusals(present, &edition, terms).is_empty()
        && chain.iter().enumerate().rev().filter(|it| it.0 != served).all(|(_, old)| {
            let mut errors = becalm_edits::harms_to_stored_facts(&old.program, &since, &new.program);
            errors.extend(match old.link.is_rolled_back {
                true => {
                    let terms = Terms { is_bygone: true, accepts_expiry: true, ..terms };
                    becalm_edits::refusals(&old.edition(), &edition, terms)
                }
                false => becalm_edits::repeats(&old.program, &since[..1], &new.program, terms),
            });
            since.push(&old.program);
            errors.is_empty()
        })
}

/// What goes wrong between the `new` version and some version of the chain. Nobody repeats a request across an edit that had consent.
fn harm(chain: &[Version], new: &Version) -> Option<Harm> {
    let (mut may_repeat, served) = (!new.link.has_consent, served(chain));
    if harms::lifetime(&new.text) < harms::lifetime(&chain[served].text) {
        return Some(Harm { kind: "a lifetime is shortened", detail: String::new() });
    }
    chain.iter().enumerate().rev().find_map(|(index, old)| {
        let found = harms::between(&old.program, &new.program, may_repeat, index == served);
        may_repeat &= !old.link.has_consent;
        found
    })
}

/// The harm of a chain whose every edit is accepted.
fn replay(links: &[Link], pruned: &BTreeSet<u64>) -> Option<Harm> {
    let all = links.iter().map(|link| Version::new(link.clone(), pruned)).collect::<Option<Vec<_>>>()?;
    let is_link = |next: usize| is_accepted(&all[..next], &all[served(&all[..next])].edition(), &all[next]);
    let (last, chain) = all.split_last()?;
    (!chain.is_empty() && !chain[0].link.is_rolled_back && (1..all.len()).all(is_link)).then(|| harm(chain, last))?
}

/// Leaves out all the versions and nodes that a harm does not need, and spells out the rest.
fn smallest(mut links: Vec<Link>, kind: &str) -> String {
    let shows = |links: &[Link], pruned: &BTreeSet<u64>| replay(links, pruned).is_some_and(|it| it.kind == kind);
    let mut pruned = BTreeSet::new();
    for index in (0..links.len() - 1).rev() {
        let fewer = [&links[..index], &links[index + 1..]].concat();
        links = if shows(&fewer, &pruned) { fewer } else { links };
    }
    for node in links.iter().flat_map(|it| it.tree.nodes()) {
        if pruned.insert(node) && !shows(&links, &pruned) {
            pruned.remove(&node);
        }
    }
    let spelt = |Link { tree, has_consent, is_rolled_back }: &Link| {
        let text = tree.text(&pruned);
        format!("--- consent: {has_consent}, rolled back: {is_rolled_back}\n{}", text.split_once(DIVIDER).unwrap().1)
    };
    String::from_iter(links.iter().map(spelt)) + &replay(&links, &pruned).unwrap().detail
}

/// Tries some edits of one random program, and counts what becomes of each. Gives the first harm.
fn try_edits(seed: u64, counts: &mut BTreeMap<&str, u64>) -> Option<String> {
    let (rng, whole) = (&mut Rng::with_seed(!seed), BTreeSet::new());
    let mut count = |name| *counts.entry(name).or_default() += 1;
    let mut chain =
        vec![Version::new(Link { tree: Tree::new(seed), has_consent: false, is_rolled_back: false }, &whole)?];
    while chain.len() < MOST_VERSIONS {
        let (old, edition) = (&chain[served(&chain)], chain[served(&chain)].edition());
        let new = (0..TRIES).find_map(|_| {
            let link = Link {
                tree: old.link.tree.edited(rng),
                has_consent: rng.u8(..8) == 0,
                is_rolled_back: rng.u8(..6) == 0,
            };
            let new = (link.tree.text(&whole) != old.text).then(|| Version::new(link, &whole))??;
            count("judged");
            is_accepted(&chain, &edition, &new).then_some(new)
        })?;
        count(if new.link.has_consent { "accepted with consent" } else { "accepted with no option" });
        let traits =
            [("accepted after another", chain.len() > 1), ("accepted with a call", new.text.contains("|> call"))];
        let has_a_read = new.text.split_once(DIVIDER).unwrap().1.contains(" read ");
        traits.into_iter().chain([("accepted with a read", has_a_read)]).filter(|it| it.1).for_each(|it| count(it.0));
        let found = harm(&chain, &new);
        chain.push(new);
        if let Some(Harm { kind, .. }) = found {
            return Some(format!(
                "=== seed {seed}: {kind}\n{}",
                smallest(chain.into_iter().map(|it| it.link).collect(), kind)
            ));
        }
    }
    None
}

#[test]
fn no_accepted_edit_lets_the_same_bytes_take_effect_twice_or_be_refused() {
    let seeds = std::env::var("SAME_BYTES_SEEDS").unwrap_or("0..150".into());
    let (first, end) =
        seeds.split_once("..").map(|(first, end)| (first.parse().unwrap(), end.parse().unwrap())).unwrap();
    let mut counts = BTreeMap::new();
    let found = (first..end).filter_map(|seed| try_edits(seed, &mut counts)).inspect(|it| println!("{it}")).count();
    println!("{counts:?}");
    assert_eq!(found, 0);
    let share = |name| counts.get(name).map_or(0, |count| count * 100 / (end - first));
    assert!(share("accepted with no option") > 100 && share("accepted after another") > 100, "{counts:?}");
    assert!(share("accepted with a call") > 10 && share("accepted with a read") > 10, "{counts:?}");
}

#[test]
fn the_oracle_sees_harm_between_two_workflows_and_a_test_that_is_eased() {
    let head = "role A by k: Text, replicas 3  state ca at A: Counter  state kept at A: Set<Int> sealed with Int
        enum Kind { one, two }  request act(k: Text, id: Text(1..1), e: Kind, f: Kind) = POST \"/p\"\nact |> ";
    let once = "once id, e at A[k] ordered \"why\"";
    for (steps, kind) in [
        (
            format!(
                "{once} |> if id == «\"\"¦id» => merge 2 into ca[k] by id |> reply {{}}\n |> merge 1 into ca[k] by id"
            ),
            "two workflows count one thing twice",
        ),
        (
            format!("{once} |> merge 1 into ca[k] by {{ id, z: if e == one then «1¦0» else «2¦1» }}"),
            "one workflow's increment is taken for another's",
        ),
        (
            "if «e == one¦false» => error 409 \"no\" \"No.\"\n |> merge 1 into ca[k] by id".into(),
            "only one version refuses a request",
        ),
    ] {
        let both = crate::proofs::versions(&format!("{head}{steps} |> reply {{}}"));
        let [old, new] = both.map(|it| becalm_resolve::resolve(&it).unwrap());
        assert_eq!(harms::between(&old, &new, true, true).map(|it| it.kind), Some(kind));
        assert!(harms::between(&old, &old, true, true).is_none());
    }
}
