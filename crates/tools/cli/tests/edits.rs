//! Which edits a program with data may have, and what the author is told to write instead of the others.

#[path = "edits/credentials.rs"]
mod credentials;
#[path = "edits/generated.rs"]
mod generated;
#[path = "edits/harms.rs"]
mod harms;
#[path = "edits/in_flight.rs"]
mod in_flight;
#[path = "edits/numbers.rs"]
mod numbers;
#[path = "edits/proofs.rs"]
mod proofs;
#[path = "edits/refused_repeats.rs"]
mod refused_repeats;
#[path = "edits/repeats.rs"]
mod repeats;
#[path = "edits/same_bytes.rs"]
mod same_bytes;
#[path = "edits/stored_facts.rs"]
mod stored_facts;

use becalm_edits::Terms;
use becalm_emit::{Passes, Source};

const PROGRAM: &str = r#"
setting key: Secret
setting other_key: Secret
setting quorum: Int = 10
enum Mood { glad, sad }
enum Speed { slow, fast }
type Entry = { id: Int, mood: Mood }
type Tab = { total: Int }
role Desk by id: Text(1..64), replicas 3
role Wall by wall: Text, replicas 3
state entries at Wall: { all: Set<Entry>, best: Max<{ score: Int, by: { name: Text } }> } limit 100 ordered "first come"
state fans at Wall: Set<Int>
state popular at Wall: Flag
state visits at Wall: Counter
state tabs at Desk: Ordered<Tab> = { total: 0 }
service charge(cents: Int) = POST "http://bank/charge" { bearer key json { cents } retry for 23 hours answer 200 paid: {} }
request post(wall: Text, id: Int(1..9)) = POST "/walls/{wall}"
post |> merge { id, mood: glad } into entries[wall].all else full => error 413 "full" "Full." |> reply {}
request show(wall: Text) = GET "/walls/{wall}"
show |> read entries[wall] as seen |> read fans[wall] as all |> reply so far seen.all
request visit(wall: Text, id: Int) = POST "/visits/{wall}"
visit |> merge 1 into visits[wall] by id |> reply {}
request pay(id: Text, attempt: Int, cents: Int, speed: Speed) = POST "/pay/{id}"
pay
  |> if cents < 0 => error 400 "negative" "No."
  |> once attempt at Desk[id] ordered "the first counts"
  |> fold tabs[id] from before to after = { total: cents } ordered "the last counts"
  |> call charge(cents) as receipt
  |> reply speed
watch fans[wall] as votes |> merge count(votes) >= quorum into popular[wall]
"#;

/// The edit replaces every `old` with `new`. Several edits are separated by `;;`.
fn edited(text: &str, (old, new): (&str, &str)) -> String {
    old.split(";;").zip(new.split(";;")).fold(text.to_owned(), |text, (old, new)| {
        assert!(text.contains(old), "there is no `{old}`");
        text.replace(old, new)
    })
}

/// Each refusal's title, the text that it points at, and its hint.
fn refusals(before: &str, after: &str, terms: Terms) -> String {
    let [old, new] = [before, after].map(|text| {
        let program = becalm_resolve::resolve(text).unwrap_or_else(|errors| panic!("{errors:?} in\n{text}"));
        (becalm_check::check(&program).unwrap_or_else(|errors| panic!("{errors:?} in\n{text}")), program)
    });
    let [old, new] = [&old, &new]
        .map(|(checked, program)| Source { name: "p", text: "", program, checked, passes: Passes::ALL }.edition());
    let errors = becalm_edits::refusals(&old, &new, terms).into_iter();
    errors
        .map(|it| {
            format!("{} <{}> {}\n", it.title, &after[it.primary.span.start..it.primary.span.end], it.hint.unwrap())
        })
        .collect()
}

#[test]
fn ordinary_edits_are_accepted() {
    for edit in [
        ("watch", "request ping() = GET \"/ping\"\nping |> reply {}\nwatch"),
        ("state fans", "state more at Desk: Bounded\nstate fans"),
        ("state fans at Wall: Set<Int>\n;;state tabs", ";;state fans at Wall: Set<Int>\nstate tabs"),
        ("1..64;;1..9;;limit 100", "1..80;;1..99;;limit 200"),
        ("mood: Mood }", "mood: Mood, note?: Text }"),
        ("mood: Mood };;1..9));;mood: glad", "mood: Mood, note?: Text };;1..9), note: Option<Text>);;mood: glad, note"),
        ("name: Text } }> }", "name: Text }, at?: Int }>, pinned: Flag }"),
        ("mood: Mood;;mood: glad", "feeling was mood: Mood;;feeling: glad"),
        ("glad;;{ happy", "happy;;{ happy was glad"),
        ("state entries", "role Guest by guest: Int, replicas 3\nstate left at Guest: Bounded\nstate entries"),
        ("{ id, mood: glad };;\nwatch", "entry(id);;\nfn entry(id: Int) -> Entry = { id, mood: glad }\nwatch"),
        (
            "id: Int) =;;merge 1 into",
            "id: Int, weight: Option<Int>) =;;merge match weight { some(n) => n, none => 1 } into",
        ),
        (
            "Speed) =;;  |> once",
            "Speed, code: Option<Int>) =;;  |> if code == some(0) => error 400 \"zero\" \"No.\"\n  |> once",
        ),
        ("Mood;;Entry", "Feeling;;Post"),
        ("sad }", "sad, angry }"),
        ("fast }", "fast, urgent }"),
        ("fans;;state likers", "likers;;state likers was fans"),
        ("Desk;;role Till", "Till;;role Till was Desk"),
        ("service charge;;call charge", "service bill was charge;;call bill"),
        ("request pay;;\npay\n", "request buy was pay;;\nbuy\n"),
        ("attempt: Int;;once attempt;;/pay/", "round was attempt: Int;;once round;;/v2/pay/"),
        ("\"/pay/{id}\"", "\"/v2/pay/{id}\" bearer other_key"),
        ("bearer key json { cents }", r#"header "Key" key header "Cents" "{cents}""#),
        ("23 hours;;paid: {}", "20 hours;;paid: {} answer 201 paid: {}"),
        ("  |> call", "  |> if cents == 0 => reply 0 |> merge cents into fans[id] |> call"),
        ("id: Int) =;;merge 1 into", "id: Int, weight: Option<Int>) =;;merge weight ?? 1 into"),
        ("watch", "watch fans[wall] as votes |> merge 7 in votes into popular[wall]\nwatch"),
        ("popular;;quorum into;;watch", "famous;;quorum + 1 - 1 into;;retired state popular\n//"),
    ] {
        assert_eq!(refusals(PROGRAM, &edited(PROGRAM, edit), Terms::default()), "", "{edit:?}");
    }
}

#[test]
fn an_edit_that_would_misread_data_or_repeat_an_effect_is_refused_at_its_place_with_what_to_write() {
    for (old, new, said) in [
        (
            "mood: Mood };;mood: glad",
            "mood: Mood, note: Option<Text> };;mood: glad, note: none",
            "<note: Option<Text>> write `note?: T`",
        ),
        ("mood: Mood;;mood: glad", "feeling: Mood;;feeling: glad", "write `feeling was mood"),
        ("id: Int, mood: Mood", "mood: Mood, id: Int", "put them back: id, mood"),
        ("score: Int", "score: Text", "the type of `entries.best.score` has changed <score: Text>"),
        ("name: Text }", "name: Text, age?: Int }", "<age?: Int> put it back"),
        ("{ all: Set", "{ pinned: Flag, all: Set", "put new ones last"),
        ("glad, sad", "sad, glad", "variant 1 of `entries.all.mood` has changed"),
        ("glad, sad", "glad", "put `sad` back"),
        ("slow, fast", "fast, slow", "variant 1 of `Speed` has changed"),
        ("sad };;mood: glad", "sad, angry };;mood: angry", "`later angry`"),
        ("limit 100", "limit 99", "write `limit 100` or more"),
        ("visits", "views", "`was visits`"),
        ("{ total: 0 }", "{ total: 1 }", "another initial value <{ total: 1 }>"),
        ("total: Int;;total: cents", "total: Int, tip?: Int;;total: cents, tip: some(1)", "would drop `tip`"),
        ("Text, replicas 3", "Text, replicas 5", "another number of replicas"),
        ("state fans at Wall", "state fans at Desk", "is at another role"),
        ("state fans", "state left at Wall: Bounded\nstate fans", "has no Raft groups <state left at Wall: Bounded>"),
        ("state entries", "role Guest by guest: Text, replicas 5\nstate entries", "role `Guest` is new"),
        ("role Desk", "role Guest by guest: Text, replicas 3\nrole Desk", "has moved among the roles"),
        ("once attempt", "once cents", "has another key or identity"),
        ("attempt: Int", "attempt: Text", "(identity 1)` has changed"),
        ("request pay;;\npay\n", "request buy;;\nbuy\n", "`was pay`"),
        (
            "request pay;;\npay\n",
            "retired request pay\nrequest buy;;\nbuy\n",
            "this route was that of the request `pay`",
        ),
        ("attempt: Int;;once attempt", "round was attempt: Int;;once round", "could get 400"),
        ("  |> if cents < 0 => error 400 \"negative\" \"No.\"\n", "", "could go another way"),
        ("cents < 0", "cents < 1", "could go another way than its first try <if cents < 1"),
        (
            "Speed) =;;  |> once",
            "Speed, code: Option<Int>) =;;  |> if code == none => error 400 \"code\" \"No.\"\n  |> once",
            "could go another way",
        ),
        ("merge 1 into", "merge 2 into", "could be counted twice <merge 2 into"),
        ("  |> call", "  |> merge 1 into visits[id] by id |> call", "give each `by` of this state a type that it had"),
        ("mood: glad", "mood: sad", "could leave a second element"),
        ("mood: Mood };;mood: glad", "mood: Mood, note?: Text };;mood: glad, note: some(\"x\")", "a second element"),
        ("  |> call", "  |> call charge(1) as fee |> call", "declare a second service"),
        ("bearer key", "bearer other_key", "has another secret"),
        (">= quorum", "> quorum", "write `retired state popular`"),
        ("Int = 10", "Int = 3", "has another default"),
        (
            "Desk[id] ordered",
            "Desk[id] for 90 days ordered",
            "will delete the answers of `pay` that are older than 90 days",
        ),
    ] {
        let refusals = refusals(PROGRAM, &edited(PROGRAM, (old, new)), Terms::default());
        assert!(refusals.contains(said), "`{old}` to `{new}`: {refusals}");
    }
}

#[test]
fn what_an_old_version_cannot_read_goes_out_in_two_edits() {
    for (first, second) in [
        (("sad }", "sad, later angry }"), ("later angry;;\nwatch", "angry;;\nfn cross() -> Mood = angry\nwatch")),
        (("total: Int", "total: Int, tip?: Int"), ("total: cents", "total: cents, tip: some(1)")),
    ] {
        let declared = edited(PROGRAM, first);
        let used = edited(&declared, second);
        assert_eq!(refusals(PROGRAM, &declared, Terms::default()) + &refusals(&declared, &used, Terms::default()), "");
        assert!(refusals(PROGRAM, &used, Terms::default()).contains("take two edits"));
    }
}

#[test]
fn a_new_state_that_an_old_erase_would_miss_goes_out_in_two_edits() {
    let state = |name: &str| format!("state {name} at Desk: Flag expires after 1 day at Desk ordered \"a race\"\n");
    let erasing = format!(
        "{PROGRAM}{}request forget(id: Text(1..64)) = DELETE \"/{{id}}\"
         forget |> once id at Desk[id] for 1 day |> erase Desk[id] within 1 day ordered \"a race\" |> reply {{}}\n",
        state("old")
    );
    let declared = format!("{erasing}{}", state("new"));
    let used = format!(
        "{declared}request mark(id: Text(1..64)) = PUT \"/{{id}}\" mark |> merge true into new[id] |> reply {{}}"
    );
    assert_eq!(refusals(&erasing, &declared, Terms::default()) + &refusals(&declared, &used, Terms::default()), "");
    assert!(refusals(&erasing, &used, Terms::default()).contains("take two edits"));
}

const ERASING: &str = r#"
setting days: Int(1..30) = 7
role Desk by id: Text, replicas 3
role Pad by id: Text, replicas 3
state used at Desk: Bounded
state notes at Pad: Set<Int> sealed with Int expires after 1 year at Desk ordered "a race"
request file(id: Text) = POST "/{id}"
file |> once id at Desk[id] |> seal notes[id] as all ordered "a race" else sealed, busy, unavailable => reply 0 |> commit all with 1 |> reply 1
request forget(id: Text) = DELETE "/{id}"
forget |> once id at Desk[id] for days days |> erase Desk[id] within 20 days ordered "a race" |> reply {}
"#;

/// The text without the lines that have any of these words.
fn without(text: &str, words: &[&str]) -> String {
    text.split_inclusive('\n').filter(|line| !words.iter().any(|word| line.contains(word))).collect()
}

#[test]
fn an_edit_removes_a_states_last_seal_only_if_a_role_still_expires_its_sealed_keys() {
    let idle = ("expires after 1 year at Desk ordered \"a race\"", "");
    let expiring = without(&edited(ERASING, ("sealed with Int", "sealed with Int for 7 years")), &["forget"]);
    let unsealing = |text: &str| without(text, &["file"]) + "retired request file";
    assert_eq!(refusals(&expiring, &unsealing(&expiring), Terms::default()), "");
    let program = becalm_resolve::resolve(&unsealing(&expiring)).unwrap();
    let checked = becalm_check::check(&program).unwrap();
    let plan = becalm_plan::plan(&program, &checked, Passes::ALL);
    let notes = plan.tables.iter().find(|it| it.state.name == "notes").unwrap();
    assert_eq!(notes.sealed_at.map(|role| &*program.roles[role].name), Some("Desk"));

    let lasting = edited(&expiring, idle);
    assert!(
        refusals(&lasting, &unsealing(&lasting), Terms::default()).contains("nothing seals state `notes` any more")
    );
}

#[test]
fn no_flag_lets_an_edit_take_back_what_an_erase_has_promised() {
    let mut terms = Terms::default();
    (terms.is_at_once, terms.accepts_repeats, terms.accepts_expiry) = (true, true, true);
    let retired = without(ERASING, &["notes", "file"]) + "retired state notes retired request file";
    for (after, said) in [
        (without(ERASING, &["forget"]) + "retired request forget", "role `Desk` has lost its last `erase`"),
        (edited(ERASING, ("erase Desk[id] within 20 days ordered \"a race\" |>", "")), "has lost its last `erase`"),
        (edited(ERASING, ("20 days", "481 hours")), "role `Desk` would take longer to erase a key <481 hours>"),
        (edited(ERASING, ("20 days", "days days")), "would take longer to erase a key"),
        (edited(ERASING, ("expires after 1 year at Desk ordered \"a race\"", "")), "`notes` would no longer be erased"),
        (retired, "state `notes` would no longer be erased <retired state notes> keep its declaration"),
    ] {
        let refusals = refusals(ERASING, &after, terms);
        assert!(refusals.contains(said) && refusals.lines().count() == 1, "`{said}` is not all of: {refusals}");
    }
    for edit in [("20 days", "480 hours"), ("20 days", "1 day"), ("20 days;;1..30", "days days;;1..20")] {
        assert_eq!(refusals(ERASING, &edited(ERASING, edit), Terms::default()), "");
    }
    assert_eq!(refusals(ERASING, &(without(ERASING, &["file"]) + "retired request file"), Terms::default()), "");
}

#[test]
fn a_state_whose_keys_expire_cannot_be_retired_but_may_be_left_unused() {
    let idle = without(ERASING, &["forget"]);
    let sealed = edited(&idle, ("expires after 1 year at Desk ordered \"a race\"", "for 1 year"));
    let unused = without(&idle, &["file"]) + "retired request file\n";
    for before in [&idle, &sealed] {
        let said = refusals(before, &(without(&unused, &["notes"]) + "retired state notes"), Terms::default());
        assert!(said.contains("the keys of state `notes` would never expire <retired state notes> keep"), "{said}");
    }
    assert_eq!(refusals(&idle, &unused, Terms::default()), "");
    let as_hinted = edited(&unused, ("expires after 1 year", "for 1 year expires after 100 years"));
    assert_eq!(refusals(&sealed, &as_hinted, Terms { accepts_expiry: true, ..Terms::default() }), "");
}

#[test]
fn a_program_with_one_role_can_gain_another_that_its_nodes_can_take() {
    let first = "role A by a: Int, replicas 3 state x at A: Flag";
    let with = |kind: &str| {
        refusals(first, &format!("{first} role B by b: Text, replicas 3 state y at B: {kind}"), Terms::default())
    };
    assert_eq!(with("Flag"), "");
    assert!(with("Bounded").contains("give it no `once`"));
}

#[test]
fn new_role_may_join_any_role_with_as_many_replicas() {
    let first = "role A by a: Int, replicas 3 state x at A: Flag role B by b: Int, replicas 5 state y at B: Bounded";
    let with = |replicas: usize| {
        let added = format!("{first} role C by c: Text, replicas {replicas} state z at C: Bounded");
        refusals(first, &added, Terms::default())
    };
    assert_eq!(with(5), "");
    assert!(with(3).contains("give it no `once`"));
}

#[test]
fn a_field_gets_no_values_while_a_live_fold_builds_its_record_without_it() {
    let declared = edited(PROGRAM, ("total: Int", "total: Int, tip?: Int"));
    let kept = edited(&declared, ("{ total: cents }", "{ ..before, total: cents }"));
    let used = format!(
        r#"{kept}request tip(id: Text(1..64)) = PUT "/{{id}}"
           tip |> once id at Desk[id] |> fold tabs[id] from old to new = {{ ..old, tip: some(1) }} ordered "any" |> reply {{}}"#
    );
    assert_eq!(refusals(&declared, &kept, Terms::default()) + &refusals(&kept, &used, Terms::default()), "");
    assert!(refusals(&declared, &used, Terms::default()).contains("would drop `tip`"));
}

#[test]
fn an_operator_can_accept_repeats_and_expiry_but_no_misreading() {
    let terms = Terms { accepts_repeats: true, accepts_expiry: true, is_at_once: true, ..Terms::default() };
    let accepted = edited(PROGRAM, ("merge 1 into;;Desk[id] ordered", "merge 2 into;;Desk[id] for 90 days ordered"));
    assert_eq!(refusals(PROGRAM, &accepted, terms), "");
    assert_ne!(refusals(PROGRAM, &edited(PROGRAM, ("once attempt", "once cents")), terms), "");
}

#[test]
fn the_words_for_edits_are_formatted_and_their_misuse_is_rejected() {
    let text = "type A = { a was b: Int, c? was d: Text }\nenum E { x was y(Int), later z }\nretired state s\n";
    assert_eq!(becalm_syntax::format(&text.replace('?', " ?")).unwrap(), text);
    for (text, said) in [
        ("type A = { a?: Int, b: Int }", "comes after the other fields"),
        ("type A = { a?: Int }", "needs an ordinary field"),
        ("type A = { a: Int, b?: Int } type B = { a: Int, b: Option<Int> }", "declared in two ways"),
        ("type A = { a was b: Int, b: Int }", "has been used for another field"),
        ("role R by k: { a: Int, b?: Int }, replicas 3", "cannot have a `?` field"),
        ("role R by k: Int, replicas 3 state s at R: Min<{ a: Int, b?: Int }>", "cannot have a `?` field"),
        ("role R by k: Int, replicas 3 state s at R: Flag retired state s", "has been used for another state"),
        ("enum E { a, later b } fn f() -> E = b", "cannot be made yet"),
        (r#"service s() = GET "http://a" { retry for 1 hour later answer 200 a: {} }"#, "cannot have a new name"),
        (
            r#"service s() = GET "http://a" { retry for 1 hour answer 200 a: {} later answer 201 a: {} answer 202 a: {} }"#,
            "must come last",
        ),
        ("request r(a?: Int) = POST \"/\"", "only a field of a record"),
    ] {
        let errors = becalm_resolve::resolve(text).unwrap_err();
        assert!(errors[0].title.contains(said), "{text}: {errors:?}");
    }
}

#[test]
fn a_later_answer_leaves_its_workflow_the_same_version_and_a_plain_one_does_not() {
    let version = |answers: &str| {
        let program = becalm_resolve::resolve(&edited(PROGRAM, ("paid: {}", answers))).unwrap();
        becalm_emit::workflow_versions(&program)[0].1
    };
    assert_eq!(version("paid: {}"), version(r#"paid: {} later answer 201 paid: {} when in doubt needs "A: b""#));
    assert_ne!(version("paid: {}"), version("paid: {} answer 201 paid: {}"));
}

#[test]
fn todays_quillmart_can_follow_that_of_the_first_release() {
    let first = include_str!("../../../compiler/emit-tests/tests/frozen/6791b508/quillmart.calm");
    let today = include_str!("../../../../examples/quillmart/quillmart.calm");
    assert_eq!(refusals(first, today, Terms { accepts_expiry: true, ..Terms::default() }), "");
}

const WITH_TOKENS: &str = r#"
setting keys: Secret
setting admin: Secret
token User signed by keys from "them" for "us"
role Desk by id: Text, replicas 3
request buy(user: Text from "sub", friend: Text) = POST "/orders" bearer User
buy |> once user, friend at Desk[user] |> reply user
request look(me: Text from "sub", rank: Int from "rank") = GET "/me" bearer User
look |> reply me
"#;

#[test]
fn no_edit_lets_one_user_speak_for_another_whatever_is_accepted() {
    let terms = Terms { accepts_repeats: true, accepts_expiry: true, is_at_once: true, ..Terms::default() };
    for (old, new, refusal) in [
        (r#"user: Text from "sub";;"/orders" bearer User"#, r#"user: Text;;"/orders""#, "no longer takes its user"),
        (r#"user: Text from "sub", friend: Text"#, r#"user: Text, friend: Text from "sub""#, "another parameter"),
        (r#""them""#, r#""others""#, "another issuer"),
        (r#""them";;setting admin"#, r#"who;;setting who: Text = "others" setting admin"#, "another issuer"),
        (r#"me: Text from "sub""#, "me: Text", "no longer takes `me` from the claim `sub`"),
        (r#"me: Text from "sub";;reply me"#, "you: Text;;reply you", "no longer takes `me` from the claim `sub`"),
        (r#" from "rank""#, "", "no longer takes `rank`"),
        (
            r#" from "sub", rank: Int from "rank") = GET "/me" bearer User"#,
            r#") = GET "/me" bearer admin"#,
            "no longer needs",
        ),
        (
            r#" from "sub", rank: Int from "rank") = GET "/me" bearer User;;look"#,
            r#") = GET "/me";;peek"#,
            "no longer needs",
        ),
    ] {
        let refusals = refusals(WITH_TOKENS, &edited(WITH_TOKENS, (old, new)), terms);
        assert!(refusals.contains(refusal), "{new}: {refusals}");
    }
}

#[test]
fn a_token_can_change_in_ways_that_keep_its_users() {
    for edit in [
        ("User;;keys", "Member;;member_keys"),
        (r#""us""#, r#""shop""#),
        (r#""them";;setting admin"#, r#"who;;setting who: Text = "them" setting admin"#),
        (r#", rank: Int from "rank""#, ""),
        ("me: Text;;reply me", "you: Text;;reply you"),
    ] {
        assert_eq!(refusals(WITH_TOKENS, &edited(WITH_TOKENS, edit), Terms::default()), "", "{edit:?}");
    }
}
