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
