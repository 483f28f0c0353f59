# 805. An edit or a rollback ended an erasure before its bytes had gone

## How it showed
Seed 1096 of random program 91 retired the request that erases. The key's answers got 410, but stayed in the store.

## Cause
The sweep and the purges followed the version that was served. So they ended, or slowed, with an edit that removed the `erase`, lengthened its `within`, retired a state or took its `expires` away; with a rollback; and with a higher setting.

## Fix
The duty stays in the program. A role's `erase`, its shortest `within` and each state that it covers are now clauses, so no build that lacks them can open the data or link to its nodes.
A node keeps to the erasures of every version that it carries, and one of those must cover the clauses. That takes care of rollbacks, and moves, recuts, restores and blank disks need nothing more.

No build sees a setting's value. So the clause has the top of its range, and a data folder remembers the shortest time that it has served. A longer one must be named in the node's environment.

| Rejected | Why |
| --- | --- |
| Each group and store remembers `within` until it has met it | A replica can be away from before the `erase` was added until after it has gone. It then hears only a tombstone, and no time. |
| Only the carried versions, with no clause | The next edit drops the version that erased. |
| A flag that accepts the edit | It would be given for an expiry, and end an erasure too. |

## Test
`no_flag_lets_an_edit_take_back_what_an_erase_has_promised`, the two about a rollback in `protocols/expiry.rs`, and `the_time_to_erase_in_grows_only_to_a_value_that_is_accepted`.

## Cost
A role that has had an `erase` purges for good, and a literal `within` can only fall. Purges begin when a node has the new binaries, before it serves them.
