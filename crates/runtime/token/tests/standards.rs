//! What the RFCs say of keys and tokens, where the library leaves it to its caller.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use becalm_token::{Keys, Refusal, Verifier};
use ring::rand::SystemRandom;
use ring::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, Ed25519KeyPair, KeyPair};
use serde_json::{Value, json};

const SECRET: [u8; 32] = [7; 32];

fn judge(key: Value, header: Value, issuer: Value, sign: impl Fn(&[u8]) -> Vec<u8>) -> Result<(), Refusal> {
    let other = json!({ "kty": "oct", "k": BASE64.encode([9; 32]) });
    let keys = Keys::parse(&json!({ "keys": [key, other] }).to_string()).unwrap();
    let claims = json!({ "iss": issuer, "aud": "audience", "exp": 2 });
    let message = [header, claims].map(|part| BASE64.encode(part.to_string())).join(".");
    let bearer = format!("Bearer {message}.{}", BASE64.encode(sign(message.as_bytes())));
    Verifier::new(keys, "issuer", "audience").claims(Some(bearer.as_bytes()), 1).map(drop)
}

fn with_secret(key_ops: Value, header: Value, issuer: Value) -> Result<(), Refusal> {
    let hash = if header["alg"] == "HS512" { ring::hmac::HMAC_SHA512 } else { ring::hmac::HMAC_SHA256 };
    let key = json!({ "kty": "oct", "k": BASE64.encode(SECRET), "key_ops": key_ops });
    judge(key, header, issuer, |it| ring::hmac::sign(&ring::hmac::Key::new(hash, &SECRET), it).as_ref().into())
}

#[test]
fn a_key_verifies_only_what_it_is_meant_and_long_enough_for() {
    let verdict = |key_ops, alg| with_secret(key_ops, json!({ "alg": alg }), json!("issuer"));
    assert_eq!(verdict(json!(["sign", "verify"]), "HS256"), Ok(()));
    assert_eq!(verdict(json!(["encrypt", "decrypt"]), "HS256"), Err(Refusal::Forged));
    assert_eq!(verdict(Value::Null, "HS512"), Err(Refusal::Forged));
}

#[test]
fn a_token_has_one_issuer() {
    assert!(with_secret(Value::Null, json!({ "alg": "HS256" }), json!(["other", "issuer"])).is_err());
}

#[test]
fn a_token_that_says_it_is_for_another_purpose_lets_nobody_in() {
    let verdict = |typ| with_secret(Value::Null, json!({ "alg": "HS256", "typ": typ }), json!("issuer"));
    assert_eq!(["JWT", "at+jwt", "application/at+JWT", "Bearer"].map(verdict), [Ok(()); 4]);
    assert!(["logout+jwt", "application/Logout+JWT", "secevent+jwt"].map(verdict).iter().all(Result::is_err));
}

#[test]
fn ed25519_has_either_of_its_names_in_a_key_and_in_a_token() {
    let pair = Ed25519KeyPair::from_seed_unchecked(&SECRET).unwrap();
    for (of_key, of_token) in [("EdDSA", "Ed25519"), ("Ed25519", "EdDSA"), ("Ed25519", "Ed25519")] {
        let key = json!({ "kty": "OKP", "crv": "Ed25519", "alg": of_key, "x": BASE64.encode(pair.public_key()) });
        let verdict = judge(key, json!({ "alg": of_token }), json!("issuer"), |it| pair.sign(it).as_ref().into());
        assert_eq!(verdict, Ok(()), "{of_key}, {of_token}");
    }
}

#[test]
fn a_coordinate_may_be_padded_or_lack_its_leading_zero() {
    let (curve, random) = (&ECDSA_P256_SHA256_FIXED_SIGNING, SystemRandom::new());
    let new =
        || EcdsaKeyPair::from_pkcs8(curve, EcdsaKeyPair::generate_pkcs8(curve, &random).unwrap().as_ref(), &random);
    let pair = std::iter::repeat_with(new).flatten().find(|it| it.public_key().as_ref()[1] == 0).unwrap();
    let (x, y) = pair.public_key().as_ref()[2..].split_at(31);
    let key = json!({ "kty": "EC", "crv": "P-256", "x": BASE64.encode(x), "y": BASE64.encode(y) + "=" });
    let sign = |it: &[u8]| pair.sign(&random, it).unwrap().as_ref().into();
    assert_eq!(judge(key, json!({ "alg": "ES256" }), json!("issuer"), sign), Ok(()));
}

#[test]
fn a_modulus_needs_all_of_its_2048_bits() {
    let set = |first| json!({ "keys": [{ "kty": "RSA", "e": "AQAB", "n": BASE64.encode([first; 256]) }] }).to_string();
    assert_eq!([0x7f, 0x81].map(|first| Keys::parse(&set(first)).is_ok()), [false, true]);
}

fn with_claims(mut claims: Value) -> Result<(), Refusal> {
    (claims["iss"], claims["exp"]) = (json!("issuer"), json!(2));
    let keys = Keys::parse(&json!({ "keys": [{ "kty": "oct", "k": BASE64.encode(SECRET) }] }).to_string()).unwrap();
    let message = [json!({ "alg": "HS256" }), claims].map(|part| BASE64.encode(part.to_string())).join(".");
    let signature = ring::hmac::sign(&ring::hmac::Key::new(ring::hmac::HMAC_SHA256, &SECRET), message.as_bytes());
    let bearer = format!("Bearer {message}.{}", BASE64.encode(signature));
    Verifier::new(keys, "issuer", "audience").claims(Some(bearer.as_bytes()), 1).map(drop)
}

#[test]
fn a_token_may_be_as_long_as_a_head() {
    assert_eq!(with_claims(json!({ "aud": "audience", "roles": "r".repeat(12_000) })), Ok(()));
}

#[test]
fn only_a_token_without_an_audience_is_for_its_client() {
    assert_eq!(with_claims(json!({ "client_id": "audience" })), Ok(()));
    assert_eq!(with_claims(json!({ "client_id": "other" })), Err(Refusal::Misaddressed));
    assert_eq!(with_claims(json!({ "client_id": "audience", "aud": "other" })), Err(Refusal::Misaddressed));
    assert_eq!(with_claims(json!({})), Err(Refusal::Malformed));
}
