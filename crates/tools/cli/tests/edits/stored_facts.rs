//! No edit counts again what is stored, or takes something new for that, whatever the operator accepts.

use becalm_edits::Terms;

use crate::proofs::{ONCE, versions};
use crate::refusals;

const HEAD: &str = "role Fund by fund: Text, replicas 3  state unused at Fund: Bounded  state raised at Fund: Counter
    state gifts at Fund: Set<{ id: Text, cents: Int }>\n";
const TAKEN: &str = "could be taken for a stored one";

fn request(name: &str, params: &str, steps: &str) -> String {
    format!("request {name}(fund: Text, {params}) = POST \"/{name}\"\n{name} |> {steps} |> reply {{}}\n")
}

/// A request that counts once for each `id`.
fn counting(name: &str, params: &str, by: &str) -> String {
    request(name, params, &format!("{ONCE} |> merge 1 into raised[fund] by {by}"))
}

fn said(text: &str) -> String {
    let [old, new] = versions(&format!("{HEAD}{text}"));
    refusals(&old, &new, Terms { accepts_repeats: true, is_at_once: true, ..Terms::default() })
}

/// Whether the last of three versions is refused on account of the first.
fn is_refused_after(texts: [&str; 3]) -> bool {
    let [first, served, new] = texts.map(|it| becalm_resolve::resolve(&format!("{HEAD}{it}")).unwrap());
    !becalm_edits::harms_to_stored_facts(&first, &[&served], &new).is_empty()
}

#[test]
fn identities_of_two_types_may_have_no_bytes_in_common() {
    let enums = "enum Channel { web, app }\n";
    for (params, by, can_collide) in [
        ("id: Int", "{ channel: «1¦app», id }", true),
        ("id: Int", "{ channel: «2¦app», id }", false),
        ("id: Int, n: Int(0..9), c: Channel", "{ channel: «n¦c», id }", true),
        ("id: Int, n: Int(2..9), c: Channel", "{ channel: «n¦c», id }", false),
        ("id: Int, b: Bool, o: Option<{}>", "{ id, is: «b¦o» }", true),
        ("id: Int, o: Option<Int>, all: List<Int>", "{ id, more: «o¦all» }", true),
        ("id: Int, t: Text, o: Option<Int>", "{ id, more: «t¦o» }", true),
        ("id: Int, t: Text(1..9, \"a-z\"), o: Option<Int>", "{ id, more: «t¦o» }", false),
        ("id: Text", "«id¦{ id, line: 1 }»", false),
        ("id: Text", "«id¦{ line: 1, id }»", true),
    ] {
        assert_eq!(said(&(counting("sell", params, by) + enums)).contains(TAKEN), can_collide, "{by} of {params}");
    }
}

#[test]
fn variants_inside_a_payload_keep_their_places() {
    let text = |channels: &str| {
        let sale =
            |channel| counting(&format!("{channel}_sale"), "id: Int", &format!("{{ source: sale({channel}), id }}"));
        format!(
            "enum Channel {{ {channels} }}  enum Source {{ sale(Channel), gift }}\n{}«¦{}»",
            sale("web"),
            sale("app")
        )
    };
    assert!(said(&text("«¦app, »web, store")).contains(TAKEN));
    assert_eq!(said(&text("web, store«¦, app»")), "");
}

#[test]
fn no_request_takes_over_the_constants_of_another() {
    let text = |web: &str, app: &str| {
        let sale = |name, channel| counting(name, "id: Int", &format!("{{ channel: {channel}, id }}"));
        sale("web", web) + &sale("app", app)
    };
    assert!(said(&text("«1¦0»", "«2¦1»")).contains(TAKEN));
    assert_eq!(said(&text("«1¦3»", "«2¦4»")), "");
    let texts =
        |app| counting("web", "id: Text", "«id¦\"web/{id}\"»") + &format!("«¦{}»", counting("app", "id: Text", app));
    assert!(said(&texts("id")).contains(TAKEN));
    assert_eq!(said(&texts("\"app/{id}\"")), "");
}

#[test]
fn the_parts_of_an_identity_keep_their_order() {
    for by in ["«[id, n]¦[n, id]»", "«{ a: id, b: n }¦{ a: n, b: id }»", "«\"{id}/{n}\"¦\"{n}/{id}\"»"] {
        assert!(said(&counting("sell", "id: Int, n: Int", by)).contains(TAKEN), "{by}");
    }
}

fn on_channel(channel: &str) -> String {
    format!("merge 1 into raised[fund] by {{ channel: {channel}, id }}")
}

#[test]
fn no_arm_takes_over_the_constants_of_another() {
    let text = |first: &str, each: &str, [web, app]: [&str; 2]| {
        let [web, app] = [web, app].map(on_channel);
        request("sell", "id: Int, web: Bool", &format!("{first}if web => {each}{web} |> reply {{}}\n |> {each}{app}"))
    };
    let once = format!("{ONCE} |> ");
    for (first, each) in [("", &*once), ("once web, id at Fund[fund] |> ", ""), ("", "")] {
        for channels in [["«1¦0»", "«2¦1»"], ["«1¦2»", "«2¦1»"]] {
            assert!(said(&text(first, each, channels)).contains(TAKEN), "{first} {each} {channels:?}");
        }
        assert_eq!(said(&text(first, each, ["«1¦3»", "«2¦4»"])), "");
    }
    assert_eq!(said(&text(&once, "", ["«1¦2»", "«2¦1»"])), "", "each `id` has one workflow");
    let other_test = text("", &once, ["«1¦0»", "«2¦1»"]).replace("if web", "if web«¦ and id > 0»");
    assert!(said(&other_test).contains(TAKEN));
    let [one, two] = ["1", "2"].map(on_channel);
    assert_eq!(said(&request("sell", "id: Int", &format!("«{one} |> {two}¦{two} |> {one}»"))), "");
}

#[test]
fn no_request_takes_over_the_constants_of_a_retired_one() {
    let sale = |name, channel| request(name, "id: Int", &format!("{ONCE} |> {}", on_channel(channel)));
    let text = |channel| format!("«{}¦retired request web\n»{}", sale("web", "1"), sale("app", channel));
    assert!(said(&text("«2¦1»")).contains(TAKEN));
    assert_eq!(said(&text("«2¦3»")), "");
    let [first, served] = versions(&text("2"));
    let [_, last] = versions(&text("1"));
    assert!(is_refused_after([&first, &served, &last]) && !is_refused_after([&first, &last, &last]));
}

#[test]
fn a_function_hides_no_constants_and_no_order_of_parts() {
    let tag = "fn tag(channel: Int, id: Int) -> Text = \"{channel}/{id}\"\n";
    let text = |web: &str, app: &str| {
        let sale = |name, channel| counting(name, "id: Int", &format!("tag({channel}, id)"));
        format!("{tag}{}{}", sale("web", web), sale("app", app))
    };
    assert!(said(&text("«1¦0»", "«2¦1»")).contains(TAKEN));
    assert_eq!(said(&text("«1¦3»", "«2¦4»")), "");
    for (items, by) in [
        ("fn seat(a: Int, b: Int) -> Text = «\"{a}/{b}\"¦\"{b}/{a}\"»\n", "seat(id, n)"),
        ("fn seat(a: Int, b: Int) -> Text = tag(«a, b¦b, a»)\n", "seat(id, n)"),
        ("", "tag(«id, n¦n, id»)"),
    ] {
        assert!(
            said(&format!("{tag}{items}{}", counting("sell", "id: Int, n: Int", by))).contains(TAKEN),
            "{items}{by}"
        );
    }
    assert_eq!(said(&(counting("sell", "id: Int, n: Int", "«\"{id}/{n}\"¦tag(id, n)»") + tag)), "");
}

#[test]
fn a_merge_may_move_to_another_request_and_a_request_may_give_its_name_to_a_new_route() {
    let [price, fee] = ["price", "fee"].map(|it| format!(" |> merge 1 into raised[fund] by \"{it}/{{id}}\""));
    let moved = request("a", "id: Text", &format!("{ONCE}{price}«{fee}¦»"))
        + &request("b", "id: Text", &format!("{ONCE}«¦{fee}»"));
    assert_eq!(said(&moved), "");
    let sale = |path: &str| request(path, "id: Text", &format!("merge 1 into raised[fund] by \"{path}/{{id}}\""));
    let named = |path: &str, name: &str| {
        sale(path)
            .replace(&format!("request {path}"), &format!("request {name}"))
            .replace(&format!("\n{path} |>"), &format!("\n{name} |>"))
    };
    assert_eq!(said(&format!("«{}¦{}{}»", named("v1", "sell"), named("v1", "sell_v1"), named("v2", "sell"))), "");
}

#[test]
fn a_retired_request_leaves_its_type_of_identity_to_a_merge_that_is_never_made() {
    let text = |kept: &str| {
        let sale = request("sell", "id: Text", &format!("{ONCE} |> merge 1 into raised[fund] by id«¦{kept}»"));
        format!("{sale}«{}¦retired request refund»", counting("refund", "id: Text", "{ refund: id }"))
    };
    let refusal = said(&text(""));
    assert!(refusal.contains(TAKEN) && refusal.contains("`merge … if false`"), "{refusal}");
    let [old, new] = versions(&format!("{HEAD}{}", text(" |> merge 1 into raised[fund] by { refund: id } if false")));
    assert_eq!(refusals(&old, &new, Terms::default()), "");
}

#[test]
fn an_increment_that_two_requests_make_keeps_its_bytes() {
    let cash = request("cash", "till: Int(0..9), n: Int(0..9)", "merge 1 into raised[fund] by { till, n }");
    let reports =
        |one: &str, other: &str| counting("returned", "id: Int", one) + &counting("notified", "id: Int", other);
    for text in [format!("{}«¦{cash}»", reports("id", "id")), reports("«id¦{ id, n: 0 }»", "«id¦{ id, n: 0 }»")]
    {
        assert!(said(&text).contains("another request or a rule has stored"), "{text}");
    }
    assert_eq!(said(&format!("{}«¦{cash}»", reports("[id, 0]", "[id, 1]"))), "");
}

#[test]
fn a_variant_that_has_gone_leaves_its_place_to_no_other() {
    let [first, second, third] = ["web, app", "web", "web, till"]
        .map(|it| format!("enum Channel {{ {it} }}\n{}", counting("sell", "id: Int, c: Channel", "{ c, id }")));
    assert!(is_refused_after([&first, &second, &third]));
    assert!(!is_refused_after([&first, &second, &first]) && !is_refused_after([&first, &third, &third]));
}

const GIFT: &str = "id: Text, cents: Int(1..999)";
const KEPT: &str = "merge { id, cents } into gifts[fund]";
const COUNTED: &str = "merge cents into raised[fund] by id";

fn rule(by: &str) -> String {
    format!("watch gifts[fund] as all |> each gift in all |> merge gift.cents into raised[fund] by {by}\n")
}

#[test]
fn a_rule_in_place_of_a_merge_derives_the_very_facts_that_are_stored() {
    for first in ["", &format!("{ONCE} |> ")] {
        let text = |by| request("give", GIFT, &format!("{first}{KEPT}« |> {COUNTED}¦»")) + &format!("«¦{}»", rule(by));
        for by in ["gift", "\"gift/{gift.id}\""] {
            assert!(said(&text(by)).contains("what is stored could be counted twice"), "{first}{by}");
        }
        assert_eq!(said(&text("gift.id")), "");
    }
    let apart =
        format!("{}«{}¦{}»", request("give", GIFT, KEPT), request("count", GIFT, COUNTED), rule("\"{gift.id}!\""));
    assert!(said(&apart).contains("what is stored could be counted twice"));
    let beside =
        request("give", GIFT, &format!("{KEPT} |> {COUNTED}")) + &format!("«¦{}»", rule("\"bonus/{gift.id}\""));
    assert_eq!(said(&beside), "");
}

#[test]
fn a_rule_does_not_replace_the_merge_of_another_request_that_has_changed() {
    let text = |steps: &str| request("note", GIFT, KEPT) + &format!("{steps}«¦{}»", rule("\"gift/{gift.id}\""));
    let changed = request("pay", GIFT, &format!("{ONCE} |> «{COUNTED}¦merge 1 into raised[fund] by \"fee/{{id}}\"»"));
    assert!(said(&text(&changed)).contains("what is stored could be counted twice"));
    let moved = format!("«{}¦{}»", request("pay", GIFT, COUNTED), request("pay_again", GIFT, COUNTED));
    assert_eq!(said(&text(&moved)), "");
}

#[test]
fn a_rule_is_judged_against_a_merge_that_an_earlier_edit_has_removed() {
    let (first, second) = (request("give", GIFT, &format!("{KEPT} |> {COUNTED}")), request("give", GIFT, KEPT));
    let [same, other] = ["gift.id", "gift"].map(|by| second.clone() + &rule(by));
    assert!(is_refused_after([&first, &second, &other]));
    assert!(!is_refused_after([&first, &second, &same]));
    assert!(!is_refused_after([&first, &other, &other]), "the version that is served has that rule");
}

#[test]
fn a_rule_does_not_replace_a_merge_that_an_earlier_edit_has_changed() {
    let text = |merge: &str| request("note", GIFT, KEPT) + &request("pay", GIFT, &format!("{ONCE} |> {merge}"));
    let (first, second) = (text(COUNTED), text("merge 1 into raised[fund] by \"fee/{id}\""));
    let third = second.clone() + &rule("\"gift/{gift.id}\"");
    assert!(is_refused_after([&first, &second, &third]), "the rule is accepted");
    let with_rule = |first: &str, second: &str| {
        is_refused_after([&text(first), &text(second), &(text(second) + &rule("\"gift/{gift.id}\""))])
    };
    let of_amount = |amount| COUNTED.replace("cents", amount);
    assert!(with_rule(COUNTED, &of_amount("1")), "the rule has the amount that the merge had");
    assert!(!with_rule(&of_amount("1"), &of_amount("2")) && !with_rule(COUNTED, COUNTED));
}

#[test]
fn arithmetic_hides_no_constants() {
    let text =
        counting("web", "id: Int(0..99)", "10 * id + «1¦0»") + &counting("app", "id: Int(0..99)", "10 * id + «2¦1»");
    assert!(said(&text).contains(TAKEN), "consent lets it through");
    for (by, is_refused) in [
        ("id«¦ + 1»", true),
        ("id / «10¦100»", true),
        ("«day¦month»(id)", true),
        ("\"sale/{id«¦ * 2»}\"", true),
        ("{ id, channel: if web then «1 else 2¦0 else 1» }", true),
        ("{ id, channel: if «¦not »web then 1 else 2 }", true),
        ("if web then «\"a/{id}\" else \"b/{id}\"¦\"b/{id}\" else \"a/{id}\"»", true),
        ("if web then id«¦ + 1» else -id", true),
        ("10 * «id + n¦n + id»", true),
        ("«id¦if web then id else id + 10»", true),
        ("«if web then id else id + 10¦id»", true),
        ("\"a«¦1»{id}\"", true),
        ("\"{id}«¦0»\"", true),
        ("sum([id, «1¦2»])", true),
        ("«id¦get([id + 1], 0) ?? 0»", true),
        ("if web then \"a/{id}\" else \"«b¦c»/{id}\"", false),
        ("«2 * id¦id * 2»", false),
        ("2 * «id¦n»", false),
        ("id«¦ + (more ?? 0)»", false),
        ("\"«a/{id}¦b/{id + 1}»\"", false),
        ("{ id, channel: if web then 1 else «2¦3» }", false),
        ("{ id, channel: if web«¦ and n > 0» then 1 else 2 }", false),
        ("{ id, channel: if «web then 1 else 2¦not web then 2 else 1» }", false),
        ("{ id, channel: «¦if n > 0 then 3 else »if web then 1 else 2 }", false),
    ] {
        let params = "id: Int(0..99), n: Int(0..99), web: Bool«¦, more: Option<Int(0..9)>»";
        let said = said(&request("sell", params, &format!("merge 1 into raised[fund] by {by}")));
        assert!(if is_refused { said.contains(TAKEN) } else { said.is_empty() }, "{by}: {said}");
    }
    assert_eq!(
        said(&counting("sell", "id: Int, n: Int(0..9)", "{ id, n: n«¦ + 1» }")),
        "",
        "each `id` has one workflow"
    );
}

#[test]
fn arms_keep_their_constants_while_their_test_changes() {
    let [web, app] = ["«1¦0»", "«2¦1»"].map(on_channel);
    let steps = format!("if web«¦ and id > 0» => {web} |> reply {{}}\n |> {app}");
    assert!(said(&request("sell", "id: Int, web: Bool", &steps)).contains(TAKEN), "consent lets it through");
    let kiosk = format!("«¦if id < 0 => {} |> reply {{}}\n |> »if web", on_channel("5"));
    for (test, channels, is_refused) in [
        ("if id > «5¦9»", ["«1¦2»", "«2¦1»"], true),
        ("if «¦not »web", ["1", "2"], true),
        (&kiosk, ["«1¦0»", "«2¦1»"], true),
        ("if id > «5¦9»", ["1", "«2¦3»"], false),
        ("if «¦not »web", ["«1¦2»", "«2¦1»"], false),
        (&kiosk, ["1", "2"], false),
    ] {
        let [web, app] = channels.map(on_channel);
        let said = said(&request("sell", "id: Int, web: Bool", &format!("{test} => {web} |> reply {{}}\n |> {app}")));
        assert!(if is_refused { said.contains(TAKEN) } else { said.is_empty() }, "{test} {channels:?}: {said}");
    }
}

#[test]
fn an_increment_that_two_requests_make_keeps_its_amount() {
    let said = |[own, other]: [&str; 2], by: &str| {
        let told = request("told", GIFT, &format!("merge {other} into raised[fund] by {by}"));
        said(&(request("pay", GIFT, &format!("merge {own} into raised[fund] by \"gift/{{id}}\"")) + &told))
    };
    for amounts in [["«¦2 * »cents"; 2], ["«1¦2»", "1"]] {
        assert!(said(amounts, "\"gift/{id}\"").contains("another request or a rule has stored"), "{amounts:?}");
        assert_eq!(said(amounts, "\"told/{id}\""), "");
    }
    assert_eq!(said(["«1¦2»", "cents"], "\"gift/{id}\""), "");
    assert_eq!(said(["«1¦2»", "1"], "\"gift/{fund}\""), "", "the other request counts other things");
}

#[test]
fn a_rule_keeps_the_bytes_of_its_identity() {
    let text = request("give", GIFT, KEPT) + &rule("part(gift.id)");
    for items in [
        "«type Part = Option<Text>¦enum Part { whole, some_of(Text) }»  fn part(id: Text) -> Part = «some¦some_of»(id)",
        "fn part(id: Text) -> { id: Text, n«: Option<Int>¦?: Int» } = { id, n: some(1) }",
    ] {
        assert!(said(&format!("{text}{items}")).contains("was changed"), "{items}");
    }
}
