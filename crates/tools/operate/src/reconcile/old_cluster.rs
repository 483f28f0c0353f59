//! Looks for the cluster that a restore replaces, which would sell and charge beside it.
//!
//! Its addresses may be a stranger's by now, so they are sent nothing but a request for a badge, which needs no credential.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use becalm_cluster::Cluster;
use becalm_node::{ChecklistChange, Tuning};
use ureq::{Agent, Timeout};

use super::{HeldShard, held_shards};
use crate::admin::{Admin, TIMEOUT, at_once};
use crate::copies::{Copies, Sighting};
use crate::status::Problem;

/// The name by which an operator waives the wait for the old cluster.
pub const OLD_CLUSTER: &str = "old-cluster";
/// What the operator must see to where nothing keeps the old cluster out, and the option of `resume` that says so.
pub const STATEMENT: &str = "Nothing can keep the cluster that was backed up from running again, and it would sell and charge \
                             beside this one. Make sure that it has been stopped since before you exported your services' \
                             records and can never start, or else revoke its keys at your services.";
pub const STATEMENT_OPTION: &str = "--old-cluster-is-stopped";
/// Each command waits this long if the old machines are gone.
const CONNECT_LIMIT: Duration = Duration::from_secs(2);
const BETWEEN_LOOKS: Duration = Duration::from_secs(1);

impl Admin<'_> {
    /// The addresses or the folders at which the old cluster answers. If there are any, or were, the held shards remember that.
    pub fn look_for_old_cluster(&self, held: &[HeldShard]) -> Result<Vec<String>> {
        if held.iter().all(|shard| shard.is_drill) {
            return Ok(Vec::new());
        }
        let sighting = self.sighting()?;
        let found = self.places_that_answer(&sighting);
        if !found.is_empty() || sighting.missed_a_run {
            self.checklists(held, Some(ChecklistChange::MeetOldCluster))?;
        }
        if sighting.missed_a_run {
            Copies::open(self.cluster)?.map_or(Ok(()), Copies::catch_up)?;
        }
        Ok(found)
    }

    /// Whether only the operator can know that the old cluster will not run again. Its silence is no proof.
    pub fn needs_statement(&self, held: &[HeldShard]) -> Result<bool> {
        let old_nodes = &self.cluster.old_nodes;
        let is_here = |address: &String| address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback());
        let is_kept_out = old_nodes.iter().all(is_here) && self.sighting()?.is_accounted_for;
        Ok(held.iter().any(|shard| !shard.is_drill) && !old_nodes.is_empty() && !is_kept_out)
    }

    /// The last step before any shard is resumed.
    pub(super) fn replace_old_cluster(&self, held: &[HeldShard], is_waived: bool, is_stated: bool) -> Result<()> {
        ensure!(
            is_waived || is_stated || !self.needs_statement(held)?,
            "nothing was resumed. {STATEMENT} Then add `{STATEMENT_OPTION}`"
        );
        Copies::open(self.cluster)?.map_or(Ok(()), |copies| copies.resume(is_waived)).context("nothing was resumed")
    }

    fn sighting(&self) -> Result<Sighting> {
        Copies::open(self.cluster)?.map_or(Ok(Sighting::default()), |copies| copies.look())
    }

    fn places_that_answer(&self, sighting: &Sighting) -> Vec<String> {
        let folders = sighting.running.iter().map(|folder| folder.display().to_string());
        old_nodes_that_answer(self.cluster).into_iter().chain(folders).collect()
    }

    /// The problem of a restore whose old cluster runs too, as when that has come back since `resume`.
    pub fn problem_of_old_cluster(&self) -> Option<Problem> {
        let found = match self.cluster.drill {
            true => Vec::new(),
            false => self.places_that_answer(&self.sighting().unwrap_or_default()),
        };
        (!found.is_empty()).then(|| Problem {
            name: "old_cluster_answers",
            title: "The cluster that this one was restored from still answers, and may sell and charge beside it",
            advice: "Stop it for good, and look in your services' records for what it has done. If you have cut it off from \
                     its clients and its services, delete `old_nodes` from the cluster file.",
            nodes: found.into_iter().map(|address| (address, 1)).collect(),
        })
    }

    /// What an operator must be told of the old cluster at the end of a restore, if anything.
    pub fn warning_of_old_cluster(&self) -> Result<Option<String>> {
        Ok(self.look_for_old_cluster(&held_shards(&self.ask_all()))?.first().map(|it| still_answers(it)))
    }

    /// If the old cluster has answered since the restore, waits until it has been silent for a whole quiet time, and takes back
    /// every receipt. `report` is told the seconds of that wait.
    pub fn outwait_old_cluster(&self, patience: Duration, report: impl FnOnce(u64)) -> Result<()> {
        let held = held_shards(&self.ask_all());
        let expect_silence = || match self.look_for_old_cluster(&held)?.first() {
            Some(address) => Err(anyhow::anyhow!(still_answers(address))),
            None => Ok(Instant::now()),
        };
        let silent_since = expect_silence()?;
        let has_no_rival = self.cluster.old_nodes.is_empty() && !self.sighting()?.is_accounted_for;
        if has_no_rival || !self.checklists(&held, None)?.iter().any(|it| it.1.has_met_old_cluster) {
            return Ok(());
        }
        let usual = Duration::from_micros(Tuning::default().quiet_time);
        let quiet = self.cluster.quiet_seconds.map_or(usual, |it| Duration::from_secs(it.get().into()));
        ensure!(quiet <= patience, "the quiet time is not over: it begins now, since the old cluster has answered");
        report(quiet.as_secs());
        while expect_silence()? <= silent_since + quiet {
            std::thread::sleep(BETWEEN_LOOKS);
        }
        self.checklists(&held, Some(ChecklistChange::OutwaitOldCluster)).map(drop)
    }
}

pub(super) fn still_answers(address: &str) -> String {
    format!(
        "The cluster that was backed up still answers at {address}, and would sell and charge beside this one. Stop all of it \
         for good. If you have cut it off from its clients and its services instead, give `--waive {OLD_CLUSTER}`. For a \
         drill, restore again with `--drill`."
    )
}

fn old_nodes_that_answer(cluster: &Cluster) -> Vec<String> {
    let own = BTreeSet::from_iter(cluster.nodes.iter().filter(|node| !node.is_retired).flat_map(|node| {
        let ports = [node.admin_port, node.peer_port].into_iter().chain(node.http.map(|it| it.port()));
        ports.map(|port| cluster.machine_of(node).endpoint(port))
    }));
    let config = Agent::config_builder().proxy(None).http_status_as_error(false).max_redirects(0);
    let config = config.timeout_resolve(Some(TIMEOUT)).timeout_connect(Some(CONNECT_LIMIT));
    let agent = config.timeout_recv_response(Some(TIMEOUT)).timeout_recv_body(Some(TIMEOUT)).build().new_agent();
    let ask = |address: &String| agent.get(format!("http://{address}/badge")).call()?.body_mut().read_to_string();
    let look = |address: &String| (!own.contains(address) && is_old(cluster, ask(address))).then(|| address.clone());
    at_once(&cluster.old_nodes, look).into_iter().flatten().collect()
}

fn is_old(cluster: &Cluster, answer: Result<String, ureq::Error>) -> bool {
    let [name, restore] = cluster.badge();
    match answer {
        Ok(body) => match serde_json::from_str::<[String; 2]>(&body) {
            Ok([its_name, its_restore]) => its_name == name && its_restore != restore,
            // A node of an earlier release has no badge, and names a command in its refusal.
            Err(_) => body.contains("`becalm "),
        },
        // A node that is paused still accepts connections, and may go on at any moment.
        Err(error) => matches!(error, ureq::Error::Timeout(Timeout::RecvResponse)),
    }
}

#[test]
fn only_another_cluster_of_the_same_name_is_the_old_one() {
    let cluster = |name: &str, restore: Option<&str>| Cluster {
        name: name.into(),
        restore: restore.map(Into::into),
        ..Cluster::default()
    };
    let own = cluster("shop", Some("second"));
    let shows = |name, restore| is_old(&own, Ok(serde_json::to_string(&cluster(name, restore).badge()).unwrap()));
    assert!(shows("shop", None) && shows("shop", Some("first")));
    assert!(!shows("shop", Some("second")) && !shows("chat", None));
    assert!(is_old(&own, Ok("This needs a signature. Use `becalm status`.".into())));
    assert!(!is_old(&own, Ok("<h1>Not Found</h1>".into())));
    assert!(!is_old(&own, Err(ureq::Error::Timeout(Timeout::Connect))));
}

#[test]
fn an_old_node_that_is_paused_counts_as_running() {
    let paused = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let old_nodes = vec![paused.local_addr().unwrap().to_string()];
    assert_eq!(old_nodes_that_answer(&Cluster { old_nodes: old_nodes.clone(), ..Cluster::default() }), old_nodes);
}
