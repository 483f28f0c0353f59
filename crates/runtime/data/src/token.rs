//! The signed token of a request, and the parameters that come from its claims.

use std::cell::RefCell;

use becalm_node::{SECOND, Settings, Time};
use becalm_token::{Keys, Verifier};

use crate::Shape;
use crate::parse::transcode;
use crate::shape::Fields;

/// How much work, in bytes of the budget, a microsecond of checking signatures is reported as.
const WORK_PER_MICROSECOND: usize = 1 << 10;

/// The token that one route needs.
pub struct SignedToken {
    /// The set of keys, the issuer and the audience.
    pub terms: fn(&Settings) -> [&str; 3],
    pub claims: Fields,
}

thread_local! {
    /// One for each `token` of the program, after its terms. What a verifier remembers changes no answer.
    static VERIFIERS: RefCell<Vec<([String; 3], Verifier)>> = const { RefCell::new(Vec::new()) };
}

impl SignedToken {
    /// Checks the value of a setting that has a token's keys.
    pub fn check_keys(keys: &str) -> Result<(), String> {
        Keys::parse(keys).map(drop)
    }

    /// Appends the encoding of the claims, or says why the request gets 401.
    pub(crate) fn admit(
        &self,
        settings: &Settings,
        arrived: Time,
        authorization: Option<&[u8]>,
        out: &mut Vec<u8>,
    ) -> Result<(), String> {
        let terms @ [keys, issuer, audience] = (self.terms)(settings);
        VERIFIERS.with_borrow_mut(|verifiers| {
            let index = verifiers.iter().position(|(known, _)| *known == terms).unwrap_or_else(|| {
                let keys = Keys::read(keys).expect("the host checks each set of keys");
                verifiers.retain(|([keys, ..], _)| settings.contains(keys));
                verifiers.push((terms.map(String::from), Verifier::new(keys, issuer, audience)));
                verifiers.len() - 1
            });
            let verifier = &mut verifiers[index].1;
            let claims = verifier.claims(authorization, arrived.0 / SECOND).map_err(|it| it.to_string());
            let admitted = claims.and_then(|claims| {
                transcode(&Shape::Record(self.claims), claims.as_bytes(), out)
                    .map_err(|it| format!("In the token, {it}"))
            });
            // A forged token costs its sender nothing, so its checks must end the gateway's iteration as other work does.
            becalm_node::count_work(verifier.take_micros_spent() * WORK_PER_MICROSECOND);
            admitted
        })
    }
}
