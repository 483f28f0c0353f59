//! `becalm test`, run as a user runs it: on the examples, on the manual's program, and on programs with planted mistakes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..")
}

/// All that it printed, as `Ok` if it succeeded.
fn becalm(folder: &Path, args: &[&str]) -> Result<String, String> {
    let output = Command::new(env!("CARGO_BIN_EXE_becalm")).args(args).current_dir(folder).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!text.contains("panicked"), "{text}");
    if output.status.success() { Ok(text) } else { Err(text) }
}

fn run_with(program: &str, tests: &str, options: &[&str]) -> Result<String, String> {
    let home = tempfile::tempdir().unwrap();
    fs::write(home.path().join("coupons.calm"), program).unwrap();
    fs::write(home.path().join("coupons.calmtest"), tests).unwrap();
    becalm(home.path(), &[&["test"], options].concat())
}

fn run(program: &str, tests: &str) -> Result<String, String> {
    run_with(program, tests, &[])
}

/// The manual's blocks with this tag.
fn in_the_manual(tag: &str) -> Vec<String> {
    let manual = fs::read_to_string(root().join("docs/testing.md")).unwrap();
    manual.split("```").filter_map(|block| Some(block.strip_prefix(tag)?.strip_prefix('\n')?.to_owned())).collect()
}

fn coupons() -> (String, String) {
    (in_the_manual("calm").remove(0), in_the_manual("calmtest").remove(0))
}

#[track_caller]
fn replaced(text: &str, old: &str, new: &str) -> String {
    assert!(text.contains(old), "{old}");
    text.replace(old, new)
}

fn mended_coupons() -> String {
    replaced(&coupons().0, "if is_used then", "if before then")
}

#[track_caller]
fn assert_has(output: &str, parts: &[&str]) {
    parts.iter().for_each(|part| assert!(output.contains(part), "no {part:?} in:\n{output}"));
}

#[test]
fn every_example_has_tests_that_pass() {
    for example in root().join("examples").read_dir().unwrap() {
        let output = becalm(&example.unwrap().path(), &["test"]).unwrap_or_else(|output| panic!("{output}"));
        assert_has(&output, &["tests passed."]);
    }
}

#[test]
fn a_new_program_comes_with_tests_that_pass_and_are_formatted() {
    let home = tempfile::tempdir().unwrap();
    for args in [&["new", "boards"][..], &["new", "copy", "--example", "seats"]] {
        becalm(home.path(), args).unwrap();
        assert_has(&becalm(home.path(), &["test", args[1]]).unwrap(), &["tests passed."]);
        becalm(home.path(), &["fmt", "--check", args[1]]).unwrap();
    }
    fs::write(home.path().join("boards/boards.calmtest"), "test \"a\"{\nview( \"b\" )as c\n}").unwrap();
    becalm(home.path(), &["fmt", "boards"]).unwrap();
    let formatted = fs::read_to_string(home.path().join("boards/boards.calmtest")).unwrap();
    assert_eq!(formatted, "test \"a\" {\n  view(\"b\") as c\n}\n");
    becalm(home.path(), &["test", "boards/boards.calmtest"]).unwrap();
}

#[test]
fn a_coupon_that_raises_the_price_is_caught() {
    let output = run(&replaced(&mended_coupons(), "cents - 100", "cents + 100"), &coupons().1).unwrap_err();
    assert_has(&output, &["FAILED  a coupon takes a dollar off", "600", "fails in the order in which it is written"]);
}

#[test]
fn the_manuals_race_is_found_and_shown_and_its_fix_passes() {
    let (program, tests) = coupons();
    let output = run(&program, &tests).unwrap_err();
    assert_has(&output, &["ok      a coupon takes", "FAILED  a coupon is used once", "but not in this one"]);
    assert_has(&output, &Vec::from_iter(in_the_manual("text")[0].lines()));
    assert_eq!(run(&program, &tests).unwrap_err(), output);
    assert_has(&run(&mended_coupons(), &tests).unwrap(), &[&in_the_manual("text")[1]]);
}

#[test]
fn a_mark_is_listed_until_its_rivals_race() {
    let setup = "setup { charge answers paid { id: \"r\" } }\n";
    let in_turn = "buy(\"a\", \"X\", 500) buy(\"a\", \"X\", 600) buy(\"b\", \"X\", 500)";
    let output = run(&mended_coupons(), &format!("{setup}test \"t\" {{ {in_turn} }}")).unwrap();
    assert_has(&output, &["3 of the 3 marked races"]);
    let output = run(&mended_coupons(), &format!("{setup}test \"t\" {{ together {{ {in_turn} }} }}")).unwrap();
    assert_has(&output, &["Every marked race has gone both ways."]);
}

/// Each way to interleave two runs of folds leaves a list of its own. Runs of seven have 3,432 ways.
#[test]
fn a_race_that_fails_in_only_one_order_is_found() {
    let program = |folds: usize| {
        let fold = "|> fold log[k] from old to new = concat(old, [who]) ordered \"any\"\n".repeat(folds);
        format!(
            "role R by k: Int, replicas 3\nstate log at R: Ordered<List<Text>> = []
            request go(k: Int, who: Text) = POST \"/\"\ngo |> once who at R[k] {fold} |> reply {{}}"
        )
    };
    let tests = |order: &str| {
        let order = Vec::from_iter(order.chars().map(|who| format!("\"{who}\""))).join(", ");
        format!("test \"t\" {{ together {{ go(1, \"a\") go(1, \"b\") }} read log[1] as it expect it != [{order}] }}")
    };
    // The first has one interruption, so it is tried whatever the seed. The second is left to chance.
    for seed in ["0", "1", "2"] {
        run_with(&program(7), &tests("aaaaaabbbbbbba"), &["--seed", seed]).unwrap_err();
        run_with(&program(2), &tests("baba"), &["--seed", seed]).unwrap_err();
    }
    run(&program(2), &tests("aaab")).unwrap();
}

#[test]
fn a_refused_request_whose_delayed_copy_takes_effect_is_found() {
    let program = "role R by k: Int, replicas 3
        state open at R: Flag
        state entered at R: Flag
        request unlock(k: Int) = POST \"/unlock\"
        request enter(k: Int) = POST \"/enter\"
        unlock |> merge true into open[k] |> reply {}
        enter |> read open[k] as is_open ordered \"any\" |> if not is_open => error 403 \"shut\" \"No.\"
          |> once k at R[k] |> merge true into entered[k] |> reply {}";
    let tests =
        "test \"t\" { enter(1) as refusal unlock(1) read entered[1] as it expect refusal.status == 403 and not it }";
    assert_has(&run(program, tests).unwrap_err(), &["a copy of it is delayed", "(the delayed copy)"]);
}

const FALLIBLE: &str = "role R by k: Int, replicas 3
    state units at R: Bounded
    state notes at R: Set<Int> limit 1 ordered \"first come\" expires after 1 day at R ordered \"last moment\"
    request add(k: Int, id: Int) = POST \"/add\"
    request sell(k: Int, id: Int) = POST \"/sell\"
    request note(k: Int, n: Int(0..9)) = POST \"/note\"
    add |> merge 1 into units[k] by id |> reply {}
    sell |> once id at R[k] |> take 1 from units[k] as it ordered \"last one\"
        else short, busy, unavailable => reply { sold: false }
      |> commit it |> reply { sold: true, id }
    note |> merge n into notes[k] else full => error 409 \"full\" \"No.\" |> reply {}";

#[test]
fn faults_that_change_an_outcome_come_only_when_they_are_asked_for() {
    for body in [
        "add(1, 1) sell(1, 1) as it expect it.body.sold",
        "together { for n in 1..2 { note(1, n) as all } } expect count([it for it in all if it.status == 200]) == 1",
        "note(1, 1) pass 2 days note(1, 1) as it expect it.status == 410",
    ] {
        run(FALLIBLE, &format!("test \"t\" {{ {body} }}")).unwrap();
        let output = run(FALLIBLE, &format!("test \"t\" {{ with faults {{ {body} }} }}")).unwrap_err();
        assert_has(&output, &["but not in this one"]);
    }
}

#[test]
fn a_part_that_an_answer_lacks_equals_nothing_and_fails_any_other_use() {
    let judge = |it: &str| run(FALLIBLE, &format!("test \"t\" {{ sell(1, 1) as a sell(1, 2) as b expect {it} }}"));
    judge("a.body.id != 1 and not (a.body.id == b.body.id) and a.body.id ?? 7 == 7").unwrap();
    judge("a.body == { sold: false, id: none } and (not a.body.sold or a.body.id > 0)").unwrap();
    assert_has(&judge("a.body.id <= 5").unwrap_err(), &["the answer lacks a part"]);
    assert_has(&judge("a.body.id == 1").unwrap_err(), &["an expectation is not met", "the answer lacks a part"]);
}

#[test]
fn mistakes_in_tests_are_named() {
    let program = format!("setting fee: Int(1..9) = 1\nsetting key: Secret\n{}", mended_coupons());
    let buy = "buy(\"a\", \"X\", 500)";
    for (body, error) in [
        (buy, "no stub answers a call to `charge`"),
        ("buy(\"a\", \"X\", 5)", "400 invalid: `cents`"),
        ("buy(\"a\", \"X\")", "this request lacks `cents`"),
        ("buy(\"a\", \"X\", \"500\")", "expected `Int`, found `Text`"),
        ("buy(\"a\", \"X\", 500, 1)", "too many arguments"),
        ("buy(\"a\", order: \"b\")", "`order` is given twice"),
        ("buy(order: \"b\", \"X\")", "this argument needs a name"),
        ("buy(\"a\", \"X\", cent: 500)", "there is no parameter called `cent`"),
        ("bye()", "there is no request called `bye`"),
        ("used()", "there is no request called `used`"),
        (&format!("{buy} as a expect a.body.totl == 1"), "did you mean `total`?"),
        ("charge answers payed", "`charge` has no answer called `payed`"),
        ("charge answers paid", "this answer needs a body"),
        (&format!("together {{ {buy} as a expect a.status == 200 }}"), "there is no value called `a`"),
        (&format!("together {{ {buy} as a {buy} as a }}"), "called `a`"),
        ("together { { together {} } }", "cannot have a block"),
        ("{ }", "these braces do nothing"),
        ("set fee = 10", "this cannot be the setting's value"),
        ("set key = \"a\"", "a test needs no secret"),
        ("expect true set fee = 2", "a setting cannot change during a test"),
        ("for n in 1..1_000_000_000 {}", "this loop is too long"),
        ("expect 1 / 0 == 1", "divided by zero"),
        ("assert true", "a line of a test is"),
    ] {
        assert_has(&run(&program, &format!("test \"t\" {{ {body} }}")).unwrap_err(), &[error]);
    }
    assert_has(&run(&replaced(&program, " = 1", ""), "test \"t\" {}").unwrap_err(), &["`fee` has no value"]);
    assert_has(&run(&program, "// Nothing yet.").unwrap_err(), &["has no test"]);
    run(
        &program,
        "\u{feff}set fee = 2\r\ntest \"t\" { set fee = 3 expect fee == 3 }\r\ntest \"u\" { expect fee == 2 }",
    )
    .unwrap();
}

#[test]
fn a_stub_must_fit_its_answer_and_a_workflow_must_not_stop() {
    let tests = "test \"t\" { charge answers paid { id: \"\" } buy(\"a\", \"X\", 500) }";
    let picky = replaced(&mended_coupons(), "{ id: Text }", "{ id: Text } if it.id != \"\"");
    assert_has(&run(&picky, tests).unwrap_err(), &["a stub's body does not fit its answer"]);
    let dividing = replaced(&mended_coupons(), "reply { total }", "reply total / count(receipt.id)");
    assert_has(&run(&dividing, tests).unwrap_err(), &["has left a workflow to an operator"]);
}

#[test]
fn a_reply_with_no_content_has_no_body_in_a_test() {
    let program = "request echo(n: Int) = POST \"/echo\"\necho |> reply 204 { n }";
    let test = |condition: &str| run(program, &format!("test \"t\" {{ echo(1) as a expect {condition} }}"));
    assert_has(&test("a.body.n == 1").unwrap_err(), &["an expectation is not met"]);
    test("a.status == 204 and a.body.n != 1").unwrap();
}

const CHAT: &str = r#"role Room by room: Text, replicas 3
    state messages at Room: Set<{ id: Text, text: Text }>
    request post(text: Text, id: Text from random, at: Int from now ordered "a minute either way will do") = POST "/"
    request list() = GET "/"
    post |> once text at Room[text] |> merge { id, text } into messages[""] |> reply at
    list |> read messages[""] as all |> reply so far [message.text for message in all]"#;

#[test]
fn a_rule_that_depends_on_the_order_of_random_ids_fails_whichever_order_it_expects() {
    for order in ["abc", "acb", "bac", "bca", "cab", "cba"] {
        let expected = format!("{:?}", Vec::from_iter(order.chars().map(String::from)));
        let test =
            format!(r#"test "t" {{ post("a") post("b") post("c") list() as all expect all.body == {expected} }}"#);
        assert_has(&run(CHAT, &test).unwrap_err(), &["1 of 1 tests failed"]);
    }
}

#[test]
fn a_mark_that_no_test_can_try_is_listed() {
    let output = run(CHAT, r#"test "t" { post("a") }"#).unwrap();
    assert_has(&output, &["No test can try these marks", "a minute either way will do"]);
    assert!(!output.contains("Every marked race has"), "{output}");
}
