//! One pass of a rollout: restarts the machines in turn, until every node has a certain build and serves a certain version.
//!
//! It keeps no record. What is left to do follows from what the nodes say, so it can be interrupted and run again.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::{Deployed, Machine, Node};
use becalm_node::Version;

use crate::admin::{Admin, Answer};
use crate::status::{Report, await_roll_call};

const BETWEEN_LOOKS: Duration = Duration::from_millis(250);
/// A node that has been silent for this long since a restart is taken for dead, and not for one that is still starting.
const START_LIMIT: Duration = Duration::from_secs(30);
const ROLL_CALL_LIMIT: Duration = Duration::from_secs(30);

/// Restarts a machine's nodes.
pub type Restart<'a> = dyn FnMut(&Machine, &[&Node]) -> Result<()> + 'a;

impl<'a> Admin<'a> {
    /// What each node that is still in the cluster runs, or `None` if it does not answer.
    pub fn deployed(&self) -> Vec<(&'a Node, Option<Deployed>)> {
        let answers = self.with_each(|node| self.deployed_at(node));
        self.cluster.nodes.iter().zip(answers).filter(|(node, _)| !node.is_retired).collect()
    }

    pub fn deployed_at(&self, node: &Node) -> Option<Deployed> {
        self.get(node, "/program").ok()
    }

    pub fn source(&self, node: &Node, version: Version) -> Result<String> {
        self.get(node, &format!("/program/{version:016x}")).with_context(|| format!("cannot ask `{}`", node.name))
    }

    /// Restarts each machine with a node that is not yet as `is_wanted` says, and returns once the cluster is ready.
    ///
    /// A machine is stopped only while the cluster is ready, or while all nodes that do not answer are on that machine. The wait
    /// for either lasts at most `patience`.
    pub fn roll(&self, is_wanted: impl Fn(&Deployed) -> bool, patience: Duration, restart: &mut Restart) -> Result<()> {
        let (mut restarts, mut since) = (BTreeMap::<&str, usize>::new(), Instant::now());
        loop {
            let all = self.deployed();
            let count = |node: &Node| restarts.get(&*node.machine).copied().unwrap_or(0);
            let silent = Vec::from_iter(all.iter().filter(|(_, it)| it.is_none()).map(|&(node, _)| node));
            let outdated = all.iter().find(|(_, it)| !it.as_ref().is_some_and(&is_wanted)).map(|&(node, _)| node);
            let is_due = |node: &Node| count(node) == 0 || count(node) == 1 && since.elapsed() > START_LIMIT;
            let is_outdated =
                |node: &Node| all.iter().any(|(own, it)| *own == node && !it.as_ref().is_some_and(&is_wanted));
            let obstacle = self.obstacle(silent.first().map(|node| &*node.machine), is_outdated);
            let next = match (silent.first(), obstacle, outdated) {
                (Some(&node), None, _) if is_due(node) => node,
                (None, None, None) => return Ok(()),
                (None, None, Some(node)) if count(node) == 0 => node,
                (None, None, Some(node)) => bail!(
                    "`{}` has been restarted, but not with the binaries in $BECALM_BIN and the file $BECALM_CLUSTER",
                    node.name
                ),
                (silent, obstacle, _) => {
                    let reason = obstacle.or(silent.map(|node| format!("`{}` does not answer", node.name)));
                    ensure!(
                        since.elapsed() < patience,
                        "the cluster is not ready. Put that right, and run this again\n{}",
                        reason.unwrap_or_default()
                    );
                    sleep(BETWEEN_LOOKS);
                    continue;
                }
            };
            let nodes = Vec::from_iter(all.iter().map(|&(node, _)| node).filter(|it| it.machine == next.machine));
            restart(self.cluster.machine_of(next), &nodes)?;
            *restarts.entry(&next.machine).or_default() += 1;
            since = Instant::now();
        }
    }

    /// Why no machine may be stopped now; or, if one is `ailing`, why the others cannot do without it.
    fn obstacle(&self, ailing: Option<&str>, is_outdated: impl Fn(&Node) -> bool) -> Option<String> {
        // The cure for a build that may not go out is to replace it.
        let excused = |mut answers: Vec<Answer>| {
            let outdated = answers.iter_mut().zip(&self.cluster.nodes).filter(|(_, node)| is_outdated(node));
            outdated.flat_map(|(answer, _)| answer).for_each(|status| status.unjudged_build = None);
            answers
        };
        let answers = excused(self.ask_all());
        let report = Report::new(self.cluster, &answers, None, None);
        if let Some(machine) = ailing {
            let mut others =
                self.cluster.nodes.iter().zip(&answers).filter(|(it, _)| it.machine != machine && !it.is_retired);
            return (!others.all(|(_, answer)| answer.as_ref().is_ok_and(|it| it.ready))).then(|| report.to_string());
        } else if !report.ready {
            return Some(report.to_string());
        }
        let answers = excused(await_roll_call(self, ROLL_CALL_LIMIT));
        let report = Report::new(self.cluster, &answers, None, None).with_roll_call(&answers);
        (!report.ready).then(|| report.to_string())
    }
}
