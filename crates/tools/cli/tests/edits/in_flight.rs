//! A workflow that is in flight across an edit ends as it began, and harms nothing that the new version stores.

use becalm_edits::Terms;
use becalm_emit::{Passes, Source};

use crate::{edited, refusals};

const PROGRAM: &str = r#"
enum Action { ship, hold, refund }
enum Rank { low, high }
type Profile = { visits: Int, rank: Rank, email?: Text }
role User by user: Text, replicas 3
state profile at User: Ordered<Profile> = { visits: 0, rank: low }
state receipts at User: Set<Int>
state tries at User: Set<Int>
service charge(id: Int) = POST "http://bank/charge" { json { id } retry for 23 hours answer 200 paid: {} }
request visit(user: Text, id: Int, action: Action) = POST "/{user}"
visit
  |> once id at User[user] ordered "the first counts"
  |> merge id into tries[user]
  |> fold profile[user] from old to new = if id > 9 then { ..old, visits: 1 } else { visits: id, rank: low } ordered "any"
  |> call charge(id) as paid
  |> merge id into receipts[user]
  |> reply action
"#;

fn at_once() -> Terms<'static> {
    Terms { accepts_expiry: true, is_at_once: true, ..Terms::default() }
}

#[test]
fn a_field_gets_no_values_while_one_branch_of_a_live_fold_drops_it() {
    let setter = r#"request mail(user: Text, email: Text) = PUT "/{user}"
        mail |> once email at User[user] |> fold profile[user] from a to b = { ..a, email: some(email) } ordered "any" |> reply b"#;
    for mend in [("{ visits: id, rank: low }", "{ ..old, visits: id }"), ("{ visits: id, rank: low }", "old")] {
        let kept = edited(PROGRAM, mend);
        assert!(refusals(PROGRAM, &(kept.clone() + setter), at_once()).contains("would drop `email`"), "{mend:?}");
        assert_eq!(refusals(PROGRAM, &kept, at_once()) + &refusals(&kept, &(kept.clone() + setter), at_once()), "");
    }
}

#[test]
fn a_state_that_a_workflow_uses_after_a_call_gets_its_lifetime_in_two_edits() {
    let expiring = |state: &str, lifetime: &str| {
        let declaration = format!("{state} at User: Set<Int>");
        PROGRAM.replace(&declaration, &format!("{declaration} expires after {lifetime} at User ordered \"a race\""))
    };
    let handled = |lifetime| {
        edited(
            &expiring("receipts", lifetime),
            ("receipts[user]", "receipts[user] else expired => error 409 \"gone\" \"Paid.\""),
        )
    };
    let (first, second) = (handled("100 years"), handled("1 day"));
    let erasing = first.clone()
        + r#"request forget(user: Text) = DELETE "/{user}"
             forget |> once user at User[user] for 1 day |> erase User[user] within 1 day ordered "a race" |> reply {}"#;
    let erased_already = PROGRAM.to_owned() + &erasing[first.len()..];
    let with_lifetimes = |text: &str| {
        edited(
            text,
            (
                "rank: low }\n;;User[user] ordered \"the",
                "rank: low } expires after 1 day at User ordered \"a race\"\n;;User[user] for 1 day ordered \"the",
            ),
        )
    };
    let erasing = with_lifetimes(&erasing);
    assert_eq!(refusals(&with_lifetimes(&erased_already), &erasing, at_once()), "");
    for after in [&second, &erasing] {
        assert!(refusals(PROGRAM, after, at_once()).contains("take two edits"), "{after}");
    }
    assert_eq!(refusals(PROGRAM, &first, at_once()) + &refusals(&first, &second, at_once()), "");
    assert_eq!(refusals(PROGRAM, &expiring("tries", "1 day"), at_once()), "");
}

#[test]
fn a_workflows_version_has_the_whole_of_each_enum_that_no_state_has() {
    for variants in ["cancel, ship, hold, refund", "ship, hold", "ship, hold, refund(Int)"] {
        assert!(!versions(&edited(PROGRAM, ("ship, hold, refund", variants))).contains(&versions(PROGRAM)[0]));
    }
    assert_eq!(versions(&edited(PROGRAM, ("low, high", "low, high, top"))), versions(PROGRAM));
    assert!(versions(PROGRAM).contains(&0x0df3_8191_ab67_1350), "release 0.4.0 gave its journals this version");
}

#[test]
fn of_two_carried_programs_with_one_version_of_a_workflow_the_one_with_more_variants_runs_it() {
    let grown = edited(PROGRAM, ("low, high", "low, high, top"));
    let texts = [edited(&grown, ("reply action", "reply id")), PROGRAM.to_owned(), grown];
    let programs = texts.each_ref().map(|text| becalm_resolve::resolve(text).unwrap());
    let checked = programs.each_ref().map(|program| becalm_check::check(program).unwrap());
    let [newest, earlier @ ..] = [0, 1, 2].map(|n| Source {
        name: "p",
        text: &texts[n],
        program: &programs[n],
        checked: &checked[n],
        passes: Passes::ALL,
    });
    let files = becalm_emit::package(newest, &earlier, String::new()).files;
    let entries = |name: &str| {
        let code = String::from_iter(files.iter().find(|it| it.0 == name).unwrap().1.split_whitespace());
        code.matches("version::VISIT,|cx").count() + code.matches("version::VISIT,fold_").count()
    };
    assert_eq!(["src/earlier_1.rs", "src/earlier_2.rs"].map(entries), [0, 2]);
}

const CARDS: &str = r#"
role Desk by user: Text, replicas 3
enum Brand { visa }
enum Method { cash, card({ digits: Text, brand: Brand }) }
enum Reason { funds }
enum Status { succeeded, failed(Reason) }
state methods at Desk: Ordered<Method> = Method.cash
state statuses at Desk: Set<Status>
service charge(method: Method) = POST "http://bank/charge" {
  json { method } retry for 23 hours answer 200 paid: { status: Status } answer 200 odd: {}
}
request buy(user: Text, id: Text) = PUT "/{user}/{id}"
buy
  |> once id at Desk[user]
  |> read methods[user] as method ordered "any"
  |> call charge(method) as receipt else odd => reply 0
  |> merge receipt.status into statuses[user]
  |> reply 1
"#;

/// Edits of [`CARDS`] that change what its call sends, or what a response means.
const CHANGED_CALLS: [(&str, &str); 4] = [
    ("digits: Text", "number was digits: Text"),
    ("{ visa }", "{ blue was visa }"),
    ("failed(Reason)", "failed(Reason), refunded"),
    ("{ funds }", "{ funds, fraud }"),
];

/// The first is the one under which it admits workflows.
fn versions(text: &str) -> Vec<u64> {
    let program = becalm_resolve::resolve(text).unwrap();
    Vec::from_iter(becalm_emit::workflow_versions(&program).into_iter().map(|it| it.1))
}

#[test]
fn an_edit_of_a_stored_enum_that_changes_a_call_takes_over_no_workflow() {
    for edit in CHANGED_CALLS {
        let after = edited(CARDS, edit);
        assert!(!versions(&after).contains(&versions(CARDS)[0]), "{edit:?}");
        assert!(!versions(CARDS).contains(&versions(&after)[0]), "{edit:?}");
        assert_eq!(refusals(CARDS, &after, at_once()), "", "{edit:?}");
    }
    assert!(versions(CARDS).contains(&0xd680_eb97_aa40_dd44), "journals of formats 18 to 24 have this version");
}

#[test]
fn a_stored_enum_that_is_only_sent_gains_a_variant_in_one_edit() {
    let grown = edited(CARDS, ("brand: Brand })", "brand: Brand }), bank({ iban: Text })"));
    assert_eq!(versions(&grown), versions(CARDS));
}

#[test]
fn a_new_name_in_a_stored_enum_that_is_only_replied_takes_over_no_workflow() {
    let before = edited(CARDS, ("charge(method) as;;reply 1", "charge(Method.cash) as;;reply method"));
    let before = edited(&before, ("json { method }", "json { n: 1 }"));
    for edit in &CHANGED_CALLS[..2] {
        let after = edited(&before, *edit);
        assert!(refusals(&before, &after, at_once()).contains("that are in flight"), "{edit:?}");
        let apart = edited(&after, ("at Desk[user]\n", "at Desk[user] |> let edit = 2\n"));
        assert_eq!(refusals(&before, &apart, at_once()), "", "{edit:?}");
        assert!(!versions(&apart).contains(&versions(&before)[0]), "{edit:?}");
    }
    let grown = edited(&before, ("brand: Brand })", "brand: Brand }), bank({ iban: Text })"));
    assert_eq!(refusals(&before, &grown, at_once()), "");
}

fn budget_factor(text: &str) -> usize {
    becalm_resolve::resolve(text).unwrap().budget_factor()
}

/// A workflow that had overrun its budget would go on, although an operator may have undone its effects.
#[test]
fn retiring_a_state_raises_no_budget() {
    assert_eq!(budget_factor(&format!("{CARDS} state tags at Desk: Set<Text>")), 1);
    assert_eq!(budget_factor(&format!("{CARDS} retired state tags")), 1);
}

#[test]
fn no_edit_lowers_the_budget() {
    let others = format!("{CARDS} role Wide by id: Text, replicas 5\n");
    let limited = |name: &str, role: &str| format!("state {name} at {role}: Set<Text> limit 9 ordered \"any\"\n");
    let is_refused = |role: &str, kept: &str| {
        let (before, after) = (others.clone() + &limited("tags", role), format!("{others}{kept}retired state tags"));
        let is_refused = refusals(&before, &after, Terms { accepts_repeats: true, ..at_once() }).contains("budget");
        assert_eq!(is_refused, budget_factor(&after) < budget_factor(&before));
        is_refused
    };
    assert!(is_refused("Desk", "") && is_refused("Wide", "") && is_refused("Wide", &limited("more", "Desk")));
    assert!(!is_refused("Desk", &limited("more", "Desk")) && !is_refused("Desk", &limited("more", "Wide")));
}
