# 97. Two `close`s gave different final values

## How it showed
With no fault, in the shipped `poll`: a voter sent two different ballots at once, while six clients asked for the result. In 263 of 6,937 polls, on real processes, some were told that one choice had won and others that the other had.
The reference promises that any two events that go on with one identity have the same element for it. A `once` that is keyed by such an element could have run twice.

## Cause
Two reads at the same time can each show a merge that the other lacks, and a `close` trusted one read. The reference interpreter had the same mistake, so the simulator, which compares the two, could not see it.

## Fix
A `close` whose elements can share an identity reads the set again once it has met its manifest, and goes on only if that finds no conflict either. A read shows all that was shown to anyone before it began.
So of two such events, the one whose first read ended later sees both elements in its second. To the runtime that is a step of its own (`Program::second_read`), which a workflow logs like any read.

## Test
- `but_two_closes_never_go_on_with_different_elements_for_one_identity`, in `interpret/tests/several_keys.rs`, tries every schedule.
- `emit-tests/tests/emitted/closes.rs` gives the emitted `poll` each sequence of reads, and compares its costs with the interpreter's.

All three fail without the fix. On real processes, none of 6,841 polls then had two winners.

## Cost
Such a `close` waits for two more hops, which `becalm explain` counts, and a workflow logs the set twice. Journals of the earlier format cannot be replayed. It was not timed.

## Review
An independent review ran `sim-tests/closes.calm`, which has a `close` at a gateway, in an arm, several in one workflow, and one whose identity faults after a call. **The simulator's oracle had not been told of the second read's id**,
so it blamed the runtime when a workflow was cancelled there (seed 16 of a first draft of that program). With that mended, 3,000 seeds and 2,000 unoptimised ones passed, with suspensions and elections. The runtime was right throughout.
No edit was rolled out, and no set was near the budget.
