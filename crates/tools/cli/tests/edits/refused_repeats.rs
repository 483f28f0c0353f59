//! No edit that needs no consent lets a repeat be refused, or taken for another request. Those that cannot need none.

use becalm_edits::Terms;

use crate::{edited, refusals};

const PROGRAM: &str = r#"
setting keys: Secret
token User signed by keys from "them" for "us"
enum Speed { slow, fast }
role Fund by fund: Text, replicas 3
state total at Fund: Counter
state tips at Fund: Counter
state best at Fund: Max<Int>
state seen at Fund: Set<Text>
state donors at Fund: Set<Text> limit 1 ordered "the first stays"
fn share(cents: Int, parts: Int) -> Int = cents / parts
service charge(cents: Int) = POST "http://bank/charge" { json { cents } retry for 23 hours answer 200 paid: {} }
request pay(fund: Text, id: Text, cents: Int(1..999), parts: Int(0..12), any: Int) = POST "/pay"
pay |> once id at Fund[fund] ordered "the first counts" |> call charge(cents) as receipt |> reply {}
request give(fund: Text, id: Text, cents: Int(1..999), parts: Int(0..12), any: Int, speed: Speed) = POST "/give"
give
  |> if match speed { slow => false, fast => cents < 5 } => error 402 "no" "No."
  |> merge id into seen[fund]
  |> merge cents into total[fund] by id
  |> reply {}
"#;

const GIVING: &str = "|> merge cents into total";

/// The program with a step put before the `once`, and with one put before the increment.
fn with_step(step: &str) -> [String; 2] {
    let program = edited(PROGRAM, ("any: Int", "any: Int, z: Option<Int>, word: Option<Text>, all: Option<List<Int>>"));
    ["|> once", GIVING].map(|place| edited(&program, (place, &format!("|> {step}\n  {place}"))))
}

#[test]
fn a_new_step_that_can_refuse_a_repeat_needs_consent() {
    let mut missed = Vec::new();
    for step in [
        "let part = cents / parts",
        "let part = share(cents, parts)",
        "let part = [cents % n for n in [1, parts]]",
        "let part = any * cents",
        "let part = -any",
        "let some(tip) = z else => reply {}",
        "let part = sum([any, cents])",
        "if cents / parts < 0 and z != none => reply {}",
        "read seen[\"{cents / parts}\"] as known",
        "merge cents / parts into best[fund]",
        "merge any into tips[fund] by id",
        "merge id into donors[fund] else full => error 413 \"full\" \"Nothing was stored.\"",
    ] {
        for after in with_step(step) {
            missed.extend((!refusals(PROGRAM, &after, Terms::default()).contains("another way")).then_some(step));
            assert_eq!(refusals(PROGRAM, &after, Terms { accepts_repeats: true, ..Terms::default() }), "", "{step}");
        }
    }
    assert!(missed.is_empty(), "{missed:#?}");
}

#[test]
fn a_new_step_that_no_repeat_can_fail_needs_none() {
    let mut refused = Vec::new();
    for step in [
        "let part = cents * parts + cents / 10 - count(id)",
        "let part = parts / cents + share(cents, parts + 1)",
        "let part = if parts == 0 then 0 else cents / parts",
        "let part = any / (z ?? 1) + (z ?? 0)",
        "let part = [1 / n for n in z]",
        "merge parts * 2 into tips[fund] by id",
        "merge tip into tips[fund] by id for tip in z",
        "if (z ?? 0) < 0 => reply {}",
        "if not (z == none) => reply {}",
        "if any > 0 and (word ?? \"\") == \"stop\" => reply {}",
        "if count(all ?? []) > 9 or any in (all ?? []) => reply {}",
        "if cents > 999 => reply {}",
        "let none = z else => reply {}",
    ] {
        let is_refused = |after: &String| !refusals(PROGRAM, after, Terms::default()).is_empty();
        refused.extend(with_step(step).iter().any(is_refused).then_some(step));
    }
    assert!(refused.is_empty(), "{refused:#?}");
}

#[test]
fn a_new_variant_or_a_new_arm_of_an_old_step_needs_none() {
    let arm = "cents < 5, urgent => any / parts > 3";
    for edit in [
        ("fast };;cents < 5", &*format!("fast, urgent }};;{arm}")),
        ("fast };;cents < 5", &format!("fast, later urgent }};;{arm}")),
        ("fast };;fast =>;;give\n", "fast, urgent };;_ =>;;give |> if speed == urgent => reply {}\n"),
        (
            "seen at Fund: Set<Text>;;seen[fund]",
            "seen at Fund: Set<Text> sealed with Int;;seen[fund] else sealed => error 409 \"no\" \"No.\"",
        ),
    ] {
        assert_eq!(refusals(PROGRAM, &edited(PROGRAM, edit), Terms::default()), "", "{edit:?}");
    }
    let after = edited(PROGRAM, ("fast };;cents < 5", "fast, urgent };;cents < 6, urgent => false"));
    assert!(refusals(PROGRAM, &after, Terms::default()).contains("another way"));
}

#[test]
fn a_parameter_that_decides_an_effect_becomes_a_claim_only_with_consent() {
    let signed = |program: &str, name: &str| {
        let (old, new) =
            (format!("{name}(fund: Text;;/{name}\""), format!("{name}(fund: Text from \"sub\";;/{name}\" bearer User"));
        refusals(program, &edited(program, (&old, &new)), Terms::default())
    };
    assert!(signed(PROGRAM, "pay").contains("could run a second time"));
    assert!(signed(PROGRAM, "give").contains("counted twice"));
    assert_eq!(signed(&edited(PROGRAM, ("|> call charge(cents) as receipt ", "")), "pay"), "");
}

#[test]
fn a_token_may_have_had_a_new_field_of_its_claim_all_along() {
    let before = edited(
        PROGRAM,
        ("Speed) = POST \"/give\"", "Speed, meta: { plan: Text } from \"meta\") = POST \"/give\" bearer User"),
    );
    let unused = edited(&before, ("plan: Text", "plan: Text, team: Option<Text>"));
    assert_eq!(refusals(&before, &unused, Terms::default()), "");
    let used = edited(&unused, ("total[fund]", "total[meta.team ?? fund]"));
    assert!(refusals(&before, &used, Terms::default()).contains("counted twice"));
}

#[test]
fn a_merge_and_a_rule_take_each_others_place_only_if_they_make_the_same_fact() {
    let program = |merge: &str, identity: Option<&str>| {
        let rule =
            |by| format!("watch gifts[c] as it |> each gift in it.all |> merge gift.cents into total[c] by {by}");
        format!(
            r#"role Card by card: Text, replicas 3  state total at Card: Counter
            state gifts at Card: {{ all: Set<{{ id: Text, cents: Int }}> }}
            request give(card: Text, id: Text, cents: Int(1..999)) = POST "/{{card}}"
            give |> {merge} |> reply {{}}  {}"#,
            identity.map(rule).unwrap_or_default()
        )
    };
    let (kept, counted) = ("merge { id, cents } into gifts[card].all", "merge cents into total[card] by id");
    for (old, new) in [(kept, counted), (counted, kept)] {
        let said = |identity| refusals(&program(old, None), &program(new, Some(identity)), Terms::default());
        assert!(said("\"gift {gift.id}\"").contains("counted twice"), "{old}");
        assert_eq!(said("gift.id"), "", "{old}");
    }
}

#[test]
fn a_flag_needs_consent_to_move_and_so_does_what_a_rule_makes_of_it() {
    let said = |rules: &str, edit| {
        let program = format!(
            r#"role Club by club: Text, replicas 3  state members at Club: Counter  state names at Club: Set<Text>
            state joined at Club: Map<Text, Flag>  state copy at Club: Map<Text, Flag>
            request join(club: Text, user: Text, email: Text, age: Int(0..99)) = POST "/{{club}}"
            join |> merge true into joined[club][user] |> reply {{}}  {rules}"#
        );
        refusals(&program, &edited(&program, edit), Terms::default())
    };
    let each = |state, merge: &str| {
        format!("watch {state}[c] as all |> each who, is_in in all |> filter is_in |> merge {merge}\n")
    };
    let (moved, counted) = (("[club][user]", "[club][email]"), "1 into members[c] by who");
    assert!(said(&each("joined", counted), moved).contains("counted twice"));
    assert!(said(&each("joined", counted), ("joined[club]", "joined[email]")).contains("counted twice"));
    assert!(said(&each("joined", "who into names[c]"), moved).contains("second element"));
    assert!(
        said(&(each("joined", "true into copy[c][who]") + &each("copy", counted)), moved).contains("counted twice")
    );
    let [member, owner] = ["who", r#""owner""#].map(|who| each("joined", &format!("true into copy[c][{who}]")));
    for copies in [format!("{member}{owner}"), format!("{owner}{member}")] {
        assert!(said(&(copies + &each("copy", counted)), moved).contains("counted twice"));
    }
    assert!(!said(&each("joined", "1 into members[c] by c"), moved).contains("counted twice"));
    assert_eq!(said(&each("joined", counted), ("merge true into joined", "merge age > 9 into joined")), "");
}

/// What is said of an edit that changes a request's merges.
fn of_merges(before: &str, after: &str) -> String {
    let program = |merges: &str| {
        format!(
            r#"role Item by item: Text, replicas 3  state lines at Item: Map<Text, Max<Int>>  state least at Item: Min<Int>
            state good at Item: Map<Text, Flag>  state bad at Item: Map<Text, Flag>  state totals at Item: Counter
            state ups at Item: Max<Int>  state downs at Item: Max<Int>
            request review(item: Text, id: Text, stars: Int(1..5), tags: List<Text>) = POST "/{{item}}"
            review |> {merges} |> reply {{}}
            watch ups[item] as up |> filter up >= some(3) |> merge 1 into totals[item] by "up {{item}}"
            watch downs[item] as down |> filter down >= some(3) |> merge 1 into totals[item] by "down {{item}}""#
        )
    };
    refusals(&program(before), &program(after), Terms::default())
}

#[test]
fn a_maximum_needs_consent_to_move_to_another_entry_or_key() {
    let once = r#"once id at Item[item] ordered "the first counts" |>"#;
    for (before, after) in [
        ("merge stars into lines[item][id]", r#"merge stars into lines[item]["{id}/{stars}"]"#),
        ("merge stars into least[item]", "merge stars into least[id]"),
    ] {
        assert!(of_merges(before, after).contains("second entry"), "{after}");
        assert_eq!(of_merges(&format!("{once} {before}"), &format!("{once} {after}")), "", "{after}");
    }
}

#[test]
fn a_test_that_chooses_between_merges_changes_only_with_consent() {
    let edit = |merges: &str| of_merges(&merges.replace('N', "3"), &merges.replace('N', "4"));
    for merges in [
        "merge true into good[item][id] if stars >= N |> merge true into bad[item][id] if stars < N",
        "merge stars >= N into good[item][id] |> merge stars < N into bad[item][id]",
        "merge stars + N into ups[item] |> merge 9 - stars - N into downs[item]",
        "merge 1 into lines[item][tag] for tag in tags if count(tag) == N",
    ] {
        assert!(edit(merges).contains("another way"), "{merges}");
        assert_eq!(edit(&format!(r#"once id at Item[item] ordered "the first counts" |> {merges}"#)), "", "{merges}");
    }
    let (alone, split) = (
        "merge stars >= 3 into good[item][id]",
        "merge stars >= 4 into good[item][id] |> merge stars < 4 into bad[item][id]",
    );
    assert!(of_merges(alone, split).contains("another way") && of_merges(split, alone).contains("another way"));
    for merges in [
        "merge true into good[item][id] if stars >= N |> merge id == item into bad[item][id]",
        "merge stars + N into ups[item]",
        "merge stars + N into lines[item][tag] for tag in tags |> merge stars * N into least[item]",
    ] {
        assert_eq!(edit(merges), "", "{merges}");
    }
}

#[test]
fn a_merge_moves_to_another_state_only_with_consent_while_both_are_in_use() {
    for (lattice, place) in [("Counter", "[user] by id"), ("Set<Int>", "[user]"), ("Map<Text, Max<Int>>", "[user][id]")]
    {
        let program = |first: &str, into: &str, read: &[&str]| {
            let reads = String::from_iter(read.iter().map(|it| format!("|> read {it}[user] as all_{it} ")));
            format!(
                r#"role Wallet by user: Text, replicas 3  state credit at Wallet: {lattice}  state cash at Wallet: {lattice}
                request refund(user: Text, id: Text, cents: Int(1..99)) = POST "/users/{{user}}"
                request show(user: Text) = GET "/users/{{user}}"
                refund {first} |> merge cents into {into}{place} |> reply {{}}
                show {reads} |> reply {{}}"#
            )
        };
        let said = |first, before: &[&str], after: &[&str]| {
            refusals(&program(first, "credit", before), &program(first, "cash", after), Terms::default())
        };
        let (both, once) = (&["credit", "cash"], r#"|> once id at Wallet[user] ordered "the first counts""#);
        for (before, after) in [(&both[..], &both[..]), (&["credit"], both), (both, &["cash"])] {
            assert!(said("", before, after).contains("in a second place"), "{lattice} {before:?} {after:?}");
        }
        assert_eq!(said("", &["credit"], &["cash"]), "", "{lattice}");
        assert_eq!(said(once, both, both), "", "{lattice}");
    }
}

#[test]
fn a_map_that_a_rule_copies_takes_the_place_of_the_old_one() {
    let before = r#"role Club by club: Text, replicas 3  state joined at Club: Map<Text, Map<Text, Flag>>
        request join(club: Text, team: Text, user: Text) = POST "/{club}"
        join |> merge true into joined[club][team][user] |> reply {}"#;
    let said = |entries: &str| {
        let copy = format!(
            "state copy at Club: Map<Text, Map<Text, Flag>>
            watch joined[c] as all |> each team, users in all |> each user, is_in in users |> merge is_in into copy[c]{entries}"
        );
        refusals(before, &format!("{} {copy}", before.replace("into joined", "into copy")), Terms::default())
    };
    assert_eq!(said("[team][user]"), "");
    assert!(said("[user][team]").contains("second entry"));
}

#[test]
fn an_absent_option_in_a_list_or_a_sum_needs_none() {
    let program = r#"role Fund by fund: Text, replicas 3  state raised at Fund: Counter
        request give(fund: Text, gifts: List<{ id: Text, to: Text, parts: List<{ cents: Int(1..99) }> }>) = POST "/{fund}"
        give |> if count(gifts) > 9 => reply {}
          |> merge part.cents into raised[fund] by gift.id for gift in gifts for other in gifts for part in gift.parts
          |> reply {}"#;
    let with_options = edited(program, ("to: Text;;99)", "to: Text, note: Option<Text>;;99), tip: Option<Int(0..9)>"));
    let said = |edit| refusals(program, &edited(&with_options, edit), Terms::default());
    assert_eq!(refusals(program, &with_options, Terms::default()), "");
    for amount in [
        "part.tip ?? part.cents",
        "part.cents + (part.tip ?? 0)",
        "(part.tip ?? 1) * part.cents",
        "part.cents - part.cents * (part.tip ?? 0) / 100",
    ] {
        assert_eq!(said(("part.cents", amount)), "", "{amount}");
    }
    for edit in [
        ("part.cents", "part.cents + (part.tip ?? 1)"),
        ("part.cents", "(part.tip ?? 1) / part.cents"),
        ("gift.id", "gift.to"),
        ("gift.id", "other.id"),
        ("gift.parts", "other.parts"),
    ] {
        assert!(said(edit).contains("counted twice"), "{edit:?}");
    }
}

#[test]
fn so_does_one_in_a_set() {
    for (ty, steps) in [
        ("Set<Gift>", "merge count(gifts) into raised[fund] by gift.id for gift in gifts"),
        ("Option<Gift>", "merge 1 into raised[fund] by gift.id for gift in gifts"),
        ("Option<Gift>", "let some(gift) = gifts else => reply {} |> merge 1 into raised[fund] by gift.id"),
        ("Map<Text, Gift>", "merge count(name) into raised[fund] by gift.id for name, gift in gifts"),
    ] {
        let program = format!(
            r#"role Fund by fund: Text, replicas 3  state raised at Fund: Counter  type Gift = {{ id: Text, to: Text }}
            request give(fund: Text, gifts: {ty}) = POST "/{{fund}}"
            give |> {steps} |> reply {{}}"#
        );
        let said = |edit| refusals(&program, &edited(&program, edit), Terms::default());
        assert_eq!(said(("to: Text", "to: Text, note: Option<Text>")), "", "{steps}");
        assert!(said(("gift.id", "gift.to")).contains("counted twice"), "{steps}");
        // Without a field, other items are equal, or are the greatest under their key.
        assert_eq!(said((", to: Text", "")).is_empty(), ty.starts_with("Option"), "{steps}");
    }
}

#[test]
fn an_absent_option_behind_a_default_or_in_a_comparison_needs_no_consent() {
    for (steps, other_steps) in [
        ("merge 1 into raised[fund] by (gift ?? other).id", "merge 1 into raised[fund] by (gift ?? other).to"),
        ("merge 1 into raised[fund] by (gift ?? other).id", "merge 1 into raised[fund] by (last ?? other).id"),
        (
            "merge (if gift == none then 1 else 2) into raised[fund] by other.id",
            "merge (if last == none then 1 else 2) into raised[fund] by other.id",
        ),
        (
            "merge (if gift == last then 1 else 2) into raised[fund] by other.id",
            "merge (if gift == some(other) then 1 else 2) into raised[fund] by other.id",
        ),
    ] {
        let program = format!(
            r#"role Fund by fund: Text, replicas 3  state raised at Fund: Counter  type Gift = {{ id: Text, to: Text }}
            request give(fund: Text, gift: Option<Gift>, last: Option<Gift>, other: Gift) = POST "/{{fund}}"
            give |> {steps} |> reply {{}}"#
        );
        let said = |edit| refusals(&program, &edited(&program, edit), Terms::default());
        assert_eq!(said(("to: Text", "to: Text, note: Option<Text>")), "", "{steps}");
        assert!(said((steps, other_steps)).contains("counted twice"), "{other_steps}");
    }
}

#[test]
fn a_merge_moves_to_another_kind_of_lattice_only_with_consent() {
    let before = r#"role Wallet by user: Text, replicas 3
        state credit at Wallet: Counter  state refunds at Wallet: Set<{ id: Text, cents: Int }>
        request refund(user: Text, id: Text, cents: Int(1..99)) = POST "/users/{user}"
        request show(user: Text) = GET "/users/{user}"
        refund |> merge cents into credit[user] by id |> reply {}
        show |> read credit[user] as total |> read refunds[user] as all |> reply so far { total, all }"#;
    let after = edited(before, ("cents into credit[user] by id", "{ id, cents } into refunds[user]"));
    assert_ne!(refusals(before, &after, Terms::default()), "", "the edit is accepted");
}

/// A refund with these steps. Another request reads every state.
fn refund(steps: &str) -> String {
    let steps = steps.replace("ONCE", r#"once id at Wallet[user] ordered "the first counts""#);
    let steps = steps.replace("FOLD", r#"fold sum[user] from a to b = a + cents ordered "any order""#);
    format!(
        r#"role Wallet by user: Text, replicas 3
        state credit at Wallet: Counter  state cash at Wallet: Counter  state sum at Wallet: Ordered<Int> = 0
        service pay(cents: Int) = POST "http://bank" {{ json {{ cents }} retry for 1 day answer 200 paid: {{}} }}
        request refund(user: Text, id: Text, cents: Int(1..99)) = POST "/users/{{user}}"
        request show(user: Text) = GET "/users/{{user}}"
        refund |> {steps} |> reply {{}}
        show |> read credit[user] as a |> read cash[user] as b |> read sum[user] as c ordered "any" |> reply {{}}"#
    )
}

#[test]
fn an_effect_gives_way_to_another_only_with_consent_unless_one_once_guards_both() {
    let [credit, cash] = ["credit", "cash"].map(|it| format!("merge cents into {it}[user] by id"));
    let said = |before: &str, after: &str| refusals(&refund(before), &refund(after), Terms::default());
    assert!(said(&credit, "ONCE |> FOLD").contains("in a second place"));
    for guarded in [&cash, "FOLD", "call pay(cents) as paid"].map(|it| format!("ONCE |> {it}")) {
        let bare = format!("{credit} |> ONCE");
        assert!(said(&bare, &guarded).contains("in a second place"), "{guarded}");
        assert!(said(&guarded, &bare).contains("in a second place"), "{guarded}");
        assert_eq!(said(&format!("ONCE |> {credit}"), &guarded) + &said("ONCE", &guarded), "", "{guarded}");
    }
}

#[test]
fn a_first_field_needs_consent_since_any_body_was_accepted() {
    let said = |method: &str, steps: &str, [before, after]: [&str; 2]| {
        let program = |fields: &str| {
            format!(
                r#"role Fund by id: Text, replicas 3  state raised at Fund: Counter
                request give(id: Text{fields}) = {method} "/{{id}}"  give {steps} |> reply {{}}"#
            )
        };
        refusals(&program(before), &program(after), Terms::default())
    };
    let (merge, first) = ("|> merge 1 into raised[id] by id", ["", ", note: Option<Text>"]);
    assert!(said("POST", merge, first).contains("could get 400"));
    assert_eq!(said("POST", "", first) + &said("DELETE", merge, first), "");
    assert_eq!(said("POST", merge, [", n: Int", ", n: Int, note: Option<Text>"]), "");
}

#[test]
fn consent_for_one_request_leaves_the_others_judged() {
    let program = |amount: u8| {
        let request = |name: &str| {
            format!(
                r#"request {name}(id: Int) = POST "/{name}"  {name} |> merge {amount} into raised["{name}"] by "{name}/{{id}}" |> reply {{}} "#
            )
        };
        format!(
            "role Fund by id: Text, replicas 3  state raised at Fund: Counter {}{}",
            request("give"),
            request("tip")
        )
    };
    let said = |names: &[&str]| {
        let names = Vec::from_iter(names.iter().map(|it| it.to_string()));
        refusals(&program(1), &program(2), Terms { accepts_repeats_of: &names, ..Terms::default() })
    };
    assert!(said(&["give"]).contains("`--accept-repeats=tip`") && !said(&["give"]).contains("=give"));
    assert_eq!(said(&["gift"]), said(&[]));
    assert_eq!(said(&["give", "tip"]), "");
}
