//! The formatter, on the layouts that the examples do not have.

use becalm_syntax::format;

/// `tidy` is what the formatter makes of itself, and of itself with every space doubled and its indentation removed.
#[track_caller]
fn assert_restored(tidy: &str) {
    let untidy: Vec<_> = tidy.lines().map(|line| line.trim_start().replace(' ', "  ") + " \r\n").collect();
    assert_eq!(format(&untidy.concat()).unwrap(), tidy);
    assert_eq!(format(tidy).unwrap(), tidy);
}

#[test]
fn a_symbol_is_spaced_by_what_it_means() {
    let untidy = "fn f ( a:Map < Int ( - 1 .. 9 ) , Set<{ }> > )->Bool=not(a . b<- g ( 1 )-1)and 1 in[ 1,- 2 ]";
    let tidy = "fn f(a: Map<Int(-1..9), Set<{}>>) -> Bool = not (a.b < -g(1) - 1) and 1 in [1, -2]\n";
    assert_eq!(format(untidy).unwrap(), tidy);
    assert_eq!(
        format("a|>merge(1)into s [k] . b [c]|>reply[1]").unwrap(),
        "a |> merge (1) into s[k].b[c] |> reply [1]\n"
    );
}

#[test]
fn the_dots_of_an_update_keep_to_its_record() {
    assert_restored(
        "a\n  |> seal s[k] as held\n       else busy, unavailable => reply { ..old, a: 1 }\n  |> reply 2\n",
    );
}

#[test]
fn each_item_has_its_own_line_and_blank_lines_do_not_pile_up() {
    let formatted = format("\n\ntype A = Int type B = Int\n\n\n\ntype C = Int\n\n").unwrap();
    assert_eq!(formatted, "type A = Int\ntype B = Int\n\ntype C = Int\n");
    assert_eq!(format(" \n").unwrap(), "");
}

#[test]
fn indentation_shows_which_step_an_arm_belongs_to() {
    assert_restored(
        r#"a
  |> seal s[k] as held
       ordered "why"
       else busy => merge 1 into t[k]
         else full => reply 1
         |> merge 2 into t[k]
              else full => reply 2
         |> reply 3
       else sealed =>
         reply {
           a: 1,
         }
  |> if true =>
       reply 4
  |> reply 5
"#,
    );
}

#[test]
fn a_line_that_continues_a_definition_hangs() {
    assert_restored(
        "fn f(
  a: Int,
) -> Int =
  let b =
    a + 1;
  match b {
    none =>
      0,
    some(c) => c,
  }
",
    );
}

#[test]
fn comments_stay_where_they_are() {
    assert_restored(
        "//one

//two
a //three
  //four
  |> reply { //five
       a,
       //six
     }
//seven
",
    );
}

#[test]
fn the_mark_and_the_arm_of_a_deadline_are_indented_under_their_step() {
    let formatted = "a\n  |> read b[c] as d until d within 1 day\n       ordered \"e\"\n       else late => reply 0\n  |> reply 1\n";
    assert_eq!(becalm_syntax::format(&formatted.replace("  ", "")).unwrap(), formatted);
}

#[test]
fn texts_and_comments_are_copied_as_they_are() {
    let source = "fn f() -> Text = \"a  { g( \"//\" ) }\" //  b\n";
    assert_eq!(format(source).unwrap(), source);
}

#[test]
fn an_arm_goes_on_past_an_early_answer_and_ends_at_done() {
    let formatted =
        "a\n  |> if b =>\n       early reply 202 {}\n       |> merge 1 into c[d]\n       |> done\n  |> reply 1\n";
    assert_eq!(becalm_syntax::format(&formatted.replace("  ", "")).unwrap(), formatted);
}

#[test]
fn the_clauses_of_an_expiry_are_indented_under_their_state() {
    assert_restored(
        r#"state s at R: Set<Int>
  sealed with Int for 7 years
  expires after idle days at R ordered "why"
a
  |> once id at R[k] for 1 hour
       ordered "why"
  |> erase R[k] within 30 days
       ordered "why"
  |> reply 1
"#,
    );
}

#[test]
fn a_pipeline_called_expires_may_follow_a_state() {
    assert_eq!(format("state s at R: Flag expires |> reply 1").unwrap(), "state s at R: Flag\nexpires |> reply 1\n");
}

#[test]
fn a_token_and_a_claim_are_spaced_like_the_rest() {
    let formatted = "token A signed by b from c for \"d\"\nrequest e(f: Text from \"g\") = GET \"/\" bearer A\n";
    assert_eq!(becalm_syntax::format(&formatted.replace(' ', "  ")).unwrap(), formatted);
}
