//! The ways in which the sender of a webhook can sign its body. Each is an HMAC-SHA256 in one header.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scheme {
    /// It also signs the time, and a signature is good for five minutes.
    Stripe,
    GitHub,
    Shopify,
}

impl Scheme {
    pub const ALL: [Scheme; 3] = [Scheme::Stripe, Scheme::GitHub, Scheme::Shopify];

    /// What follows `as`.
    pub fn name(self) -> &'static str {
        match self {
            Scheme::Stripe => "stripe",
            Scheme::GitHub => "github",
            Scheme::Shopify => "shopify",
        }
    }

    pub fn header(self) -> &'static str {
        match self {
            Scheme::Stripe => "Stripe-Signature",
            Scheme::GitHub => "X-Hub-Signature-256",
            Scheme::Shopify => "X-Shopify-Hmac-Sha256",
        }
    }
}

impl crate::Program {
    /// Whether this setting has the secrets of a webhook.
    pub fn signs_a_webhook(&self, setting: crate::SettingId) -> bool {
        self.requests.iter().any(|request| request.signature.is_some() && request.bearer == Some(setting))
    }
}
