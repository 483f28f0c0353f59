# A service's first weeks, from the manual alone

**The question.** [The first trial](new-user.md) was of the language. Can someone who has only the documents also install 0.4.0, and keep a service running as it changes?
A model that had not read the source tried, with a `becalm` from `cargo install --git`. Machines were loopback addresses, and there was no load. The computer was very busy, and each time is of one run.

## What worked as written
| Step | Result |
| --- | --- |
| Installing, with 6 jobs; the first `up` of Quillmart | 3 min 44 s; 3 min 37 s. The next program was up in 3 s |
| Gift cards, in 45 lines, with a call to a mock carrier | It passed `check` at the first try |
| A call that gets an unlisted 404 | The log gave the status and the code at once, and `status` after a minute. A new `answer` ended it |
| A slow route | `becalm_step_seconds` put 1.50 s of 1.52 on the call's line |
| Eleven edits | Five were accepted. Each of the others was told what to write or give |
| On three machines: an upgrade, a rollback, and an added expiry | The upgrades took 7 s and 11 s |
| Under `up`: 2 shards to 6 and then 1, a backup, the drill, an export | The exports had the right values |
| The program and the list of machines, saved in 34 other ways | 31 gave the same result. Two were empty, and one had a terminal's colour codes |

## What did not
| What happened | Change |
| --- | --- |
| **With agents, `upgrade` hung** | [Bug 920](bugs/920-stop-waits-for-a-restarted-node.md) |
| `scale` moved a replica to a machine with stale binaries | [Bug 921](bugs/921-scale-moves-to-a-machine-that-cannot-run.md) is open. The manual says where the current binaries are |
| `export` failed once the local file had been edited. After a rollback it failed with the served version too, which lacks a stored `?` field | `export` and `reconcile` fetch the newest version from the nodes |
| `new` suggested a `run` that fails, and missing settings were named one at a time | It is suggested only where it works, and all are named |
| `status` before `up` said `Is a directory`, twice | It says that there is no cluster |
| `certs --machines` made three certificates, and said that it had made none | It counts them |
| The manual ran a script that it had not made executable | It uses `sh` |

## Still hard
- `workflows` shows a request's identity in hex, and not its name. Only `--json` has the partition that `cancel` asks for.
- `run` does not read `becalm.toml`.
- A new `Option` parameter is announced as one that may give 400.
- The installed binary is 206 MB, with its tables of lines.

A restore on machines was followed only as far as its plan and its build.

## The code
- **Switches that are off by default.** Nine had no reason beside them: four that accept a risk, and five of the simulator. Flags that choose an action or a form of output need none.
- **Code for old programs.** Only `load_leniently` accepts what `check` rejects. It stays, since a workflow in flight must be finished by the version that admitted it.
- **Repeated code.** Since 0.1.0, the product has gained one repeat that was worth sharing: the options for ports of `cluster` and `restore plan`. The two hand-written opponents repeat each other, and stand alone on purpose.
