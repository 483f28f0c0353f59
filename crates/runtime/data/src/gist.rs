//! What an operator may be shown of a response's body.
//!
//! A body may quote the call's secret, or have secrets and personal data of its own, in any spelling. So nothing is taken
//! out of it. Instead only *codes* are taken from it: single words, in the fields that services use to name an outcome.

use serde_json::Value;

/// A field may have a code if its name ends in one of these, in any case.
const CODES: [&str; 9] = ["type", "code", "status", "state", "error", "reason", "result", "issue", "param"];
/// Codes are also looked for inside a field whose name ends in one of these.
const WRAPPERS: [&str; 7] = ["error", "errors", "detail", "details", "result", "status", "data"];
const MOST_CODES: usize = 5;
const LONGEST_WORD: usize = 48;
const DEEPEST: usize = 3;
/// A longer body is not read, since failures come in their thousands.
const LONGEST_READ: usize = 16 << 10;
/// A word that has this many bytes in a row in common with a secret is taken to quote it.
const QUOTED: usize = 6;

/// Describes a body in a short line of printable ASCII, which has no part of these secrets.
pub fn gist(body: &[u8], secrets: &[&str]) -> String {
    let (length, mut codes) = (body.len(), Vec::new());
    if body.is_empty() || body == becalm_node::UNKNOWN_BODY {
        return "no body".into();
    }
    if length > LONGEST_READ {
        return format!("{length} bytes");
    }
    let Ok(json) = serde_json::from_slice(body) else { return format!("{length} bytes that are not JSON") };
    find_codes(&json, &[], secrets, &mut codes);
    if codes.is_empty() { format!("{length} bytes of JSON") } else { codes.join(", ") }
}

fn find_codes(value: &Value, path: &[&str], secrets: &[&str], codes: &mut Vec<String>) {
    let Some(fields) = value.get(0).unwrap_or(value).as_object().filter(|_| path.len() < DEEPEST) else { return };
    for (name, value) in fields.iter().filter(|(name, _)| is_harmless(name, secrets)) {
        let (lower, path) = (name.to_ascii_lowercase(), [path, &[name]].concat());
        let ends_in = |ends: &[&str]| ends.iter().any(|end| lower.ends_with(end));
        let word = match value {
            Value::String(text) => text.clone(),
            Value::Number(number) => number.to_string(),
            _ if ends_in(&WRAPPERS) => {
                find_codes(value, &path, secrets, codes);
                continue;
            }
            _ => continue,
        };
        if ends_in(&CODES) && is_harmless(&word, secrets) && codes.len() < MOST_CODES {
            codes.push(format!("{}: {word}", path.join(".")));
        }
    }
}

/// Whether this looks like a word that a programmer chose. Tokens, ids and card numbers have more digits.
fn is_harmless(word: &str, secrets: &[&str]) -> bool {
    let quotes = |secret: &&str| {
        let mut parts = secret.as_bytes().windows(QUOTED.min(secret.len()).max(1));
        parts.any(|part| word.as_bytes().windows(part.len()).any(|it| it.eq_ignore_ascii_case(part)))
    };
    (1..=LONGEST_WORD).contains(&word.len())
        && word.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte))
        && word.bytes().filter(u8::is_ascii_digit).count() <= 5
        && !is_like_a_token(word)
        && !secrets.iter().any(quotes)
}

fn is_like_a_token(word: &str) -> bool {
    [u8::is_ascii_digit, u8::is_ascii_lowercase, u8::is_ascii_uppercase].iter().all(|is| word.as_bytes().iter().any(is))
}

#[cfg(test)]
mod tests {
    use super::gist;

    #[test]
    fn the_codes_of_a_body_are_shown() {
        for (body, shown) in [
            (r#"{"error": {"code": "key_expired", "type": "api"}}"#, "error.code: key_expired, error.type: api"),
            (r#"{"client_secret": "pi_secret", "id": "pi_1", "status": "processing"}"#, "status: processing"),
            (r#"{"errors": [{"errorCode": 20003}]}"#, "errors.errorCode: 20003"),
            ("<html>", "6 bytes that are not JSON"),
            ("", "no body"),
        ] {
            assert_eq!(gist(body.as_bytes(), &["sk_live_abcdef"]), shown);
        }
    }

    #[test]
    fn no_secret_and_no_free_text_is_shown() {
        for body in [
            r#"{"error": "sk_live_abcdef"}"#,
            r#"{"error": "bad_\u0041BCDEF"}"#,
            r#"{"sk_live_abcdef_code": "bad"}"#,
            r#"{"error": "pin_xyz"}"#,
            r#"{"error": "c2tfbGl2ZV9hYmNkZWY"}"#,
            r#"{"code": "4242424242424242", "shipping": {"state": "Ohio"}, "name": "Smith"}"#,
            r#"{"error": "one\nline", "type": "\u001b[2J", "reason": "a@b.example"}"#,
        ] {
            assert_eq!(gist(body.as_bytes(), &["sk_live_abcdef", "xyz"]), format!("{} bytes of JSON", body.len()));
        }
    }
}
