# 273. A new member was sent three snapshots before it could follow the log

## How it showed
The last search of fresh seeds found it, in one of 3,000 seeds of the simulator's program `limits`, 37002612. A group's leader is replaced under load, and 2.5 s later the new member has had three snapshots and has applied no entry.
The simulator allows two, and ends the run there. No answer had been wrong. It has not been seen on real nodes.

## Cause
It is unknown. Either the next leader dropped the log that the member needed, or the simulator's count is at fault. No fix has been tried, as it was found last.

## Test
`a_new_member_wastes_at_most_one_snapshot`, in `sim-tests/tests/examples.rs`, is expected to fail.
