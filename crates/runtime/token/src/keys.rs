//! The keys of a JSON Web Key Set that can verify signatures.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey};
use serde::Deserialize;
use serde_json::Value;

use crate::parts::algorithm_named;

const SHORTEST_MODULUS_BITS: usize = 2048;
/// A secret must be as long as the hash (RFC 7518, section 3.2).
const SHORTEST_SECRETS: [(Algorithm, usize); 3] =
    [(Algorithm::HS256, 32), (Algorithm::HS384, 48), (Algorithm::HS512, 64)];

pub struct Keys {
    usable: Vec<Key>,
    /// The places in the set, counted from 1, of the keys that cannot verify signatures.
    pub left_out: Vec<usize>,
}

struct Key {
    id: Option<String>,
    algorithms: Vec<Algorithm>,
    key: DecodingKey,
}

#[derive(Deserialize)]
struct KeySet {
    keys: Vec<Value>,
}

/// What a key says of its own use.
#[derive(Deserialize)]
struct Purpose {
    kid: Option<String>,
    alg: Option<String>,
    r#use: Option<String>,
    key_ops: Option<Vec<String>>,
}

impl Keys {
    /// Keys that cannot be used are left out, as RFC 7517 asks, and none need remain. An error ends a sentence about the
    /// setting, and quotes none of it.
    pub fn read(text: &str) -> Result<Keys, String> {
        let text = text.trim_start_matches('\u{feff}');
        let KeySet { keys } = serde_json::from_str(text).map_err(|_| r#"must be a JSON Web Key Set: {"keys": […]}"#)?;
        let keys = Vec::from_iter(keys.iter().map(Key::of));
        let left_out = (1..).zip(&keys).filter(|(_, key)| key.is_none()).map(|(place, _)| place).collect();
        Ok(Keys { usable: keys.into_iter().flatten().collect(), left_out })
    }

    /// Like [`Keys::read`], but some key must remain.
    pub fn parse(text: &str) -> Result<Keys, String> {
        let keys = Keys::read(text)?;
        let kinds = "RSA of 2,048 bits or more, P-256, P-384, Ed25519, or a secret of 32 bytes or more";
        if keys.usable.is_empty() { Err(format!("has no key for signatures that is {kinds}")) } else { Ok(keys) }
    }

    pub(crate) fn that_may_have_signed(
        &self,
        algorithm: Algorithm,
        id: Option<&str>,
    ) -> impl Iterator<Item = &DecodingKey> {
        let is_named = move |key: &&Key| key.id.is_none() || id.is_none() || key.id.as_deref() == id;
        self.usable.iter().filter(is_named).filter(move |key| key.algorithms.contains(&algorithm)).map(|it| &it.key)
    }
}

impl Key {
    fn of(jwk: &Value) -> Option<Key> {
        // Providers pad their base64, put a sign byte before a modulus, and drop the leading zeros of a coordinate.
        let bytes = |name: &str| BASE64.decode(jwk[name].as_str()?.trim_end_matches('=')).ok();
        let number = |name| Some(Vec::from_iter(bytes(name)?.into_iter().skip_while(|&byte| byte == 0)));
        let point = |width: usize| {
            let full = |digits: Vec<u8>| Some([vec![0; width.checked_sub(digits.len())?], digits].concat());
            Some(DecodingKey::from_ec_der(&[vec![4], full(number("x")?)?, full(number("y")?)?].concat()))
        };
        let (key, mut algorithms) = match (jwk["kty"].as_str()?, jwk["crv"].as_str()) {
            ("oct", _) => {
                let secret = bytes("k")?;
                let fitting = SHORTEST_SECRETS.iter().filter(|&&(_, shortest)| secret.len() >= shortest);
                (DecodingKey::from_secret(&secret).ok()?, fitting.map(|&(algorithm, _)| algorithm).collect())
            }
            ("RSA", _) => {
                let modulus = number("n")?;
                if 8 * modulus.len() - (modulus.first()?.leading_zeros() as usize) < SHORTEST_MODULUS_BITS {
                    return None;
                }
                (
                    DecodingKey::from_rsa_raw_components(&modulus, &number("e")?),
                    AlgorithmFamily::Rsa.algorithms().to_vec(),
                )
            }
            ("EC", Some("P-256")) => (point(32)?, vec![Algorithm::ES256]),
            ("EC", Some("P-384")) => (point(48)?, vec![Algorithm::ES384]),
            ("OKP", Some("Ed25519")) => (DecodingKey::from_ed_der(&bytes("x")?), vec![Algorithm::EdDSA]),
            _ => return None,
        };
        let Purpose { kid, alg, r#use, key_ops } = Purpose::deserialize(jwk).ok()?;
        algorithms.retain(|&algorithm| alg.as_ref().is_none_or(|own| algorithm_named(own) == Some(algorithm)));
        let is_for_signatures = r#use.is_none_or(|it| it == "sig")
            && key_ops.is_none_or(|all| all.iter().any(|it| it == "verify" || it == "sign"));
        (is_for_signatures && !algorithms.is_empty()).then_some(Key { id: kid, algorithms, key })
    }
}
