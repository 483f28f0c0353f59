//! A flow is checked at each use, as if it were written there.

const ITEMS: &str = r#"role Bank by account: Text, replicas 3
    state cents at Bank: Bounded
    state paid at Bank: Ordered<Int> = 0
    service charge(n: Int) = POST "https://pay.test/c" { json { n } retry for 1 hour answer 200 ok: {} }
    request a(k: Text, id: Text) = POST "/a"
    request b(k: Text, id: Text) = POST "/b" "#;

/// The title of each error and warning, and the text at its last label.
fn said(source: &str) -> Vec<(String, String)> {
    let found = match becalm_resolve::resolve(source) {
        Ok(program) => becalm_check::check(&program).map_or_else(|errors| errors, |_| becalm_check::warnings(&program)),
        Err(errors) => errors,
    };
    let at = |it: &becalm_syntax::Diagnostic| it.secondary.last().unwrap_or(&it.primary).span;
    found.iter().map(|it| (it.title.clone(), source[at(it).start..at(it).end].to_owned())).collect()
}

pub fn titles_of(source: &str) -> Vec<String> {
    said(source).into_iter().map(|it| it.0).collect()
}

fn titles(text: &str) -> Vec<String> {
    titles_of(&format!("{ITEMS}\n{text}"))
}

#[test]
fn an_error_names_the_use_that_has_it() {
    let found = said(&format!(
        "{ITEMS} flow pay(n: Int) |> call charge(n) as c |> reply c
        a |> once id at Bank[k] |> pay(1)
        b |> pay(2)",
    ));
    assert_eq!(Vec::from_iter(found.iter().map(|it| it.1.as_str())), ["pay(2)"], "{found:?}");
}

#[test]
fn a_flow_sees_only_its_parameters_and_its_mistakes_are_told_once() {
    assert_eq!(titles("flow f(n: Int) |> reply k  a |> f(1)  b |> f(2)"), ["there is no value called `k`"]);
}

#[test]
fn a_hold_can_be_passed_and_must_still_be_settled() {
    let with = |steps: &str| {
        titles(&format!(
            r#"flow f(funds: Map<Text, Int>) |> {steps}
            a |> once id at Bank[k]
              |> take 1 from cents[k] as held ordered "first come" else short, busy, unavailable => reply 0
              |> f(held)
            b |> reply 0"#
        ))
    };
    assert_eq!(with("commit funds |> reply 1"), [""; 0]);
    assert_eq!(with("reply 1").len(), 1);
}

#[test]
fn flows_that_could_not_be_written_out_are_refused() {
    for (flows, title) in [
        ("flow f() |> g()  flow g() |> f()", "`f` is defined in terms of itself"),
        ("flow f() |> if true => f() |> reply 1", "`f` is defined in terms of itself"),
        ("flow f() |> once 1 at Bank[\"k\"] |> reply 1", "a flow cannot have a `once`"),
        ("flow f() |> reply 1\nflow g() |> reply 2", "nothing uses the flow `g`"),
        ("flow f() |> g() |> reply 1\nflow g() |> reply 2", "a step comes after a flow"),
        ("flow f() |> let x = 1", "this pipeline ends without an answer"),
        ("flow f() |> reply 1\nflow merge() |> reply 1", "a flow cannot have the name of a step"),
    ] {
        assert_eq!(titles(&format!("{flows}\na |> f()\nb |> f()")), [title]);
    }
}

#[test]
fn flows_that_double_or_nest_without_end_are_refused_at_once() {
    let chain = |body: &str| {
        let flows = (0..5000).map(|n| format!("flow f{n}() |> {}\n", body.replace("NEXT", &format!("f{}()", n + 1))));
        titles(&format!("{}flow f5000() |> reply 1\na |> f0()\nb |> f0()", String::from_iter(flows)))
    };
    assert_eq!(chain("if true => NEXT |> NEXT"), ["this flow has too many steps"]);
    assert_eq!(chain("NEXT"), ["this flow is nested too deeply"]);
}

#[test]
fn a_call_that_one_id_reaches_through_two_requests_is_warned_of() {
    let with = |steps: &str| {
        titles(&format!(
            "flow pay(k: Text) |> {steps} call charge(1) as c |> reply c
            a |> once id at Bank[k] |> pay(k)
            b |> once id at Bank[k] |> pay(k)"
        ))
    };
    assert_eq!(with(""), ["one id can make this call twice"]);
    assert_eq!(with(r#"fold paid[k] from was to is = 1 ordered "first pays" |> if was == 1 => reply {} |>"#), [""; 0]);
}

#[test]
fn flow_is_still_a_name() {
    let text = r#"request flow(flow: Int) = POST "/f"  flow |> reply flow  a |> reply {}  b |> reply 1"#;
    assert_eq!(titles(text), [""; 0]);
}

#[test]
fn many_requests_that_share_a_long_flow_are_checked() {
    let wait = r#"|> wait 1 days unless stop[k] ordered "either way" else => done "#.repeat(55);
    let erase = r#"|> erase R[k] within 30 days ordered "either way" "#.repeat(55);
    let expires = r#"expires after 100 years at R ordered "either way""#;
    for (steps, lifetime) in [(wait, ""), (erase, expires)] {
        let request =
            |n| format!(r#"request q{n}(k: Text) = POST "/{n}" q{n} |> once k at R[k] for 1 day |> rest(k) "#);
        let requests = String::from_iter((0..250).map(request));
        let (_, checked) = crate::check(&format!(
            "role R by k: Text, replicas 3  state stop at R: Flag {lifetime}
            flow rest(k: Text) |> early reply {{}} {steps} |> done  {requests}"
        ));
        assert!(checked.is_ok());
    }
}
