//! What the commands decide, for answers that are made up.

use super::*;
use crate::status::tests::THREE_NODES;

fn waiting() -> Status {
    Status { data_missing: true, shard: vec![0, 1, 2], ..Status::default() }
}

fn with_data() -> Status {
    Status { digest: 1, ..waiting() }
}

fn founder(status: Status) -> Status {
    Status { needs_founding: true, ..status }
}

fn of_the_first(overwrite: &[NodeId]) -> Recovery<'_> {
    Recovery { named: 0, cause: Cause::Loss { overwrite }, had_data: None }
}

fn next_step(recovery: &mut Recovery, statuses: [Status; 3]) -> Result<Step> {
    recovery.next_step(&Survey { cluster: &Cluster::parse(THREE_NODES).unwrap(), answers: statuses.map(Ok).into() })
}

#[test]
fn a_forced_recovery_follows_a_change_of_founder_once_it_has_begun() {
    let recovery = &mut of_the_first(&[]);
    let second = || [with_data(), founder(with_data()), waiting()];
    assert!(next_step(recovery, second()).unwrap_err().to_string().contains("recover from `store-2`"));
    assert_eq!(next_step(recovery, [founder(with_data()), with_data(), waiting()]).unwrap(), Step::Tell(0));
    assert_eq!(next_step(recovery, second()).unwrap(), Step::Tell(1));
}

#[test]
fn a_forced_recovery_does_not_accept_the_loss_of_a_disk_that_was_there_when_it_began() {
    let recovery = &mut of_the_first(&[]);
    assert_eq!(next_step(recovery, [founder(with_data()), with_data(), waiting()]).unwrap(), Step::Tell(0));
    let refusal = next_step(recovery, [founder(with_data()), waiting(), waiting()]).unwrap_err();
    assert!(refusal.to_string().contains("`store-2` has lost its data meanwhile"), "{refusal}");
}

#[test]
fn nothing_is_founded_among_nodes_of_different_layouts() {
    let recovery = &mut of_the_first(&[]);
    let refusal = next_step(recovery, [founder(with_data()), waiting(), Status { identity: 1, ..waiting() }]);
    assert!(refusal.unwrap_err().to_string().starts_with("store-3 and the other nodes differ"));
}

#[test]
fn a_forced_recovery_overwrites_only_the_partial_copies_that_are_named() {
    let statuses = || [Status { overwritten_copies: vec![1, 2], ..founder(with_data()) }, waiting(), waiting()];
    for (named, missing) in [(&[][..], "store-2"), (&[1], "store-3"), (&[0, 2], "store-2")] {
        let refusal = next_step(&mut of_the_first(named), statuses()).unwrap_err();
        assert!(refusal.to_string().contains(&format!("`--overwrite {missing}`")), "{refusal}");
    }
    assert_eq!(next_step(&mut of_the_first(&[1, 2]), statuses()).unwrap(), Step::Tell(0));
}

#[test]
fn a_forced_recovery_waits_while_replicas_that_lack_their_data_do_not_hear_each_other() {
    let (recovery, serving) = (&mut of_the_first(&[]), || Status { data_missing: false, ..with_data() });
    assert!(matches!(next_step(recovery, [serving(), waiting(), waiting()]), Ok(Step::Await(_))));
    let refusal = next_step(recovery, [with_data(), founder(with_data()), waiting()]).unwrap_err();
    assert!(refusal.to_string().contains("recover from `store-2`"), "{refusal}");
    for others in [[serving(), waiting()], [Status { another_history: true, ..with_data() }, waiting()]] {
        let [second, third] = others;
        let refusal = next_step(recovery, [serving(), second, third]).unwrap_err();
        assert!(refusal.to_string().contains("is not in a shard that has stalled"), "{refusal}");
    }
}
