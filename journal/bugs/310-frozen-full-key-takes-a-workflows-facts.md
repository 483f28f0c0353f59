# 310. A workflow's merge into several keys brought facts to a full key that was frozen

## How it showed
It was found by reading, while [the check for room](../checking-for-room.md) was designed. A key was full and frozen, and one replica had missed its facts. A workflow merged into it and into another key.
Once the seal was released, the full key had the workflow's fact, although nothing had raced.

## Cause
A check of several keys must not wait for a frozen one, so it took `Frozen` for room. The stale replica then granted the reservation, and one grant is enough.

## Fix
For such a check a frozen replica gives its count, or its facts, as an open one would. A key without room is sent nothing. Whether the step ends as `sealed` or as `full` depends on the seal's decision,
so the workflow asks about each such key again beside its other merges, and that question does wait for the thaw (`Merger::Refused`). It stores nothing, so a new leader simply asks again.

Two other ways were rejected on paper. To check again before each deferred reservation needs the journal to say which keys are unchecked, since a check cannot refuse a reservation that a predecessor may have sent.
To answer `full` at once would give `full` where the single program gives `sealed`.

The union that a check reads from a frozen key may have a fact that was never acknowledged. If only that fact leaves no room, and the seal is released, the step says `full` before the fact has spread.

## Test
`a_merge_into_several_keys_brings_no_fact_to_a_full_key_that_is_frozen` and `a_merge_into_several_keys_says_sealed_if_…`, in `protocols/checks_for_room.rs`.

## Cost
A workflow's merge into several keys that are all full now commits its intent, and asks each key twice. One that has a full key waits while that is frozen. That is reasoned, and not measured.
