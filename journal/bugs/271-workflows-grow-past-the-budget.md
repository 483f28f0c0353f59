# 271. A wave of large carts took its leader to ten times its memory

## How it showed
A tester of the core found it in the same runs as [270](270-unavailable-for-want-of-room.md). With `--memory 64MiB`, 1,200 checkouts of 500 lines took the Checkout leader from 18 MiB to between 267 and 692 MiB.
With 270 fixed, and so every checkout going on, it was 316 to 910 MiB in six waves.

## Cause
A workflow is admitted at about 4 KiB, and grows to hundreds once it has its sealed value. All had been admitted before the first grew, and nothing held back those that had been admitted.

## Fix
A workflow needs room before it is given a sealed value, or the outcome of a read, that would more than double it. Those that have grown share half of their group's memory (`scheduler/growth.rs`).
If there is no room, the data is thrown away unseen, as if the leader had crashed, and the workflow waits its turn. It then fences again with the same token, or reads again. No journal entry changes.

- One workflow may always grow. One that waits for a lock takes no room meanwhile, since the lock's owner may be waiting for that room.
- While any waits, those that have grown are treated as when memory is short: they are suspended if they only wait, and give a dead shard no time.
- Once those that wait would fill the room again, the group admits no more.
- A seal that waits for a lock is given more time while workflows wait for room.

## Test
`a_wave_of_workflows_that_seal_or_read_large_keys_stays_within_the_budget`, in `protocols/growth.rs`, failed before. The other tests there guard the wait: against a deadlock, a thaw, an untrue `unavailable`, a service that fails, and a dead shard.
In the tester's script the leader now peaks at 70 to 80 MiB, and a wave takes 6 to 9 s, as it did before.

## Cost
Data that had to wait is fetched twice. A key stays frozen while its workflow waits, and a workflow of middling size waits behind larger ones, which is part of [154](154-first-wave-of-expensive-keys.md).
If a shard dies during such a wave, those that wait find that out a roomful at a time, each 0.1 to 0.2 s after the last, and not all after 3 s.

## What was tried
At first, all of the group's memory counted as short while any workflow waited. That suspended small workflows for nothing, as `when_memory_is_short_the_largest_workflows_leave_first` showed.
And a workflow kept its room while it settled, which at a dead shard took a second for each roomful.

## Review
Another tester found no hang and no untrue `unavailable` with a slow provider, with leaders killed or paused, or with duplicate checkouts. With most Cart replicas dead, giving up took 3.1 to 8.4 s.
