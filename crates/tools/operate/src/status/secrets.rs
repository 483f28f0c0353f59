//! Bare secrets that have changed without their services' addresses, or the reverse. New calls are then withheld, and
//! each further restart adds to them, so the cluster is not ready.

use becalm_cluster::Cluster;
use becalm_node::{Pairing, Status};

use super::{Node, Problem, Report};
use crate::admin::Answer;

pub const ADVICE: &str = "Restart no others yet. Write the secret as `account=NAME address=URL key=KEY`, with `replaces=OLD_KEY` \
                          if the account is the same, and restart the changed nodes first. If they are in several zones, wait \
                          between those for `becalm status --ready --despite-secrets`.";

/// The nodes that have the key or the address of a replica's sound pair, but not both. A gateway remembers no pairs, and
/// a new disk learns them only when it leads, so only this comparison shows their change.
pub fn find(nodes: &[Node], answers: &[Answer]) -> Option<Problem> {
    let statuses = || answers.iter().flatten().filter(|it| it.runs_workflows && it.unpaired_secrets.is_empty());
    let mut sound = Vec::from_iter(statuses().flat_map(|it| &it.bare_secrets));
    sound.sort();
    sound.dedup();
    let is_half_changed = |pairing: &Pairing| sound.iter().any(|it| it.is_half_of(pairing));
    // A node that knows of its own change is named for that.
    let differs = |it: &Status| {
        (it.runs_workflows || it.serves.is_some())
            && it.unpaired_secrets.is_empty()
            && it.bare_secrets.iter().any(is_half_changed)
    };
    let differing = nodes.iter().zip(answers).filter(|(_, answer)| answer.as_ref().is_ok_and(differs));
    let nodes = Vec::from_iter(differing.map(|(node, _)| (node.name.clone(), 1)));
    (!nodes.is_empty()).then_some(Problem {
        name: "mixed_secrets",
        title: "Nodes differ from a replica in a service's bare secret or in its address, but not in both",
        advice: ADVICE,
        nodes,
    })
}

/// Fails if any node has known a bare key or its address with another half, or if a recovered shard has lost its record of them.
pub fn refuse_disputed_secrets(cluster: &Cluster, answers: &[Answer]) -> anyhow::Result<()> {
    let report = Report::new(cluster, answers, None, None);
    match report.problems.iter().find(|it| ["unpaired_secrets", "mixed_secrets"].contains(&it.name)) {
        Some(Problem { title, nodes, .. }) => anyhow::bail!(
            "{title}, as at `{}`. A key could so be sent to another provider. Write the secret as `account=NAME address=URL \
             key=KEY`, and restart the nodes",
            nodes[0].0
        ),
        None => match answers.iter().flatten().find_map(|it| it.unrecorded_secrets.first()) {
            Some(setting) => anyhow::bail!(
                "a recovered shard has no record of the address that the bare secret `{setting}` is for. A key could so be sent \
                 to another provider. Write the secret as `account=NAME address=URL key=KEY`, and restart the nodes"
            ),
            None => Ok(()),
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_with_no_record_of_a_bare_key_is_not_resumed() {
        let cluster = Cluster::parse(crate::status::problems::tests::ONE_NODE).unwrap();
        let status = Status { shard: vec![0], unrecorded_secrets: vec!["key".into()], ..Status::default() };
        let refusal = refuse_disputed_secrets(&cluster, &[Ok(status)]).unwrap_err().to_string();
        assert!(refusal.contains("`key`") && refusal.contains("address=URL"), "{refusal}");
    }
}
