# Times that outlast a term

Four bugs ([2593](bugs/2593-restart-hides-erased-bytes-in-a-journal.md), [2594](bugs/2594-elections-leave-erased-answers.md), [2595](bugs/2595-wait-begins-when-its-flag-is-read.md), [2596](bugs/2596-waits-stand-still.md)) had one cause: something of days was counted from the start of a term.

## Two kinds of time
A group's elapsed time is never fast, so it shows that a wait or an expiry is *not early*. It can stand still, so it cannot show that an erasure is *in time*.
That is judged by the median of the shard's wall clocks. A wrong time there can only make a report come early or late. An erasure that seems over a minute in the future is reported as old.
The copy of a sealed value must not go early either, so the wall clocks end it only while three are heard, and at twice its age.

## What is kept
| What | Where | A split or a merge | A restore or a forced recovery |
| --- | --- | --- | --- |
| The time of an erasure | Its marker | It follows its partition | It is as the data has it. `reconcile erase` gives the present time |
| The cursor of a group's sweep, and when it passed each 64th of the hashes | `Change::Sweep` | An heir owes a whole round from the earliest of its sources' times | The old times stand, so the sweep hurries, and is reported if they are older than half of `within` |
| The position of the search of journals | `Change::JournalSearch` | An heir begins at the start | Any position will do, since the next round is whole |
| A wait's deadline | Its journal, from before the first read | As before: the heir has each partition's lead | As before: it is set again if the time has gone back |
| The cursor of a replica's sweep | Nowhere. It follows from the saved sure time | It follows the heir's sure time | It follows the data's |

Data of earlier formats has none of the first three. Its erasures count as old, and its sweeps begin at a random hash, once.

## What is forgotten
| What | Why that does no harm |
| --- | --- |
| Which journals are overdue | The logged position stays at one of them, so the next leader finds it first. |
| A replica's exact cursor | A restart skips what the sweep was behind its pace, until the next round. This sweep only expires keys, which may go late. An erasure writes its tombstones itself. |
| Up to a minute of elapsed time | It only makes things younger. |
| The single round for the outcomes of folds, and its delay | It only frees space. A group that has a lifetime or an `erase` sweeps for ever, and finds them too. |
| The search for erasures from before format 24 | It is one round at the greatest pace, and an edit that needs it is refused until they are dealt with. |
| When a replica's audit began | An audit is owed until it ends, and runs at the greatest pace. It is stuck only while a deciding group has no leader, for which `status` fails anyway. A replica that restarts more often than an audit takes shows only in `becalm_audit_unfinished`. |
| The end of a quiet time | It is stored every 5 s. It stands still under a leader that is catching up, which only delays an operator. |

## Options that were rejected
These were weighed on paper. None was built or measured.

| Option | Why not |
| --- | --- |
| Name a journal as soon as it has erased bytes | `status` would fail for every short wait of an erased user, with weeks to spare. |
| Store when each workflow was first found | The table needs a bound, and those beyond it would be timed late. |
| Put a sweep's cursor at a function of the wall clock | The hashes whose turn falls between two leaders would be skipped, and nothing would say so. |
| Store one time for the whole sweep | It gives a bound of up to two rounds, which is where the alarm is. |
| Let a new leader count from when it last applied the group's time | It may have counted more than the old leader did, and the leap would end a wait early. |
| Have a leader that is catching up hand over | That would not help short terms. |
