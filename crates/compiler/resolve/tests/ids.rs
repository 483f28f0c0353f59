//! The ids of states and steps follow from names, and so outlast edits elsewhere in the program.

use std::collections::BTreeSet;

use becalm_resolve::resolve;

/// One declaration or pipeline on each line, so that they can be put in another order.
const SHOP: &str = r#"role Shop by k: Int, replicas 3
state units at Shop: Bounded
state tags at Shop: Set<Int>
state copies at Shop: Set<Int>
service charge(n: Int) = POST "http://bank/" { json { n } retry for 1 hours answer 200 paid: { id: Text } }
request tag(k: Int) = POST "/tag"
request buy(k: Int, id: Int) = POST "/buy"
tag |> merge k into tags[k] |> reply {}
buy |> once id at Shop[k] |> call charge(1) as a |> call charge(2) as b |> merge 1 into units[k] by id |> reply {}
watch tags[k] as all |> each it in all |> merge it into copies[k]"#;

/// Each state and step, as its name or its text, with its id.
fn ids(source: &str) -> BTreeSet<(String, u32)> {
    let program = resolve(source).unwrap();
    let states = program.states.iter().map(|state| (state.name.clone(), state.table.into()));
    let steps = program.requests.iter().flat_map(|request| request.flow.all_steps()).map(|step| (step.span, step.id));
    let steps = steps.chain(program.rules.iter().map(|rule| (rule.span, rule.id)));
    states.chain(steps.map(|(span, id)| (source[span.start..span.end].to_owned(), id))).collect()
}

#[test]
fn declarations_may_come_in_any_order() {
    assert_eq!(ids(&SHOP.lines().rev().collect::<Vec<_>>().join("\n")), ids(SHOP));
}

#[test]
fn a_new_state_and_a_new_request_change_no_other_id() {
    let new = r#"state refunds at Shop: Set<Int>
        request refund(k: Int, id: Int) = POST "/refund"
        refund |> once id at Shop[k] |> call charge(-1) as a |> merge id into refunds[k] |> reply {}"#;
    assert!(ids(&format!("{new}\n{SHOP}")).is_superset(&ids(SHOP)));
}

#[test]
fn unrelated_steps_change_no_other_id() {
    let new = "let n = k |> if n == 0 => reply {} |> merge id into tags[k] |> once";
    assert!(ids(&SHOP.replace("once", new)).is_superset(&ids(SHOP)));
}

#[test]
fn the_name_of_a_variable_is_no_part_of_an_id() {
    let numbers = |source: &str| ids(source).into_iter().map(|(_, id)| id).collect::<BTreeSet<_>>();
    assert_eq!(numbers(&SHOP.replace("as a ", "as receipt ")), numbers(SHOP));
    assert_eq!(numbers(SHOP).len(), 9, "no two are alike");
}

/// Stored data and idempotency keys depend on these very numbers.
#[test]
fn ids_are_the_same_in_every_build() {
    let all = ids(SHOP);
    let id = |start: &str| all.iter().find(|(text, _)| text.starts_with(start)).unwrap().1;
    assert_eq!(
        ["units", "once", "call charge(1)", "call charge(2)"].map(id),
        [0xc72c, 0xdb5fe556, 0xac1ba557, 0x727cb4a6]
    );
}

#[test]
fn two_states_with_one_id_are_an_error() {
    let errors = resolve(&format!("{SHOP}\nstate flag_406 at Shop: Flag\nstate flag_510 at Shop: Flag")).unwrap_err();
    assert!(format!("{errors:?}").contains("rename `flag_406` or `flag_510`"), "{errors:?}");
}

#[test]
fn two_steps_with_one_id_are_an_error() {
    let request =
        |name| format!("request {name}(k: Int) = POST \"/{name}\"\n{name} |> merge k into tags[k] |> reply {{}}");
    let errors = resolve(&format!("{SHOP}\n{}\n{}", request("tag_12220"), request("tag_70902"))).unwrap_err();
    assert!(format!("{errors:?}").contains("rename the request"), "{errors:?}");
}
