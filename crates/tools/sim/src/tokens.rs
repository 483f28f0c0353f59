//! Signed tokens: the simulated clients', good and bad, and what the reference is told of them.
//!
//! The reference verifies nothing as a gateway does. For it, a token is valid if it is just what [`sound`] makes of its claims.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use becalm_interpret::{Answer, Context, HttpRequest, Routed};
use becalm_ir::{Program, SettingId, TokenId};
use ring::hmac;
use serde_json::{Map, Value as Json, json};

use crate::random::Random;

/// Seconds since 1970 that are far from any simulated clock, however wrong.
const LONG_AGO: u64 = 1;
const FAR_AHEAD: u64 = 1 << 40;

fn secret(program: &Program, keys: SettingId) -> String {
    format!("{:.<32}", program.settings[keys].name)
}

/// The value of a setting, if it has a token's keys.
pub fn key_set(program: &Program, setting: SettingId) -> Option<String> {
    let set = || json!({ "keys": [{ "kty": "oct", "k": BASE64.encode(secret(program, setting)) }] }).to_string();
    program.tokens.iter().any(|token| token.keys == setting).then(set)
}

/// The `Authorization` header of a token with these claims. One in ten has a flaw.
pub fn draw(random: &mut Random, context: Context, token: TokenId, claims: Map<String, Json>) -> String {
    let (mut claims, mut secret) = sound(context, token, claims);
    let mut algorithm = "HS256";
    match random.below(70) {
        0 => claims["exp"] = LONG_AGO.into(),
        1 => claims["exp"] = Json::Null,
        2 => claims["nbf"] = FAR_AHEAD.into(),
        3 => claims["iss"] = "another issuer".into(),
        4 => claims["aud"] = "another audience".into(),
        5 => secret.push('!'),
        6 => algorithm = "none",
        _ => {}
    }
    sign(algorithm, &claims, &secret)
}

/// Routes a request in the reference.
pub fn route(context: Context, http: HttpRequest) -> Result<Routed, Answer> {
    let claims = |token| {
        let given = serde_json::from_slice(&BASE64.decode(http.authorization?.split('.').nth(1)?).ok()?).ok()?;
        let (claims, secret) = sound(context, token, given);
        (sign("HS256", &claims, &secret) == http.authorization?).then(|| claims.to_string())
    };
    context.route_with(http, |token| claims(token).ok_or_else(String::new))
}

/// These claims with those that make a token valid, and the secret with which to sign them.
fn sound(context: Context, token: TokenId, claims: Map<String, Json>) -> (Json, String) {
    let ([_, issuer, audience], mut claims) = (context.terms_of(token), Json::Object(claims));
    (claims["iss"], claims["aud"]) = (issuer.into(), audience.into());
    (claims["nbf"], claims["exp"]) = (LONG_AGO.into(), FAR_AHEAD.into());
    (claims, secret(context.program, context.program.tokens[token].keys))
}

fn sign(algorithm: &str, claims: &Json, secret: &str) -> String {
    let message = [&json!({ "alg": algorithm }), claims].map(|part| BASE64.encode(part.to_string())).join(".");
    let signature = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes()), message.as_bytes());
    format!("Bearer {message}.{}", BASE64.encode(signature))
}
