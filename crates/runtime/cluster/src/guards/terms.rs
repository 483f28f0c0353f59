//! The *terms* of a version: how long it keeps data, and whom it lets speak for a user.

use becalm_node::{Expiring, Version};
use serde::{Deserialize, Serialize};

/// The lifetime of what has none, in seconds.
pub const FOR_EVER: u64 = u64::MAX;

/// What a build tells its nodes.
#[derive(Default, Serialize, Deserialize)]
pub struct BuildTerms {
    /// Those of each version that it carries, the newest first.
    pub versions: Vec<Terms>,
    pub credentials: Vec<super::Credential>,
    /// What `--accept-expiry` has given the newest version.
    pub consent: Option<String>,
    /// The versions that have served and that it does not carry, with their texts, the latest first. Edits are judged against them.
    pub history: Vec<(Version, String)>,
    pub judgement: super::Judgement,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Terms {
    pub version: Version,
    pub all: Vec<Term>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Term {
    /// The name of the guard that remembers this. Data folders keep it, so it may never be spelt in another way.
    pub guard: String,
    /// For a duration, words such as "the idle keys of `notes`". Otherwise the name of the request.
    pub subject: String,
    /// Until its setting is known, a duration is that of one unit, and an issuer is empty.
    pub promise: Promise,
    /// The name of the setting that gives the value, if one does, and that setting's value.
    pub setting: Option<(String, String)>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// A client's word is taken. No guard has this, and it meets none.
    Nothing,
    Seconds(Expiring, u64),
    /// A request needs a signed token from this issuer.
    Issuer(String),
    /// A request takes this claim from its token.
    Claim(String),
    /// The guard's name says all. The first such guards were about credentials.
    Credential,
}

impl Promise {
    /// Is greater for the safer of two durations: the longer lifetime, or the shorter time to erase in.
    pub(super) fn safety(&self) -> u64 {
        match *self {
            Promise::Seconds(Expiring::ErasedBytes(_), seconds) => FOR_EVER - seconds,
            Promise::Seconds(_, seconds) => seconds,
            Promise::Nothing | Promise::Issuer(_) | Promise::Claim(_) | Promise::Credential => 0,
        }
    }

    pub(super) fn meets(&self, promised: &Promise) -> bool {
        self == promised || self.safety() > promised.safety()
    }
}

impl Term {
    /// What the names of a request's guards end with.
    pub fn owner_of_request(first_name: &str) -> String {
        format!("request `{first_name}`")
    }

    pub fn is_a_duration(&self) -> bool {
        matches!(self.promise, Promise::Seconds(..))
    }
}

impl Terms {
    /// Fills in the settings, and leaves out each term whose setting has no known `value`.
    pub fn with_settings(&self, value: impl Fn(&str) -> Option<String>) -> Terms {
        let fill = |term: &Term| {
            let Some((name, _)) = &term.setting else { return Some(term.clone()) };
            let value = value(name)?;
            let (promise, value) = match term.promise {
                Promise::Seconds(of, each) => {
                    let count: u64 = value.parse().ok()?;
                    (Promise::Seconds(of, each.checked_mul(count)?), count.to_string())
                }
                _ => (Promise::Issuer(value.clone()), value),
            };
            Some(Term { promise, setting: Some((name.clone(), value)), ..term.clone() })
        };
        // Of a role's several erasures, the soonest counts.
        let mut all = Vec::from_iter(self.all.iter().filter_map(fill));
        all.sort_by(|one, other| (&one.guard, other.promise.safety()).cmp(&(&other.guard, one.promise.safety())));
        all.dedup_by(|one, other| one.guard == other.guard);
        Terms { version: self.version, all }
    }
}
