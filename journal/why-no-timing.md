# Why no construct lets timing through unmarked

## The problem
The checker's rules were argued for 0.1.0, and each later construct was tested alone. Bugs [1203](bugs/1203-late-arm-hides-a-check-then-act.md), [1204](bugs/1204-checker-keeps-a-guard.md),
[1301](bugs/1301-renewed-token-makes-another-request.md) and [1302](bugs/1302-runtime-error-hides-a-race.md) each let a race through. This entry goes through every way out of a step, and every construct added since.

Timing can reach an event in three ways: by a value, by the way that it leaves a step, and by what differs on a retry. These are arguments from reading the checker, and no proof.

## Ways out of a step
| Way | Can timing choose it? | What covers that |
| --- | --- | --- |
| `if`, `let … else` | Only through a racy read | The test must be fixed. A racy read is marked, and the path remembers it |
| `sealed` | Yes, by a race with the seal | Every `seal` is marked. With no `seal` in the program, it is never taken |
| `full` | Yes | Every `limit` is marked |
| `busy`, `short` | Yes | Every `seal` and `take` is marked |
| `unavailable` | Yes, by a delay alone | Its step must be marked. It says nothing of what is stored, so a merge there acts on no check |
| `conflict` | Only if two elements can share an identity | Such a `close` is marked |
| `late` | Yes | `within` needs a mark and a `once`. The arm may not merge into what fell short |
| `expired`, and 410 without it | Yes | `expires` and `erase` are marked. `for` on a sealed key or an answer is not: nothing writes to either, and the guarantee ends at expiry by its own words |
| A service's answer | The service chooses | It follows a `once`, and is logged |
| The end of a wait | Only when, and not whether | The test can only turn true, and the value is still growing afterwards |
| A division by zero | It could | Its divisor must be known not to be zero if growth has a say, unless only a lower bound can follow |
| **An overflow, a negative amount, the budget** | **Yes** | **Nothing,** unless a large literal causes the overflow. Any growing sum can overflow, and any growing key can pass the budget. The reference says so |

## Constructs added since 0.1.0
| Construct | Why it adds no unmarked race |
| --- | --- |
| `expires`, `for`, `erase`, `within` | See above. A duration is no value, so no expression can read the time |
| `early`, `done` | The answer is judged as a reply is, and needs a `once`. What follows is a workflow as before |
| Signed tokens | A 401 comes before any step. `sub` is the same on a retry. Any other claim is treated as a setting, or is marked. One that only refuses merges into sets, maxima and flags needs no mark, since it can store nothing else |
| `ordered` on a setting or a claim | It is the mark |
| `?` fields, `{ ..old }` | They are an `Option` and a record, with those shapes |
| `was`, `retired`, `later` | They change names, or forbid a value, and no step's meaning |
| `header`, `form`, `unless`, `when in doubt`, `later answer` | They decide what is sent, from fixed arguments, and which responses are answers. Doubt depends on timing, but only ever makes a call wait |

## The test
`interpret/tests/any_order` grows programs with no marks from random reads, thresholds, manifests, merges, rules and `once`s, and keeps each piece that the checker still accepts.
Nine requests are sent in four random interleavings, with repeats and with attempts that are cut short, and then again until nothing changes. The states and the last answers must be equal,
each final answer must be the last one, and each lower bound at most that.

| Hole put back | First seed that fails |
| --- | --- |
| The guard that outlasts its merge (1204) | 42: a lower bound falls from 0 to -1 |
| No search for divisions (1302) | 152: a request gets 422, and then a final 200 |

A search of 20,000 seeds, made before products with a parameter were made common, found nothing.
It has no `late` arm, since that needs a mark; no claims; no negative amounts; and no workflow that merges a lower bound, since no repeat makes up for that.

## Wrong guesses
- That states should agree after one round. A request that merges what it has read merges what had arrived, so only the limit of its repeats is independent of order.
- That any random arithmetic would meet the guard's hole. A thousand seeds did not, until products with a parameter were made common.
