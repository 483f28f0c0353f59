//! The keys of a JSON Web Key Set that can verify signatures.

use jsonwebtoken::jwk::{AlgorithmParameters, EllipticCurve, Jwk, PublicKeyUse};
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey, DecodingKeyKind, Header};
use serde::Deserialize;

const SHORTEST_SECRET: usize = 32;
const SHORTEST_MODULUS: usize = 2048 / 8;

pub struct Keys(Vec<Key>);

struct Key {
    id: Option<String>,
    algorithms: Vec<Algorithm>,
    key: DecodingKey,
}

#[derive(Deserialize)]
struct KeySet {
    keys: Vec<serde_json::Value>,
}

impl Keys {
    /// Keys that cannot be used are left out, as RFC 7517 asks. An error ends a sentence about the setting, and quotes none of it.
    pub fn parse(text: &str) -> Result<Keys, String> {
        let text = text.trim_start_matches('\u{feff}');
        let KeySet { keys } = serde_json::from_str(text).map_err(|_| r#"must be a JSON Web Key Set: {"keys": […]}"#)?;
        let keys = Vec::from_iter(keys.into_iter().filter_map(|key| Key::of(Jwk::deserialize(key).ok()?)));
        let kinds = "RSA of 2,048 bits or more, P-256, P-384, Ed25519, or a secret of 32 bytes or more";
        if keys.is_empty() { Err(format!("has no key for signatures that is {kinds}")) } else { Ok(Keys(keys)) }
    }

    pub(crate) fn that_may_have_signed(&self, header: &Header) -> impl Iterator<Item = &DecodingKey> {
        let is_named = |key: &&Key| key.id.is_none() || header.kid.is_none() || key.id == header.kid;
        self.0.iter().filter(is_named).filter(|key| key.algorithms.contains(&header.alg)).map(|it| &it.key)
    }
}

impl Key {
    fn of(jwk: Jwk) -> Option<Key> {
        let mut key = DecodingKey::from_jwk(&jwk).ok()?;
        // Some providers write a modulus with a sign byte, which RFC 7518 warns of in section 6.3.1.1.
        if let DecodingKeyKind::RsaModulusExponent { n, e } = key.kind()
            && let [0, modulus @ ..] = &n[..]
        {
            key = DecodingKey::from_rsa_raw_components(modulus, e);
        }
        let mut algorithms = match (&jwk.algorithm, key.kind()) {
            (AlgorithmParameters::OctetKey(_), DecodingKeyKind::SecretOrDer(secret))
                if secret.len() >= SHORTEST_SECRET =>
            {
                AlgorithmFamily::Hmac.algorithms().to_vec()
            }
            (_, DecodingKeyKind::RsaModulusExponent { n, .. }) if n.len() >= SHORTEST_MODULUS => {
                AlgorithmFamily::Rsa.algorithms().to_vec()
            }
            (AlgorithmParameters::EllipticCurve(it), _) if it.curve == EllipticCurve::P256 => vec![Algorithm::ES256],
            (AlgorithmParameters::EllipticCurve(it), _) if it.curve == EllipticCurve::P384 => vec![Algorithm::ES384],
            (AlgorithmParameters::OctetKeyPair(it), _) if it.curve == EllipticCurve::Ed25519 => vec![Algorithm::EdDSA],
            _ => return None,
        };
        algorithms.retain(|&algorithm| jwk.common.key_algorithm.is_none_or(|own| own == algorithm.into()));
        let is_for_signatures = matches!(jwk.common.public_key_use, None | Some(PublicKeyUse::Signature));
        (is_for_signatures && !algorithms.is_empty()).then_some(Key { id: jwk.common.key_id, algorithms, key })
    }
}
