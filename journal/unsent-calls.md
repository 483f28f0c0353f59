# Unsent calls

## The problem
A refusal that a service does not save settles a call only if no earlier attempt can have arrived. So needless doubt freezes a cart until an operator acts, and missing doubt can charge twice.
[The first design](calls-in-doubt.md) doubted whatever memory had forgotten. That took no fault: a `GOAWAY` ([2560](bugs/2560-routine-goaway-freezes-carts.md)), a handover ([2561](bugs/2561-planned-handover-strands-checkouts.md)) or a queue ([2562](bugs/2562-queued-call-is-in-doubt.md), [2563](bugs/2563-burst-of-calls-expires-unsent.md)) was enough.

## The rule
**A call is in doubt unless its leader knows that it is unsent.**

1. It is unsent from its intent until an attempt is begun, and again if that attempt has not left.
2. The leader keeps this in the workflow, or in the notes of a suspended one. It waits for no commit.
3. A leader that hands over logs, as the last entry of its term, which calls in memory are unsent. It sends nothing after that.
4. Only the leader of the very next term believes that entry, and with it the notes. They name the first term of the unbroken run of handovers.
5. No workflow from before a restore or a forced recovery has an unsent call, nor has the possible repeat of one.
6. An unsent call may be given a new start.

Before it hands over, the leader holds back unsent calls, and waits for the attempts in flight that are in no doubt. It holds them back [for at most 3 s at a time](bugs/2784-handover-holds-back-all-calls.md). That only makes doubt rarer. Safety does not rest on it.

## Attacks on paper
| Attack | What happens |
| --- | --- |
| The leader sends a suspended call, and dies before the cleared note is committed | Its successor has no entry from it, and so believes no note |
| It hands over, and its successor sends a call and dies with nothing committed | The entry is still there, but it is two terms old |
| The transfer fails, and a replica that lacks the entry is elected | That one doubts all. One that has it has all before it too, and the old leader has dropped its state |
| An attempt outlasts the wait | Its call is not in the list, and its note was cleared in an earlier entry |
| A deposed leader wakes with an unsent call | Only a call whose intent was committed in this very iteration needs no round of ReadIndex |
| An attempt that has not left follows one that may have | Only an attempt that was in no doubt makes its call unsent again |
| A restore, or a forced recovery that commits a deposed leader's entry | The founder skips 1,024 terms, and rule 5 holds besides |
| A split or a merge. One source has handed over in the term in which another has crashed | Heirs get no such entry, and their terms are above those in any note |
| A journal or notes of 0.6.0 | Their byte for "was released" reads as before, and never as unsent |
| The new start is lost with its leader | The older one only makes the call look older |
| Connections fail for weeks | Each new start lengthens the journal, so there are at most 256 |

## The options
Only the last was built.

| Where "unsent" is kept | |
| --- | --- |
| In the journal, with its end committed before each attempt | It would survive a crash. But each attempt in an outage would add two entries and move its journal twice. And a crash would still catch the calls in flight |
| In a set in the leader's memory | An outage leaves any number of calls |
| Nowhere: a handover sends every call first | It cannot, if they queue for minutes or the service is down, and it would have to stop new intents too |
| **In the notes and the term's last entry** | An ordinary call pays nothing |

A sick leader was first to wait for no call. But a busy machine is judged to lag with no fault at all, so it waits up to 2 s.
A leader that is well loses nothing by keeping its group, so it never cuts an attempt short. Under a steady flow of calls that take over 5 s, leaders are not spread.

## What it costs a checkout
These are counted from the code, and were not timed.

| A checkout | Hops | Syncs | Bytes |
| --- | --- | --- | --- |
| An ordinary one | None | None | None |
| Its call has queued for over a second | None: it took a round of ReadIndex already | None that it waits for | One entry with three clock readings, about 50 |
| It is suspended, unsent | None | None that it waits for | About 3 in its notes, which each attempt writes once or twice |
| It meets a handover | It waits for the slowest first attempt, the next tick of 100 ms and the election, and then takes one round of ReadIndex | One entry for the whole group | About 10 in that entry |
| One in 750, over HTTP/2, and those that come while it connects | A handshake | None | Those of a handshake |

## The check through nginx
`verify/bugs/operators/_nginx.py` sends checkouts through nginx 1.22 over HTTP/2, 40 ms away, with 200 shoppers and three groups to a shard. A tenth have a bad payment method.
nginx is reloaded every 3 s, and all twelve nodes are drained and restarted in turn. The builds were not optimised for release, and the machine's load was about 80 on 32 cores.

| | Checkouts | Seconds | Restarts under load | Reloads | Attempts at the provider | Left to an operator | Charged twice |
| --- | --- | --- | --- | --- | --- | --- | --- |
| With this rule | 100,000 | 123 | 55 | 43 | 100,000 | 0 | 0 |
| 0.6.0 | 20,000 | 197 | 44 | 66 | 31,370 | About 180 | Not counted |

Each ran once. For 0.6.0 the check found 181 faults, which we take for 180 checkouts with no answer and the failing `status`: it prints only the first twenty.
