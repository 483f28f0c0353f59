//! The simulator's ways into the protocols: counts of rare paths, the sizes of keys, and bugs planted to prove that it can
//! fail.
//!
//! Without the `sim` feature, all of them compile to nothing.

macro_rules! bugs {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Bug {
            $($(#[$doc])* $name,)*
        }

        impl Bug {
            pub const ALL: &[Bug] = &[$(Bug::$name,)*];
        }
    };
}

bugs! {
    AckOnOneCopy,
    AckBeforeSync,
    ReadShowsUnsynced,
    RefuseAfterSending,
    NewcomerInheritsRpc,
    HandOverForgetsRecipients,
    HandOverForgetsIncarnations,
    HandOverChecksAgain,
    RowHasNoLimit,
    RowIgnoresHeader,
    RowShowsFirstFacts,
    FullOnOneReplica,
    ReadWithoutRepair,
    NoFence,
    ReadRepairIntoFrozen,
    SealFromOneReplica,
    SealKeepsLocalFacts,
    NoSealLock,
    DedupRecordDroppedEarly,
    HoldsNotCounted,
    IncrementCountedTwice,
    LeaderReadUnconfirmed,
    JointReadOfOneReplica,
    JointReadTrustsNewFacts,
    JointReadShowsUnsynced,
    JointReadIgnoresRollback,
    NewKeyOnRetry,
    InheritedCallIsNotInDoubt,
    SentCallStaysUnsent,
    SuspensionPutsCallInDoubt,
    RetryByOwnClock,
    CallStartNotedLate,
    LowestAgeBelieved,
    AnyVersionWillDo,
    EffectBeforeCommit,
    AnswerForgotten,
    ErrorAnsweredAfterCall,
    ErrorReleasesAfterCall,
    ErrorRefusesAfterChange,
    CancelIgnoresChanges,
    AnswerBeforeRelease,
    TrustOldDisk,
    NoWaitForData,
    SnapshotMissesWrites,
    CatchUpFromOnePeer,
    RuleBacklogNotDurable,
    ProductRuleLacksATerm,
    JoinedFactsNotSaved,
    LargeRunIsDropped,
    SpilledKeyForgotten,
    CheckpointLacksBufferedFacts,
    NoAntiEntropy,
    MergeSkipsAKey,
    MergeSplitsAKey,
    FullBeatsSealed,
    BusyBeatsShort,
    ShortForgetsAShard,
    ShortCountsHolds,
    BusyWithoutAHold,
    ReleaseSkipsAShard,
    EndedIncarnationKeepsItsVote,
    LeaderReadJoinsRoundInFlight,
    StaleSnapshotChunk,
    NumbersWithoutGroup,
    NumbersRunIntoTheNextTerm,
    SnapshotErasesOtherGroups,
    FounderDoesNotDelegate,
    NoThaw,
    ThawIgnoresLocks,
    StoredAnswerToldEarly,
    OneSealedReplicaSuffices,
    NoMute,
    FenceWithoutWriteBack,
    WriteBackDoesNotMute,
    FullIgnoresASilentReplica,
    InheritedMergeIsForced,
    /// A forced recovery takes its survivor to have every decision of an operator's, as those up to format 25 could.
    TrustSurvivor,
    /// A journal says nothing of the budget or the tags under which its workflow was admitted.
    BudgetNotLogged,
    MergeIgnoresReservations,
    NoReservation,
    NoCheckForRoom,
    CheckTrustsTheGreatestCount,
    NoPromotion,
    RefusedFactIsPromoted,
    WaitersNotWoken,
    NoCredits,
    GrantIgnoresDelay,
    NoDebts,
    OldestFirst,
    WaitersPolled,
    WaitWithoutLease,
    NoEviction,
    ForwarderResends,
    FixedTimeout,
    WindowsShedApart,
    BackupOfOneReplica,
    CutAtLastCheckpoint,
    CutIsNotLogged,
    CutTellsClients,
    GatewayDropsCut,
    WritesAfterVote,
    RestartForgetsCommit,
    RetiredSourceServes,
    HeirLacksTheTail,
    HeirNumbersBeginAgain,
    HeirForgetsRuleBacklog,
    HeirHasNoReminders,
    HeirForgetsDedupRecords,
    HeirForgetsWatermarks,
    MergeSpreadsDoubt,
    ExpiresAtOnce,
    ExpiryIgnoresDigest,
    ExpiryIgnoresLocks,
    ExpiryLeavesNoMarker,
    ErasureIgnoresLocks,
    ErasureOnOneReplica,
    ErasureSparesAnswers,
    ErasureSparesOrderedValues,
    ErasedAnswersAreNotSwept,
    CondemnationForgotten,
    TombstonesAreNotCopied,
    NewFactKeepsOldStamp,
    OneTombstoneSuffices,
    EarlyAnswerEndsWorkflow,
    EarlyAnswerBeforeCommit,
    EarlyAnswerReplaced,
    LateAtOnce,
    LateWithoutReading,
}

#[cfg(feature = "sim")]
pub use enabled::*;

#[cfg(feature = "sim")]
mod enabled {
    use std::cell::{Cell, RefCell};
    use std::collections::BTreeMap;

    use super::Bug;
    use crate::storage::key::{Space, split};
    use crate::wire::{Message, Row, RowAnswer, open_packet};
    use crate::{Bytes, TableId};

    thread_local! {
        static PLANTED: Cell<Option<Bug>> = const { Cell::new(None) };
        static COVERAGE: RefCell<BTreeMap<&'static str, u64>> = const { RefCell::new(BTreeMap::new()) };
        static LARGEST_KEYS: RefCell<BTreeMap<TableId, (usize, Bytes)>> = const { RefCell::new(BTreeMap::new()) };
    }

    /// Plants a bug, or none, in every node on this thread.
    pub fn plant(bug: Option<Bug>) {
        PLANTED.set(bug);
    }

    /// Plants a bug for as long as `run` runs, and then puts back what was planted before.
    pub fn with_planted<T>(bug: Bug, run: impl FnOnce() -> T) -> T {
        let before = PLANTED.replace(Some(bug));
        let result = run();
        PLANTED.set(before);
        result
    }

    /// How often each rare path has run on this thread since the last call.
    pub fn take_coverage() -> BTreeMap<&'static str, u64> {
        COVERAGE.take()
    }

    /// For each lattice, the most facts that any replica on this thread has held under one key since the last call, and
    /// that key.
    pub fn take_largest_keys() -> BTreeMap<TableId, (usize, Bytes)> {
        LARGEST_KEYS.take()
    }

    /// How many messages a packet has, for the simulator to charge for. A batch counts as those that it stands for.
    pub fn messages_in(packet: &[u8]) -> usize {
        let count = |message| match message {
            Message::Rows(batch) => Row::all_in(batch).count(),
            Message::Answers(batch) => RowAnswer::all_in(batch).count(),
            _ => 1,
        };
        open_packet(packet).map_or(0, |(_, messages)| messages.map(count).sum())
    }

    pub(crate) fn planted(bug: Bug) -> bool {
        PLANTED.get() == Some(bug)
    }

    pub(crate) fn covered(path: &'static str) {
        COVERAGE.with_borrow_mut(|coverage| *coverage.entry(path).or_default() += 1);
    }

    pub(crate) fn note_size(stored_key: &[u8], facts: impl FnOnce() -> usize) {
        let (Some((table, key)), facts) = (split(Space::Lattice, stored_key), facts()) else { return };
        LARGEST_KEYS.with_borrow_mut(|largest| {
            if largest.get(&table).is_none_or(|(most, _)| facts > *most) {
                largest.insert(table, (facts, key.into()));
            }
        });
    }
}

#[cfg(not(feature = "sim"))]
pub(crate) const fn planted(_: Bug) -> bool {
    false
}

#[cfg(not(feature = "sim"))]
pub(crate) const fn covered(_: &'static str) {}

#[cfg(not(feature = "sim"))]
pub(crate) fn note_size(_: &[u8], _: impl FnOnce() -> usize) {}
