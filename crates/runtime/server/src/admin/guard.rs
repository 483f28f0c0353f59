//! Checks that a request comes from an operator, and shows the operator that the answer comes from this node.
//!
//! The port is plain HTTP, and anyone can listen at its address while the node is down, so the operator's tools never
//! send the key. They ask for a challenge, and send the request's signature as its bearer token. The answer is signed
//! too, because the operator chooses the next command by it.

use becalm_cluster::{AdminAnswer, AdminRequest, Key, nonce};
use becalm_node::{Micros, Request, SECOND, Time};

use crate::http::Response;

/// A challenge expires after this long, which limits how long someone on the path can hold a signed command back.
const CHALLENGE_LIFETIME: Micros = 30 * SECOND;

pub struct Guard {
    key: Key,
    node: String,
    challenge: String,
    /// This is measured by the node's time, which never goes back and never stands still.
    expires_at: Time,
}

impl Guard {
    pub fn new(key: Key, node: String) -> Guard {
        Guard { key, node, challenge: String::new(), expires_at: Time::MIN }
    }

    /// Returns a challenge that has at least half of its lifetime left. Anyone may ask for it, so asking does not
    /// replace it any sooner.
    pub fn challenge(&mut self, now: Time) -> &str {
        if self.expires_at < now + CHALLENGE_LIFETIME / 2 {
            (self.challenge, self.expires_at) = (nonce(), now + CHALLENGE_LIFETIME);
        }
        &self.challenge
    }

    /// A command uses the challenge up, so that whoever overheard it cannot repeat it.
    pub fn admits(&mut self, now: Time, request: &Request) -> bool {
        let token = request.authorization.and_then(|value| value.strip_prefix(b"Bearer "));
        // After a dot comes the caller's nonce, which only the answer's signature covers.
        let signature = token.and_then(|token| token.split(|&byte| byte == b'.').next());
        let (Some(signature), Some(body)) = (signature, request.body) else { return false };
        let Request { method, target, .. } = *request;
        let signed = AdminRequest { node: &self.node, challenge: &self.challenge, method, target, body };
        let admitted = now < self.expires_at && self.key.has_signed(&signed.parts(), signature);
        if admitted && method != "GET" {
            self.expires_at = Time::MIN;
        }
        admitted
    }

    /// Signs the response to a request that was admitted.
    pub fn sign(&self, request: &Request, mut response: Response<'static>) -> Response<'static> {
        let authorization = request.authorization.unwrap_or_default();
        let signature = AdminAnswer { authorization, status: response.status, body: &response.body }.sign(&self.key);
        response.header = Some((AdminAnswer::HEADER, signature));
        response
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_is_good_for_one_command_to_one_node() {
        let key = Key("key".into());
        let mut guard = Guard::new(key.clone(), "a".into());
        let challenge = guard.challenge(Time::MIN).to_owned();
        let signed = || AdminRequest { node: "a", challenge: &challenge, method: "POST", target: "/x", body: b"1" };
        let mut admits = |key: &Key, signed: AdminRequest| {
            let header = format!("Bearer {}", key.sign(&signed.parts()));
            let authorization = Some(header.as_bytes());
            guard.admits(Time::MIN, &Request { method: "POST", target: "/x", authorization, body: Some(b"1") })
        };
        for other in [
            AdminRequest { node: "b", ..signed() },
            AdminRequest { challenge: "", ..signed() },
            AdminRequest { method: "GET", ..signed() },
            AdminRequest { target: "/y", ..signed() },
            AdminRequest { body: b"2", ..signed() },
            AdminRequest { target: "/x1", body: b"", ..signed() },
        ] {
            assert!(!admits(&key, other));
        }
        assert!(!admits(&Key("other".into()), signed()));
        assert_eq!([admits(&key, signed()), admits(&key, signed())], [true, false]);
    }

    #[test]
    fn a_request_that_was_held_back_is_refused_once_its_challenge_has_expired() {
        let key = Key("key".into());
        let mut guard = Guard::new(key.clone(), "a".into());
        let challenge = &guard.challenge(Time(SECOND)).to_owned();
        let signed = AdminRequest { node: "a", challenge, method: "GET", target: "/x", body: b"" };
        let header = format!("Bearer {}", key.sign(&signed.parts()));
        let request = Request { method: "GET", target: "/x", authorization: Some(header.as_bytes()), body: Some(b"") };
        let expiry = Time(SECOND) + CHALLENGE_LIFETIME;
        assert_eq!([Time(expiry.0 - 1), expiry].map(|now| guard.admits(now, &request)), [true, false]);
        assert_ne!(guard.challenge(expiry), challenge);
        assert!(!guard.admits(expiry, &request));
    }

    /// Whoever listens at a node's address while it is down could otherwise have a command signed for its next start.
    #[test]
    fn no_two_starts_begin_with_one_challenge() {
        let [mut first, mut second] = [(); 2].map(|()| Guard::new(Key("key".into()), "a".into()));
        assert_ne!(first.challenge(Time::MIN), second.challenge(Time::MIN));
    }
}
