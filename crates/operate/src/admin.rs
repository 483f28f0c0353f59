//! Asks nodes on their admin ports.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::{Cluster, Node};
use becalm_node::Status;

/// Each takes a thread and a socket, and many systems allow a process only 1,024 open files.
const MOST_AT_ONCE: usize = 400;

/// A node's status, or why it gave none.
pub type Answer = Result<Status, String>;

pub struct Admin<'a> {
    cluster: &'a Cluster,
    agent: ureq::Agent,
}

impl<'a> Admin<'a> {
    pub fn new(cluster: &'a Cluster, timeout: Duration) -> Admin<'a> {
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).max_idle_connections(0);
        Admin { cluster, agent: config.timeout_global(Some(timeout)).build().new_agent() }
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
        self.tell(node, "settle", &word.to_string())?;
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
        self.tell(node, "refound", "")
    }

    fn tell(&self, node: &Node, path: &str, body: &str) -> Result<()> {
        let mut response = self.agent.post(self.url(node, path)).send(body)?;
        match response.status().as_u16() {
            200 => Ok(()),
            403 => bail!("that is for `{}`: run this on its machine, `{}`", node.name, node.machine),
            other => bail!("`{}` answered {other}: {}", node.name, response.body_mut().read_to_string()?),
        }
    }

    fn ask(&self, node: &Node) -> Result<Status> {
        let body = self.agent.get(self.url(node, "status")).call()?.body_mut().read_to_vec()?;
        serde_json::from_slice(&body).context("its answer is not a node's status")
    }

    fn url(&self, node: &Node, path: &str) -> String {
        format!("http://{}/{path}", self.cluster.machine_of(node).endpoint(node.admin_port))
    }
}
