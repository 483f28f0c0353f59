# Independent testing of edits and upgrades in 0.6.0

A tester who wrote none of it ran [budgets](logged-budget.md), [the list of versions](served-once.md), [old edits](judging-old-edits.md) and [added roles](added-roles.md) on real processes.
Unless a row says otherwise, the program had a workflow whose result names its version. One began at each gateway after each step, against a service that was down. At the end each had to give its own version's result, with one idempotency key.

## Found
| What | Outcome |
| --- | --- |
| [A change of release forgot a rollback](bugs/2030-new-release-forgets-a-rollback.md), and a repeat counted twice | Fixed for 0.5.0. From 0.4.0 it needs a step of the manual |
| A numbered text lost its number if it was built again in its folder with no `--keep` | Fixed |
| Once a draft had given a text a number, `--keep` could not name the first version, even by its file in `versions` | Fixed |
| The manual asked for `--history` of a folder that 0.4.0's `upgrade` never wrote | The manual says so |

## Tried, with no wrong answer
| What | Runs | Workflows audited |
| --- | --- | --- |
| A folder of `up` from 0.5.0, 0.4.0 or 0.1.0, with earlier edits: three starts, an edit, its undoing, a backup, restores of old and new backups, and an edit of a restored folder | 3 | 25 |
| Three machines of 0.5.0 after an edit, an undoing, one rollback, two, or a failure in either pass; and of 0.4.0 after an undoing. Then the new release, two cold starts, upgrades, rollbacks and restores | 7 | 208 |
| A new cluster by hand, as the manual of 0.5.0 has it: edits, a rollback, an abandoned edit, texts that come back, and then `upgrade` | 2 | 60 |
| A new folder without `--history`, which stops at its first machine; `--forget`; `upgrade` after `builds` was deleted | 1 | 21 |
| `up` killed during 14 edits, and then given a random one of three texts | 1 | 15 |
| An enum's edit with a workflow of 0.4.0 in flight, and a first `limit` straight after 0.4.0. Each was refused, and passed after the changelog's step | 2 | 6 |
| An added role with a `once`, where the first role has only lattices: `upgrade`, `rollback`, and backups from before, between and after | 1 | 9 |
| `up` and `build` in turn in one folder, and then `start` from it | 1 | 7 |
| An old release's own example, with one write and none in flight: two starts, an edit, its undoing, a backup and a restore. From 0.5.0: `quillmart`, `reach`, `chat`, `ledger`, `auction`. From 0.4.0: `quillmart`, `seats`, `chat`, `ledger`. From 0.1.0: `quillmart`, `poll`, `auction`, `seats` | 13 | |

Three refusals were loud, and as documented. The examples of 0.1.0 need their key written with `address=`, and given to `up` again. Its Quillmart takes no edit that leaves its errors.
And a forgotten text that comes back by hand gets no number, so the first machine objects and asks for a comment.

Of 34 scripts of earlier bugs in edits and upgrades, 33 passed. The other sends a body of 20 MB, and got no prompt 413.
It passes with the final compiler: the 413 comes within 0.1 s, with and without `Expect`. The first run probably used a build from before the fix, aee2a9ae, but that was not checked.

## The changelog's steps
A second tester ran these on real processes, with the final compiler, at loads of over 100 and with one client. The program had one `once`, which calls a service over TLS with a bare key.
Each cluster was founded by 0.5.0, with three replicas and one gateway, on three addresses of a private network namespace. None gave a wrong answer.

| Row | Without the step | With it |
| --- | --- | --- |
| `HTTPS_PROXY` | 0.5.0 ignored the proxy. 0.6.0 asked it, and when it refused, the request got 504 and the log named the proxy's 403. | With `NO_PROXY`, that request got 200, and the proxy was not asked. With only `ALL_PROXY`, a call went through it. The service saw four calls for four requests. |
| A signal to a process group | SIGTERM to the group of `start` or of the agents ended all nodes of 0.5.0, and none of 0.6.0. | `becalm stop` ended all. An agent that still ran started its nodes again, so the row now says to end it first. |
| Machines listed by name | The `haproxy.cfg` of 0.5.0 gave 200 for names with only IPv4, and 503 for names with both kinds, under either release. A file of 0.6.0 gave 503 once the gateway's name had another address. | 200 in each case, after `balancer` and a restart of HAProxy. The row now says to reload. |
| Agents on names with IPv4 and IPv6 | Agents of 0.5.0 listened on IPv6, and one of 0.6.0 on IPv4. `scale --plan` failed and named an old agent, but `status` passed. | All listened on IPv4, and `scale` split the shard. |
| `acknowledge-rollback`, after a forced recovery under 0.5.0. The fixtures' check covers this too, and format 18 | `status` failed and named the three replicas. `status --ready` passed, and requests were served. | `status` passed, also after every node was killed, and after a disk was replaced. |
| `resume` with a bare key, after all three disks were lost | It refused, and named the secret. It still did once the file was rewritten, until the nodes restarted. | It resumed after a rolling restart, and a new call had the key. |

Two more faults of the docs came up, and are mended:

- An agent of 0.5.0 does not start on a cluster file with `clear_text`. The changelog spoke only of nodes.
- If the only shard is lost and every gateway restarts too, `force-recover` refuses, since the shard looks new. The manual said only to force its recovery.

A first round was spoilt by the setup: three gateways in one namespace all wanted one port. `balancer --reload`, and a proxy with a password, were not run.

## Not tried
An added role across `scale`; `deploy` from a folder of `up`; `--no-old-tags` and `build --accept-takeover`; a workflow that an earlier release had stopped for an operator; and the other eight examples of old releases.
