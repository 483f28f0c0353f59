# 283. A workflow that lost a race for many keys took a commit for each

## How it showed
A tester of the fix of [bug 7](07-workflows-pass-a-limit.md) found it on real processes, with no fault. Two workflows merged three facts each into the same keys, whose limit was 4. The loser's 413 took 3.3 s for 1,000 keys,
and 38 s for 6,000, with 504s first. Before that fix it took 0.02 s and 0.24 s. No answer was wrong.

## Cause
A reservation of several facts is deferred once a majority lacks room, which is before the third replica has answered. So every refused key was deferred. The first decision then ended the whole claim.
It was committed by itself, and all the other reservations began again.

## Fix
A claim gathers its decisions (`caller/gathering.rs`). It ends when no reservation is undecided, or when none of its keys has finished for a tenth of a second. One commit then has them all. Facts still go only to keys whose grants are committed.

## Test
`a_workflow_that_loses_a_race_for_many_keys_…`, in `protocols/refused_facts.rs`. Before the fix it sent 27,582 bytes for each of 200 keys, and 3,725 for each of 20.
In one run of the tester's script afterwards, the loser took 0.04 s for 300 keys, 1.1 s for 1,000, 0.21 s for 3,000 and 0.34 s for 6,000.

## Cost
If one deferred key is granted while another still waits, its facts are sent a tenth of a second after the last key that finishes meanwhile. That is reasoned, and not measured.
