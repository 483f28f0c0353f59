# 64. One large key took its replicas to many times its size

## How it showed
One client grew a key to 30 MB, on nodes with a `memory` of 128 MiB, and sixteen clients then asked for its count. The replicas peaked at 380 to 410 MiB, and two clients got only 86 writes to other keys through in 15 s.

## Cause
There were three.
- Each read was answered with a copy of the whole value, outside the account of memory, and shorter messages waited behind it on the link.
- The peak came before the first read. The value filled a third of the cache by itself, so each write to it began a checkpoint. Compaction then held one such entry of each of eight tables or more.
- During each of those checkpoints the next write copied the value into the cache again. That counted as a backlog, so writes to all keys were refused.

## Fix
1. **An answer with over 16 KiB of data is made only if there is room for it** on the account (`flow_control/room.rs`), and otherwise its caller asks again. That covers open keys, sealed keys and workflows' answers.
   No receiver may have more room than it leaves free. For each role, one answer at a time may do without, so that any size can be read and no reader keeps out a fence.
2. Long answers [travel in pieces](69-long-entry-deposes-its-leader.md). They stay on the sender's account until they have arrived, and a receiver acknowledges none until it has room for the whole.
3. **The store is given a value of over 1 MiB in parts** (`storage/parts.rs`), all in one checkpoint, which also deletes the parts that a longer value had.
4. Such values have room of their own in the cache. The largest does not bring a checkpoint nearer. When they have used their room during a checkpoint, only requests for further ones wait.

A review on paper found that one exempt answer for all receivers would let readers starve a fence, that queues of copies had no bound, and that a client could make two hashes collide. The fix has none of those.

## Test
They are in `node/tests/protocols/large_keys.rs`. `reads_of_one_large_key_stay_within_a_replicas_budget`, `a_checkpoint_of_a_large_key_keeps_no_other_key_from_being_written` and
`a_large_key_is_stored_in_parts_which_go_when_it_shrinks` failed before the fix. Two more guard the account and its fairness.

In the reproduction the replicas now peak at 118 to 152 MiB, and the two clients get 498 writes through (one run each, before and after).
Through hubs, one reader alone had all of its 56 reads answered.

## Cost
- The formats of the store and of messages change.
- The sixteen clients had 16 answers in 15 s, where they had 28. A read needs two replicas, and each now sends one such answer at a time, to whoever asks next.
- Only the head of a long value is fetched ahead. If its parts are not in memory, the node's thread waits for the disk to read them. That is reasoned and not measured.
- While a checkpoint is stuck, a request for a key of over 1 MiB may wait for it, and so may a seal.

A node still needs about five copies of its largest key. What the host has queued for a link, at most 16 MiB for half a second, is still outside the account.

## Large sealed keys, and repeats of a large checkout
Both had been suspected of escaping the account. With a `memory` of 32 MiB, 600 clients read a sealed cart of 1,024 lines, and then repeated its checkout while the followers were paused in spells.
The reads took no replica past 27 MiB, before or after the fix, since credits already bounded them. The repeats took the leader from 21 MiB to 43, because each held a copy of the answer until the next commit.

Such a copy now takes its room as soon as it is made, and the same run took the leader to 36 MiB. `repeats_of_a_workflow_with_a_large_answer_stay_within_its_leaders_budget` failed before.

## Review
Someone who had not written the fix tried to break it, and found no flaw in the store's parts. `node/src/storage/tests.rs` compares the cache with a plain map, under random reads, scans, changes, checkpoints under way and restarts,
and checks that no part is left over. It passed at once, and fails if either of two lines that count parts is taken out. The server's long keys and its repeated checkpoints were only read.
The flaws that were found in the sending of pieces are in [69](69-long-entry-deposes-its-leader.md#review).
