# 2240: an export of a held shard showed erased keys

**Found** by reading, and then on real processes: back up, erase a key, restore, and export before `reconcile erase`.

**Seen.** The export had the erased key with its value, for a lattice and for an `Ordered` state. Reads got 503, and `show` refused.
That breaks P141 and P299, and the manual's word that a held shard serves nothing that can be erased. No table warned of it: the export began after the erasure.

**Cause.** [1463](1463-restore-serves-an-erased-key.md) put the refusal in gateways, which an export does not use.

**Fix.** The replica that gathers a page marks it if a held shard has answered about an erasable state, and `export` then stops before it writes that page. With `--to`, it goes on from there after `resume`.

The node does not refuse, because `upgrade` looks for old tags through the same pages, and a restore must repeat its upgrades while it is held. That scan still counts such keys, and no longer names them.
The mark is an entry of the page, so no message has changed.

No documented step is lost. The drill exports after `resume`, and a recount needs only counters, which cannot be erased.

**Test.** `a_held_restore_exports_nothing_that_can_be_erased`.
