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

Of 34 scripts of earlier bugs in edits and upgrades, 33 pass. The other is about a long body, which gets no prompt 413.

## Not tried
An added role across `scale`; `deploy` from a folder of `up`; `--no-old-tags` and `build --accept-takeover`; a workflow that an earlier release had stopped for an operator; and the other eight examples of old releases.
