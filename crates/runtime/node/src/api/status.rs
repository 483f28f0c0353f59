//! What a node says of itself.

use serde::{Deserialize, Serialize};

use crate::{Micros, NodeId, OpenTake, Partition, SECOND, Term, Version};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub release: crate::Release,
    /// Whether the node is ready. A replica is when it counts towards majorities, and has drawn level with its shard since
    /// it started. A gateway is once it has heard from a majority of every shard, and of a leader in each group; or
    /// after 0.5 s, if that holds for some shard; but not while it is cut off from every replica. A front is ready when
    /// both hold. No node is while it drains.
    pub ready: bool,
    /// Whether the node has been told to stop, and is finishing its work.
    pub draining: bool,
    #[serde(default)]
    pub recut: RecutState,
    pub disk_failed: bool,
    /// Whether a part of the node's store cannot be read, so that no peer could catch up from it.
    pub disk_unreadable: bool,
    /// Whether the node's disk is nearly full, so that it asks not to be sent new writes.
    pub disk_low: bool,
    /// Whether the disk has lately been slow, so that the node leaves the lead to its peers.
    pub disk_slow: bool,
    /// Whether a read of the node's store has hung for over a second. The disk then counts as slow too.
    #[serde(default)]
    pub disk_reads_hang: bool,
    /// Whether the node refuses new writes, for want of space or because its disk has long been behind.
    pub refuses_writes: bool,
    /// Whether the node's data is blank, old or contradicted by another node. It then writes nothing until its peers
    /// say that they can do without what it had.
    pub data_missing: bool,
    /// Whether the replica has no proof that its disk did not go back, and waits for its peers or for an operator's word.
    #[serde(default)]
    pub disk_unconfirmed: bool,
    /// Whether the node waits with data that cannot be joined to a peer's, because the shard was founded without one of
    /// the two. Only an operator can say which is to go on.
    pub another_history: bool,
    /// The nonce of the founding whose history this replica has joined. One that waits has none.
    #[serde(default)]
    pub founding: Option<u64>,
    /// Whether that founding is the one by which its cluster was restored from a backup.
    #[serde(default)]
    pub is_founded_by_restore: bool,
    /// The nonce of the forced recovery by which this replica's shard is held, until an operator resumes it.
    pub held: Option<u64>,
    /// Whether the node is part of a drill, and so sends no call. The host fills it in.
    #[serde(default)]
    pub drill: bool,
    /// Whether any of this replica's roles has a `once`.
    pub runs_workflows: bool,
    /// Whether the replica was found to have been rolled back after it had served, and no operator has acknowledged that.
    pub served_after_rollback: bool,
    /// Whether 0.1.0 may have forced the shard to recover, with no hold since, and no operator has acknowledged that.
    #[serde(default)]
    pub old_recovery: bool,
    /// The keys with reservations from before some shard's forced recovery that have yet to become facts here; and one more
    /// while the replica is still looking for such keys.
    pub unpromoted_reservations: u64,
    /// Whether the replica has yet to learn which of its keys their deciding groups have erased or sealed.
    #[serde(default)]
    pub audit_unfinished: bool,
    /// Where erased bytes may have outstayed the program's `within`. The host adds its files.
    #[serde(default)]
    pub overdue_copies: Vec<String>,
    /// The states whose open keys this replica's disk is too new to find idle, each with the seconds until it can.
    #[serde(default)]
    pub expiry_waits: Vec<(String, u64)>,
    /// How often the snapshots that this node is fetching have had to begin again, because they fell behind the writes.
    pub snapshot_restarts: u64,
    /// Whether two peers agree that this node's clock has all but stopped. The node does not lead meanwhile.
    pub clock_is_slow: bool,
    /// Whether a rule is over its budget on some key. What follows from that key is incomplete until the rule has run
    /// on all of it within the budget.
    pub rules_stopped: bool,
    /// Whether this node leads a group that has no capacity for new workflows.
    pub full: bool,
    /// A digest of what the node must have in common with all others, such as its program and its layout. The host fills
    /// it in.
    pub identity: u64,
    /// A digest of where the node's cluster file says that the replicas are. The host fills it in.
    pub addresses: u64,
    /// Where the node's program or settings promise less than the cluster's guards, in words. The host fills it in.
    #[serde(default)]
    pub shortfalls: Vec<String>,
    /// The same for the durations of an earlier version, which a rollout or a rollback may serve.
    #[serde(default)]
    pub kept_durations: Vec<String>,
    /// Why the node's build may not go out, given the versions that the cluster has served. The host fills it in.
    #[serde(default)]
    pub unjudged_build: Option<String>,
    /// The versions that may have been rolled back before the cluster kept a list, in words. The host fills it in.
    #[serde(default)]
    pub unordered_versions: Vec<String>,
    /// How many files of tokens' keys this gateway or front cannot read, or finds no key in.
    #[serde(default)]
    pub unusable_key_sets: u64,
    /// The settings of webhooks that have a secret in common with another, at this gateway or front.
    #[serde(default)]
    pub shared_secrets: Vec<String>,
    /// The replicas of this node's shard, itself included; none for a gateway.
    pub shard: Vec<NodeId>,
    /// How many Raft groups the shard has, each of which needs a leader, and the indexes of those that this node leads.
    pub groups: u8,
    pub leads: Vec<u8>,
    /// Whether this node leads any group.
    pub leader: bool,
    /// The shard can go on only if an operator founds it, and this replica is the one that would lose the least.
    pub needs_founding: bool,
    /// If so, the replicas whose partial copies the founding would overwrite.
    #[serde(default)]
    pub overwritten_copies: Vec<NodeId>,
    /// Whether neither the node's data nor its anchor shows that it was ever part of a working shard.
    pub blank: bool,
    /// The replicas, of any shard, that this node knows to have been part of a working one. The host adds the node itself if
    /// the map shows that.
    pub remembers: Vec<NodeId>,
    /// The highest Raft term that this node has heard of, in any shard.
    pub highest_term: Term,
    /// The term and index of the last entry in this node's log of each Raft group.
    pub log_ends: Vec<(Term, u64)>,
    /// Nothing is in flight, and nothing is known to differ from a peer.
    pub quiescent: bool,
    /// A digest of all lattice state, equal on replicas that have converged.
    pub digest: u64,
    /// Peers that have been silent, or whose Raft log is far behind this leader's.
    pub lagging: Vec<NodeId>,
    /// The nodes that have not answered this replica since it began to serve, or since the last
    /// [roll call](crate::Node::call_the_roll).
    pub unheard: Vec<NodeId>,
    /// How many shards this node has needed in the last few seconds, and has had no answer from a majority of.
    pub unreachable_shards: u64,
    /// The stuck external calls. Like `awaiting_version`, the list stops at 1,000.
    pub stuck_calls: Vec<StuckCall>,
    /// The bare secrets that have changed without their services' addresses, or the reverse. New calls are withheld.
    pub unpaired_secrets: Vec<String>,
    /// The bare secrets whose pairings this held shard has no record of, after its forced recovery. It must not be resumed.
    #[serde(default)]
    pub unrecorded_secrets: Vec<String>,
    /// Each secret that names no address, with the address that this node has for its service.
    pub bare_secrets: Vec<crate::Pairing>,
    /// Whether this leader has held back a new workflow in the last few seconds, since its call would be withheld.
    pub lacks_key: bool,
    /// Workflows whose version this leader lacks.
    pub awaiting_version: Vec<u64>,
    /// Workflows that met a runtime error after a lasting effect. Only an operator can end them.
    pub errored: Vec<u64>,
    /// Whether this node has taken over workflows that it has yet to examine, so that the lists here may lack some.
    pub workflows_unexamined: bool,
    /// Takes that a forced recovery has left without a workflow. Only an operator can release their units.
    pub forgotten_takes: Vec<u64>,
    /// How many held counters of the groups that this node leads were refused when they were last to be lowered.
    pub refused_counts: u64,
    /// A version of a workflow that this leader lacks, and has been asked to run in the last few seconds.
    pub lacks_version: Option<Version>,
    /// The version of each program that this replica's build carries.
    pub carries: Vec<Version>,
    /// The version of the program whose routes this gateway or front serves.
    pub serves: Option<Version>,
    /// The counters with the most takes at this leader in the last second: table, key as hex, and takes a second.
    pub hot_keys: Vec<(String, String, u64)>,
    /// Totals since the start, by name.
    pub counters: Vec<(String, u64)>,
    /// Present sizes, by name.
    pub gauges: Vec<(String, u64)>,
}

impl Status {
    /// What makes the service unhealthy and needs an operator, each by the name of its metric, with its number of
    /// cases.
    pub fn problems(&self) -> Vec<(&'static str, u64)> {
        vec![
            ("disk_failed", self.disk_failed.into()),
            ("disk_unreadable", self.disk_unreadable.into()),
            ("disk_low", self.disk_low.into()),
            ("disk_slow", self.disk_slow.into()),
            ("data_missing", self.data_missing.into()),
            ("disk_unconfirmed", self.disk_unconfirmed.into()),
            ("another_history", self.another_history.into()),
            ("held", self.held.is_some().into()),
            ("served_after_rollback", self.served_after_rollback.into()),
            ("old_recovery", self.old_recovery.into()),
            ("unpromoted_reservations", self.unpromoted_reservations),
            ("overdue_copies", self.overdue_copies.len() as u64),
            ("snapshot_restarts", self.snapshot_restarts),
            ("clock_is_slow", self.clock_is_slow.into()),
            ("unreachable_shards", self.unreachable_shards),
            ("shard_full", self.full.into()),
            ("workflows_awaiting_version", self.awaiting_version.len() as u64),
            ("errored_workflows", self.errored.len() as u64),
            ("forgotten_takes", self.forgotten_takes.len() as u64),
            ("lacks_version", self.lacks_version.is_some().into()),
            ("lacks_key", self.lacks_key.into()),
            ("unpaired_secrets", self.unpaired_secrets.len() as u64),
            ("shortfalls", self.shortfalls.len() as u64),
            ("unjudged_build", self.unjudged_build.is_some().into()),
            ("unordered_versions", self.unordered_versions.len() as u64),
            ("unusable_key_sets", self.unusable_key_sets),
            ("rules_stopped", self.rules_stopped.into()),
            ("workflows_unexamined", self.workflows_unexamined.into()),
            ("stuck_calls", self.stuck_calls.len() as u64),
        ]
    }
}

/// An external call that has gone unresolved for over a minute, or that is not being sent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StuckCall {
    pub workflow: u64,
    #[serde(default)]
    pub partition: Partition,
    pub idempotency_key: String,
    pub seconds: u64,
    /// Whether retries have stopped, because no two reachable clocks can say that the call is young. They go on if a
    /// replica comes back whose clock can; otherwise an operator must resolve it. So it is too if an operator has begun to,
    /// or if a forced recovery has made the call unsafe.
    pub expired: bool,
    /// Whether the call is not being sent, because its leader `lacks` a key for it.
    pub withheld: bool,
    pub lacks: Option<Box<LackedKey>>,
    /// The idempotency keys of other calls that the workflow may have made, in what a forced recovery forgot.
    pub forgotten_calls: Vec<String>,
    /// Whether an operator may have resolved the call or cancelled its workflow, in what a forced recovery forgot.
    pub may_have_been_decided: bool,
    /// Whether what the service says of the key may not be final, because the call's quiet time is not over.
    pub may_be_in_flight: bool,
    /// What is left of the quiet time. It has not begun until every replica has logged that the call is halted.
    pub quiet_seconds_left: Option<u64>,
    pub service: String,
    /// The method, the address and the program's headers, but for its secret. A [`Status`] has too many calls to give these.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub head: Option<String>,
    /// The body, by which a payment can be found once its key is forgotten. A [`Status`] lacks this too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub body: Option<String>,
    /// What became of this leader's last attempt, if it remembers one.
    pub last_attempt: Option<FailedAttempt>,
}

/// An attempt that has not resolved its call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedAttempt {
    #[serde(flatten)]
    pub reason: Unresolved,
    /// Why there was no response, or else the gist of its body. It is short, and printable ASCII.
    pub detail: String,
    /// How many seconds the service asked to be left alone for.
    pub retry_after: u32,
}

/// Why an attempt has not resolved its call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub enum Unresolved {
    NoResponse,
    FitsNoAnswer { status: u16 },
    Excluded { status: u16 },
    LacksHeader { status: u16 },
}

/// The key that a withheld call needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LackedKey {
    /// The secret that should have it.
    pub setting: String,
    /// A digest of the account that the workflow was admitted under, which a secret can name after `replaces=`.
    pub pin: String,
    /// The scheme, the host and the port of the call.
    pub origin: String,
    /// Whether the secret has a key of that account, which is not for the call's address.
    pub has_account: bool,
}

/// How long an attempt at a call may take. The host ends it then.
pub const ATTEMPT_LIMIT: Micros = 30 * SECOND;
/// How long the host waits for a service to take a connection, and then for it to take some of the request.
pub const CONNECT_LIMIT: Micros = 3 * SECOND;

/// Why a leader has not taken an operator's response to a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ResolveRefusal {
    FitsNoAnswer,
    /// The call's quiet time is not over, so an attempt may yet take effect. The call is now halted, so no other follows.
    MayBeInFlight,
}

/// What an operator has told a leader to do with a workflow.
#[derive(Hash)]
pub enum Decision {
    /// The response to the call that has this idempotency key.
    Resolve {
        key: String,
        status: u16,
        body: Vec<u8>,
    },
    Cancel,
    Abandon(Abandonment),
}

/// A part of the list of a leader's workflows. One that moves meanwhile may be missed, or be listed twice.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkflowPage {
    pub workflows: Vec<WorkflowSummary>,
    /// The position at which the next page begins, or `None` on the last page.
    pub next: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkflowSummary {
    /// The workflow's number, and the partition of its key. Together they tell it from all others of its tier.
    pub workflow: u64,
    pub partition: Partition,
    /// The index of the group that runs it now.
    pub group: u8,
    /// The version of the workflow's code that its gateway named.
    pub version: Version,
    /// The key of the workflow's `once`, encoded, as hex. After 1,000 bytes it ends in `...`. `identity` has the same form.
    pub key: String,
    pub identity: String,
    pub waits_for: WaitsFor,
    pub holds: usize,
    /// If this is a take that a forced recovery has left without a workflow, the state, the key as hex and the amount
    /// of the first few of its counters.
    pub units: Vec<(String, String, u64)>,
    /// The takes that the workflow has yet to settle, so that their counters can be asked whether they remember them.
    pub open_takes: Vec<OpenTake>,
    /// Whether the workflow has been moved from memory to the store, from which it is resumed for each retry.
    pub suspended: bool,
    /// The idempotency keys of the external calls that the workflow has begun.
    pub calls: Vec<String>,
    /// What the workflow has done that ending it would not undo.
    pub effects: Vec<LastingEffect>,
    /// The holds that it has, in the order in which it took them.
    pub takes: Vec<ListedKeys>,
    pub seals: Vec<ListedKeys>,
    /// The take that it has begun, which may hold units at some of its counters already.
    pub pending_take: Option<ListedKeys>,
    /// What it was about to add, if it was left to an operator at an increment.
    pub next_increment: Option<ListedKeys>,
    /// The keys of a lattice that it is reading, or at which it waits for a threshold.
    #[serde(default)]
    pub reading: Option<ListedKeys>,
    /// The increments that it has made or is making, in full, so that their counters can be asked whether they remember them.
    #[serde(default)]
    pub increments: Vec<(crate::TableId, Vec<crate::Increment>)>,
    /// Whether it is from before a forced recovery, and has begun a change to a counter that a recount must wait for.
    #[serde(default)]
    pub is_changing_a_counter: bool,
    /// Whether it may have hit a runtime error that its journal does not show yet, so that a larger budget could set it going.
    #[serde(default)]
    pub may_have_an_unlogged_stop: bool,
    /// Whether it is at a step that stores something, whose bytes a format before 26 may have logged.
    #[serde(default)]
    pub may_be_storing_old_tags: bool,
    /// Names those effects and holds, if it has any such effects.
    pub effects_digest: Option<String>,
    /// Whether an operator may cancel the workflow: it is waiting, and has no lasting effects.
    pub may_be_cancelled: bool,
    /// Whether an operator may abandon it: it is waiting, has lasting effects, and either has made no call or has errored.
    pub may_be_abandoned: bool,
    pub stuck_call: Option<StuckCall>,
    /// The replicas that are known to hold up an operator's decision, if there is one that has yet to be carried out.
    pub decision_waits_for: Option<Vec<NodeId>>,
    /// What bars its request, if it is at a take from before a forced recovery. Nothing else ends it there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bar: Option<crate::Correction>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitsFor {
    /// A read, most likely one with a threshold or a manifest.
    Data,
    Call,
    /// A shard, to store something: the workflow's own for a journal entry, or another for an effect.
    Shard,
    /// The version of the program that admitted the workflow, which this leader lacks.
    Program,
    /// An operator, because the workflow met a runtime error after a lasting effect, or is being cancelled.
    Operator,
}

/// Something that a workflow has done, or may have, and that ending the workflow does not undo.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum LastingEffect {
    Merge(ListedKeys),
    /// A merge into several keys, of which some were full or sealed.
    PartialMerge(ListedKeys),
    Increment(ListedKeys),
    Fold(ListedKeys),
    CommittedTake(ListedKeys),
    CommittedSeal(ListedKeys),
    Call {
        idempotency_key: String,
    },
    /// It has erased its own key.
    Erasure,
    /// It has answered its client, who relies on the rest being done.
    EarlyAnswer,
    /// Whatever its request did in what a forced recovery forgot.
    Forgotten,
}

/// The keys of one step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedKeys {
    pub state: String,
    /// The first keys, encoded, as hex. A counter's key comes with its amount.
    pub keys: Vec<(String, Option<u64>)>,
    /// How many more there are.
    pub more: usize,
}

/// An operator's order to end a workflow that has lasting effects. It counts only while they are the ones named.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub struct Abandonment {
    /// The [`effects_digest`](WorkflowSummary::effects_digest) of the listing that the operator acted on.
    pub effects_digest: String,
    /// For each of that listing's [`takes`](WorkflowSummary::takes), whether to commit it. The others are released.
    pub commits: Vec<bool>,
    /// Whether the keys of that listing's [`seals`](WorkflowSummary::seals) may never be sealed again.
    pub marks_sealed: bool,
}

impl LastingEffect {
    pub fn keys(&self) -> Option<&ListedKeys> {
        match self {
            LastingEffect::Merge(keys)
            | LastingEffect::PartialMerge(keys)
            | LastingEffect::Increment(keys)
            | LastingEffect::Fold(keys)
            | LastingEffect::CommittedTake(keys)
            | LastingEffect::CommittedSeal(keys) => Some(keys),
            LastingEffect::Call { .. }
            | LastingEffect::Erasure
            | LastingEffect::EarlyAnswer
            | LastingEffect::Forgotten => None,
        }
    }
}

/// How far a node is in a recut of its own shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecutState {
    #[default]
    Open,
    /// The replica leads no group, and waits for the logs to come to rest.
    Closing,
    /// The replica is open again, and will not vote in this attempt.
    Refused { attempt: u64, why: String },
    /// The replica has voted, durably. Its groups stand still until it hears the decision, and its lattices go on.
    Prepared(crate::Vote),
    /// The layout has retired the shard, and the replica has yet to log what its heirs need.
    Retiring,
    /// The heirs can be finished from an image that has this checkpoint, and the log up to this position.
    Retired { checkpoint: crate::Position, position: crate::Position },
    /// The shard is retired, and this replica's data is not what it voted with. Its heirs must start blank.
    Unfit,
}
