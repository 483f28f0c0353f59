# 380. A check for room waited for a replica that had gone silent

## How it showed
On real processes, one of three replicas was paused, and 60 keys then got one add each over 1.8 s. The limit was 40. With 25 facts in each key, 16 to 19 of those adds took over 80 ms, in each of three runs.
Under `6791b508` the slowest took 14 ms. No answer was wrong.

A scripted test had shown the lesser form: with any key, an add beside a silent replica could take 4 ms. That test had been changed to tell the gateway that the replica was dead.

## Cause
A check of a key over half full awaits the replicas of its [overlap](../checking-for-room.md), since another majority costs a read of the key. It waited for them until the first resend, after 100 ms,
and every key did so until the replica counted as away, after a second. Any other check asked only a majority, and the third replica 4 ms later.

## Fix
- The replicas of an overlap get the 4 ms that a read gives a late replica. A workflow's check, which asks all at once, begins those once it has a majority, so that distant replicas do not seem late.
- A check asks only a majority if each of those has been heard from in the last 4 ms, and otherwise all. So a busy caller sends no more messages than before, and an idle one waits for nobody.

Always to ask all would be simpler, and would cost a busy cluster 12 messages for an add, and not 10. To read at once from the first majority that answers would read a key at most of its adds.

## Test
`a_merge_into_a_key_over_half_full_does_not_wait_for_a_replica_that_has_just_gone_silent` failed with 100 ms. `a_replica_that_missed_a_release_is_unfrozen_by_the_first_request_that_needs_it` is as it was before checks, and failed too.
On real processes none of 360 adds now took over 80 ms. The medians were 2 to 6 ms and the slowest 45, on a very busy machine, where `6791b508` had 2 to 4 and 15.

## Cost
An add from a caller that is not busy takes two more messages. A key over half full is read once more whenever a replica of its overlap is 4 ms late. Neither was measured under load.
A paused coordinator still costs 100 ms, as it did in `6791b508`.
