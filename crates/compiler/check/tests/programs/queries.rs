//! What only a request that just reads may do.

/// The titles of the errors of a program with these items.
fn errors(items: &str) -> String {
    let (program, checked) = crate::check(&format!(
        r#"role Desk by id: Text, replicas 3  state notes at Desk: Set<Int>  state latest at Desk: Set<Int>
        request go(id: Text, cursor: Option<Text>) = GET "/go/{{id}}"
        {items}"#
    ));
    let errors = checked.err().unwrap_or_else(|| becalm_check::errors_unless_deployed(&program));
    Vec::from_iter(errors.into_iter().map(|error| error.title)).join("; ")
}

const READ: &str = r#"go |> read notes[id] as all ordered "one moment""#;

#[test]
fn a_page_needs_a_marked_read_since_later_items_push_others_off_it() {
    assert_eq!(errors(&format!("{READ} |> reply page(all, cursor, 20)")), "");
    assert_ne!(errors("go |> read notes[id] as all |> reply so far page(all, cursor, 20)"), "");
    assert_ne!(errors("go |> read notes[id] as all |> reply so far page_ascending(all, none, 20).items"), "");
}

#[test]
fn a_reply_may_hide_nothing_that_cursors_would_reveal() {
    let with = |steps: &str| {
        errors(&format!(
            r#"state users at Desk: Set<{{ name: Text, private: {{ mail: Text, pin: Int }} }}>
            go |> read users[id] as all ordered "one moment" |> let found = page(all, cursor, 5) |> {steps}"#
        ))
    };
    for steps in [
        "reply found",
        "reply { users: found.items, more: found.next }",
        "reply [{ user, length: count(user.name) } for user in found.items]",
        "reply [{ a: user.name, b: user.private.mail, c: user.private.pin } for user in found.items]",
        "let list = found.items |> reply list",
        "reply [user => 0 for user in found.items]",
        r#"if id == "" => reply found.items |> reply found"#,
        "reply [{ user, others: page(all, none, 3).items } for user in found.items]",
        "reply { found, each: [page(all, given, 3) for given in cursor if given != id] }",
        "reply { found, each: [user.name => page(all, none, 3) for user in all] }",
    ] {
        assert_eq!(with(steps), "", "{steps}");
    }
    for steps in [
        "reply { names: [user.name for user in found.items], next: found.next }",
        "reply [{ a: user.name, b: user.private.mail } for user in found.items]",
        "reply [user for user in found.items if user.private.pin == 0]",
        "reply count(found.items)",
        "reply [{ a: user.name, b: [user.private for given in cursor] } for user in found.items]",
        "reply [found for given in cursor]",
        "reply { a: [user.name => 0 for user in found.items], b: [user.private for user in found.items] }",
        "reply { found, each: [page(all, given, 3).next for given in cursor] }",
        "reply { found, each: [user for user in all if count(page(all, cursor, 3).items) > 1] }",
        "reply 204 found",
        "reply found.next",
        r#"if id == "admin" => reply found |> reply found.next"#,
        r#"if count(found.items) == 0 => error 404 "none" "" |> reply found"#,
    ] {
        assert_eq!(with(steps), "a reply must show every item of a page, whole", "{steps}");
    }
}

#[test]
fn no_cursor_can_be_stored() {
    for items in [
        r#"go |> once id, cursor at Desk[id] |> read notes[id] as all ordered "a race" |> reply page(all, cursor, 1)"#.to_owned(),
        "go |> merge count(page(set([1]), cursor, 1).items) into latest[id] |> reply {}".into(),
        "fn top(all: Set<Int>) -> List<Int> = page(all, none, 1).items  go |> reply top(set([1]))".into(),
        "go |> reply {}  watch notes[id] as all |> each n in all |> each m in page(set([n]), none, 1).items |> merge m into latest[id]".into(),
    ] {
        assert_eq!(errors(&items), "a page can be taken only by a request that just reads", "{items}");
    }
}

#[test]
fn a_programs_own_function_called_page_hides_the_built_in_one() {
    assert_eq!(errors("fn page(n: Int) -> Int = n  go |> merge page(1) into latest[id] |> reply {}"), "");
}

#[test]
fn a_live_request_is_a_get_that_just_reads() {
    let with = |route: &str, steps: &str| {
        errors(&format!("go |> reply {{}}  request view(id: Text) = {route}  view |> {steps}"))
    };
    let (live, read) = (r#"GET "/view/{id}" live"#, "read notes[id] as all |> reply so far all");
    assert_eq!(with(live, read), "");
    assert_eq!(with(r#"POST "/view/{id}" live"#, read), "a live request must be a GET");
    for steps in ["merge 1 into notes[id] |> reply 0", r#"if id == "" => once id at Desk[id] |> reply 0 |> reply 1"#] {
        assert_eq!(with(live, steps), "a live request may only read");
    }
    assert_eq!(errors(r#"go |> reply {}  request live() = POST "/live"  live |> reply 1"#), "");
}
