//! Edits whose versions look alike, but do something else with the same bytes. Each needs consent.

use becalm_edits::Terms;

use crate::{edited, refusals};

const HEAD: &str = r#"
setting secret: Secret
enum Kind { gift, loan, refund }
role Fund by fund: Text, replicas 3
state unused at Fund: Bounded
state raised at Fund: Counter
state till at Fund: Counter
state best at Fund: Max<Int>
state orders at Fund: Set<{ id: Text, skus: List<Text> }>
request show(fund: Text) = GET "/funds/{fund}"
show |> read raised[fund] as one |> read till[fund] as other |> reply so far { one, other }
"#;
pub const ONCE: &str = r#"once id at Fund[fund] ordered "the first counts""#;

/// Both versions of a text in which `«old¦new»` stands wherever they differ.
pub fn versions(text: &str) -> [String; 2] {
    [0, 1].map(|side| {
        let parts = text.split(['«', '»']).enumerate();
        parts.map(|(index, part)| if index % 2 == 0 { part } else { part.split('¦').nth(side).unwrap() }).collect()
    })
}

/// What is said of an edit of a request with these further parameters and these steps. Consent must waive it.
fn said(params: &str, steps: &str, items: &str) -> String {
    let request = format!("request give(fund: Text, id: Text, cents: Int(1..999){params}) = POST \"/give\"");
    let [old, new] = versions(&format!("{HEAD}{request}\ngive\n  |> {steps}\n  |> reply {{}}\n{items}"));
    assert_eq!(refusals(&old, &new, Terms { accepts_repeats: true, ..Terms::default() }), "", "{steps}");
    refusals(&old, &new, Terms::default())
}

#[test]
fn the_same_merge_in_another_arm_does_not_stand_in_for_one_that_has_moved() {
    let [raised, till] = ["raised", "till"].map(|it| format!("merge cents into {it}[fund] by id"));
    let service =
        r#"service pay(cents: Int) = POST "http://bank" { json { cents } retry for 1 day answer 200 paid: {} }"#;
    for arm in [raised.clone(), format!("{ONCE} |> call pay(cents) as paid")] {
        let steps = format!(
            "if kind == gift => {raised} |> reply {{}}\n  |> if kind == loan => «{till}¦{arm}» |> reply {{}}\n  |> {till}"
        );
        assert!(said(", kind: Kind", &steps, service).contains("in a second place"), "{arm}");
    }
    let steps = format!("«{till} |> ¦»if cents > 5 => «{raised} |> ¦{till} |> »reply {{}}\n  |> {raised}");
    assert_ne!(said("", &steps, ""), "");
}

#[test]
fn a_test_after_a_once_counts_if_a_merge_before_it_is_new() {
    let steps = format!(
        "«¦merge cents into till[fund] by id |> »{ONCE}\n  |> if cents > «5¦2» => reply {{}}\n  |> merge cents into raised[fund] by id"
    );
    assert_ne!(said("", &steps, ""), "");
    assert_eq!(said("", &steps.replace("«5¦2»", "5"), ""), "");
}

#[test]
fn an_arm_that_a_constant_variant_takes_is_compared() {
    for (pattern, is_taken) in [("gift", false), ("loan", true), ("refund", true)] {
        let steps = format!("let {pattern} = gift else => merge «¦2 * »cents into raised[fund] by id |> reply {{}}");
        assert_eq!(said("", &steps, "").contains("counted twice"), is_taken, "{pattern}");
    }
}

#[test]
fn an_enum_is_not_taken_for_an_option() {
    let items = "«type Part = Option<Int>¦enum Part { whole, instalment(Int) }»
        fn part(n: Int) -> Part = if n == 1 then «none¦whole» else «some¦instalment»(n)";
    assert!(said("", "merge 1 into raised[fund] by { id, part: part(cents) }", items).contains("counted twice"));
}

#[test]
fn parameters_with_no_fields_are_told_apart() {
    for (ty, test) in [
        ("Option<{}>", "X == none"),
        ("Option<{}>", "[X] == [a]"),
        ("Set<{}>", "X == a"),
        ("{ it: Option<{}> }", "[X] == [a]"),
        ("Map<{}, {}>", "X == a"),
    ] {
        let steps = format!("merge (if {} then 1 else 2) into raised[fund] by id", test.replace('X', "«a¦b»"));
        assert!(said(&format!(", a: {ty}, b: {ty}"), &steps, "").contains("counted twice"), "{ty}");
    }
}

#[test]
fn a_loop_that_a_let_hoists_keeps_its_own_variable() {
    let steps = "«¦let skus = [line.sku for line in lines] |> »merge { id, skus: «[line.sku for other in lines]¦skus» } \
        into orders[line.sku] for line in lines";
    assert!(said(", lines: List<{ sku: Text }>", steps, "").contains("second element"));
}

#[test]
fn a_sealed_record_of_lattices_that_is_an_identity_gains_a_field_only_with_consent() {
    let items = "state box at Fund: { all: Set<Int>«¦, more: Flag» } sealed with Int";
    let steps =
        |by| format!("read box[fund] as it\n    else sealed(_) => merge 1 into raised[fund] by {by} |> reply {{}}");
    assert!(said("", &steps("it"), items).contains("counted twice"));
    assert_eq!(said("", &steps("it.all"), items), "");
}

#[test]
fn a_webhook_may_have_had_a_new_field_all_along() {
    let said = |signature: &str, amount: &str| {
        let [old, new] = versions(&format!(
            r#"{HEAD}request paid(fund: Text, id: Text, it: {{ cents: Int(0..99)«¦, fee: Option<Int(0..9)>» }}«¦, tip: Option<Int(0..9)>») =
              POST "/events" {signature}
            paid |> merge it.cents«¦{amount}» into raised[fund] by id |> reply {{}}"#
        ));
        refusals(&old, &new, Terms::default())
    };
    for amount in [" + (tip ?? 0)", " + (it.fee ?? 0)"] {
        assert!(said("signed by secret as github", amount).contains("counted twice"), "{amount}");
        assert_eq!(said("", amount), "");
    }
    assert_eq!(said("signed by secret as github", ""), "");
}

#[test]
fn a_map_keeps_the_form_of_its_json() {
    let merge = "merge cents into raised[fund] by id";
    assert!(said(", tags: Map<«Text¦Option<Text>», Int>", merge, "").contains("could get 400"));
    assert_eq!(said(", tags: Map<«Int¦Option<Int>», Int>", merge, ""), "");
}

#[test]
fn arithmetic_that_can_fail_in_a_merge_or_in_place_of_one_needs_consent() {
    for steps in [
        "merge any«¦ + 1» into best[fund]",
        "«merge cents into raised[fund] by id¦let part = any * 2»",
        "«merge cents into raised[fund] by id¦if cents > 5 => error 402 \"no\" \"No.\"»",
    ] {
        assert!(said(", any: Int", steps, "").contains("another way"), "{steps}");
    }
    let removed = "let part = any * 2\n  |> if cents > 5 => error 402 \"no\" \"No.\"«\n  |> merge cents into raised[fund] by id¦»";
    assert_eq!(said(", any: Int", removed, ""), "");
}

#[test]
fn a_merge_after_a_once_changes_freely_only_if_no_other_workflow_can_make_it() {
    let once = |by: &str| {
        let once = edited(ONCE, ("once id", "once id, line"));
        format!("{once} |> merge «1¦2» into raised[fund] by {by}")
    };
    for (by, is_own) in [(r#""{id}{line}""#, false), (r#""{id}/{line}""#, true), ("{ id, line }", true), ("id", false)]
    {
        assert_eq!(said(", line: Int", &once(by), "").is_empty(), is_own, "{by}");
    }
    let other = |by: &str| {
        format!(
            "request tell(fund: Text, id: Text, n: Int(1..2)) = POST \"/tell\"\ntell |> {ONCE} |> merge n into raised[fund] by {by} |> reply {{}}"
        )
    };
    let steps = format!("{ONCE} |> merge «1¦2» into raised[fund] by \"gift/{{id}}\"");
    assert!(said("", &steps, &other("\"gift/{id}\"")).contains("counted twice"));
    assert_eq!(said("", &steps, &other("\"told/{id}\"")), "");
    assert!(
        said("", &format!("{ONCE} |> merge 1 into raised[fund] by «id¦\"gift/{{id}}\"»"), "").contains("counted twice")
    );
}

#[test]
fn a_test_after_a_once_may_not_choose_another_increment_that_several_workflows_make() {
    let tiers = |by: &str, state: &str| {
        format!(
            "if cents > «100¦500» => merge 2 into {state}[fund] by {by} |> reply {{}}\n  |> merge 1 into raised[fund] by {by}"
        )
    };
    let tries = edited(ONCE, ("once id", "once id, attempt"));
    for state in ["raised", "till"] {
        let said = |by| said(", attempt: Int", &format!("{tries} |> {}", tiers(by, state)), "");
        assert!(said("id").contains("counted twice"), "{state}");
        assert_eq!(said("{ id, attempt }"), "");
    }
    let steps = format!("{ONCE} |> {}", tiers("id", "raised"));
    let other =
        format!("request tell(fund: Text, id: Text, cents: Int) = POST \"/tell\"\ntell |> {steps} |> reply {{}}");
    assert!(said("", &steps, &other).contains("counted twice"));
    let both =
        "if cents > «100¦500» => reply {}\n  |> merge 1 into raised[fund] by id |> merge 1 into till[fund] by id";
    assert_eq!(said(", attempt: Int", &format!("{tries} |> {both}"), ""), "");
    let same_tiers = tiers("id", "raised").replace("«100¦500»", "100");
    assert_eq!(
        said(", attempt: Int", &format!("{tries} |> if cents < «2¦3» => reply {{}}\n  |> {same_tiers}"), ""),
        ""
    );
}

#[test]
fn two_onces_of_one_request_share_an_increment() {
    let arm = |by: &str| format!("{ONCE} |> merge «¦2 * »cents into raised[fund] by \"{by}/{{id}}\"");
    let said = |other| said(", web: Bool", &format!("if web => {} |> reply {{}}\n  |> {}", arm("a"), arm(other)), "");
    assert!(said("a").contains("counted twice"));
    assert_eq!(said("b"), "");
}

#[test]
fn a_shared_increment_moves_only_to_a_counter_that_is_not_read_with_the_first() {
    let said = |state: &str| {
        let steps = format!("{ONCE} |> merge 1 into «raised¦{state}»[fund] by id");
        let other = format!("request tell(fund: Text, id: Text) = POST \"/tell\"\ntell |> {steps} |> reply {{}}");
        said("", &steps, &format!("{other}\nstate unread at Fund: Counter"))
    };
    assert!(said("till").contains("counted twice"));
    assert_eq!(said("unread"), "");
}

const GIFTS: &str =
    "state gifts at Fund: Set<{ id: Text, cents: Int }>  state copies at Fund: Set<{ id: Text, cents: Int }>
    state by_day at Fund: Map<Int, Set<{ id: Text, cents: Int }>>  state seen at Fund: Map<Text, Flag>\n";

#[test]
fn an_element_that_several_workflows_make_and_a_rule_counts_does_not_change() {
    let tries = edited(ONCE, ("once id", "once id, attempt"));
    let doubled = "merge { id, cents: «¦2 * »cents } into gifts[fund]";
    let count = |state| format!("watch {state}[k] as all |> merge it.cents into raised[k] by it.id for it in all\n");
    let tiers = "if cents > «5¦9» => merge { id, cents: 2 } into gifts[fund] |> reply {} \n |> merge { id, cents: 1 } into gifts[fund]";
    for (steps, rules) in [
        (doubled, count("gifts")),
        (tiers, count("gifts")),
        (doubled, count("copies") + "watch gifts[k] as all |> merge it into copies[k] for it in all"),
        (
            &doubled.replace("gifts[fund]", "by_day[fund][1]"),
            "watch by_day[k] as all |> merge it.cents into raised[k] by it.id for day, gifts in all for it in gifts"
                .into(),
        ),
    ] {
        let said = |once: &str| said(", attempt: Int", &format!("{once} |> {steps}"), &format!("{GIFTS}{rules}"));
        assert!(said(&tries).contains("counted twice"), "{steps} {rules}");
        assert_eq!(said(ONCE), "", "{steps} {rules}");
    }
    let flags = "watch seen[k] as all |> merge 1 into raised[k] by who for who, is_seen in all if is_seen";
    let flag = format!("{tries} |> merge true into seen[fund][«id¦lower(id)»]");
    assert!(said(", attempt: Int", &flag, &format!("{GIFTS}{flags}")).contains("counted twice"));
    let other = "request tell(fund: Text, id: Text) = POST \"/tell\"\ntell |> merge { id, cents: 1 } into gifts[fund] |> reply {}";
    assert!(said("", &format!("{ONCE} |> {doubled}"), &format!("{GIFTS}{}{other}", count("gifts"))).contains("twice"));
    let unread = "watch gifts[k] as all |> merge 1 into raised[k] by it.id for it in all";
    assert_eq!(said(", attempt: Int", &format!("{tries} |> {doubled}"), &format!("{GIFTS}{unread}")), "");
}

#[test]
fn an_element_that_several_workflows_make_changes_freely_only_if_no_request_counts_it() {
    for (steps, is_counted) in [
        ("reply so far count(all)", true),
        ("let some_of = [it.cents for it in all if it.cents > 1] |> reply so far total(some_of)", true),
        ("merge 1 into till[fund] by it for it in all |> reply {}", true),
        ("reply so far { all, n: count([1]) }", false),
    ] {
        let items = format!(
            "{GIFTS}fn total(all: List<Int>) -> Int = count(all)
            request list(fund: Text) = POST \"/list\"\nlist |> read gifts[fund] as all |> {steps}"
        );
        let said = |parts| {
            let once = edited(ONCE, ("once id", parts));
            said(", attempt: Int", &format!("{once} |> merge {{ id, cents: «¦2 * »cents }} into gifts[fund]"), &items)
        };
        assert_eq!(said("once id, attempt").contains("second element"), is_counted, "{steps}");
        assert_eq!(said("once id"), "", "{steps}");
    }
    let list =
        "«¦request list(fund: Text) = GET \"/list\"\nlist |> read gifts[fund] as all |> reply so far count(all)»";
    let steps =
        edited(ONCE, ("once id", "once id, attempt")) + " |> merge { id, cents: «¦2 * »cents } into gifts[fund]";
    assert!(said(", attempt: Int", &steps, &format!("{GIFTS}{list}")).contains("second element"));
}

#[test]
fn a_flag_is_raised_directly_in_place_of_a_rule_only_if_that_copies() {
    let said = |[before, after]: [&str; 2], rule: &str| {
        let items = format!(
            "state scores at Fund: Map<Text, Max<Int>>  state peaks at Fund: Map<Text, Max<Int>>
            state seen at Fund: Map<Text, Flag>  state marked at Fund: Map<Text, Flag>
            request list(fund: Text) = GET \"/list\"
            list |> read marked[fund] as one |> read peaks[fund] as other |> reply {{}}
            watch {rule}"
        );
        said("", &format!("merge «{before}¦{after}»[fund][id]"), &items)
    };
    let scores = |merge| format!("scores[k] as all |> each who, score in all |> {merge}[k][who]");
    let seen = "seen[k] as all |> each who, is_seen in all |> merge is_seen into marked[k][who]";
    assert_ne!(said(["cents into scores", "true into marked"], &scores("merge score >= some(9) into marked")), "");
    assert_ne!(said(["cents > 5 into seen", "cents > 2 into marked"], seen), "");
    assert_eq!(said(["cents > 5 into seen", "cents > 5 into marked"], seen), "");
    assert_eq!(said(["cents into scores", "cents into peaks"], &scores("each it in score |> merge it into peaks")), "");
}

#[test]
fn check_says_that_it_takes_a_new_option_to_be_absent() {
    let folder = tempfile::tempdir().unwrap();
    let says_so = |params: &str| {
        let request = format!("request give(fund: Text, id: Text{params}) = POST \"/give\"");
        let both = versions(&format!("{HEAD}{request}\ngive |> merge 1 into raised[fund] by id |> reply {{}}"));
        for (name, text) in ["old.calm", "new.calm"].into_iter().zip(both) {
            std::fs::write(folder.path().join(name), text).unwrap();
        }
        let mut check = std::process::Command::new(env!("CARGO_BIN_EXE_becalm"));
        let done = check.args(["check", "new.calm", "--against", "old.calm"]).current_dir(&folder).output().unwrap();
        assert!(done.status.success(), "{done:?}");
        String::from_utf8([done.stdout, done.stderr].concat()).unwrap().contains("as if no client had sent that field")
    };
    assert!(says_so("«¦, tip: Option<Int>»") && says_so(", it: { n: Int«¦, tip: Option<Int>» }"));
    assert!(!says_so(", tip: «Int¦Option<Int>»") && !says_so("«, tip: Option<Int>¦»"));
}
