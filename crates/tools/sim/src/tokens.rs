//! Signed tokens and webhooks: the simulated clients', good and bad, and what the reference is told of them.
//!
//! The reference verifies nothing as a gateway does. For it, a token is valid if it is just what [`sound`] makes of its claims,
//! and a webhook if it has just the signature that [`signature`] makes of its body.

use base64::Engine;
use base64::engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD as BASE64};
use becalm_interpret::{Answer, Context, HttpRequest, Routed, Signed};
use becalm_ir::{Program, Scheme, SettingId, TokenId};
use ring::hmac;
use serde_json::{Map, Value as Json, json};

use crate::random::Random;
use crate::scenario::Http;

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

/// The header that signs the body of a webhook. One in ten has a flaw, unless that is an age which its scheme does not sign.
pub fn draw_signature(random: &mut Random, scheme: Scheme, secret: &str, body: &str) -> Option<String> {
    match random.below(40) {
        0 => None,
        1 => Some(signature(scheme, "another secret", FAR_AHEAD, body)),
        2 => Some(signature(scheme, secret, FAR_AHEAD, "{ }")),
        3 => Some(signature(scheme, secret, LONG_AGO, body)),
        _ => Some(signature(scheme, secret, FAR_AHEAD, body)),
    }
}

fn signature(scheme: Scheme, secret: &str, time: u64, body: &str) -> String {
    let digest = |text: &str| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes()), text.as_bytes());
    let hex = |text: &str| String::from_iter(digest(text).as_ref().iter().map(|byte| format!("{byte:02x}")));
    match scheme {
        Scheme::Stripe => format!("t={time},v1={}", hex(&format!("{time}.{body}"))),
        Scheme::GitHub => format!("sha256={}", hex(body)),
        Scheme::Shopify => STANDARD.encode(digest(body)),
    }
}

/// Routes a request in the reference.
pub fn route(context: Context, sent: &Http) -> Result<Routed, Answer> {
    let Http { method, target, authorization, body, .. } = sent;
    let http = HttpRequest { method, target, authorization: authorization.as_deref(), body: body.as_bytes() };
    let claims = |token| {
        let given = serde_json::from_slice(&BASE64.decode(http.authorization?.split('.').nth(1)?).ok()?).ok()?;
        let (claims, secret) = sound(context, token, given);
        (sign("HS256", &claims, &secret) == http.authorization?).then(|| claims.to_string())
    };
    let verify = |signed| match signed {
        Signed::Token(token) => claims(token),
        Signed::Body { scheme, secrets } => {
            (sent.signature == Some(signature(scheme, secrets, FAR_AHEAD, body))).then(String::new)
        }
    };
    context.route_with(http, |signed| verify(signed).ok_or_else(String::new))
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
