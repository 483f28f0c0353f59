//! The last step of `becalm status --ready`, which is a roll call.
//!
//! A replica watches only its peers. If some other node cannot reach it, all seems well until another replica of its shard
//! is stopped, and that node has no majority left. So each replica is told to exchange a message with every node.

use std::time::{Duration, Instant};

use super::{Problem, Report};
use crate::admin::{Admin, Answer, NoStatus};

const BETWEEN_LOOKS: Duration = Duration::from_millis(50);

/// Calls the roll of a cluster that is otherwise ready, and returns the answers once every node has been heard, or `patience` has
/// passed. A replica that could not be told counts as down.
pub fn await_roll_call(admin: &Admin, patience: Duration) -> Vec<Answer> {
    let (told, deadline) = (admin.call_the_roll(), Instant::now() + patience);
    loop {
        let answers = Vec::from_iter(
            told.iter().zip(admin.ask_all()).map(|(told, answer)| told.clone().map_err(NoStatus::Down).and(answer)),
        );
        if cut_links(&answers).all(|(_, other)| admin.cluster.nodes[other].is_retired) || Instant::now() >= deadline {
            return answers;
        }
        std::thread::sleep(BETWEEN_LOOKS);
    }
}

impl Report {
    /// Takes into account what answers say of a roll call.
    pub fn with_roll_call(mut self, answers: &[Answer]) -> Report {
        let name = |id: usize| self.names[id].as_ref();
        let nodes = Vec::from_iter(
            cut_links(answers).filter_map(|(a, b)| Some((format!("{} from {}", name(b)?, name(a)?), 1))),
        );
        if !nodes.is_empty() {
            (self.ready, self.healthy) = (false, false);
            self.problems.push(Problem {
                name: "cut_links",
                title: "Nodes cannot be reached from replicas",
                advice: "Mend the network between their peer ports, or the disk of a replica that reaches nobody. Stopping a replica \
                         now could leave a node with no majority.",
                nodes,
            });
        }
        self
    }
}

/// Each replica, with each node that has not answered it. A gateway that is about to be added may be in the replica's
/// cluster file, and not yet in ours.
fn cut_links(answers: &[Answer]) -> impl Iterator<Item = (usize, usize)> {
    let statuses = answers.iter().enumerate().filter_map(|(id, answer)| Some((id, answer.as_ref().ok()?)));
    let links = statuses.flat_map(|(id, status)| status.unheard.iter().map(move |&other| (id, other as usize)));
    links.filter(|&(_, other)| other < answers.len())
}
