//! What the admin port refuses before it looks for a signature, so that a cluster with TLS shows the network nothing.
//!
//! Only `/ready` and `/badge` are answered to another machine in the clear, since probes have no credential. The metrics
//! show the amount of business, so they need a token. That is not the `admin_key`, which would
//! let a scraper give commands.

use becalm_cluster::Key;
use becalm_node::Request;

use super::readiness::{FOR_AN_AGENT_CHECK, READY};
use becalm_net::http::{Privacy, Response};

pub struct Access {
    key: Key,
}

impl Access {
    pub fn new(key: Key) -> Access {
        Access { key }
    }

    pub fn refusal(&self, privacy: Privacy, request: &Request) -> Option<Response<'static>> {
        let token = request.authorization.and_then(|value| value.strip_prefix(b"Bearer "));
        match (privacy, request.target) {
            (Privacy::Exposed, target) if ![READY, FOR_AN_AGENT_CHECK, "/badge"].contains(&target) => {
                let detail = "From another machine, all but /ready takes HTTPS. See `becalm deploy prometheus`.";
                Some(Response::problem(400, "invalid", detail))
            }
            (_, "/metrics") if !token.is_some_and(|token| self.key.is_metrics_token(token)) => {
                let detail = "Run `becalm metrics`, or send the token that `becalm deploy prometheus` writes.";
                Some(Response::problem(401, "unauthorized", detail))
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(privacy: Privacy, target: &str, token: &str) -> Option<u16> {
        let header = format!("Bearer {token}");
        let request = Request {
            method: "GET",
            target,
            authorization: Some(header.as_bytes()),
            body: Some(b""),
            ..Request::default()
        };
        Access::new(Key("key".into())).refusal(privacy, &request).map(|response| response.status)
    }

    #[test]
    fn another_machine_gets_only_readiness_in_the_clear() {
        let token = Key("key".into()).metrics_token();
        assert_eq!(refusal(Privacy::Exposed, "/ready", ""), None);
        assert_eq!(refusal(Privacy::Exposed, "/ready?agent", ""), None);
        for target in ["/metrics", "/challenge", "/status", "/workflows?from=0", "/resolve"] {
            assert_eq!(refusal(Privacy::Exposed, target, &token), Some(400), "{target}");
            assert_eq!(refusal(Privacy::NotNeeded, target, &token), None, "{target}");
        }
    }

    #[test]
    fn the_metrics_need_this_clusters_token_over_tls() {
        let [own, other] = ["key", "other"].map(|key| Key(key.into()).metrics_token());
        let refusals = [&own, &other, "key", ""].map(|token| refusal(Privacy::Encrypted, "/metrics", token));
        assert_eq!(refusals, [None, Some(401), Some(401), Some(401)]);
    }

    #[test]
    fn a_client_on_the_nodes_machine_needs_the_token_for_the_metrics() {
        assert_eq!(refusal(Privacy::NotNeeded, "/metrics", ""), Some(401), "the metrics are open");
    }
}
