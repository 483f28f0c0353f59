//! Nodes that were started with different cluster files, programs or releases. Each may be well by its own account, and they may
//! even hear each other over links that are open already, but the next restart can cut them apart.

use std::collections::BTreeMap;

use becalm_node::{NodeId, Status};

use super::{Node, Problem, State};
use crate::admin::Answer;

pub fn find(nodes: &[Node], answers: &[Answer]) -> Option<Problem> {
    let problem = |name, title, advice, digest: fn(&Status) -> u64| {
        let odd: Vec<_> =
            odd_ones_out(answers, digest).iter().map(|&id| (nodes[id as usize].name.clone(), 1)).collect();
        (!odd.is_empty()).then_some(Problem { name, title, advice, nodes: odd })
    };
    let of_identities = problem(
        "mixed_identities",
        "Nodes have another program, layout or seed than most",
        "Their logs say what differs. Restart whichever are wrong with the cluster file and binaries that the data was made with.",
        |status| status.identity,
    );
    of_identities.or(problem(
        "mixed_addresses",
        "Nodes have other addresses for the replicas than most",
        "An address cannot change in a rolling restart. Stop the whole cluster, and start it with one cluster file.",
        |status| status.addresses,
    ))
}

/// The nodes that run a release which this command cannot work with.
pub fn other_releases(nodes: &[Node]) -> Option<Problem> {
    let others = nodes.iter().filter(|node| node.state == State::OtherRelease);
    let nodes = Vec::from_iter(others.filter_map(|it| Some((format!("{}: {}", it.name, it.error.as_ref()?), 1))));
    (!nodes.is_empty()).then_some(Problem {
        name: "other_release",
        title: "Nodes run another release of Becalm than this command",
        advice: "To operate them, use the `becalm` of their release. To upgrade, stop every node, and only then start them all \
                 with binaries that the newer `becalm` has built: nodes of different wire formats do not link.",
        nodes,
    })
}

/// The nodes that answered with another digest than the most common one.
pub fn odd_ones_out(answers: &[Answer], digest: fn(&Status) -> u64) -> Vec<NodeId> {
    let mut factions = BTreeMap::<u64, Vec<NodeId>>::new();
    for (answer, id) in answers.iter().zip(0..) {
        answer.iter().for_each(|status| factions.entry(digest(status)).or_default().push(id));
    }
    let mut factions: Vec<_> = factions.into_values().collect();
    factions.sort_by_key(Vec::len);
    factions.pop();
    factions.concat()
}
