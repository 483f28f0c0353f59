//! Keeps a service's secret from going to an address that it was not configured with.
//!
//! A workflow keeps the address that its gateway had, but takes its node's present secret, so that a secret can be
//! rotated and is never logged. If both have changed since, the call would give one provider the other's secret. So it
//! is made only if the two are known to belong together: this node has that address, or the gateway had that secret.

use crate::stored::frozen::secret_digest;
pub use crate::stored::journal::SecretDigest;
use crate::{BaseAddress, Call, Config, Program};

/// The secrets of the version that this node's cluster file serves. Another version's addresses may be older or newer
/// than they are.
#[derive(Default)]
pub struct Credentials {
    /// The cluster's seed, with which digests are keyed.
    seed: u64,
    /// Each secret, with the base address of its service.
    pairs: Vec<(String, BaseAddress)>,
    /// The digest of each secret, which a gateway sends with every event for a workflow.
    pub digests: Vec<SecretDigest>,
}

impl Credentials {
    pub fn new(config: &Config, program: &Program) -> Credentials {
        let is_served = |it: &Program| config.version.is_none_or(|version| version == it.schema.version);
        let mut credentials = Credentials { seed: config.layout.seed, ..Credentials::default() };
        let Some((served, settings)) = program.versions().zip(&config.settings).find(|it| is_served(it.0)) else {
            return credentials;
        };
        for service in served.schema.authorized_services {
            let secret = &settings[service.secret];
            credentials.digests.push(credentials.digest(service.name, secret));
            credentials.pairs.extend((service.base_address)(settings).map(|base| (secret.clone(), base)));
        }
        credentials
    }

    /// Whether a call may be made, for a workflow whose gateway had the secrets with these digests.
    pub fn may_send(&self, call: &Call, at_admission: &[SecretDigest]) -> bool {
        let Some(secret) = &call.bearer else { return true };
        let has_address = |base: &BaseAddress| match base {
            BaseAddress::Whole(address) => call.url == *address,
            BaseAddress::Prefix(prefix) => call.url.starts_with(prefix),
        };
        self.pairs.iter().any(|(present, base)| present == secret && has_address(base))
            || at_admission.contains(&self.digest(call.service, secret))
    }

    fn digest(&self, service: &str, secret: &str) -> SecretDigest {
        secret_digest(self.seed, service, secret)
    }
}
