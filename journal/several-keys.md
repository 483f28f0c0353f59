# Steps on several keys

**The problem.** The split program must give only answers that the single one could, and it gave others. On two shards,
5 of 346 reads of eight keys saw a merge in only some of them. 90 of 346 takes were `busy`, though the only rival asked for
a key with no units and so, on one machine, never held anything. `becalm run` did every step at once and as a whole.

## The choice
| Option | What it would take | |
| --- | --- | --- |
| Make the cluster atomic | Two-phase commit for each such merge, and a snapshot or locks for each such read. Both would need a leader, or wait for one. | No: this is monotone work, which must stay uncoordinated. Not tried. |
| Forbid such steps | There is no loop over steps, so an order could not take its items. | No. |
| Say what the cluster does | The reference takes a step one key at a time. | Chosen. |

The meaning is in [the language reference](../docs/language.md#steps-on-several-keys). In the interpreter, an event's turn
touches one key, and what nobody waits for is a background task. A `Schedule` makes the remaining choices. `becalm run`
throws dice, and the tests in `crates/interpret/tests/several_keys.rs` try every choice, so they list all that a race can
come to. Under `becalm run`, the program that showed the problem now gives 567 torn reads and 325 `busy` in 683 rounds. It
gave none in 1,116.

## Other places where the reference was too good
These came from reading the runtime beside it.

| The reference | The cluster, and now the reference |
| --- | --- |
| A commit or a release was over when the event went on. | It waits for counters for a second at most, and for the undoing of a failed take not at all. Only its answer waits for what it gives back. |
| A take that failed never held anything. | A refusal leaves no marker, so a late duplicate can reserve even a key that was named short, until the undoing arrives. |
| Deliveries to one `Bounded` key arrived together. | Each is a message of its own. |
| A read of one lattice key showed its value at some instant. | Two reads can show {x} and {y}. That happened in 15 of 3,000 seeds of Quillmart. |
| A rule saw a whole key, and merged into all its targets at once. | It runs on each replica's copy, and each target hears separately. |
| A limit was exact. | A replica that is behind, or a new leader that cannot know what the last one sent, lets a merge past it. |
| Raising a maximum on a full key gave `full`. | It succeeds, since it needs no room. Here the two simply disagreed. |
| Nothing was ever `unavailable`, and every event ran to its end. | A step can give up half way, and an event can be dropped before its `once`. |

Those that take a late message or a replica that is behind are each a `Mishap`, which tests can allow and `becalm run` never
does. The meaning is a little wider than the cluster: keys that share a shard are reserved together, and a rule never sees
part of one merge. A program cannot know which keys share a shard, so nothing can be built on that.

## Why the simulator did not notice
It ran such steps across shards all along. But its oracle uses only the reference's `Event`, to judge the compiled code. For
state it has rules of its own, for each key by itself, and those were written from what the runtime does. The reference's
`World` was in no test with a cluster, so there were two definitions and nothing to say that they differed. That is still
the design, since [a search for one order](simulator.md#judge-the-code-and-the-state-apart) is exponential. What has changed
is that both now follow one written meaning, and one program, `crates/sim-tests/several_keys.calm`, is put to both.

The rules were also looser than that meaning. A failed take was thought to linger until the whole cluster was next settled,
which is after the last fault. Now it lingers until its workflow answers. A count had only to lie between two
bounds for the whole of its step; now it must be a sum that can have been true at one instant. And the keys that took their
facts, in a merge that another key turned away, were looked at only in the last read.

Seeds in 1,000 of that program that catch each planted bug:

| Bug | Before | After |
| --- | ---: | ---: |
| `MergeSkipsAKey`: acknowledged with a key missing | 926 | 927 |
| `MergeSplitsAKey`: the facts for one key arrive apart | **0** | 1 |
| `FullBeatsSealed` | **0** | 86 |
| `BusyBeatsShort` | 7 | 10 |
| `ShortForgetsAShard`: a key that was short is not named | 162 | 165 |
| `ShortCountsHolds`: a key that never was is named | 62 | 65 |
| `BusyWithoutAHold` | 304 | 553 |
| `ReleaseSkipsAShard`: also the undoing of a failed take | 127 | 127 |

The oracle now also asks that every step which any leader began, having had only logged outcomes, be in the log. A replay
that takes another branch used to show only by what it left behind. With a first leader made to take other amounts, by
hand, this was the rule that failed first in 58 of 3,000 seeds.

**What it still allows.** Each read and take is judged by itself, so an undoing that one read has seen could come back for
the next, until the workflow is over. And a merge may pass a limit at any time.

## Quillmart's contract under this meaning
A checkout has three steps on several keys: it reads the prices, takes the units, and commits or releases. Every other
step is on one key.

| Clause | Does it follow? |
| --- | --- |
| Stock is taken for all lines or none; a rejected checkout took none; never oversold | Yes. Units are taken only by a commit, which follows a take that every key granted, and reaches every key. A key grants only free units. |
| `out_of_stock`, for want of a price | Yes. A price never goes away, so all that were found without one had none when the read began. |
| `out_of_stock`, for want of units | For each item, yes: `short` ignores reservations, and a commit follows the logged charge, so only confirmed orders count. But the contract has one moment for all of `skus`, and that **did not follow**: one item can be restocked before the other sells out. The program now names one item, which the contract allows. `crates/interpret/tests/quillmart.rs` has the schedule. |
| `contended` | Yes. `busy` needs a reservation, and a checkout has only one take, so it is another's. That one may be failing, but is not answered until it has given its units back. Or it is confirmed, and its commit is on its way. Two checkouts can both be `contended`, which the contract does not rule out. |
| While nothing is failing, it holds no cart once answered | Yes. The end of a seal is waited for. |
| While nothing is failing, it holds no units 5 s later | Yes. What it gives back is back before its answer. |
| `available` is never negative | Yes. |
| `available` is exact 5 s after the last answer | It **did not follow**. If the checkout's shard was cut off from the item's after a take, the checkout answered, its release waited for the network, and a gateway that reached the item read too few. We first meant to add "while nothing is failing" to the contract. Instead the answer now waits until every counter has heard what is given back. A commit need not wait, since held units and sold units are alike not available. The price is a 504 in place of `unavailable`, only for a checkout whose take was overtaken by the fault. |
| A checkout sent after a price's 200 uses it, or one that beats it | Yes, item by item, which is all that is promised. An order can have a newer price for one item than for another. |
| A checkout sent after a restock's 200 can take its units | Yes. A restock is one delivery. |
| Reads never shrink; an order holds all that was shown | Yes. Both speak only of what was acknowledged or shown before, and two reads that disagree are concurrent. |
| 500 lines always fit | Yes. `full` is never said below the limit. |

## Wrong guesses
- That `short`'s list was true at one moment. It is the natural reading, and the contract was written from it.
- That a take which has failed could keep its reservations until its outcome, and give them back then. A shard that refuses
  one key reserves none of its others, so the reference must be free to give back as soon as any key has refused.
