//! Tokens that PyJWT has signed, and forgeries of them. The sound ones are valid from second 1,000 until second 2,000.

use becalm_token::{Keys, Refusal, Verifier};
use serde_json::Value;

fn vectors() -> (Verifier, Value) {
    let vectors: Value = serde_json::from_str(include_str!("vectors.json")).unwrap();
    (Verifier::new(Keys::parse(&vectors.to_string()).unwrap(), "issuer", "audience"), vectors)
}

fn subject(verifier: &mut Verifier, token: &Value, now: u64) -> Result<Value, Refusal> {
    let claims = verifier.claims(Some(format!("bearer {}", token.as_str().unwrap()).as_bytes()), now)?;
    Ok(serde_json::from_str::<Value>(claims).unwrap()["sub"].take())
}

#[test]
fn a_sound_token_of_each_algorithm_is_valid_for_just_its_time_even_once_it_is_remembered() {
    let (mut verifier, vectors) = vectors();
    for (name, token) in vectors["sound"].as_object().unwrap() {
        let found = [939, 940, 1999, 2000].map(|now| subject(&mut verifier, token, now));
        assert_eq!(
            found,
            [Err(Refusal::NotYetValid), Ok("ann".into()), Ok("ann".into()), Err(Refusal::Expired)],
            "{name}"
        );
    }
}

#[test]
fn a_token_is_refused_if_any_one_character_of_it_is_changed() {
    let (mut verifier, vectors) = vectors();
    for token in ["HS256", "RS256", "ES256", "EdDSA"].map(|name| &vectors["sound"][name]) {
        assert!(subject(&mut verifier, token, 1500).is_ok());
        let token = token.as_str().unwrap();
        for (at, old) in token.char_indices() {
            let changed = [&token[..at], if old == 'A' { "B" } else { "A" }, &token[at + 1..]].concat();
            assert!(subject(&mut verifier, &changed.into(), 1500).is_err(), "{token} at {at}");
        }
    }
}

#[test]
fn each_forged_or_misaddressed_token_is_refused_for_its_own_reason() {
    let (mut verifier, vectors) = vectors();
    for refusal in [Refusal::Malformed, Refusal::Forged, Refusal::Misaddressed] {
        for (name, token) in vectors[format!("{refusal:?}")].as_object().unwrap() {
            assert_eq!(subject(&mut verifier, token, 1500), Err(refusal), "{name}");
        }
    }
    for header in [None, Some(&b""[..]), Some(b"Basic YW5uOg==")] {
        assert_eq!(verifier.claims(header, 1500), Err(Refusal::Missing));
    }
}

#[test]
fn a_setting_is_refused_unless_it_is_a_set_with_a_strong_key_for_signatures() {
    let long = "a".repeat(44);
    let set = |fields: String| format!(r#"{{"keys": [{{"kty": "oct", {fields}}}]}}"#);
    assert!(Keys::parse(&set(format!(r#""k": "{long}""#))).is_ok());
    let weak = [
        r#""k": "c2hvcnQ""#.into(),
        format!(r#""k": "{long}", "use": "enc""#),
        format!(r#""k": "{long}", "alg": "RS256""#),
    ];
    for text in weak.map(set).into_iter().chain([long.clone(), r#"{"keys": []}"#.into(), String::new()]) {
        assert!(Keys::parse(&text).is_err_and(|problem| !problem.contains(&long)), "{text}");
    }
}

#[test]
fn a_modulus_may_begin_with_a_sign_byte() {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
    let (_, mut vectors) = vectors();
    let modulus = &mut vectors["keys"][0]["n"];
    *modulus = BASE64.encode([vec![0], BASE64.decode(modulus.as_str().unwrap()).unwrap()].concat()).into();
    let mut verifier = Verifier::new(Keys::parse(&vectors.to_string()).unwrap(), "issuer", "audience");
    assert_eq!(subject(&mut verifier, &vectors["sound"]["RS256"], 1500), Ok("ann".into()));
}
