//! Once a gateway has served a route's new secret, keys or audience, one that serves the old version closes that route.

use becalm_cluster::guards::{BuildTerms, Consents, Memory, Terms};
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
    let build = build(&[&edited(PROGRAM, edit), PROGRAM]);
    let [new, old] = [0, 1].map(|served| Terms {
        version: build.versions[served].version,
        all: build.of_credentials(served, |name| Some(name.replace("crew", "staff"))),
    });
    let (mut memory, consents) = (Memory::default(), Consents::default());
    [&old, &new].map(|served| {
        memory.state(served, &consents, Some(0));
        assert_eq!(memory.guards.shortfalls(&new, &consents), []);
        memory.guards.shortfalls(&old, &consents).into_iter().map(|it| it.term.subject).collect()
    })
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
    let (mut memory, consents, mut closed) = (Memory::default(), Consents::default(), Vec::new());
    for &(texts, served) in builds {
        let build = build(texts);
        let mut terms = build.versions[served].clone();
        terms.all.extend(build.of_credentials(served, |name| Some(name.replace("crew", "staff"))));
        memory.state(&terms, &consents, Some(0));
        memory.lift_undone_edits(&terms);
        closed = memory.guards.shortfalls_of_node(&terms, &consents);
    }
    closed.into_iter().map(|it| it.term.subject).collect()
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
    assert!(closed_after(&[&[old], &[new, old], &[old, new]]).is_empty());
    assert!(closed_after(&[&[old], &[new, old], &[next, new], &[old, next], &[old]]).is_empty());
}

#[test]
fn nor_do_they_if_the_edit_was_undone_and_then_made_again() {
    let (old, new) = (PROGRAM, &*edited(PROGRAM, ("bearer staff", "bearer boss")));
    assert_eq!(closed_after(&[&[old], &[new, old], &[old, new], &[new, old], &[old]]), ["shut"]);
    assert!(closed_after(&[&[old], &[new, old], &[old, new], &[new, old], &[new]]).is_empty());
    assert!(closed_after(&[&[old], &[new, old], &[old, new], &[new, old], &[old, new], &[old]]).is_empty());
}

#[test]
fn nor_do_they_if_the_edit_had_failed_before_they_were_built() {
    for (edit, request) in [(("bearer staff", "bearer boss"), "shut"), (("/open\"", "/open\" bearer boss"), "open")] {
        let (first, new, next) = (PROGRAM, &*edited(PROGRAM, edit), &*format!("{PROGRAM} "));
        let (failed, other): (&[&str], &[&str]) = (&[new, first], &[next, first, new, first]);
        let (retried, back): (&[&str], &[&str]) = (&[new, next, first], &[next, new, first]);
        let mut starts = Vec::new();
        for start in [(failed, 1), (other, 1), (other, 0), (retried, 1), (retried, 0)] {
            starts.push(start);
            assert!(closed_after_serving(&starts).is_empty(), "{edit:?} {}", starts.len());
        }
        for served in [0, 1] {
            let mut closed = closed_after_serving(&[&starts[..], &[(other, served)]].concat());
            closed.dedup();
            assert_eq!(closed, [request]);
        }
        for start in [(back, 1), (back, 0), (other, 0)] {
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
        let builds: [&[&str]; 3] = [&[second, first], &[third, second, first], &[first, second, third, second]];
        let mut starts = Vec::new();
        for (build, served) in [(0, 1), (0, 0), (1, 1), (1, 0), (1, 1), (2, 1), (2, 0)] {
            starts.push((builds[build], served));
            assert!(closed_after_serving(&starts).is_empty(), "{edit:?} {}", starts.len());
        }
    }
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the route is closed")]
fn so_it_can_if_it_was_replaced_and_then_failed_to_go_out_again() {
    let (first, new, next) = (PROGRAM, &*edited(PROGRAM, ("bearer staff", "bearer boss")), &*format!("{PROGRAM} "));
    let closed_at = |last: &str| {
        closed_after_serving(&[(&[new, first], 0), (&[next, new], 0), (&[new, next], 1), (&[last, next, new, next], 0)])
    };
    assert!(closed_at(&format!("{first}  ")).is_empty());
    assert!(closed_at(first).is_empty(), "the route is closed");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the older secret is back")]
fn nor_do_the_binaries_that_undid_the_edit() {
    let (old, new) = (PROGRAM, &*edited(PROGRAM, ("bearer staff", "bearer boss")));
    let closed = closed_after(&[&[old], &[new, old], &[old, new], &[new, old], &[old, new]]);
    assert_eq!(closed, ["shut"], "the older secret is back");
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
        let (forth, back): (&[&str], &[&str]) = (&[new, old], &[old, new]);
        let mut starts = vec![(forth, 1), (forth, 0)];
        for _ in 0..2 {
            starts.extend([(back, 1), (back, 0), (back, 0), (forth, 1)]);
            assert!(closed_after_serving(&starts).is_empty(), "{edit:?}");
            starts.extend([(forth, 0), (forth, 1)]);
            assert_eq!(closed_after_serving(&starts), [request]);
        }
    }
}

#[test]
fn a_version_that_was_rolled_back_closes_no_route_after_the_next_rollback() {
    let (old, lax, next) = (PROGRAM, &*edited(PROGRAM, ("bearer staff", "")), &*format!("{PROGRAM} "));
    let (first, second): (&[&str], &[&str]) = (&[lax, old], &[next, old, lax]);
    assert!(closed_after_serving(&[(first, 0), (first, 1), (second, 1), (second, 0), (second, 1)]).is_empty());
}
