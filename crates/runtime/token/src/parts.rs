//! A token's header and its registered claims.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use jsonwebtoken::Algorithm;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::value::RawValue;

/// Providers sign these types with the keys, the issuer and the audience of their ID tokens (RFC 8725, section 3.11).
const OTHER_TYPES: [&str; 2] = ["logout+jwt", "secevent+jwt"];

#[derive(Deserialize)]
pub struct Header {
    alg: String,
    pub kid: Option<String>,
    typ: Option<String>,
    crit: Option<IgnoredAny>,
}

#[derive(Deserialize)]
pub struct Claims {
    pub iss: String,
    pub aud: Option<Audience>,
    pub client_id: Option<serde_json::Value>,
    pub exp: f64,
    pub nbf: Option<f64>,
}

#[derive(Deserialize)]
#[serde(untagged)]
pub enum Audience {
    One(String),
    Several(Vec<String>),
}

impl Header {
    /// There is none if the token needs an extension, or says that it is not for letting a user in.
    pub fn algorithm(&self) -> Option<Algorithm> {
        let typ = self.typ.as_deref().unwrap_or_default().to_ascii_lowercase();
        let is_usable = self.crit.is_none() && !OTHER_TYPES.contains(&typ.trim_start_matches("application/"));
        algorithm_named(&self.alg).filter(|_| is_usable)
    }
}

impl Audience {
    pub fn has(&self, name: &str) -> bool {
        match self {
            Audience::One(one) => one == name,
            Audience::Several(all) => all.iter().any(|one| one == name),
        }
    }
}

/// RFC 9864 gives `EdDSA` the name of its curve.
pub fn algorithm_named(name: &str) -> Option<Algorithm> {
    if name == "Ed25519" { Some(Algorithm::EdDSA) } else { name.parse().ok() }
}

/// Decodes a part of a token, which must be a JSON object. Returns its text too.
pub fn decode<T: DeserializeOwned>(part: &str) -> Option<(T, Box<RawValue>)> {
    let json: Box<RawValue> = serde_json::from_slice(&BASE64.decode(part).ok()?).ok()?;
    Some((serde_json::from_str(json.get()).ok().filter(|_| json.get().starts_with('{'))?, json))
}
