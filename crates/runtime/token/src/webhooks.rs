//! The signatures of webhooks: an HMAC-SHA256 of the body's bytes, in the form that each sender gives it.
//!
//! A setting has one secret on each line, and any of them will do. So a new secret can be added before the sender has it.
//! A line that begins with `#` is a comment, unless it is the setting's only word.

use constant_time_eq::constant_time_eq;
use data_encoding::{BASE64, HEXLOWER};
use ring::hmac;

/// The age in seconds at which Stripe's own libraries refuse a signature. Stripe signs each of its retries anew.
const STRIPE_TOLERANCE: u64 = 300;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scheme {
    /// `Stripe-Signature: t=SECONDS,v1=HEX`, of the seconds, a dot and the body. There is a `v1` for each of Stripe's secrets.
    Stripe,
    /// `X-Hub-Signature-256: sha256=HEX`.
    GitHub,
    /// `X-Shopify-Hmac-Sha256: BASE64`.
    Shopify,
}

fn each_of(secrets: &str) -> impl Iterator<Item = &str> {
    let secrets = secrets.trim_start_matches('\u{feff}').trim();
    let is_one_word = secrets.len() > 1 && !secrets.contains(char::is_whitespace);
    secrets.lines().map(str::trim).filter(move |line| !line.is_empty() && (is_one_word || !line.starts_with('#')))
}

impl Scheme {
    /// An error ends a sentence about the setting.
    pub fn check_secrets(secrets: &str) -> Result<(), String> {
        each_of(secrets).next().map(drop).ok_or_else(|| "must have a webhook's secret, or one on each line".into())
    }

    /// Whether two settings have a secret in common, so that a body which is signed for one passes for the other.
    pub fn share_a_secret(one: &str, other: &str) -> bool {
        each_of(one).any(|secret| each_of(other).any(|it| it == secret))
    }

    /// The header that signs a body with the first of the secrets, so many seconds after 1970.
    pub fn sign(self, secrets: &str, body: &[u8], now: u64) -> String {
        let secret = each_of(secrets).next().expect("the secrets have been checked");
        let digest = self.digest(secret, &now.to_string(), body);
        match self {
            Scheme::Stripe => format!("t={now},v1={digest}"),
            Scheme::GitHub => format!("sha256={digest}"),
            Scheme::Shopify => digest,
        }
    }

    /// Says why a request gets 401. The time taken tells nothing of the right signature.
    pub fn verify(self, secrets: &str, header: Option<&[u8]>, body: &[u8], now: u64) -> Result<(), &'static str> {
        let header = header.and_then(|it| str::from_utf8(it).ok()).ok_or(self.wanted())?;
        let values = |start| header.split(',').filter_map(move |part| part.trim().strip_prefix(start));
        let (start, time) = match self {
            Scheme::Stripe => ("v1=", values("t=").next().ok_or(self.wanted())?),
            Scheme::GitHub => ("sha256=", ""),
            Scheme::Shopify => ("", ""),
        };
        let has_signed = |secret| {
            let digest = self.digest(secret, time, body);
            values(start).any(|given| constant_time_eq(given.as_bytes(), digest.as_bytes()))
        };
        if !each_of(secrets).any(has_signed) {
            return Err("The signature is not that of this body under a known secret.");
        }
        let is_fresh = || time.parse().is_ok_and(|signed_at| now.saturating_sub(signed_at) <= STRIPE_TOLERANCE);
        if self != Scheme::Stripe || is_fresh() { Ok(()) } else { Err("The signature is over five minutes old.") }
    }

    fn digest(self, secret: &str, time: &str, body: &[u8]) -> String {
        let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes()));
        if self == Scheme::Stripe {
            context.update(time.as_bytes());
            context.update(b".");
        }
        context.update(body);
        if self == Scheme::Shopify { BASE64 } else { HEXLOWER }.encode(context.sign().as_ref())
    }

    fn wanted(self) -> &'static str {
        match self {
            Scheme::Stripe => "This route needs a signature and its time in `Stripe-Signature`.",
            Scheme::GitHub => "This route needs a signature in `X-Hub-Signature-256`.",
            Scheme::Shopify => "This route needs a signature in `X-Shopify-Hmac-Sha256`.",
        }
    }
}
