//! Once a gateway has served a route's new secret, keys or audience, one that serves the old version closes that route.

use std::collections::BTreeMap;

use becalm_cluster::guards::{BuildTerms, Consents, Judgement, Memory, Verdict};
use becalm_emit::{Passes, Source};

use crate::edited;

const PROGRAM: &str = r#"setting staff: Secret  setting boss: Secret  setting crew: Secret
setting keys: Secret  setting other_keys: Secret
token User signed by keys from "them" for "us"
request open() = GET "/open"
request shut() = GET "/shut" bearer staff
request signed() = GET "/signed" bearer User
open |> reply {}
shut |> reply {}
signed |> reply {}
"#;

/// The newest text comes first.
fn build(texts: &[&str]) -> BuildTerms {
    let mut build = BuildTerms::default();
    for text in texts {
        let program = &becalm_resolve::resolve(text).unwrap();
        let source =
            Source { name: "p", text, program, checked: &becalm_check::check(program).unwrap(), passes: Passes::ALL };
        build.versions.push(becalm_launch::terms::under(source, |_| None));
        build.credentials.extend(becalm_launch::terms::credentials(source));
    }
    build
}

/// The requests that a gateway closes if it serves the old version: before any has served the edit, and afterwards.
fn closed(edit: (&str, &str)) -> [Vec<String>; 2] {
    let (texts, mut cluster) = ([&edited(PROGRAM, edit), PROGRAM], Cluster::default());
    let before = cluster.start(&texts, 1).closed_requests;
    assert!(cluster.start(&texts, 0).closed_requests.is_empty());
    [before, cluster.start(&texts, 1).closed_requests]
}

#[derive(Default)]
struct Cluster {
    memory: Memory,
    /// Those of each build, by its texts.
    judgements: BTreeMap<String, Judgement>,
}

impl Cluster {
    /// Starts a gateway that serves the version with this index. A new build is judged as `upgrade` would judge it now.
    fn start(&mut self, texts: &[&str], served: usize) -> Verdict {
        let (build, guards) = (build(texts), &self.memory.guards);
        let judge = || {
            let replaced = build.versions.get(1).map(|it| it.version);
            let mut follows =
                Vec::from_iter(replaced.into_iter().flat_map(|it| [vec![it], guards.served_after(it)].concat()));
            follows.retain(|&it| it != build.versions[0].version);
            Judgement { follows, earlier: guards.served(), ..Judgement::default() }
        };
        let judgement = self.judgements.entry(texts.join("|")).or_insert_with(judge).clone();
        self.start_judged(texts, served, judgement)
    }

    fn start_judged(&mut self, texts: &[&str], served: usize, judgement: Judgement) -> Verdict {
        let (build, consents) = (BuildTerms { judgement, ..build(texts) }, Consents::default());
        let setting = |name: &str| Some(name.replace("crew", "staff"));
        let serving = build.serving(served, build.versions[served].clone(), Some(&setting));
        let unstated = serving.verdict(&self.memory.guards, &consents);
        serving.state(&mut self.memory, &consents, Some(0));
        let verdict = serving.verdict(&self.memory.guards, &consents);
        assert_eq!((&unstated.closed_requests, &unstated.objection), (&verdict.closed_requests, &verdict.objection));
        verdict
    }
}

fn version(text: &str) -> u64 {
    build(&[text]).versions[0].version
}

/// The version as which `upgrade` rolls out a text that has served before.
fn again(text: &str, number: usize) -> String {
    format!("{text}\n// {number}\n")
}

#[test]
fn no_gateway_goes_back_to_an_older_secret_key_set_or_audience() {
    for (old, new, request) in [
        ("/open\"", "/open\" bearer staff", "open"),
        ("bearer staff", "bearer boss", "shut"),
        ("by keys", "by other_keys", "signed"),
        ("\"us\"", "\"office\"", "signed"),
    ] {
        assert_eq!(closed((old, new)), [vec![], vec![request]], "{new}");
    }
}

#[test]
fn an_edit_that_shuts_nobody_out_can_be_undone() {
    for edit in [("bearer staff", "bearer crew"), ("bearer staff", ""), ("open |> reply {}", "open |> reply true")] {
        assert!(closed(edit).concat().is_empty(), "{edit:?}");
    }
}

/// Starts a gateway on each build in turn, and gives the requests that the last one closes.
fn closed_after(builds: &[&[&str]]) -> Vec<String> {
    closed_after_serving(&Vec::from_iter(builds.iter().map(|&texts| (texts, 0))))
}

/// Each build comes with the index of the version that its gateway serves.
fn closed_after_serving(builds: &[(&[&str], usize)]) -> Vec<String> {
    let mut cluster = Cluster::default();
    builds.iter().map(|&(texts, served)| cluster.start(texts, served).closed_requests).fold(Vec::new(), |_, last| last)
}

#[test]
fn binaries_that_know_nothing_of_an_edit_do_not_bring_back_the_older_secret() {
    let (old, new) = (PROGRAM, &*edited(PROGRAM, ("\"/shut\" bearer staff", "\"/moved\" bearer boss")));
    let (next, renamed) = (&*format!("{new} "), &*edited(PROGRAM, ("bearer staff", "bearer crew")));
    assert_eq!(closed_after(&[&[old], &[new, old], &[old]]), ["shut"]);
    assert_eq!(closed_after(&[&[old], &[new, old], &[next, new], &[old]]), ["shut"]);
    assert_eq!(closed_after(&[&[old], &[renamed, old], &[new, renamed], &[old]]), ["shut"]);
    assert!(closed_after(&[&[old], &[renamed, old], &[old]]).is_empty());
    // An edit may go back, and a clean build may follow that.
    let back = &*again(old, 2);
    assert!(closed_after(&[&[old], &[new, old], &[back, new]]).is_empty());
    assert!(closed_after(&[&[old], &[new, old], &[next, new], &[back, next], &[back]]).is_empty());
}

#[test]
fn no_old_binaries_bring_back_a_secret_whose_edit_was_undone_and_made_again() {
    let (old, new) = (PROGRAM, &*edited(PROGRAM, ("bearer staff", "bearer boss")));
    let (back, forth, back_again) = (&*again(old, 2), &*again(new, 2), &*again(old, 3));
    let after =
        |last: &[&[&str]]| closed_after(&[&[&[old][..], &[new, old], &[back, new], &[forth, back]], last].concat());
    for stale in [&[old][..], &[back], &[back, new]] {
        assert_eq!(after(&[stale]), ["shut"], "the older secret is back");
    }
    assert!(after(&[&[forth]]).is_empty());
    assert!(after(&[&[back_again, forth], &[back_again]]).is_empty());
}

#[test]
fn a_text_that_has_served_cannot_follow_a_later_one_without_a_number() {
    let (old, new, mut cluster) = (PROGRAM, &*edited(PROGRAM, ("bearer staff", "bearer boss")), Cluster::default());
    [&[old][..], &[new, old]].into_iter().for_each(|texts| _ = cluster.start(texts, 0));
    let [first_pass, second_pass] = [1, 0].map(|served| cluster.start(&[old, new], served));
    assert!(first_pass.closed_requests.is_empty() && first_pass.objection.unwrap().contains("Add a comment"));
    assert_eq!(second_pass.closed_requests, ["open", "shut", "signed"]);
}

#[test]
fn binaries_that_were_built_after_an_edit_had_failed_keep_to_it_once_it_is_served() {
    for (edit, request) in [(("bearer staff", "bearer boss"), "shut"), (("/open\"", "/open\" bearer boss"), "open")] {
        let (first, new, next) = (PROGRAM, &*edited(PROGRAM, edit), &*format!("{PROGRAM} "));
        let (failed, other): (&[&str], &[&str]) = (&[new, first], &[next, first, new]);
        let (retried, back): (&[&str], &[&str]) = (&[new, next, first], &[&again(next, 2), new, first]);
        let mut starts = Vec::new();
        for start in [(failed, 1), (other, 1), (other, 0), (retried, 1), (retried, 0)] {
            starts.push(start);
            assert!(closed_after_serving(&starts).is_empty(), "{edit:?} {}", starts.len());
        }
        for served in [0, 1] {
            assert_eq!(closed_after_serving(&[&starts[..], &[(other, served)]].concat()), [request]);
        }
        for start in [(back, 1), (back, 0)] {
            starts.push(start);
            assert!(closed_after_serving(&starts).is_empty(), "{edit:?} {}", starts.len());
        }
    }
}

#[test]
fn an_edit_can_be_undone_although_a_later_one_was_rolled_back() {
    for edit in [("bearer staff", "bearer boss"), ("/open\"", "/open\" bearer boss")] {
        let (first, second) = (PROGRAM, &*edited(PROGRAM, edit));
        let third = &*edited(second, ("open |> reply {}", "open |> reply 3"));
        let builds: [&[&str]; 3] = [&[second, first], &[third, second, first], &[&again(first, 2), second, third]];
        let mut starts = Vec::new();
        for (build, served) in [(0, 1), (0, 0), (1, 1), (1, 0), (1, 1), (2, 1), (2, 0)] {
            starts.push((builds[build], served));
            assert!(closed_after_serving(&starts).is_empty(), "{edit:?} {}", starts.len());
        }
    }
}

#[test]
fn an_edit_can_be_undone_although_it_was_replaced_and_then_failed_to_go_out_again() {
    let (first, new, next) = (PROGRAM, &*edited(PROGRAM, ("bearer staff", "bearer boss")), &*format!("{PROGRAM} "));
    let (failed, back) = (&*again(new, 2), &*again(first, 2));
    let starts: [(&[&str], _); 5] =
        [(&[first], 0), (&[new, first], 0), (&[next, new], 0), (&[failed, next], 1), (&[back, next, failed], 0)];
    assert!(closed_after_serving(&starts).is_empty(), "the route is closed");
}

#[test]
fn a_build_that_knows_nothing_of_a_served_version_stops_in_its_first_pass_and_is_never_served() {
    let ([first, second, third], mut cluster) = ([1, 2, 3].map(|it| again(PROGRAM, it)), Cluster::default());
    cluster.start(&[&first], 0);
    cluster.start(&[&second, &first], 0);
    let fresh = Judgement { follows: vec![version(&second)], ..Judgement::default() };
    let [first_pass, second_pass] =
        [1, 0].map(|served| cluster.start_judged(&[&third, &second], served, fresh.clone()));
    assert!(first_pass.closed_requests.is_empty());
    assert!(first_pass.objection.unwrap().contains(&format!("--forget {:016x}", version(&first))));
    assert_eq!((second_pass.closed_requests.len(), cluster.memory.guards.served().len()), (3, 2));

    let waived = Judgement { forgotten: vec![version(&first)], ..fresh };
    assert!(cluster.start_judged(&[&third, &second], 0, waived).objection.is_none());
    let next = Judgement { follows: vec![version(&third)], earlier: vec![version(&second)], ..Judgement::default() };
    assert!(cluster.start_judged(&[PROGRAM, &third], 0, next).objection.is_none(), "the consent is asked for twice");
}

#[test]
fn a_build_must_follow_what_is_served_and_what_was_rolled_back_and_no_draft_is_served() {
    let ([first, second, third], mut cluster) = ([1, 2, 3].map(|it| again(PROGRAM, it)), Cluster::default());
    [1, 0, 1].into_iter().for_each(|served| _ = cluster.start(&[&second, &first], served));
    for (kept, other) in [(&first, &second), (&second, &first)] {
        let judgement =
            Judgement { follows: vec![version(kept)], earlier: vec![version(other)], ..Judgement::default() };
        let verdict = cluster.start_judged(&[&third, &first, &second], 1, judgement);
        assert!(verdict.objection.unwrap().contains("--keep") && verdict.later == [version(&second)]);
    }
    assert!(cluster.start(&[&third, &first, &second, PROGRAM], 1).objection.is_none());
    assert_eq!(cluster.start(&[&third, &first, &second, PROGRAM], 3).closed_requests.len(), 3);
}

#[test]
fn binaries_without_a_later_version_close_only_the_route_whose_new_field_they_would_ignore() {
    let old = &*with(&[r#"a(x: { y: Int }) = POST "/a""#, r#"b(x: Int) = POST "/b""#]);
    for edit in [("{ y: Int }", "{ y: Int, z: Option<Int> }"), ("{ y: Int }", "{ y: Int }, z: Option<Int>")] {
        let new = &*edited(old, edit);
        assert_eq!(closed_after(&[&[old], &[new, old], &[old]]), ["a"]);
        assert!(closed_after_serving(&[(&[old], 0), (&[new, old], 0), (&[new, old], 1)]).is_empty());
    }
}

/// What 0.5.0 stored for an edit of a secret, with a guard for each time that it was undone or made again.
fn of_release_0_5(old: &str, new: &str, turns: usize) -> Cluster {
    let (old, new) = (format!("{:016x}", version(old)), format!("{:016x}", version(new)));
    let edit = format!("credential of GET /shut in {new} after {old}");
    let mut names = Vec::from_iter((0..turns).map(|turn| format!("turn of {edit}: {turn}")));
    names.extend([format!("successor of {old}: {new}"), format!("outdated credential of {old}: {new} shut"), edit]);
    names.extend((turns > 0).then(|| format!("successor of {new}: {old}")));
    let guards = BTreeMap::from_iter(names.iter().map(|name| (name, serde_json::json!({"promise": "credential"}))));
    let memory = serde_json::from_value(serde_json::json!({"guards": guards, "own": {}})).unwrap();
    Cluster { memory, ..Cluster::default() }
}

#[test]
fn a_cluster_of_release_0_5_closes_the_same_routes_as_it_did() {
    let (old, new) = (PROGRAM, &*edited(PROGRAM, ("bearer staff", "bearer boss")));
    let closed = |turns, starts: &[(&[&str], usize)]| {
        let mut cluster = of_release_0_5(old, new, turns);
        Vec::from_iter(
            starts.iter().map(|it| cluster.start_judged(it.0, it.1, Judgement::default()).closed_requests.len()),
        )
    };
    for turns in [0, 2] {
        assert_eq!(closed(turns, &[(&[new, old], 0), (&[new, old], 1), (&[new, old], 0)]), [0, 1, 0]);
        assert_eq!(closed(turns, &[(&[new, old], 1), (&[new, old], 0)]), [1, 0]);
    }
    assert_eq!(closed(1, &[(&[old, new], 0), (&[old], 0)]), [0, 0]);
    assert_eq!(closed(1, &[(&[new, old], 1)]), [0]);
}

/// The program with these further requests.
fn with(requests: &[&str]) -> String {
    let declare = |it: &&str| format!("request {it}\n{} |> reply {{}}\n", it.split_once('(').unwrap().0);
    PROGRAM.to_owned() + &String::from_iter(requests.iter().map(declare))
}

fn closed_by_going_back(old: &str, new: &str) -> Vec<String> {
    let (old, new) = (&*with(&[old]), &*with(&[new]));
    closed_after_serving(&[(&[old], 0), (&[new, old], 0), (&[new, old], 1)])
}

#[test]
fn going_back_opens_no_part_of_a_route() {
    for (old, new) in [
        (r#"a(x: Text) = GET "/f/{x}""#, r#"b() = GET "/f/own" bearer User"#),
        (r#"a(x: Text) = GET "/f/{x}" bearer staff"#, r#"b() = GET "/f/own" bearer boss"#),
        (r#"a() = GET "/f/7""#, r#"b(x: Int) = GET "/f/{x}" bearer boss"#),
        (r#"a(x: Text) = GET "/f/{x}/a""#, r#"b(x: Text) = GET "/f/b/{x}" bearer boss"#),
        (r#"a(x: Text, u: Text) = GET "/f/{x}" bearer User"#, r#"b(u: Text from "sub") = GET "/f/own" bearer User"#),
    ] {
        assert_eq!(closed_by_going_back(old, new), ["a"], "{new}");
    }
}

#[test]
fn going_back_closes_no_route_that_admits_nobody_new() {
    for (old, new) in [
        (r#"a(x: Int) = GET "/f/{x}""#, r#"b() = GET "/f/own" bearer User"#),
        (r#"a() = GET "/f/all""#, r#"b(x: Int) = GET "/f/{x}" bearer boss"#),
        (r#"a(x: Text) = GET "/f/{x}""#, r#"b() = PUT "/f/own" bearer boss"#),
        (r#"a(x: Text) = GET "/f/{x}""#, r#"b() = GET "/f/own/more" bearer boss"#),
        (r#"a(x: Text) = GET "/f/{x}" bearer staff"#, r#"b() = GET "/f/own" bearer crew"#),
        (r#"a(x: Text) = GET "/f/{x}" bearer User"#, r#"b() = GET "/f/own" bearer User"#),
    ] {
        assert!(closed_by_going_back(old, new).is_empty(), "{new}");
    }
}

#[test]
fn old_binaries_do_not_open_a_route_that_was_split_off_and_later_protected() {
    let [wide, split, shut] =
        [r#"a(x: Text) = GET "/f/{x}""#, r#"b() = GET "/f/own""#, r#"b() = GET "/f/own" bearer boss"#]
            .map(|it| with(&[it]));
    assert_eq!(closed_after(&[&[&wide], &[&split, &wide], &[&shut, &split], &[&wide]]), ["a"]);
}

#[test]
fn an_edit_that_is_made_again_closes_its_route_only_once_it_is_served() {
    for (edit, request) in [(("bearer staff", "bearer boss"), "shut"), (("/open\"", "/open\" bearer boss"), "open")] {
        let (old, new) = (PROGRAM, &*edited(PROGRAM, edit));
        let mut cluster = Cluster::default();
        [1, 0].into_iter().for_each(|served| _ = cluster.start(&[new, old], served));
        for number in 2..4 {
            let served = if number == 2 { new } else { &again(new, number - 1) };
            let (back, forth): (&[&str], &[&str]) =
                (&[&again(old, number), served], &[&again(new, number), &again(old, number)]);
            for (texts, served) in [(back, 1), (back, 0), (back, 0), (forth, 1), (forth, 0)] {
                assert!(cluster.start(texts, served).closed_requests.is_empty(), "{edit:?}");
            }
            assert_eq!(cluster.start(forth, 1).closed_requests, [request]);
        }
    }
}

#[test]
fn a_version_that_was_rolled_back_closes_no_route_after_the_next_rollback() {
    let (old, lax, next) = (PROGRAM, &*edited(PROGRAM, ("bearer staff", "")), &*format!("{PROGRAM} "));
    let (first, second): (&[&str], &[&str]) = (&[lax, old], &[next, old, lax]);
    assert!(closed_after_serving(&[(first, 0), (first, 1), (second, 1), (second, 0), (second, 1)]).is_empty());
}
