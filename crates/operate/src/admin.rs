//! Asks nodes on their admin ports.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::{AdminRequest, Cluster, Key, Node};
use becalm_node::Status;

/// Each takes a thread and a socket, and many systems allow a process only 1,024 open files.
const MOST_AT_ONCE: usize = 400;

/// Another operator's command, or a restart, can change a node's challenge before it is met.
const ATTEMPTS: usize = 3;

/// A node's status, or why it gave none.
pub type Answer = Result<Status, String>;

pub struct Admin<'a> {
    cluster: &'a Cluster,
    key: Key,
    agent: ureq::Agent,
}

impl<'a> Admin<'a> {
    pub fn new(cluster: &'a Cluster, timeout: Duration) -> Result<Admin<'a>> {
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).max_idle_connections(0);
        let agent = config.max_redirects(0).timeout_global(Some(timeout)).build().new_agent();
        Ok(Admin { cluster, key: cluster.load_secrets()?.admin_key, agent })
    }

    /// In the order of the cluster's nodes.
    pub fn ask_all(&self) -> Vec<Answer> {
        let (nodes, next) = (&self.cluster.nodes, AtomicUsize::new(0));
        let work = || {
            let ids = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            ids.map_while(|id| Some((id, self.ask(nodes.get(id)?).map_err(|it| it.to_string())))).collect::<Vec<_>>()
        };
        let mut answers: Vec<_> = std::thread::scope(|scope| {
            let threads: Vec<_> = (0..nodes.len().min(MOST_AT_ONCE)).map(|_| scope.spawn(work)).collect();
            threads.into_iter().flat_map(|thread| thread.join().expect("asking does not panic")).collect()
        });
        answers.sort_by_key(|(id, _)| *id);
        answers.into_iter().map(|(_, answer)| answer).collect()
    }

    /// Gives the stuck call that has this idempotency key the response that its service would have given.
    pub fn settle(&self, key: &str, status: u16, body: &str) -> Result<&'a Node> {
        let workflow =
            |answer: &Status| answer.stuck_calls.iter().find(|it| it.idempotency_key == key).map(|it| it.workflow);
        let answers = self.cluster.nodes.iter().zip(self.ask_all());
        let found = answers.filter_map(|(node, answer)| Some((node, workflow(&answer.ok()?)?))).next();
        let (node, number) =
            found.with_context(|| format!("no node that answers has a stuck call with the key {key}"))?;

        let word = serde_json::json!({ "workflow": number, "status": status, "body": body });
        self.tell(node, "/settle", &word.to_string())?;
        let settled = workflow(&self.ask(node)?).is_none();
        ensure!(settled, "the call is still stuck: that status and body match no `answer` of the program's service");
        Ok(node)
    }

    /// Founds a stopped consensus group again from its last member.
    pub fn refound(&self, node: &Node) -> Result<()> {
        ensure!(
            self.ask(node)?.last_member,
            "`{}` is not the last member of a group that has stopped. Every other replica of its shard must be running, \
             and have lost the group's state",
            node.name
        );
        self.tell(node, "/refound", "")
    }

    fn tell(&self, node: &Node, target: &str, body: &str) -> Result<()> {
        self.send(node, "POST", target, body.as_bytes())
            .map(drop)
            .with_context(|| format!("cannot tell `{}`", node.name))
    }

    fn ask(&self, node: &Node) -> Result<Status> {
        serde_json::from_slice(&self.send(node, "GET", "/status", b"")?).context("its answer is not a node's status")
    }

    /// Signs the request, and gives the body of a successful response.
    fn send(&self, node: &Node, method: &str, target: &str, body: &[u8]) -> Result<Vec<u8>> {
        let base = format!("http://{}", self.cluster.machine_of(node).endpoint(node.admin_port));
        for _ in 0..ATTEMPTS {
            let challenge = &self.agent.get(format!("{base}/challenge")).call()?.body_mut().read_to_string()?;
            let signature = self.key.sign(&AdminRequest { node: &node.name, challenge, method, target, body }.parts());
            let request = ureq::http::Request::builder().method(method).uri(format!("{base}{target}"));
            let mut response =
                self.agent.run(request.header("Authorization", format!("Bearer {signature}")).body(body)?)?;
            match response.status().as_u16() {
                200 => return Ok(response.body_mut().read_to_vec()?),
                401 => continue,
                other => bail!("it answered {other}: {}", response.body_mut().read_to_string()?),
            }
        }
        bail!("it has another name, or another `admin_key` than {}", self.cluster.secrets_file().display())
    }
}
