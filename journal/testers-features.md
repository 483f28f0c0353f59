# Testing the new features of 0.6.0

Origins, `test`, shared flows, times and ids, `wait`, `send`, `show` and `up --watch` were tried as a new user would, by a tester who wrote none of them. Their code was also read against the rules of their design. The host was shared, so nothing was timed.

The program was a club. A member joins with a time and a fresh number, and a trial lapses after a `wait` unless it is paid for. A member can be erased, two requests share a flow, and visits are imported into a counter.

## Found
| Bug | How |
| --- | --- |
| [2240](bugs/2240-held-export-shows-erased-keys.md): a held shard exported erased keys | By reading, and then on a restore |
| [2241](bugs/2241-backfill-counts-a-total-twice.md): three ways past the refusal of totals | By reading, and dry runs |
| [2242](bugs/2242-stray-quotes-hide-rows.md): stray quotes hid rows | By comparing the reader with its own test of rows, and dry runs |
| [2243](bugs/2243-backfill-trims-a-key.md): a backfill trimmed a key | By reading, and a dry run |
| [2244](bugs/2244-test-sees-the-body-of-a-204.md): a test saw the body of a 204 | Among 15 tests that were written to fail |
| [2245](bugs/2245-machine-confirms-its-own-clock.md): a machine confirmed its own wrong clock | By reading, a script, and then real processes |

The manual told a backfill to use "one fixed identity", which the checker rejects as a constant. It now says to use the key.

## Held
| Tried | Result |
| --- | --- |
| Origins at fronts, over TLS, by HTTP/1.1 and HTTP/2 | Ten kinds of answer had the headers. A longer name, another scheme, `null`, an empty origin and two at once got 403, and stored nothing. |
| Six clients repeating 163 joins, while three replicas were killed in turn and the shards were split | Each join had one time and one id, and lapsed once. |
| An import of 20,000 rows during that split, and again after it | The total was exact. |
| Waits across a merge of shards, an edit, its undoing and a restore | Each ended by the code that admitted it. An erasure ended them, and so did `reconcile erase`. |
| A forgotten join after a restore, with its parameter renamed by `was` | It got the same id. |
| `show` beside 12 erasures | None that began after the erasure's answer had anything erased. |
| Edits that put a function of texts into an identity or a test, or hid one by the program's own | They were refused. |
| A total through a shared flow and a function | `send` refused it. |
| `up --watch`, with a broken save and then an edit; a plain `up` afterwards | The data and a wait were kept, and the two folders stayed apart. |
| `sim` of the club with an edit, and of a program with two `once`s, an unused id, a flow whose parameters swap names, and two waits | 600 seeds each broke no promise. |
| `sim` of 28 mutated programs, with 30 seeds each | No promise was broken. |
| About 4,000 mutated programs and tests, through `check` and `test`; the 400 accepted programs also through `explain` and `--against` | No panic, and each may follow itself. |

## Left
- Of nine random programs with times, one seed failed, by [a fault of the simulator](bugs/2246-simulated-operator-misses-a-mount.md).
- A `together` of 36,600 clients did not end in 20 s. Each turn lists every client.
- `send` takes the last of two JSON fields with one name, where a gateway refuses such a body. This was seen only in the code.
- `send` cannot tell that `--export-of` names the wrong state, if the lines fit. P382 says so.
- In a test, `answer.body.field == none` is true of a reply that has no such field, since their JSON is the same.
- No test pins the bytes of a `from random` id, though a restore under a later release needs the same ones.
- While a shard is held, `workflows` names the keys of its workflows, even those that are yet to be erased again. The operator needs them.

Not tried: a browser or HAProxy, `upgrade` and `rollback` on machines, calls beside `from now`, and the club under `run`. `page` and webhooks did not exist.
