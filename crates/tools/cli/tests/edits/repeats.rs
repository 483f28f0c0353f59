//! The same bytes must have the same effects under both versions, unless the operator accepts repeats.

use becalm_edits::Terms;

use crate::{edited, refusals};

const PROGRAM: &str = r#"
setting keys: Secret
token User signed by keys from "them" for "us"
enum Speed { slow, fast({ tip: Int }) }
type Receipt = { till: Text, number: Int }
type Gift = { id: Int, cents: Int(1..999) }
type Buyer = { name: Text, age: Option<Int> }
role Fund by fund: Text, replicas 3
state total at Fund: Counter
state settled at Fund: Counter
state points at Fund: Counter
state gifts at Fund: Set<Gift>
state notes at Fund: Set<Text>
state best at Fund: Max<Int>
service charge(cents: Int) = POST "http://bank/charge" { json { cents } retry for 23 hours answer 200 paid: {} }
request pay(fund: Text, id: Text, attempt: Option<Int>, cents: Int(1..9000), memo: Option<Text>, speed: Speed) = PUT "/pay/card/{fund}/{id}"
pay
  |> if cents > 1000 => error 402 "too_much" "No."
  |> once id, attempt at Fund[fund] ordered "the first counts"
  |> call charge(cents) as first |> call charge(1) as second
  |> reply { memo, speed }
request pledge(fund: Text, receipt: Receipt, buyer: Buyer) = POST "/pledges/{fund}"
pledge |> merge 10 into total[fund] by receipt |> merge buyer.name into notes[fund] |> reply {}
request give(fund: Text, all: List<Gift>) = POST "/gifts/{fund}"
give |> merge one into gifts[fund] for one in all |> reply {}
request settle(fund: Text) = PUT "/settled/{fund}"
settle |> read gifts[fund] as all |> merge one.cents into settled[fund] by one.id for one in all |> reply {}
request note(fund: Text, text: Text(1..99, "a-z")) = POST "/notes/{fund}"
note
  |> if count(text) > 20 => merge "long" into notes[fund] |> reply {}
  |> merge text into notes[fund] |> reply {}
request earn(user: Text from "sub", id: Text, times: Int(1..9)) = POST "/points" bearer User
earn |> merge times into points[user] by id |> reply {}
request offer(sku: Text, bid: Int) = PUT "/offers/usd/{sku}"
offer |> merge "usd" into notes[sku] |> merge bid into best[sku] |> reply {}
request show(fund: Text(1..64)) = GET "/funds/{fund}"
show |> read total[fund] as cents |> reply so far cents
"#;

fn accepting() -> Terms<'static> {
    Terms { accepts_repeats: true, ..Terms::default() }
}

#[test]
fn an_edit_after_which_the_same_bytes_do_the_same_needs_no_consent() {
    for edit in [
        ("1..9000;;1..99, \"a-z\"", "0..9999;;0..200, \"a-zA-Z\""),
        ("Text(1..64));;GET \"/funds/{fund}\"", "Text(1..9), page: Int);;GET \"/funds/{fund}\""),
        ("memo: Option;;{ memo,", "remark was memo: Option;;{ remark,"),
        ("sku: Text;;{sku};;[sku]", "item was sku: Text;;{item};;[item]"),
        (", memo: Option<Text>;;{ memo, speed }", ";;speed"),
        ("fund: Text, receipt: Receipt", "receipt: Receipt, fund: Text"),
        ("number: Int }", "number: Int, branch?: Text }"),
        ("age: Option<Int> }", "city: Option<Text> }"),
        ("999) }", "999), note?: Text }"),
        ("999) };;give |>", "999), note?: Text };;give |> read gifts[fund] as known |>"),
        ("tip: Int }) }", "tip: Int }), urgent }"),
        ("times: Int(1..9);;merge times", "times: Option<Int(1..9)>;;merge times ?? 1"),
        ("offer(;;/usd/;;\"usd\"", "offer(currency: Text, ;;/{currency}/;;currency"),
        ("merge bid into", "merge bid / 2 + 1 into"),
        ("merge text into notes[fund]", "merge text into notes[fund] |> merge \"short\" into notes[fund]"),
        ("  |> call charge(cents)", "  |> if cents > 500 => reply 0\n  |> call charge(cents)"),
        ("id: Text, times", "team: Option<Text> from \"team\", id: Text, times"),
        ("pledge(fund: Text;;\"/pledges/{fund}\"", "pledge(fund: Text from \"sub\";;\"/pledges\" bearer User"),
        (
            "\"a-z\")) =;;note\n",
            "\"a-z\"), hide: Option<Bool>) =;;note |> if hide == some(true) => merge \"\" into notes[fund] |> reply {}\n",
        ),
    ] {
        assert_eq!(refusals(PROGRAM, &edited(PROGRAM, edit), Terms::default()), "", "{edit:?}");
    }
}

#[test]
fn an_edit_after_which_the_same_bytes_could_do_otherwise_needs_consent() {
    let mut missed = Vec::new();
    for (old, new, said) in [
        ("attempt: Option;;id, attempt", "round was attempt: Option;;id, round", "could run a second time"),
        ("{fund}/{id}", "{id}/{fund}", "could run a second time"),
        (
            "request pay(;;\npay\n;;/card/",
            "retired request pay\nrequest buy(kind: Text, ;;\nbuy\n;;/{kind}/",
            "overlaps that of the request `pay`",
        ),
        ("offer(;;/usd/", "offer(year: Int, ;;/{year}/", "could get 400"),
        ("1..9000", "1..2000", "could get 400 after it has taken effect <cents"),
        ("1..99, \"a-z\"", "1..98, \"a-z\"", "could get 400"),
        ("a-z", "a-y", "could get 400"),
        ("1..999)", "2..999)", "could get 400"),
        ("bid: Int", "bid: Int(0..9)", "could get 400"),
        ("memo: Option<Text>", "memo: Text", "could get 400"),
        ("memo: Option<Text>", "memo: Option<Int>", "could get 400"),
        ("memo: Option<Text>", "memo: Option<Text>, donor: Text", "could get 400"),
        ("times: Int;;merge times", "n was times: Int;;merge n", "could get 400"),
        ("till: Text", "desk was till: Text", "could get 400"),
        ("{ slow,", "{ calm was slow,", "could get 400"),
        ("number: Int }", "number: Int, branch: Option<Text> }", "counted twice"),
        ("merge bid into", "merge bid + 1 into", "another way"),
        (
            "id: Text, times;;points[user]",
            "team: Option<Text> from \"team\", id: Text, times;;points[team ?? user]",
            "counted twice",
        ),
        ("  |> if cents > 1000 => error 402 \"too_much\" \"No.\"\n", "", "another way"),
        ("> 20", "> 10", "another way"),
        ("offer |>", "offer |> if bid < 0 => error 422 \"negative\" \"No.\" |>", "another way"),
        (
            "earn |>",
            "earn |> once id at Fund[user] ordered \"the first\"\n  |> if times > 5 => merge 99 into points[user] by id |> reply {}\n  |>",
            "another way",
        ),
        ("charge(cents) as first |> call charge(1)", "charge(1) as first |> call charge(cents)", "have changed places"),
    ] {
        let after = edited(PROGRAM, (old, new));
        let refused = refusals(PROGRAM, &after, Terms::default());
        missed.extend((!refused.contains(said)).then(|| format!("`{old}` to `{new}`: {refused}")));
        assert_eq!(refusals(PROGRAM, &after, accepting()), "", "{new}");
    }
    assert!(missed.is_empty(), "{missed:#?}");
}

#[test]
fn consent_does_not_cover_an_identity_that_can_have_the_bytes_of_a_stored_one() {
    for edit in [
        ("till: Text, number: Int", "number: Int, till: Text"),
        ("till: Text, number: Int", "number: Int"),
        ("id: Text, times", "id: Option<Text>, times"),
    ] {
        let after = edited(PROGRAM, edit);
        assert!(refusals(PROGRAM, &after, Terms::default()).contains("counted twice"), "{edit:?}");
        assert!(refusals(PROGRAM, &after, accepting()).contains("taken for a stored one"), "{edit:?}");
    }
}

#[test]
fn a_record_that_a_request_reads_and_counts_gains_a_field_only_with_consent() {
    for identity in ["by one for", "by { one, kind: 1 } for"] {
        let before = edited(PROGRAM, ("by one.id for", identity));
        let after = edited(&before, ("999) }", "999), note?: Text }"));
        assert!(refusals(&before, &after, Terms::default()).contains("counted twice"), "{identity}");
        assert_eq!(refusals(&after, &after, Terms::default()), "");
    }
}

#[test]
fn a_wider_route_cannot_take_a_token_away() {
    let after = edited(
        PROGRAM,
        (r#"earn(user: Text from "sub";;earn |>;;"/points" bearer User"#, r#"gain(user: Text;;gain |>;;"/{user}""#),
    );
    assert!(refusals(PROGRAM, &after, accepting()).contains("no longer needs a signed token"));
}

#[test]
fn a_merge_leaves_a_once_and_the_test_behind_that_only_with_consent() {
    let merge = "  |> merge cents into points[fund] by id\n";
    let [before, after] =
        ["  |> call charge(cents)", "  |> once"].map(|step| PROGRAM.replace(step, &format!("{merge}{step}")));
    let before = before.replace(merge, &format!("  |> if cents > 50 => error 402 \"no\" \"No.\"\n{merge}"));
    assert!(refusals(&before, &after, Terms::default()).contains("another way"));
}
