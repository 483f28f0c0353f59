//! Where each pass applies and where it must not, and what that does to a request's hops and syncs.

use becalm_plan::explain::{Explanation, explain};
use becalm_plan::{Pass, Passes, plan};

fn explained(source: &str, passes: Passes) -> Explanation {
    let program = becalm_resolve::resolve(source).unwrap_or_else(|errors| panic!("{errors:?}"));
    let checked = becalm_check::check(&program).unwrap_or_else(|errors| panic!("{errors:?}"));
    explain(&plan(&program, &checked, passes), source)
}

/// The hops and syncs of the last path whose arms end with these words.
fn latency(explanation: &Explanation, arms: &str) -> (u32, u32) {
    let path =
        explanation.paths.iter().rfind(|path| path.arms.join(", ").ends_with(arms)).expect("there is such a path");
    (path.latency.hops, path.latency.syncs)
}

/// A program in which `steps` follow a `once` with this key.
fn workflow(key: &str, steps: &str) -> String {
    format!(
        r#"role Desk by id: Text, replicas 3
        state units at Desk: Bounded
        state votes at Desk: Set<Text> sealed with {{}}
        state seen at Desk: Set<Text>
        request act(id: Text, n: Int) = POST "/acts/{{id}}"
        act |> once id at {key} ordered "the first counts" |> {steps}"#
    )
}

fn passes_on(source: &str, operator: &str) -> Vec<&'static str> {
    let rewrites = explained(source, Passes::ALL).rewrites.into_iter();
    rewrites.filter(|rewrite| rewrite.operator.starts_with(operator)).map(|rewrite| rewrite.pass).collect()
}

const TAKE: &str = r#"take 1 from units[id] as held ordered "the last unit" else short, busy, unavailable => reply 0"#;

#[test]
fn a_fence_goes_at_once_only_if_the_sealed_key_leads_to_the_deciding_group() {
    let steps = r#"seal votes[id] as all ordered "a late vote" else sealed, busy, unavailable => reply 0
        |> commit all with {} |> reply 1"#;
    assert_eq!(passes_on(&workflow("Desk[id]", steps), "seal"), ["fence-at-once"]);
    assert!(passes_on(&workflow(r#"Desk["all"] global "polls are few""#, steps), "seal").is_empty());
}

#[test]
fn what_follows_a_settlement_on_any_path_decides_its_rewrites() {
    let [answer, skip] = [Pass::AnswerWithDecision, Pass::SkipCommitWait].map(Pass::name);
    let read = r#"read units[id] as left ordered "it varies" |> reply left"#;
    let take_again = format!("{} |> release more |> reply 1", TAKE.replace("held", "more"));
    for (verb, rest, expected) in [
        ("commit", "reply 1", vec![answer, skip]),
        ("commit", "let m = n + 1 |> if m > 2 => reply 2 |> reply 1", vec![answer, skip]),
        ("commit", "merge id into seen[id] |> reply 1", vec![skip]),
        ("commit", "if n > 2 => merge id into seen[id] |> reply 2 |> reply 1", vec![skip]),
        ("commit", read, vec![]),
        ("commit", &format!("if n > 2 => {read} |> reply 1"), vec![]),
        ("commit", &take_again, vec![]),
        ("release", "reply 1", vec![answer]),
        ("release", "merge id into seen[id] |> reply 1", vec![]),
    ] {
        let source = workflow("Desk[id]", &format!("{TAKE} |> {verb} held |> {rest}"));
        assert_eq!(passes_on(&source, &format!("{verb} held")), expected, "{verb}, {rest}");
    }
}

#[test]
fn only_a_main_line_with_one_exchange_with_a_lattice_has_compiled_ends() {
    let program = |steps: &str| {
        format!(
            r#"role Desk by id: Text, replicas 3
            state units at Desk: Bounded
            state seen at Desk: Set<Text>
            state private at Desk: Set<Text> expires after 1 day at Desk ordered "a last visit may race"
            request act(id: Text, n: Int) = POST "/acts/{{id}}"
            request forget(id: Text) = DELETE "/acts/{{id}}"
            forget |> once id at Desk[id] for 1 day |> erase Desk[id] within 1 day ordered "a visit may race" |> reply {{}}
            act |> {steps}"#
        )
    };
    for (steps, has_ends) in [
        ("merge id into seen[id] |> reply 1", true),
        ("let key = \"{n}\" |> if n > 2 => reply 2 |> merge id into seen[key] |> if n < 0 => reply 3 |> reply 1", true),
        ("if n > 2 => merge id into seen[id] |> reply 2 |> read seen[id] as all until id in all |> reply 1", true),
        ("reply 1", false),
        ("merge id into seen[id] |> error 409 \"no\" \"No.\"", false),
        ("merge id into seen[key] for key in [id] |> reply 1", false),
        ("merge id into seen[id] |> read seen[id] as all |> reply so far all", false),
        ("merge n into units[id] by id |> reply 1", false),
        ("merge id into private[id] |> reply 1", false),
        ("read private[id] as all |> reply so far all", false),
        ("if n > 2 => once id, n at Desk[id] |> reply 2 |> merge id into seen[id] |> reply 1", false),
    ] {
        assert_eq!(passes_on(&program(steps), "").contains(&Pass::CompiledEnds.name()), has_ends, "{steps}");
    }
}

/// The take's release waits for a commit, and the answer for the release and then for a commit of its own.
#[test]
fn a_failed_take_is_undone_before_the_answer_is_stored() {
    let source = workflow(r#"Desk["{id}'s"]"#, &format!("{TAKE} |> commit held |> reply 1"));
    assert_eq!(latency(&explained(&source, Passes::ALL), "else short"), (1 + 2 + 4 + 2 + 4 + 2 + 1, 5));
}

#[test]
fn a_workflow_needs_no_hop_to_reach_the_leader_of_its_own_key() {
    let source = workflow("Desk[id]", &format!("{TAKE} |> commit held |> reply 1"));
    assert_eq!(latency(&explained(&source, Passes::ALL), "else short"), (1 + 2 + 2 + 2 + 2 + 2 + 1, 5));
}

#[test]
fn each_pass_shortens_a_checkout() {
    let quillmart = include_str!("../../../../examples/quillmart/quillmart.calm");
    for (passes, confirmed, declined) in [
        (Passes::ALL, (18, 6), (20, 6)),
        (Passes::ALL.without(Pass::FenceAtOnce), (20, 7), (22, 7)),
        (Passes::ALL.without(Pass::AnswerWithDecision), (20, 7), (22, 7)),
        (Passes::ALL.without(Pass::SkipCommitWait), (20, 6), (20, 6)),
        (Passes::NONE, (24, 8), (24, 8)),
    ] {
        let explanation = explained(quillmart, passes);
        assert_eq!([latency(&explanation, ""), latency(&explanation, "declined")], [confirmed, declined], "{passes:?}");
    }
}

#[test]
fn two_reads_are_joint_only_if_a_lattice_that_only_grows_leads_straight_to_a_leaders_read_of_the_same_key() {
    let program = |replicas: usize, first: &str, between: &str, second: &str| {
        format!(
            r#"role Desk by id: Text, replicas {replicas}
            role Hall by id: Text, replicas 3
            state units at Desk: Bounded
            state seats at Hall: Bounded
            state seen at Desk: Set<Text>
            state notes at Desk: Set<Text> expires after 30 days at Desk ordered "a late note"
            request look(id: Text, other: Text) = POST "/looks/{{id}}"
            look |> read {first} as a ordered "now" {between} |> read {second} as b ordered "now" |> reply {{ a, b }}"#
        )
    };
    for (replicas, first, between, second, hops) in [
        (3, "seen[id]", "", "units[id]", 3),
        (3, "seen[id]", "|> if count(a) == 0 => reply { a, b: 0 }", "units[id]", 3),
        (5, "seen[id]", "", "units[id]", 6),
        (3, "seen[id]", "", "units[other]", 6),
        (3, "seen[id]", "", "seats[id]", 6),
        (3, "notes[id]", "", "units[id]", 6),
        (3, "units[id]", "", "seen[id]", 6),
        (3, "seen[id]", "", "seen[id]", 4),
        (3, "seen[id]", "|> merge 1 into units[id] by other", "units[id]", 10),
    ] {
        let source = program(replicas, first, between, second);
        assert_eq!(latency(&explained(&source, Passes::ALL), "").0, hops, "{source}");
    }
}
