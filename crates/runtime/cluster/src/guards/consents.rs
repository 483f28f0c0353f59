//! An operator's consents to promise less.
//!
//! A consent is a text that names one change: `VERSION` for the lifetimes that a version spells out, or `NAME=VALUE` for a
//! setting. A guard takes each text once, so one that is left in a build or an environment does no harm. To make the same
//! change again, the operator gives `TEXT#2`.

use becalm_node::{Expiring, Version};

use super::{Guard, Promise, Term};

pub const ACCEPT_EXPIRY: &str = "BECALM_ACCEPT_EXPIRY";
pub const ACCEPT_ISSUER: &str = "BECALM_ACCEPT_ISSUER";
/// Stands for the `within` of an `erase`. No setting can have this name.
pub const ERASE_SECONDS: &str = "erase-seconds";

#[derive(Clone, Default)]
pub struct Consents(pub Vec<String>);

impl Consents {
    /// Those in this process's environment, and that of a build.
    pub fn given(of_build: Option<String>) -> Consents {
        let lists = [ACCEPT_EXPIRY, ACCEPT_ISSUER].map(|variable| std::env::var(variable).unwrap_or_default());
        let texts = lists.iter().flat_map(|list| list.split(',')).map(|text| text.trim().to_owned());
        Consents(texts.chain(of_build).collect())
    }

    /// Those that name this change, with or without a number.
    pub(super) fn to(&self, change: Option<String>) -> impl Iterator<Item = &String> {
        let is_a_number = |rest: &str| rest.strip_prefix('#').is_some_and(|number| number.parse::<u32>().is_ok());
        self.0.iter().filter(move |text| {
            let rest = change.as_ref().and_then(|change| text.strip_prefix(change.as_str()));
            rest.is_some_and(|rest| rest.is_empty() || is_a_number(rest))
        })
    }
}

/// The first consent to this change that none of these guards has taken.
pub(super) fn unused<'a>(change: &str, guards: impl Iterator<Item = &'a Guard> + Clone) -> String {
    let mut texts = [change.to_owned()].into_iter().chain((2..).map(|number: u32| format!("{change}#{number}")));
    texts.find(|text| guards.clone().all(|guard| !guard.consents.contains(text))).expect("guards are finite")
}

pub(super) fn name_of(version: Version) -> String {
    format!("{version:016x}")
}

impl Term {
    /// What a consent to this term's setting says. Commas separate consents, so a value's own are escaped.
    pub(super) fn change_of_setting(&self) -> Option<String> {
        match (&self.promise, &self.setting) {
            (Promise::Seconds(Expiring::ErasedBytes(_), seconds), _) => Some(format!("{ERASE_SECONDS}={seconds}")),
            (_, setting) => setting.as_ref().map(|(name, value)| format!("{name}={}", value.replace(',', "%2C"))),
        }
    }

    pub(super) fn is_a_lifetime(&self) -> bool {
        self.is_a_duration() && !matches!(self.promise, Promise::Seconds(Expiring::ErasedBytes(_), _))
    }

    /// Whether a consent to this term's version lets it replace the guard. No build sees a setting's value, so none answers for
    /// one that has fallen, under any name.
    pub(super) fn is_for_its_version_to_change(&self, guard: &Guard) -> bool {
        let count = |value: &str| value.parse::<u64>().ok();
        let settings = self.setting.as_ref().zip(guard.setting.as_ref());
        self.is_a_lifetime() && settings.is_none_or(|(own, was)| count(&own.1) >= count(&was.1))
    }
}
