//! A read of a lattice and a read of a counter, which go in one message through a follower to the leader.

use becalm_node::*;

use crate::cells::tell;
use crate::cluster::{Cluster, GATE, UNITS};
use crate::program::{self, show};

const COUNTS: TableId = 1;
const LABELS: TableId = 3;

static SCHEMA: Schema = Schema {
    tables: &[
        table(0, "sets", 0, TableKind::Lattice { limit: Some(3) }),
        table(COUNTS, "units", 2, TableKind::Bounded),
        table(2, "words", 2, TableKind::Ordered),
        table(LABELS, "labels", 2, TableKind::Lattice { limit: None }),
    ],
    ..program::SCHEMA
};
static GATEWAY: Program = Program { schema: &SCHEMA, part: Part::Gateway { route }, earlier: &[] };
static REPLICA: Program = Program { schema: &SCHEMA, ..program::role(2, &[]) };

const fn table(id: TableId, name: &'static str, role: RoleId, kind: TableKind) -> Table {
    Table { id, name, role, kind, sealed_at: None, order: ValueOrder::OF_BYTES }
}

/// `label u a` and `increment u a` change the key `u`. `both u v` reads the labels of `u`, and if it has any, the counter `v`.
fn route(cx: Cx, request: &Request) -> Result<Routed, Reply> {
    let [command, key, word] = request.target.split(' ').map(Box::<str>::from).collect::<Vec<_>>().try_into().unwrap();
    let (key, word) = (Bytes::from(key.as_bytes()), Bytes::from(word.as_bytes()));
    let flow = Box::pin(async move {
        let write = match &*command {
            "label" => Op::Merge { table: LABELS, writes: vec![(key, Facts::one(&word, b""))] },
            "increment" => {
                Op::Increment { table: COUNTS, increments: vec![Increment { key, identity: word, amount: 1 }] }
            }
            _ => return read_both(&cx, key, word).await,
        };
        show(cx.perform(0, write).await)
    });
    Ok(Routed { name: "", durable: false, flow })
}

async fn read_both(cx: &Cx, first: Bytes, second: Bytes) -> Result<Reply, Reply> {
    cx.schedule(Schedule { then_reads: Some(COUNTS), ..Schedule::default() });
    let mut reply = show(cx.perform(1, Op::Read { table: LABELS, keys: vec![first], may_give_up: false }).await)?;
    if reply.body[..] != *b"open " {
        let units = cx.perform(2, Op::LeaderRead { table: COUNTS, keys: vec![second], may_give_up: false }).await;
        reply.body.0.extend(format!(", {units:?}").bytes());
    }
    Ok(reply)
}

/// A cluster in which `u` has long had one label and one unit. Also gives the leader of `UNITS`, the follower beside the
/// gateway, and the other follower.
fn labelled() -> (Cluster, [NodeId; 3]) {
    let mut cluster = Cluster::new();
    (cluster.edited_units, cluster.edited_gateway) = (Some(&REPLICA), Some(&GATEWAY));
    UNITS.into_iter().chain([GATE]).for_each(|node| cluster.start(node));
    cluster.quiesce();
    assert_eq!([cluster.ask("label u a"), cluster.ask("increment u a")], ["Done", "Done"]);
    cluster.wait(3 * SECOND);
    let mut replicas = UNITS;
    replicas.sort_by_key(|&node| node != cluster.leader(UNITS));
    restart_gateway_beside(&mut cluster, replicas[1]);
    (cluster, replicas)
}

fn restart_gateway_beside(cluster: &mut Cluster, local: NodeId) {
    cluster.start(GATE);
    let near = Near((0..GATE).map(|id| if id == local { Distance::SameMachine } else { Distance::Far }).collect());
    tell(cluster, GATE, |node| node.set_near(near));
    cluster.wait(30 * MILLISECOND);
}

/// The answer, if it comes while the time stands still.
fn at_once(cluster: &mut Cluster, target: &str) -> Option<String> {
    let request = cluster.send(target);
    cluster.drain();
    cluster.answer_so_far(request)
}

/// How many joint reads the gateway has begun, and how many of those were declined.
fn counts(cluster: &Cluster) -> [u64; 2] {
    ["joint_reads", "joint_reads_declined"].map(|name| cluster.figure(GATE, name))
}

#[test]
fn a_joint_read_needs_only_the_links_from_gateway_to_follower_to_leader_to_gateway() {
    let (mut cluster, [leader, local, other]) = labelled();
    cluster.cut_off.insert(other);
    cluster.cut_links.extend([(GATE, leader), (leader, local), (local, GATE)]);
    assert_eq!(at_once(&mut cluster, "both u u").as_deref(), Some("open a, Units([1])"));
    assert_eq!(counts(&cluster), [1, 0]);
}

#[test]
fn a_joint_read_is_declined_if_its_follower_or_its_leader_lacks_an_acknowledged_fact() {
    for lacking in 0..2 {
        let (mut cluster, replicas) = labelled();
        cluster.cut_links.insert((GATE, replicas[lacking]));
        assert_eq!(at_once(&mut cluster, "label u b").as_deref(), Some("Done"));
        cluster.cut_links.clear();
        assert_eq!(at_once(&mut cluster, "both u u").as_deref(), Some("open ab, Units([1])"));
        assert_eq!(counts(&cluster), [1, 1]);
    }
}

/// The leader may have got those facts only after it had been deposed. The count would then be older than the first read.
#[test]
fn facts_that_the_leader_got_after_its_follower_last_heard_from_it_make_a_joint_read_wait_for_a_round() {
    let is_answered_without_a_round = || {
        let (mut cluster, [leader, local, other]) = labelled();
        cluster.cut_links.extend([(leader, local), (leader, other)]);
        assert_eq!(at_once(&mut cluster, "label u b").as_deref(), Some("Done"));
        let read = cluster.send("both u u");
        cluster.drain();
        let early = cluster.answer_so_far(read);
        cluster.deliver_lost(leader, other);
        assert_eq!(early.clone().or(cluster.answer_so_far(read)).as_deref(), Some("open ab, Units([1])"));
        assert_eq!(counts(&cluster), [1, 0]);
        early.is_some()
    };
    assert!(!is_answered_without_a_round());
    #[cfg(feature = "sim")]
    assert!(sim_hooks::with_planted(sim_hooks::Bug::JointReadTrustsNewFacts, is_answered_without_a_round));
}

#[test]
fn a_joint_read_shows_no_fact_before_both_of_its_replicas_have_synced_it() {
    let is_shown_early = |slow: usize| {
        let (mut cluster, replicas) = labelled();
        cluster.hung_logs.insert(replicas[slow], Default::default());
        cluster.cut_links.insert((GATE, replicas[2]));
        assert_eq!(at_once(&mut cluster, "label u b"), None);
        let read = cluster.send("both u u");
        cluster.drain();
        let early = cluster.answer_so_far(read);
        while cluster.sync_one(replicas[slow]) {}
        cluster.drain();
        assert_eq!(early.clone().or(cluster.answer_so_far(read)).as_deref(), Some("open ab, Units([1])"));
        early.is_some()
    };
    assert_eq!([0, 1].map(is_shown_early), [false; 2]);
    #[cfg(feature = "sim")]
    assert_eq!(
        sim_hooks::with_planted(sim_hooks::Bug::JointReadShowsUnsynced, || [0, 1].map(is_shown_early)),
        [true; 2]
    );
}

/// The same history is run twice, and the leader of the run without the increment is put into the other, with its memory. Its
/// follower has heard of nothing later, and the gateway's packet goes only to that follower.
#[test]
fn a_gateway_declines_the_joint_read_of_a_leader_that_has_lost_what_it_acknowledged() {
    let read_after_a_rollback = || {
        let ((mut earlier, _), (mut cluster, [leader, local, _])) = (labelled(), labelled());
        cluster.cut_off.insert(local);
        assert_eq!(at_once(&mut cluster, "increment u b").as_deref(), Some("Done"));
        cluster.swap(leader, earlier.swap(leader, None));
        cluster.put_data(leader, earlier.data(leader));
        cluster.cut_off.clear();
        (cluster.ask("both u u"), counts(&cluster))
    };
    assert_eq!(read_after_a_rollback(), ("open a, Units([2])".into(), [1, 1]));
    #[cfg(feature = "sim")]
    assert_eq!(
        sim_hooks::with_planted(sim_hooks::Bug::JointReadIgnoresRollback, read_after_a_rollback),
        ("open a, Units([1])".into(), [1, 0])
    );
}

#[test]
fn a_leader_that_slept_through_an_election_answers_no_joint_read() {
    let (mut cluster, [old, local, other]) = labelled();
    cluster.pause(old, |cluster| {
        cluster.wait(3 * SECOND);
        assert_eq!(cluster.ask("increment u b"), "Done");
    });
    cluster.cut_off.extend([local, other]);
    restart_gateway_beside(&mut cluster, local);
    assert!(cluster.status(old).leader);
    cluster.cut_off.remove(&local);
    assert_eq!(cluster.ask("both u u"), "open a, Units([2])");
}

#[test]
fn a_flow_that_turns_away_after_the_first_read_needs_no_leader() {
    let (mut cluster, [leader, ..]) = labelled();
    cluster.cut_off.insert(leader);
    let (asked_at, answer) = (cluster.now, cluster.ask("both unknown unknown"));
    assert_eq!((&answer[..], counts(&cluster)), ("open ", [1, 1]));
    assert!(cluster.now < asked_at + 300 * MILLISECOND && cluster.status(leader).leader);
}

#[test]
fn only_the_first_joint_read_waits_for_a_follower_that_cannot_reach_its_leader() {
    let (mut cluster, [leader, local, _]) = labelled();
    cluster.cut_links.insert((local, leader));
    assert_eq!(cluster.ask("both u u"), "open a, Units([1])");
    assert_eq!(at_once(&mut cluster, "both u u").as_deref(), Some("open a, Units([1])"));
    assert_eq!(counts(&cluster), [2, 1]);
}

/// They are more than the budget for repeats, and the leader is not silent.
#[test]
fn all_the_joint_reads_that_a_paused_follower_has_are_given_up_at_their_first_timeout() {
    let (mut cluster, [_, local, _]) = labelled();
    cluster.pause(local, |cluster| {
        let reads = Vec::from_iter((0..600).map(|_| cluster.send("both u u")));
        assert_eq!(counts(cluster), [600, 0]);
        let end = cluster.now + 150 * MILLISECOND;
        while cluster.now < end {
            assert_eq!(cluster.ask("increment u a"), "Done");
            cluster.now += 10 * MILLISECOND;
            cluster.flush(GATE);
        }
        let answers = reads.into_iter().filter_map(|read| cluster.answer_so_far(read));
        assert_eq!(answers.filter(|answer| answer == "open a, Units([1])").count(), 600);
    });
}

#[test]
fn a_flow_that_goes_on_to_another_key_is_not_given_the_count_that_was_read_ahead() {
    let (mut cluster, _) = labelled();
    assert_eq!(cluster.ask("both u v"), "open a, Units([0])");
    assert_eq!(counts(&cluster), [1, 0]);
}

/// A gateway sends a write to a leader that has lately given an outcome, and could then no longer refuse it.
#[test]
fn a_leader_that_declines_a_joint_read_does_not_pass_for_a_majority() {
    let (mut cluster, [leader, local, other]) = labelled();
    cluster.wait(800 * MILLISECOND);
    cluster.cut_links.extend([(GATE, leader), (GATE, other), (leader, GATE), (local, GATE), (other, GATE)]);
    assert_eq!(at_once(&mut cluster, "label u b"), None);
    cluster.cut_links.remove(&(leader, GATE));
    assert_eq!(at_once(&mut cluster, "both u u"), None);
    assert_eq!(counts(&cluster), [1, 1]);
    cluster.wait(400 * MILLISECOND);
    assert_eq!(cluster.ask("increment u b"), "503");
}
