//! The plan of each example, so that a new point of coordination shows up in review.

use becalm_plan::explain::{Explanation, diagram, explain, page};
use becalm_plan::{Mechanism, Passes, plan};

fn plan_of(source: &str) -> Explanation {
    let program = becalm_resolve::resolve(source).expect("resolves");
    explain(&plan(&program, &becalm_check::check(&program).expect("checks"), Passes::ALL), source)
}

fn example(name: &str) -> String {
    std::fs::read_to_string(format!("{}/../../../examples/{name}/{name}.calm", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

#[test]
fn examples_keep_their_plans() {
    for name in ["auction", "chat", "ledger", "poll", "quillmart", "reach", "seats"] {
        insta::assert_snapshot!(name, plan_of(&example(name)).to_string(), name);
    }
}

#[test]
fn monotone_examples_are_not_coordinated() {
    let of_poll = vec!["limit 5000 on ballots", "limit 5000 on pledged", "close ballots[poll]"];
    for (name, races) in [("poll", of_poll), ("reach", vec![])] {
        let plan = plan_of(&example(name));
        assert!(plan.coordination.is_empty());
        assert_eq!(plan.races.iter().map(|race| &race.operator).collect::<Vec<_>>(), races);
        assert!(plan.edges.iter().all(|edge| !edge.coordinated));
    }
}

#[test]
fn quillmart_coordinates_by_cart_and_by_item_and_not_for_adds() {
    let plan = plan_of(&example("quillmart"));
    for name in ["add", "remove", "view"] {
        assert!(!plan.flows.iter().find(|flow| flow.name == name).unwrap().coordinated);
        assert!(plan.coordination.iter().all(|point| point.flow != name));
    }
    let in_checkout = plan.coordination.iter().filter(|point| point.flow == "checkout");
    let points: Vec<_> = in_checkout.map(|point| (point.mechanism, &*point.per)).collect();
    assert_eq!(points, [(Mechanism::Once, "cart"), (Mechanism::Seal, "cart"), (Mechanism::Take, "sku")]);
    assert!(plan.coordination.iter().all(|point| point.global.is_none()));
}

const GLOBAL: &str = r#"role Desk by key: Text, replicas 5
state issued at Desk: Ordered<Int> = 0
request issue(id: Text) = PUT "/tickets/{id}"
issue
  |> once id at Desk[id] ordered "one ticket for an id"
  |> fold issued["<all>"] global "numbers have no gaps" from old to new = old + 1 ordered "</table> any order"
  |> reply new
"#;

#[test]
fn the_json_form_names_what_is_global() {
    insta::assert_snapshot!(serde_json::to_string_pretty(&plan_of(GLOBAL)).unwrap());
}

#[test]
fn the_page_escapes_the_program_and_links_only_to_its_lines() {
    let page = page(&plan_of(GLOBAL), "tickets.calm", GLOBAL);
    assert!(!page.contains("<all>") && !page.contains("</table> any"));
    let links: Vec<_> = page.split("href='").skip(1).map(|rest| rest.split_once('\'').unwrap().0).collect();
    assert!(links.contains(&"#L6"));
    assert!(links.iter().all(|link| page.contains(&format!("id='{}'", &link[1..]))));
}

#[test]
fn the_picture_in_the_docs_is_current() {
    let picture = diagram(&plan_of(&example("quillmart")));
    let stale = "redo it: becalm explain examples/quillmart --svg > docs/quillmart.svg";
    assert!(picture == include_str!("../../../../docs/quillmart.svg"), "{stale}");
}
