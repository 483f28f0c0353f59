# 42. A provider's outage exhausted all three Cart replicas

## How it showed
The payment provider refused connections, and shoppers went on checking out. The Checkout leader moved the waiting workflows to disk, but each Cart replica grew to several times its `memory`.

## Cause
A replica listed every frozen key in memory, outside every account, and wrote the whole list into each checkpoint.

## Fix
Of the keys that have been frozen for 1.5 s, only the latest 2,000 stay in memory. The others are *spilled* to a list in the store, whose entries take turns to be reported,
so an orphan among them is still thawed. A spilled key that was mute stays mute. One that was not can still be read: its entry names this run of the process,
and so stops counting at a restart, or when the replica mutes every key. Spilling is not logged, since a checkpoint has both lists.

A review on paper found that the look for spilled keys was not bounded after an outage, when nearly all of them are tombstones. Those now count towards its budget.

## Test
The three tests in `node/tests/protocols/spilled_keys.rs`. With spilling switched off, each fails on the number of keys in memory.

## Cost
The format changed. Among more than 2,000 keys that stay frozen, an orphan that has been spilled may wait 8 s for its turn, and a second more for each 3,000 or so that are spilled.
A request for a spilled key reads one more entry of the store, and every request makes one more lookup in a hash table. That is reasoned and not measured.

## Review
An independent review read it for a key that is forgotten, miscounted or unmuted across a checkpoint, a replay and a later fence, and found none.
The simulator's usual settings leave room for 2,000 keys in memory. So the review ran it once with room for none: 2,000 seeds of Quillmart, and the usual seeds of the auction and the seats.
They passed, and Quillmart's both spilled keys and thawed orphans.
