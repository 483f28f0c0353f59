//! Finds the webhooks that have a secret in common. The checker compares only their settings, and gateways their values.

use std::collections::BTreeSet;

use becalm_cluster::Cluster;
use becalm_operate::admin::Answer;
use becalm_operate::status::Problem;

/// Names each node that has such webhooks, and warns of their settings.
pub fn problem(cluster: &Cluster, answers: &[Answer]) -> Option<Problem> {
    let statuses = cluster.nodes.iter().zip(answers).filter_map(|(node, answer)| Some((node, answer.as_ref().ok()?)));
    let sharing = Vec::from_iter(statuses.filter(|(_, status)| !status.shared_secrets.is_empty()));
    let names = sharing.iter().flat_map(|(_, status)| &status.shared_secrets);
    for name in BTreeSet::from_iter(names) {
        eprintln!("warning: the setting {name:?} has a secret that another webhook has too");
    }
    let nodes = Vec::from_iter(sharing.iter().map(|(node, it)| (node.name.clone(), it.shared_secrets.len() as u64)));
    (!nodes.is_empty()).then_some(Problem {
        name: "shared_secrets",
        title: "Webhooks have a secret in common, so whoever has seen a delivery for one can send it to another",
        advice: "Give each a secret of its own. If the sender has only one, have each route test that the body says what it \
                 acts on, and then give `status` the option `--despite-shared-secrets`.",
        nodes,
    })
}
