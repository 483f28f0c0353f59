//! Verifies JSON Web Tokens (RFC 7519) against a JSON Web Key Set (RFC 7517), and the signatures of webhooks.
//!
//! The key decides the algorithm, and nothing in a token can add a key. The time is an argument, so that a simulated run can be repeated.

mod keys;
mod parts;
mod signatures;
mod webhooks;

use std::cell::Cell;
use std::collections::HashMap;
use std::fmt;

use jsonwebtoken::Algorithm;
use jsonwebtoken::crypto::verify;
use ring::digest::{SHA256, digest};
use serde_json::value::RawValue;

pub use keys::Keys;
use parts::{Audience, Claims, Header, decode};
pub use webhooks::Scheme;

/// As long as the head of a request may be.
const LONGEST_TOKEN: usize = 16 << 10;
/// How many seconds ahead an issuer's clock may be. A token gets no such allowance after its end.
const CLOCK_SKEW: f64 = 60.0;
/// What one generation of the cache may hold, and what an entry takes beside its claims.
const GENERATION_BYTES: usize = 4 << 20;
const ENTRY_BYTES: usize = 128;

/// Verifies the tokens of one issuer for one audience. It remembers the latest that were sound, since a signature can cost more than a request.
pub struct Verifier {
    keys: Keys,
    issuer: String,
    audience: String,
    /// The tokens of this generation and of the one before, by their digests.
    generations: [HashMap<[u8; 32], Verified>; 2],
    bytes: usize,
    micros_spent: Cell<usize>,
}

struct Verified {
    claims: Box<RawValue>,
    times: Times,
}

struct Times {
    exp: f64,
    nbf: Option<f64>,
}

/// Why a request gets 401.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    Missing,
    Malformed,
    Forged,
    Misaddressed,
    Expired,
    NotYetValid,
}

impl Verifier {
    pub fn new(keys: Keys, issuer: &str, audience: &str) -> Verifier {
        signatures::install();
        Verifier {
            keys,
            issuer: issuer.into(),
            audience: audience.into(),
            generations: Default::default(),
            bytes: 0,
            micros_spent: Cell::new(0),
        }
    }

    /// Roughly how many microseconds its checks of signatures have taken since this was last asked. No clock is read.
    pub fn take_micros_spent(&mut self) -> usize {
        self.micros_spent.take()
    }

    /// The JSON of the claims of the token in an `Authorization` header, if that is valid so many seconds after 1970.
    pub fn claims(&mut self, authorization: Option<&[u8]>, now: u64) -> Result<&str, Refusal> {
        let parts = authorization.and_then(|header| header.split_at_checked("Bearer ".len()));
        let (_, token) = parts.filter(|(scheme, _)| scheme.eq_ignore_ascii_case(b"Bearer ")).ok_or(Refusal::Missing)?;
        let Verified { claims, times } = self.verified(token.trim_ascii_start())?;
        match now as f64 {
            now if now >= times.exp => Err(Refusal::Expired),
            now if times.nbf.is_some_and(|start| now + CLOCK_SKEW < start) => Err(Refusal::NotYetValid),
            _ => Ok(claims.get()),
        }
    }

    fn verified(&mut self, token: &[u8]) -> Result<&Verified, Refusal> {
        if token.len() > LONGEST_TOKEN {
            return Err(Refusal::Malformed);
        }
        let name: [u8; 32] = digest(&SHA256, token).as_ref().try_into().expect("a SHA-256 has 32 bytes");
        if !self.generations[0].contains_key(&name) {
            let verified = self.generations[1].remove(&name).map_or_else(|| self.verify(token), Ok)?;
            if self.bytes > GENERATION_BYTES {
                (self.generations[1], self.bytes) = (std::mem::take(&mut self.generations[0]), 0);
            }
            self.bytes += ENTRY_BYTES + verified.claims.get().len();
            self.generations[0].insert(name, verified);
        }
        Ok(&self.generations[0][&name])
    }

    fn verify(&self, token: &[u8]) -> Result<Verified, Refusal> {
        let (message, signature) =
            str::from_utf8(token).ok().and_then(|it| it.rsplit_once('.')).ok_or(Refusal::Malformed)?;
        let (header, payload) = message.split_once('.').ok_or(Refusal::Malformed)?;
        let (header, _) = decode::<Header>(header).ok_or(Refusal::Malformed)?;
        let algorithm = header.algorithm().ok_or(Refusal::Malformed)?;
        let keys = self.keys.that_may_have_signed(algorithm, header.kid.as_deref());
        let mut keys = keys.inspect(|_| self.micros_spent.update(|spent| spent + micros_to_check(algorithm)));
        if !keys.any(|key| matches!(verify(signature, message.as_bytes(), key, algorithm), Ok(true))) {
            return Err(Refusal::Forged);
        }
        let (Claims { iss, aud, client_id, exp, nbf }, claims) = decode(payload).ok_or(Refusal::Malformed)?;
        // Some issuers' access tokens name no audience, and are for the client that asked for them.
        let client = || Some(Audience::One(client_id?.as_str()?.into()));
        let aud = aud.or_else(client).ok_or(Refusal::Malformed)?;
        if iss != self.issuer || !aud.has(&self.audience) {
            return Err(Refusal::Misaddressed);
        }
        Ok(Verified { claims, times: Times { exp, nbf } })
    }
}

/// An estimate for one signature under one key. An HMAC costs about as much as reading the token, and is not counted.
fn micros_to_check(algorithm: Algorithm) -> usize {
    match algorithm {
        Algorithm::HS256 | Algorithm::HS384 | Algorithm::HS512 => 0,
        Algorithm::ES384 => 1000,
        _ => 100,
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Refusal::Missing => "This route needs a signed token in `Authorization: Bearer`.",
            Refusal::Malformed => "The token must be a signed JWT of at most 16 KiB, with `iss`, `aud` and `exp`.",
            Refusal::Forged => "The token is not signed by a known key.",
            Refusal::Misaddressed => "The token is from another issuer, or for another audience.",
            Refusal::Expired => "The token has expired.",
            Refusal::NotYetValid => "The token is not valid yet.",
        })
    }
}
