//! Checks that a request comes from an operator.
//!
//! The port is plain HTTP, and anyone can listen at its address while the node is down, so the operator's tools never
//! send the key. They ask for a challenge, and send the request's signature as its bearer token.

use becalm_cluster::{AdminRequest, Key, nonce};
use becalm_node::Request;

pub struct Guard {
    key: Key,
    node: String,
    challenge: String,
}

impl Guard {
    pub fn new(key: Key, node: String) -> Guard {
        Guard { key, node, challenge: nonce() }
    }

    pub fn challenge(&self) -> &str {
        &self.challenge
    }

    /// A command uses the challenge up, so that whoever overheard it cannot repeat it.
    pub fn admits(&mut self, request: &Request) -> bool {
        let signature = request.authorization.and_then(|value| value.strip_prefix(b"Bearer "));
        let (Some(signature), Some(body)) = (signature, request.body) else { return false };
        let Request { method, target, .. } = *request;
        let signed = AdminRequest { node: &self.node, challenge: &self.challenge, method, target, body };
        let admitted = self.key.has_signed(&signed.parts(), signature);
        if admitted && method != "GET" {
            self.challenge = nonce();
        }
        admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_is_good_for_one_command_to_one_node() {
        let key = Key("key".into());
        let mut guard = Guard::new(key.clone(), "a".into());
        let challenge = guard.challenge().to_owned();
        let signed = || AdminRequest { node: "a", challenge: &challenge, method: "POST", target: "/x", body: b"1" };
        let mut admits = |key: &Key, signed: AdminRequest| {
            let header = format!("Bearer {}", key.sign(&signed.parts()));
            let authorization = Some(header.as_bytes());
            guard.admits(&Request { method: "POST", target: "/x", authorization, body: Some(b"1") })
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

    /// Whoever listens at a node's address while it is down could otherwise have a command signed for its next start.
    #[test]
    fn no_two_starts_begin_with_one_challenge() {
        let [first, second] = [(); 2].map(|()| Guard::new(Key("key".into()), "a".into()));
        assert_ne!(first.challenge(), second.challenge());
    }
}
