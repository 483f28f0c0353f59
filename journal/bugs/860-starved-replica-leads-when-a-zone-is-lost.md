# 860. A starved replica went on leading when its cell had lost a machine

## How it showed
With a zone cut off from 30 machines, one cell refused much of its traffic for no reason that we knew. We reproduced that on three machines of eight cores at 90,000 requests a second.
One ran 24 busy loops, so that its replicas waited for a core for 70% of the time. Another had half of its time stolen by its host, and we cut that one off. Up to 35,000 requests a second were then refused.

## Cause
- Only one replica of a shard may give up its groups for want of CPU. The count took each peer's last heartbeat, however old, so the lost machine stayed starved for ever. The other starved one kept its groups and won more: it led 6 of 12.
- An iteration that had blocked even once counted against the grant in full, including its wait for a core. On the starved machine a quarter of the long iterations had blocked. They took 24 ms, and ran for 4.4.
  One replica's grant fell to 111 of 4,096, and of two grants the smaller binds.

The logs of the 30 machines do not say who led, so we cannot show that their cell failed in this way. Its p99 was twice the others' before the cut.

## Fix
A silent peer does not count as starved. In an iteration that has blocked, the time in the scheduler's queue is still taken off.

## Test
`a_starved_replica_gives_up_its_groups_although_…` in `protocols/cells.rs`, and `the_wait_for_a_core_is_lost_even_…` in `core_wait.rs`.

## Cost
One more system call in each iteration of a replica. The last healthy replica of a shard may lead all of its groups, if it waits for a core less than 40% of the time.
