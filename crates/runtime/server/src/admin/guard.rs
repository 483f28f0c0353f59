//! Checks that a request comes from an operator, and shows the operator that the answer comes from this node.
//!
//! A cluster may have no TLS, and anyone can listen at its address while the node is down, so the operator's tools never
//! send the key. They ask for a challenge, and send the request's signature as its bearer token. The answer is signed
//! too, because the operator chooses the next command by it.

use std::collections::VecDeque;

use becalm_cluster::{AdminAnswer, AdminRequest, Key, nonce};
use becalm_node::{Micros, Request, SECOND, Time};

use becalm_net::http::Response;

/// A challenge expires after this long, which limits how long someone on the path can hold a signed command back.
const CHALLENGE_LIFETIME: Micros = 30 * SECOND;
/// How many challenges that have ended are remembered. A request that was signed for an earlier one is told nothing.
const REMEMBERED_CHALLENGES: usize = 1024;

pub struct Guard {
    key: Key,
    node: String,
    challenge: String,
    /// This is measured by the node's time, which never goes back and never stands still.
    expires_at: Time,
    /// The latest challenges that have ended, each with the signature of the command that used it up, if one did.
    ended: VecDeque<(String, Option<Vec<u8>>)>,
}

impl Guard {
    pub fn new(key: Key, node: String) -> Guard {
        Guard { key, node, challenge: String::new(), expires_at: Time::MIN, ended: VecDeque::new() }
    }

    /// Returns a challenge that has at least half of its lifetime left. Anyone may ask for it, so asking does not
    /// replace it any sooner.
    pub fn challenge(&mut self, now: Time) -> &str {
        if self.expires_at < now + CHALLENGE_LIFETIME / 2 {
            if self.expires_at > Time::MIN {
                self.end_challenge(None);
            }
            (self.challenge, self.expires_at) = (nonce(), now + CHALLENGE_LIFETIME);
        }
        &self.challenge
    }

    /// A command uses the challenge up, so that whoever overheard it cannot repeat it.
    pub fn admits(&mut self, now: Time, request: &Request) -> bool {
        let Some(signature) = self.signature_for(&self.challenge, request).filter(|_| now < self.expires_at) else {
            return false;
        };
        if request.method != "GET" {
            self.end_challenge(Some(signature.to_vec()));
        }
        true
    }

    /// The response to a request that was not admitted. It is signed only if the request never was admitted, and never
    /// can be, because its challenge has ended otherwise. The operator then knows that it is safe to send it again.
    pub fn refuse(&self, request: &Request) -> Response<'static> {
        let refusal = Response::problem(401, "unauthorized", "This needs a signature. Use `becalm status`.");
        let named = token_parts(request).nth(2);
        let ended = named.and_then(|named| self.ended.iter().find(|(challenge, _)| challenge.as_bytes() == named));
        let came_too_late = ended.is_some_and(|(challenge, used_by)| {
            request.method != "GET"
                && self.signature_for(challenge, request).is_some_and(|it| Some(it) != used_by.as_deref())
        });
        if came_too_late { self.sign(request, refusal) } else { refusal }
    }

    /// The request's signature, if it is the one valid signature of that request for this challenge.
    fn signature_for<'r>(&self, challenge: &str, request: &Request<'r>) -> Option<&'r [u8]> {
        let Request { method, target, body, .. } = *request;
        let signed = AdminRequest { node: &self.node, challenge, method, target, body: body? };
        token_parts(request).next().filter(|signature| self.key.has_signed(&signed.parts(), signature))
    }

    fn end_challenge(&mut self, used_by: Option<Vec<u8>>) {
        self.expires_at = Time::MIN;
        self.ended.truncate(REMEMBERED_CHALLENGES - 1);
        self.ended.push_front((self.challenge.clone(), used_by));
    }

    /// Signs the response to a request that an operator has signed.
    pub fn sign(&self, request: &Request, mut response: Response<'static>) -> Response<'static> {
        let authorization = request.authorization.unwrap_or_default();
        let signature = AdminAnswer { authorization, status: response.status, body: &response.body }.sign(&self.key);
        response.header = Some((AdminAnswer::HEADER, signature));
        response
    }
}

/// The parts of a bearer token: the signature, and then the caller's nonce and the challenge, if it has sent them. Only
/// the answer's signature covers the nonce.
fn token_parts<'r>(request: &Request<'r>) -> impl Iterator<Item = &'r [u8]> + use<'r> {
    let token = request.authorization.and_then(|value| value.strip_prefix(b"Bearer "));
    token.into_iter().flat_map(|token| token.split(|&byte| byte == b'.'))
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
            guard.admits(
                Time::MIN,
                &Request { method: "POST", target: "/x", authorization, body: Some(b"1"), ..Request::default() },
            )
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
        let request = Request {
            method: "GET",
            target: "/x",
            authorization: Some(header.as_bytes()),
            body: Some(b""),
            ..Request::default()
        };
        let expiry = Time(SECOND) + CHALLENGE_LIFETIME;
        assert_eq!([Time(expiry.0 - 1), expiry].map(|now| guard.admits(now, &request)), [true, false]);
        assert_ne!(guard.challenge(expiry), challenge);
        assert!(!guard.admits(expiry, &request));
    }

    #[test]
    fn a_refusal_is_signed_only_for_a_command_that_was_never_carried_out() {
        let key = Key("key".into());
        let mut guard = Guard::new(key.clone(), "a".into());
        // Gives `None` if the command is admitted, and otherwise whether its refusal is signed.
        let send = |guard: &mut Guard, key: &Key, challenge: &str, body: &[u8], nonce: &str| {
            let signed = AdminRequest { node: "a", challenge, method: "POST", target: "/x", body };
            let header = format!("Bearer {}.{nonce}.{challenge}", key.sign(&signed.parts()));
            let authorization = Some(header.as_bytes());
            let request =
                Request { method: "POST", target: "/x", authorization, body: Some(body), ..Request::default() };
            (!guard.admits(Time(SECOND), &request)).then(|| guard.refuse(&request).header.is_some())
        };
        let first = guard.challenge(Time(SECOND)).to_owned();
        assert_eq!(send(&mut guard, &key, &first, b"1", "changed on the way"), None);
        assert_eq!(send(&mut guard, &key, &first, b"1", "n"), Some(false), "a copy of it was carried out");
        assert_eq!(send(&mut guard, &key, &first, b"2", "n"), Some(true));
        assert_eq!(send(&mut guard, &Key("other".into()), &first, b"2", "n"), Some(false));

        let unused = guard.challenge(Time(SECOND)).to_owned();
        guard.challenge(Time(SECOND) + CHALLENGE_LIFETIME);
        assert_eq!(send(&mut guard, &key, &unused, b"1", "n"), Some(true));
        assert_eq!(send(&mut guard, &key, &first, b"1", "n"), Some(false));
        let mut restarted = Guard::new(key.clone(), "a".into());
        assert_eq!(send(&mut restarted, &key, &first, b"2", "n"), Some(false));
    }

    /// Whoever listens at a node's address while it is down could otherwise have a command signed for its next start.
    #[test]
    fn no_two_starts_begin_with_one_challenge() {
        let [mut first, mut second] = [(); 2].map(|()| Guard::new(Key("key".into()), "a".into()));
        assert_ne!(first.challenge(Time::MIN), second.challenge(Time::MIN));
    }
}
