//! What a `token`, and a parameter that comes from one, may be.

const TOKEN: &str = r#"setting keys: Secret
token User signed by keys from "issuer" for "audience"
request me(id: Int, user: Text from "sub") = GET "/me/{id}" bearer User
me |> reply user
"#;

#[test]
fn a_claim_may_have_a_type_that_no_query_string_can() {
    let with_roles = |source: &str| TOKEN.replace("id: Int", &format!("id: Int, roles: List<Text>{source}"));
    assert!(becalm_resolve::resolve(&with_roles(r#" from "roles""#)).is_ok());
    assert!(becalm_resolve::resolve(&with_roles("")).is_err());
}

#[test]
fn each_misuse_of_a_token_has_its_own_error() {
    assert!(becalm_resolve::resolve(TOKEN).is_ok());
    for (old, new, title) in [
        ("Secret", "Text", "a token's keys must be a `Secret`"),
        (r#""issuer""#, r#""a{1}""#, "an issuer or an audience is a plain text or a setting"),
        (" bearer User", "", "this request has no signed token"),
        ("bearer User", "bearer keys", "this secret has the keys of a token"),
        (r#""sub""#, r#""jti""#, "this claim changes when a token is renewed"),
        ("{id}", "{user}", "this parameter is also in the path"),
        ("Text from", "Option<Text> from", "the claim `sub` must be a `Text`"),
        ("id: Int", r#"id: Int, again: Text from "sub""#, "there is already a claim called `sub`"),
        ("setting", "setting User: Int setting", "a token has the name of a setting"),
    ] {
        let errors = becalm_resolve::resolve(&TOKEN.replace(old, new)).unwrap_err();
        assert_eq!(Vec::from_iter(errors.iter().map(|error| error.title.as_str())), [title]);
    }
}

#[test]
fn a_request_and_a_setting_may_be_called_token() {
    let text = r#"setting token: Secret request token(from: Int) = GET "/t/{from}" bearer token token |> reply from"#;
    assert!(becalm_resolve::resolve(text).unwrap().tokens.is_empty());
}
