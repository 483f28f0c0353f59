//! Replicas whose build lacks a version that is served. A leader finds that out when it is asked for the version, but a
//! follower seems well until some other replica is stopped, and it leads.

use std::collections::BTreeSet;

use becalm_node::Status;

use super::{Node, Problem};
use crate::admin::Answer;

pub fn find(nodes: &[Node], answers: &[Answer]) -> Option<Problem> {
    let served = BTreeSet::from_iter(answers.iter().flatten().filter_map(|status| status.serves));
    let lacks = |status: &Status| status.groups > 0 && !served.iter().all(|version| status.carries.contains(version));
    let lacking = nodes.iter().zip(answers).filter(|(_, answer)| answer.as_ref().is_ok_and(lacks));
    let nodes = Vec::from_iter(lacking.map(|(node, _)| (node.name.clone(), 1)));
    (!nodes.is_empty()).then_some(Problem {
        name: "replicas_without_version",
        title: "Replicas lack a version that a gateway or a front serves",
        advice: "While one leads, requests that need it get 504. Restart them on a build that has it, or `serve` one that all \
                 have. Between those restarts, wait for `becalm status --ready --despite-versions`.",
        nodes,
    })
}
