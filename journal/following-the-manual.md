# Following the manual

The fixes of bugs 17 to 34 changed many of [the manual's](../docs/operations/README.md) procedures, and an operator meets those on the worst day of the year. So each was followed as it is written.

## How
Quillmart ran on three or five loopback machines with TLS and 16 MiB a node, set up by `cluster`, `certs`, `prepare`, `start` and `init`. [The audit's](../verify/audit/README.md) shoppers made about 800 requests a second throughout,
and its checker judged their record. A throwaway script typed the commands, and killed a node or the command itself in each procedure. It moved folders where the manual mounts volumes. Time limits were not judged, and no power was cut.

## What was followed
Here nothing may be forgotten. No run had a wrong answer, and each ended healthy with no workflow left.

| Procedure | On |
| --- | --- |
| A new cluster, with `init` or a node killed | Every run |
| A backup in an empty folder; copied over the folder; with its anchor and `--restored`; a new machine | Each role |
| A mount point prepared by mistake: it still waits; it has caught up; a majority's old volumes mounted together | Cart and Checkout |
| A majority's disks lost, after the survivors had all | Each role, with three groups; three replicas and five |
| A majority's anchors lost | Each role, with two or three groups; three replicas and five |
| Data of another history, keeping the one that serves, in both ways | Cart and Checkout |
| Two replicas that cannot read a table | Cart, with reads of one sector failing |
| A rolling restart; moving to another provider; withheld calls | Three replicas |
| A change of port, first wrongly by a rolling restart; binaries of an earlier format | Three replicas |

Here the manual says that something is forgotten, and the checker rightly finds it. What was checked is that no cart is charged twice, and that every wait ends by the commands that are listed.

| Procedure | What the record showed |
| --- | --- |
| Checkout recovered from a replica that had been down for 3 s | 56 carts were listed. Every cart with a charge and no order was among them. Some answers changed, and some units stayed held |
| Cart recovered from such a replica | The 450 adds and removals that were lost had all been acknowledged in those 3 s |
| All of Checkout lost | `init` refused. Answers changed, and some units stayed held |
| Each role founded on bare mounts by mistake, and then taken back to its volumes | Checkouts that were in flight had met the empty shard. At first **one cart was charged twice** |

## What was wrong
- That second charge came of a seal that only the cart's shard had forgotten. It had been found by reading at the same time, and with its fix the same steps charged nobody twice in two runs, and listed those carts.
- For a withheld call, the manual said to restart with the old address and secret. Done with clients let in, that freed 271 calls and stranded 129 others. It now asks for the same pause as the move itself, and that was followed too.
- The move did not say how to restart replicas while `status --ready` cannot pass, since the gateways are stopped.
- For a key in doubt, `workflows` shows only hex without `--program`. And a request that is sent again gets the service's old answer, even after a refund or with another total, so the operator must look once more.
- `status` told the operator to delete data that was set aside without waiting until it was not the only copy, to mend a service whose calls were only withheld, and to run `init` on a shard that was lost whole.

After the fixes of [170](bugs/170-five-acknowledge-on-two-disks.md) to [173](bugs/173-late-invitation-shuts-a-replica-out.md), a majority's lost disks (with three replicas and five), its lost anchors (with five) and a rolling restart were followed again, with no finding.

## A kill at any step
Real processes cannot be killed at a chosen packet, so `node/tests/protocols/recovery_under_traffic.rs` does that on the scripted cluster. It recovers each role, with three replicas and five and with three groups, from lost disks and from lost anchors,
while adds, increments and rival checkouts keep coming. A node is killed at each of the first 50 packets, and then at every seventeenth, sometimes with an unsynced log. Nothing may be forgotten, or be charged twice.

At first all of its replicas had equal logs, and it passed although the founder was made to ignore its peers' logs. The founder is now behind in one group, and two of its four tests notice that.
`cargo test` lets the victims take turns. Every victim at each of those steps, 12,468 schedules, passed once, but before the founder was put behind.

## What nothing lists
Units that a wholly forgotten checkout held stay held, as [the manual](../docs/operations/recovery.md#when-two-replicas-are-lost) says. No request waits for them, and no command shows or frees them. An operator can only add as many again.

## A new service, from the manual alone
Release 0.6.0 was tried as a new user would, with only the README and `docs/`. The service was a tool library of about 100 lines: loans with a due date, a waiting list, and late fees billed through a mock provider.
It had a Stripe webhook, a paged history, a live read, `from now`, a `wait` and a shared flow. The checker stopped it twice, and warned once.

| Tried | Result |
| --- | --- |
| Five business tests | All passed, in 500 orders each. |
| A CSV of tools in 61 variants, sent to `becalm run` | None was seen to be misread. 18 were rejected, in whole or in part, and each message that was read named its line or its column. One of those is an ordinary form: `3.00E+02`. |
| `up`, the webhook and its replay, pages, the live read, `show`, `export` | As the manual says. |
| A new field and a new request, by `upgrade` and then `rollback` on three loopback machines, while one client made 212 loans | Each late loan was billed once, and no other. 34 attempts found no connection or a broken one. The slowest request took 0.5 s with its retries. No node was killed. |
| A backup, a drill and a restore under `up` | The keys that were looked at were as at the backup. See below. |
| `becalm sim`, with its defaults | **One seed of 1,000 failed.** |

### What the manual lacked, and now says
- **A restore can fine a loan that came back in time.** The flag that ends a `wait` was set after the backup, so it was forgotten. `reconcile list` said that nothing was left, `resume` asked for nothing, and the wait ended late.
  The steps spoke only of sending prices again. A flag that was sent again while the shard was held did prevent the fine. One that a `once` request sets cannot be sent until `resume`, and then races with a deadline that has passed.
- Each loan that was open at the backup is halted at its call, when it falls due. The restore's steps ended after a healthy minute, and only the page on workflows said more.
- A restore under `up` made new secrets for those that `becalm.toml` generates, the webhook's among them, and `restore folder` named none. A drill also needs the address of a stub service, which only `up` asks for.
- `up` has no rollback. The old text is refused until it keeps the new field and retires the new request. Its errors say how.
- A `wait` takes a whole `Flag` state, although the grammar allows a path.
- A merge that may be dropped when its key is full needs an `early` answer before it.

### What was open in the product at the end of the trial
- `sim` reports `requests finish` as broken for a program with `from now`. In both failures a `ClockJump` puts the only gateway 30 hours ahead, and its documented 503 goes on to the end. That looks like a fault of the simulator, but its source was not read. This program fails at seed 294:
  ```text
  role Desk by loan: Text, replicas 3
  request lend(loan: Text, at: Int from now ordered "a minute either way will do") = PUT "/{loan}"
  lend |> once loan at Desk[loan] |> reply { at }
  ```
- `reconcile list` and `resume` do not mention workflows that are at a `wait`.
- On a cluster that is down, `reconcile calls` goes on saying that it waits for the quiet time, whose seconds do not fall.
- `rollback` of a folder under `up` writes `serve` into its cluster file before it fails. The next `up` serves the newest version again.
- For a `wait` on a path, the help says to pick the part out afterwards, which a `wait` cannot do.
- `workflows` shows the keys of a restored folder in hex without `--program`, although `show` reads them.

The first was the simulator's fault, and [is fixed](test-changes.md#a-gateways-clock-that-leaps). [So are the others.](forgotten-flags.md)
