//! A term that promises less than its guard, in words for an operator.

use becalm_node::{Expiring, Version};

use super::consents::{self, ACCEPT_EXPIRY, ACCEPT_ISSUER};
use super::{FOR_EVER, Guard, Guards, Promise, Term};

#[derive(Clone, Debug, PartialEq)]
pub struct Shortfall {
    pub term: Term,
    /// What the cluster has promised, and what the term says.
    pub difference: String,
    pub cure: String,
    /// Whether `--accept-expiry` would end it.
    pub is_up_to_the_build: bool,
}

impl Shortfall {
    pub(super) fn new(version: Version, term: &Term, guard: &Guard, all: &Guards) -> Shortfall {
        let (subject, is_up_to_the_build) = (&term.subject, term.is_for_its_version_to_change(guard));
        let difference = match (&guard.promise, &term.promise) {
            (&Promise::Seconds(Expiring::ErasedBytes(_), was), &Promise::Seconds(_, now)) => {
                format!("{subject} were promised to leave the files within {}, and not {}", spell(was), spell(now))
            }
            (&Promise::Seconds(_, was), &Promise::Seconds(_, now)) => {
                format!("{subject} were promised the lifetime `{}`, and not `{}`", spell(was), spell(now))
            }
            (Promise::Issuer(was), Promise::Issuer(now)) => {
                format!("the signed token of request `{subject}` has had the issuer {was:?}, and not {now:?}")
            }
            (Promise::Claim(claim), _) => {
                format!("request `{subject}` no longer takes what it took from the claim `{claim}` of a signed token")
            }
            _ => format!("request `{subject}` no longer needs a signed token"),
        };
        let consent = term.change_of_setting().map(|change| consents::unused(&change, all.0.values()));
        let give = |variable, consent| format!("start the nodes with {variable}={consent} in their environment");
        let cure = match consent {
            _ if is_up_to_the_build => format!(
                "To delete all that is older, for good, give `--accept-expiry` to `becalm upgrade` or `becalm up`, or {}",
                give(ACCEPT_EXPIRY, all.fresh_consent(version))
            ),
            Some(consent) if term.is_a_lifetime() => {
                format!(
                    "Put the setting back; or, to delete all that is older, for good, {}",
                    give(ACCEPT_EXPIRY, consent)
                )
            }
            Some(consent) if term.is_a_duration() => format!(
                "Put the setting back; or, once nothing has been erased for the shorter time with every replica up, {}",
                give(ACCEPT_EXPIRY, consent)
            ),
            Some(consent) => {
                format!("Put the issuer back; or, if each user keeps their `sub`, {}", give(ACCEPT_ISSUER, consent))
            }
            None => {
                "Serve a version that has the token as it was, or declare a request with another name and path".into()
            }
        };
        Shortfall { term: term.clone(), difference, cure, is_up_to_the_build }
    }

    /// A line for each. A request has a guard under its name and one under its route, which are told once.
    pub fn lines<'a>(all: impl IntoIterator<Item = &'a Shortfall>) -> Vec<String> {
        let mut lines = Vec::from_iter(all.into_iter().map(|it| format!("{}. {}", it.difference, it.cure)));
        lines.sort();
        lines.dedup();
        lines
    }
}

fn spell(seconds: u64) -> String {
    let units = [(366 * 86_400, "year"), (86_400, "day"), (3600, "hour"), (60, "minute")];
    let (each, unit) = units.into_iter().find(|(each, _)| seconds.is_multiple_of(*each)).unwrap_or((1, "second"));
    match seconds / each {
        _ if seconds == FOR_EVER => "for ever".into(),
        1 => format!("1 {unit}"),
        count => format!("{count} {unit}s"),
    }
}
