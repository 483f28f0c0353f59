//! Once a gateway has served an edit of a route's `bearer` secret, key set or audience, no gateway serves the former ones.
//!
//! Any edit may change those, and any restart their values, so no guard has them. A guard only says that one version of a build
//! has been served in place of another.

use becalm_node::Version;
use serde::{Deserialize, Serialize};

use super::{BuildTerms, Promise, Term};

/// What a client must show for one request of one version.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credential {
    pub version: Version,
    pub request: String,
    pub first_name: String,
    pub route: String,
    /// Nothing; or a secret; or the keys and the audience of a signed token.
    pub parts: Vec<CredentialPart>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct CredentialPart {
    pub setting: Option<String>,
    /// The literal, or the setting's default.
    pub text: Option<String>,
}

impl Credential {
    /// Whether the same request of an `earlier` version admits other clients than this one.
    pub fn shuts_out(&self, earlier: &Credential, setting: &impl Fn(&str) -> Option<String>) -> bool {
        let value = |part: &CredentialPart| {
            part.setting.as_deref().and_then(setting).or_else(|| part.text.clone()).ok_or_else(|| part.setting.clone())
        };
        (self.route == earlier.route || self.first_name == earlier.first_name)
            && !self.parts.is_empty()
            && !self.parts.iter().map(value).eq(earlier.parts.iter().map(value))
    }
}

impl BuildTerms {
    /// The further terms of a gateway that serves the version with this index.
    pub fn of_credentials(&self, served: usize, setting: impl Fn(&str) -> Option<String>) -> Vec<Term> {
        let of = |index: usize| self.credentials.iter().filter(move |it| it.version == self.versions[index].version);
        let mut terms = Vec::new();
        for other in (0..self.versions.len()).filter(|&other| other != served) {
            for (own, theirs) in of(served).flat_map(|own| of(other).map(move |theirs| (own, theirs))) {
                let (later, earlier, promise) =
                    if served < other { (own, theirs, Promise::Credential) } else { (theirs, own, Promise::Nothing) };
                terms.extend(later.shuts_out(earlier, &setting).then(|| Term {
                    guard: format!(
                        "credential of {} in {:016x} after {:016x}",
                        later.route, later.version, earlier.version
                    ),
                    subject: own.request.clone(),
                    promise,
                    setting: None,
                }));
            }
        }
        terms
    }
}
