//! What a node that answers can say is wrong with the service, and what an operator should do about each.

use becalm_node::Status;
use serde::Serialize;

#[derive(Serialize)]
pub struct Problem {
    /// The name of the problem's metric, without `becalm_`. A difference between nodes has no metric.
    pub name: &'static str,
    pub title: &'static str,
    pub advice: &'static str,
    /// Each node that has it, with its number of cases. A node counts calls and workflows only up to a thousand.
    pub nodes: Vec<(String, u64)>,
}

/// The problems that any of these nodes has.
pub fn find<'a>(statuses: impl Iterator<Item = (&'a str, &'a Status)>) -> Vec<Problem> {
    let mut problems: Vec<Problem> = Vec::new();
    for (node, status) in statuses {
        for (name, count) in status.problems().into_iter().filter(|&(_, count)| count > 0) {
            let case = (node.to_owned(), count);
            if let Some(known) = problems.iter_mut().find(|known| known.name == name) {
                known.nodes.push(case);
            } else {
                let (title, advice) = describe(name);
                problems.push(Problem { name, title, advice, nodes: vec![case] });
            }
        }
    }
    problems
}

fn describe(name: &str) -> (&'static str, &'static str) {
    match name {
        "disk_failed" => ("A disk has failed", "Fix or replace the disk, and start the node again."),
        "disk_unreadable" => (
            "A disk cannot read some of its data",
            "No peer could catch up from it, so replace it before any other of its shard. If two cannot, see the manual.",
        ),
        "disk_low" => {
            ("A disk is nearly full", "Free some space or enlarge the volume. New writes resume by themselves.")
        }
        "disk_slow" => (
            "A disk is slow",
            "Look for what else uses it, or replace it. The node leads meanwhile only if its peers are no better off.",
        ),
        "data_missing" => (
            "A node waits, because its data or its anchor is blank, old or damaged",
            "If its volume is not mounted, mount it and start the node again. Else it catches up once a majority has the data.",
        ),
        "disk_unconfirmed" => (
            "A replica waits for its peers, since it cannot tell after a boot whether its disk went back",
            "It counts once they all run with their data. If one is gone or blank, and this replica's disk was not reverted or \
             restored, run `becalm trust-disk CLUSTER NODE`. If it was, stop the node, and run `becalm prepare --restored`.",
        ),
        "another_history" => (
            "A node waits, because its data and a peer's are from different foundings of the shard",
            "Either may be the real one: `founded_at_seconds` in `--json` tells them apart. For each replica that has the \
             wrong one, stop it, and mount the right volume, or move its data folder away and run `becalm prepare`.",
        ),
        "held" => (
            "A shard is held after a forced recovery, and starts no `once` request",
            "It may have forgotten payments and sales. Reconcile it by the steps in docs/operations/recovery.md, beginning \
             with `becalm reconcile list`, and end with `becalm resume`.",
        ),
        "served_after_rollback" => (
            "A replica has served with data that was rolled back",
            "It catches up by itself, but answers and seals since its restore may lack acknowledged writes. Check that period, \
             as the manual says, and then run `becalm acknowledge-rollback CLUSTER NODE`.",
        ),
        "old_recovery" => (
            "A replica's data cannot rule out a forced recovery under 0.1.0, which held no shard",
            "If you forced one and never reconciled it, see `A recovery under 0.1.0` in docs/operations/recovery.md. Otherwise \
             run `becalm acknowledge-rollback CLUSTER NODE...` for these nodes.",
        ),
        "unpromoted_reservations" => (
            "Facts of requests that a forced recovery may have forgotten have yet to appear",
            "This passes by itself, once each of their keys is no longer frozen. `becalm workflows` lists what holds those.",
        ),
        "overdue_copies" => (
            "Erased bytes may stay in some copies for longer than the program's `within`",
            "The list of overdue copies names them, and docs/operations/expiry.md says what to do about each.",
        ),
        "snapshot_restarts" => (
            "A node that is catching up has had to begin again, because it fell behind the writes",
            "Give it a faster disk or link, or lessen the load. Its shard is a replica short until it has finished.",
        ),
        "clock_is_slow" => {
            ("A clock has all but stopped", "Fix that machine's clock. The node does not lead meanwhile.")
        }
        "unreachable_shards" => (
            "A node needs a shard, and cannot reach a majority of its replicas",
            "If those are up, mend the network between their peer ports. `becalm status --ready` names the links.",
        ),
        "shard_full" => (
            "A shard has no capacity for new workflows",
            "See with `becalm workflows` what they wait for, and fix that, or give the nodes more `memory`.",
        ),
        "workflows_awaiting_version" => (
            "Workflows are awaiting their version",
            "Build with `--keep` and the version that admitted them, or end them with `becalm workflows` and `cancel`.",
        ),
        "errored_workflows" => (
            "Workflows have errored after an external call or a change, or are halted, or keys are in doubt after a forced recovery",
            "`becalm workflows` lists them, with their effects. Undo or accept each call and change, or for a key, look for a payment. \
             Then `becalm cancel`, which says what else it needs.",
        ),
        "forgotten_takes" => (
            "Units are held for requests that a forced recovery has forgotten",
            "`becalm workflows` lists them. Nothing shows whether they were sold, so count them as sold with `becalm reconcile \
             takes`, and then recount as the manual says.",
        ),
        "rules_stopped" => (
            "A rule is over its budget, so some derived facts are missing",
            "The node's log names the state. Give the nodes more `memory` and restart each; the rule then tries those keys again.",
        ),
        "workflows_unexamined" => (
            "A new leader has yet to examine the workflows that it took over",
            "Some of them may be stuck. This passes by itself, and `becalm workflows` lists them meanwhile.",
        ),
        "lacks_version" => (
            "A leader lacks a version that a gateway or a front serves",
            "Give every node a build that has it, or `serve` one that all have. The manual upgrades in two passes.",
        ),
        "lacks_key" => (
            "A leader holds back new requests, since it has no key for their gateway's account and address",
            "Give every node the same secrets and addresses, or finish the rolling restart that does. Those requests get \
             504 meanwhile, and hold nothing.",
        ),
        "unpaired_secrets" => (
            "A service's secret has changed without its address, or the reverse, so new calls are withheld",
            super::secrets::ADVICE,
        ),
        "shortfalls" => (
            "Nodes have a program or a setting that promises less than the cluster has",
            "They keep data for as long as was promised, and give 503 where they cannot check a token. Restart them as the \
             list of promises says.",
        ),
        "unjudged_build" => (
            "Nodes have a build that was not judged against every version that the cluster has served",
            "Restart no others, and leave `serve` as it was: gateways give 503 in place of serving it. Run `becalm upgrade`, or \
             build again as the list of promises says.",
        ),
        "unordered_versions" => (
            "The data does not show whether an earlier release had rolled a version back",
            "A repeat that only that version understands could take effect twice, so it gets 503 if the build carries the version. \
             Say which it was, as the list of promises tells you, and restart the nodes with that build.",
        ),
        "unusable_key_sets" => (
            "The file of a token's keys or of a webhook's secrets cannot be read, or has no key",
            "Mend that file; the node's log names the cause. While it is empty, or a token's is no JSON Web Key Set, the keys from before still work.",
        ),
        "stuck_calls" => (
            "Calls are stuck",
            "Fix the external service, or the secret of one that is withheld. If a response is final but fits no \
             `answer`, add one to the program. For a call that is no longer retried, run \
             `becalm resolve --halt`. After its quiet time find out its fate, and that of any calls that are named with it, \
             and use `becalm resolve`.",
        ),
        _ => unreachable!("`{name}` has no advice"),
    }
}

#[cfg(test)]
pub(super) mod tests {
    use becalm_cluster::Cluster;
    use becalm_node::StuckCall;

    use super::*;
    use crate::status::Report;

    pub const ONE_NODE: &str = r#"
        name = "test"
        version = 1
        machine = [{ name = "m", address = "127.0.0.1", zone = "z" }]
        node = [{ name = "store-1", role = "store", machine = "m", peer_port = 1, admin_port = 2 }]"#;

    #[test]
    fn each_problem_alone_makes_a_cluster_unhealthy_and_says_what_to_do() {
        let cluster = Cluster::parse(ONE_NODE).unwrap();
        let well = || Status { ready: true, shard: vec![0], groups: 1, leads: vec![0], ..Status::default() };
        let report = |status| Report::new(&cluster, &[Ok(status)], None, None);
        assert!(report(well()).healthy);
        assert!(report(Status { old_recovery: true, ..well() }).ready);
        assert!(!report(Status { disk_unreadable: true, ..well() }).ready);
        assert!(!report(Status { disk_slow: true, disk_reads_hang: true, ..well() }).ready);

        let call = StuckCall { seconds: 61, ..StuckCall::default() };
        let cases = [
            (Status { disk_failed: true, ..well() }, "replace the disk"),
            (Status { disk_unreadable: true, ..well() }, "replace it before any other"),
            (Status { disk_slow: true, ..well() }, "what else uses it"),
            (Status { disk_low: true, ..well() }, "Free some space"),
            (Status { data_missing: true, ..well() }, "mount it"),
            (Status { disk_unconfirmed: true, ..well() }, "`becalm trust-disk CLUSTER NODE`"),
            (Status { another_history: true, ..well() }, "move its data folder away"),
            (Status { held: Some(7), ..well() }, "`becalm resume`"),
            (Status { served_after_rollback: true, ..well() }, "acknowledge-rollback"),
            (Status { old_recovery: true, ..well() }, "never reconciled it"),
            (Status { unpromoted_reservations: 1, ..well() }, "no longer frozen"),
            (Status { overdue_copies: vec!["data/images".into()], ..well() }, "store-1: data/images"),
            (Status { snapshot_restarts: 2, ..well() }, "faster disk or link"),
            (Status { clock_is_slow: true, ..well() }, "machine's clock"),
            (Status { full: true, ..well() }, "more `memory`"),
            (Status { workflows_unexamined: true, ..well() }, "passes by itself"),
            (Status { lacks_version: Some(1), ..well() }, "two passes"),
            (Status { lacks_key: true, ..well() }, "the same secrets"),
            (Status { unreachable_shards: 1, ..well() }, "mend the network"),
            (Status { unpaired_secrets: vec!["key".into()], ..well() }, "replaces=OLD_KEY"),
            (Status { shortfalls: vec!["less".into()], ..well() }, "promises less"),
            (Status { unjudged_build: Some("why".into()), ..well() }, "Restart no others"),
            (Status { unordered_versions: vec!["which".into()], ..well() }, "Say which it was"),
            (Status { unusable_key_sets: 1, ..well() }, "Mend that file"),
            (Status { rules_stopped: true, ..well() }, "tries those keys again"),
            (Status { awaiting_version: vec![1, 2], ..well() }, "store-1: 2"),
            (Status { forgotten_takes: vec![1], ..well() }, "whether they were sold"),
            (Status { errored: vec![1], ..well() }, "Undo or accept each call"),
            (Status { stuck_calls: vec![call; 3], ..well() }, "store-1: 3"),
        ];
        assert_eq!(cases.len(), well().problems().len());
        for (status, words) in cases {
            let report = report(status);
            assert!(!report.healthy && report.problems.len() == 1 && report.to_string().contains(words), "{report}");
        }
    }
}
