//! A webhook takes only what is signed, and a replay of it learns nothing.

/// The titles of the errors of a program with this request.
fn errors(request: &str, steps: &str) -> String {
    let (_, checked) = crate::check(&format!(
        r#"setting secret: Secret  role Desk by id: Text, replicas 3  state seen at Desk: Set<Text>
        request hook(id: Text) = {request}
        hook |> {steps}"#
    ));
    Vec::from_iter(checked.err().into_iter().flatten().map(|error| error.title)).join("; ")
}

const SIGNED: &str = r#"POST "/hook" signed by secret as github"#;
const READ: &str = r#"read seen[id] as all ordered "one moment" |> reply all"#;

#[test]
fn a_webhook_only_merges_until_it_has_a_once() {
    assert_eq!(errors(SIGNED, "merge id into seen[id] |> reply {}"), "");
    assert_eq!(errors(SIGNED, &format!("once id at Desk[id] |> {READ}")), "");
    for steps in [READ.to_owned(), format!(r#"if id == "" => {READ} |> once id at Desk[id] |> reply 0"#)] {
        assert_eq!(errors(SIGNED, &steps), "a webhook reads before it has a `once`");
    }
}

#[test]
fn a_webhook_has_no_parameter_outside_its_body() {
    assert_eq!(errors(r#"POST "/hook/{id}" signed by secret as stripe"#, "reply {}"), "a path is not signed");
    assert_eq!(errors(r#"DELETE "/hook" signed by secret as stripe"#, "reply {}"), "a signed request must have a body");
}

#[test]
fn a_webhooks_secret_has_no_other_use() {
    for other in [
        r#"request other() = POST "/other" signed by secret as shopify  other |> reply {}"#,
        r#"request other() = POST "/other" bearer secret  other |> reply {}"#,
        r#"service other() = POST "http://a/" { header "Key" secret retry for 1 day answer 200 sent: {} }"#,
    ] {
        assert!(errors(&format!("{SIGNED} {other}"), "reply {}").starts_with("a webhook's secret has another use"));
    }
}

#[test]
fn a_request_may_still_be_called_signed() {
    assert_eq!(errors(r#"POST "/hook"  request signed() = GET "/a/b"  signed |> reply 1"#, "reply {}"), "");
}
