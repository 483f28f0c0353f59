# When to send again

## The problem
A caller resent whatever was unanswered after a fixed 100 ms, and a read asked its third replica after a fixed 4 ms. Connections
rarely lose a message, so nearly every resend went to a shard that was only late, and made it later. On 600 machines a
few shards took 290,000 resends a second during a fill, and one never recovered from a cold start
([before-hubs.md](before-hubs.md)). And where every turn of a node takes 4 ms, a wait of 4 ms tells nothing.

The first patch let a relay that was still giving outcomes keep a part for 400 ms. That is too short for a long queue, and
too long for a part that really is lost. After a zone healed, p99 sat at 440 ms, which looks like that constant. We did not
prove it.

## The options
| | |
| --- | --- |
| A limit on what a caller has in flight to one shard | Not built. With open-loop arrivals, one of 144 gateways has only a few hundred requests out to a *dead* shard before they expire. A limit low enough to matter there would refuse ordinary bursts in a small cluster. |
| A budget of resends, as a share of the traffic | Not built. When a relay dies, everything that it held must be resent at once. |
| A smoothed round trip, as in TCP | Not built. Parts that wait for a frozen key take as long as a payment, and would poison it. |
| **Twice as long as the newest finished part took, while parts go on finishing** | `client/delays.rs` |

A part that is no later than its neighbours is in a queue. One that newer parts have overtaken is lost, or stuck at one replica.
A shard that has finished nothing for 100 ms gets no grace, so failing over takes as long as before. Only a *finished* part
counts, and only if it is the newest so far. Otherwise a caller that polls a frozen key could hold off, for ever, the resend
of the very message that would thaw it.

## What it did
Hubs came at the same time, so none of this is its effect alone. On 600 machines the fill had 38,400 writes in flight and made
530 resends a second at 850,000 writes, where 43,000 in flight had drowned. On 150, p99 was back to 92 ms within 2 s of a zone's
healing. A caller still has no limit for each shard, only one for each role.

## Leaders do not go back
The first replica founds a shard's group and so leads it, and the layout turns each shard by one zone, so leaders start evenly
spread. After a zone is cut off, they stay in the other two. We considered handing leadership back, and did not: with a
machine for each node it moves no load off any machine, while each handover stops that shard's workflows and repeats their
outside calls. The price is that the next zone to fail may take half of the leaders or more, and not a third.
