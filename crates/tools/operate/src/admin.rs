//! Asks nodes on their admin ports.

use std::fmt;
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use becalm_cluster::{AdminAnswer, AdminRequest, Cluster, Key, Node, Order, Standing, nonce};
use becalm_node::{Layout, Release, ResolveRefusal, Status};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::admin_ports::AdminPorts;
pub use crate::admin_ports::KeptConnections;

/// Each takes a thread and a socket, and many systems allow a process only 1,024 open files.
const MOST_AT_ONCE: usize = 400;

/// How long a command waits for each answer.
pub const TIMEOUT: Duration = Duration::from_secs(5);
/// Another operator's command, a restart or its age can change a node's challenge before it is met. A refusal that is
/// not signed may hide that the command was carried out, so a command that is repeated after one must be harmless to repeat.
/// A request is repeated for this long, provided that the challenge has changed each time.
const CONTENTION_LIMIT: Duration = Duration::from_secs(10);
/// It is also repeated this often, since each refusal shows that another command has got through, however slowly.
const LEAST_REPEATS: usize = 300;
/// The pause before a repeat is random, and up to this long, so that commands which have collided draw apart.
const LONGEST_PAUSE: Duration = Duration::from_millis(50);

/// A node's status, or why it gave none.
pub type Answer = Result<Status, NoStatus>;

#[derive(Clone, Debug)]
pub enum NoStatus {
    /// It gave no answer that can be believed, for this reason.
    Down(String),
    /// It runs a release that this one cannot work with, so nothing else that it says is used.
    OtherRelease(Release),
    /// It answers in the clear, although the cluster has certificates. Every node of release 0.1.0 does.
    WithoutTls,
}

impl NoStatus {
    fn of(error: anyhow::Error) -> NoStatus {
        let of_tls = match error.downcast_ref() {
            Some(ureq::Error::Io(error)) => error.get_ref().and_then(|it| it.downcast_ref()),
            _ => None,
        };
        match of_tls {
            Some(rustls::Error::InvalidMessage(rustls::InvalidMessage::InvalidContentType)) => NoStatus::WithoutTls,
            _ => NoStatus::Down(error.to_string()),
        }
    }
}

impl From<&str> for NoStatus {
    fn from(reason: &str) -> NoStatus {
        NoStatus::Down(reason.into())
    }
}

impl fmt::Display for NoStatus {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            NoStatus::Down(reason) => f.write_str(reason),
            NoStatus::WithoutTls => {
                f.write_str("it answers without TLS, so it runs Becalm 0.1.0, or its cluster file has no `tls`")
            }
            NoStatus::OtherRelease(theirs) => write!(f, "it runs another release of Becalm, {theirs}"),
        }
    }
}

pub struct Admin<'a> {
    pub cluster: &'a Cluster,
    key: Key,
    ports: AdminPorts<'a>,
}

impl<'a> Admin<'a> {
    pub fn new(cluster: &'a Cluster, timeout: Duration) -> Result<Admin<'a>> {
        Ok(Admin { cluster, key: cluster.load_secrets()?.admin_key, ports: AdminPorts::new(cluster, timeout)? })
    }

    pub fn keeping(cluster: &'a Cluster, timeout: Duration, kept: &mut KeptConnections) -> Result<Admin<'a>> {
        let ports = AdminPorts::keeping(cluster, timeout, kept)?;
        Ok(Admin { cluster, key: cluster.load_secrets()?.admin_key, ports })
    }

    /// Asks every node for its status, and returns the answers in the order of the cluster's nodes.
    pub fn ask_all(&self) -> Vec<Answer> {
        self.with_each(|node| read_status(&self.send(node, "GET", "/status", b"").map_err(NoStatus::of)?))
    }

    /// Tells every replica to find out which nodes it can reach. Returns, for each node, why that failed if it did.
    pub fn call_the_roll(&self) -> Vec<Result<(), String>> {
        let tell = |node: &Node| self.tell(node, "/roll-call", "").map_err(|error| format!("{error:#}"));
        self.with_each(|node| if node.keeps_data() { tell(node) } else { Ok(()) })
    }

    /// Ends a replica's report that it has served after a rollback, or may hide a recovery under 0.1.0. Returns whether it had one.
    pub fn acknowledge_rollback(&self, node: &Node) -> Result<bool> {
        let status = self.ask(node).with_context(|| format!("cannot ask `{}`", node.name))?;
        let is_reported = status.served_after_rollback || status.old_recovery;
        if is_reported {
            self.tell(node, "/acknowledge-rollback", "")?;
        }
        Ok(is_reported)
    }

    /// A node's page for Prometheus.
    pub fn metrics(&self, node: &Node) -> Result<String> {
        ensure!(!node.is_retired, "it has left the cluster");
        let authorization = format!("Bearer {}", self.key.metrics_token());
        let mut response = self.ports.send(node, "GET", "/metrics", Some(&authorization), b"")?;
        let (status, page) = (response.status().as_u16(), response.body_mut().read_to_string()?);
        ensure!(status != 401, "it has another `admin_key` than {}", self.cluster.secrets_file().display());
        ensure!(status == 200, "it answered {status}: {page:?}");
        Ok(page)
    }

    /// The weight of a gateway or a front that is ready. One of an earlier release gives none, and wants its whole share.
    pub(crate) fn weight(&self, node: &Node) -> Result<u8> {
        #[derive(Deserialize)]
        struct Readiness {
            weight: Option<u8>,
        }
        let mut response = self.ports.send(node, "GET", "/ready", None, b"")?;
        ensure!(response.status() == 200, "it is not ready");
        Ok(serde_json::from_slice::<Readiness>(&response.body_mut().read_to_vec()?)?.weight.unwrap_or(100))
    }

    pub fn with_each<T: Send>(&self, request: impl Fn(&Node) -> T + Sync) -> Vec<T> {
        at_once(&self.cluster.nodes, request)
    }

    pub(crate) fn tell(&self, node: &Node, target: &str, body: &str) -> Result<()> {
        self.send(node, "POST", target, body.as_bytes())
            .map(drop)
            .with_context(|| format!("cannot tell `{}`", node.name))
    }

    /// Sends a `resolve`, and gives the leader's reason if it has refused that.
    pub(crate) fn propose(&self, leader: &Node, command: &str) -> Result<Option<ResolveRefusal>> {
        let answer = self.send(leader, "POST", "/resolve", command.as_bytes());
        let answer = answer.with_context(|| format!("cannot tell `{}`", leader.name))?;
        serde_json::from_slice(&answer).context("it does not answer as a node does")
    }

    /// Asks the leader that was told this `resolve` or `cancel` whether it took effect.
    pub(crate) fn confirms(&self, leader: &Node, command: &str) -> Result<bool> {
        Ok(self.send(leader, "POST", "/confirm", command.as_bytes())? == b"true")
    }

    pub(crate) fn ask(&self, node: &Node) -> Result<Status> {
        self.get(node, "/status")
    }

    pub(crate) fn get<T: DeserializeOwned>(&self, node: &Node, target: &str) -> Result<T> {
        serde_json::from_slice(&self.send(node, "GET", target, b"")?).context("it does not answer as a node does")
    }

    /// Signs the request, and gives the body of a successful response that the node has signed.
    pub fn send(&self, node: &Node, method: &str, target: &str, body: &[u8]) -> Result<Vec<u8>> {
        ensure!(!node.is_retired, "it has left the cluster");
        self.send_even_if_retired(node, method, target, body)
    }

    /// Gives a node of this machine an order of its agent's.
    pub fn order(&self, node: &Node, order: &Order) -> Result<()> {
        self.send_even_if_retired(node, "POST", "/order", &serde_json::to_vec(order)?).map(drop)
    }

    pub fn standing(&self, node: &Node) -> Result<Standing> {
        Ok(serde_json::from_slice(&self.send_even_if_retired(node, "GET", "/standing", b"")?)?)
    }

    /// The layout that a node runs with, without its seed.
    pub fn layout(&self, node: &Node) -> Result<Layout> {
        self.get(node, "/layout")
    }

    fn send_even_if_retired(&self, node: &Node, method: &str, target: &str, body: &[u8]) -> Result<Vec<u8>> {
        let (deadline, mut refused) = (Instant::now() + CONTENTION_LIMIT, None);
        let mut repeats = 0;
        loop {
            let mut response = self.ports.send(node, "GET", "/challenge", None, b"")?;
            let challenge = &response.body_mut().read_to_string()?;
            ensure!(response.status() != 400, "it takes only HTTPS from here, so the cluster file must have `tls`");
            ensure!(
                refused.as_ref() != Some(challenge),
                "it has another name, or another `admin_key` than {}",
                self.cluster.secrets_file().display()
            );
            let signature = self.key.sign(&AdminRequest { node: &node.name, challenge, method, target, body }.parts());
            let authorization = format!("Bearer {signature}.{}.{challenge}", nonce());
            let response = self.ports.send(node, method, target, Some(&authorization), body)?;
            let (status, answer) = (response.status().as_u16(), self.verify(&authorization, response));
            if status != 401 {
                let answer = answer?;
                if status == 206 && !target.starts_with("/slice") {
                    return self.fetch_slices(node, serde_json::from_slice(&answer)?);
                }
                ensure!(status == 200, "it answered {status}: {}", String::from_utf8_lossy(&answer));
                return Ok(answer);
            }
            // A refusal that is not signed may hide that the call was halted, and the repeat would then be taken for a
            // second command.
            ensure!(
                target != "/resolve" || answer.is_ok(),
                "it asks for a new signature, and may have had this command"
            );
            repeats += 1;
            ensure!(
                Instant::now() < deadline || repeats < LEAST_REPEATS,
                "its challenge keeps changing, as when many commands run at once"
            );
            refused = Some(challenge.clone());
            std::thread::sleep(LONGEST_PAUSE * (RandomState::new().hash_one(challenge) % 100) as u32 / 100);
        }
    }

    /// Fetches an answer that was too long to be sent whole.
    fn fetch_slices(&self, node: &Node, (id, length): (u64, usize)) -> Result<Vec<u8>> {
        let mut answer = Vec::new();
        while answer.len() < length {
            let slice = self.send_even_if_retired(node, "GET", &format!("/slice?of={id},{}", answer.len()), b"")?;
            ensure!(!slice.is_empty(), "it does not answer as a node does");
            answer.extend(slice);
        }
        Ok(answer)
    }

    /// Nothing of an answer is believed, or shown, unless it is the node's own answer to this very request.
    fn verify(&self, authorization: &str, mut response: ureq::http::Response<ureq::Body>) -> Result<Vec<u8>> {
        let (status, body) = (response.status().as_u16(), response.body_mut().read_to_vec()?);
        let answer = AdminAnswer { authorization: authorization.as_bytes(), status, body: &body };
        let signature = response.headers().get(AdminAnswer::HEADER);
        ensure!(
            signature.is_some_and(|signature| answer.is_signed(&self.key, signature.as_bytes())),
            "its answer ({status}) is not signed with the `admin_key`, so it may have been changed on the way"
        );
        Ok(body)
    }
}

/// Makes a request for each of the `targets`, many at a time, and gives the answers in order.
pub(crate) fn at_once<A: Sync, T: Send>(targets: &[A], request: impl Fn(&A) -> T + Sync) -> Vec<T> {
    let next = AtomicUsize::new(0);
    let work = || {
        let ids = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        ids.map_while(|id| Some((id, request(targets.get(id)?)))).collect::<Vec<_>>()
    };
    let mut answers: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..targets.len().min(MOST_AT_ONCE)).map(|_| scope.spawn(work)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("asking does not panic")).collect()
    });
    answers.sort_by_key(|(id, _)| *id);
    answers.into_iter().map(|(_, answer)| answer).collect()
}

/// Reads a node's signed answer to `GET /status`. The release comes first, since the rest may differ from one to the next.
pub(crate) fn read_status(answer: &[u8]) -> Answer {
    #[derive(Deserialize)]
    struct Head {
        #[serde(default = "Release::first")]
        release: Release,
    }
    const ILLEGIBLE: &str = "it does not answer as a node does";
    let (Head { release }, ours) = (serde_json::from_slice(answer).map_err(|_| ILLEGIBLE)?, Release::this());
    match serde_json::from_slice(answer) {
        Ok(status) if release.wire_format == ours.wire_format => Ok(status),
        _ if release != ours => Err(NoStatus::OtherRelease(release)),
        _ => Err(ILLEGIBLE.into()),
    }
}
