# 1220: the new release told a stored add `sealed` or `full`

**Found** by independent testing of the fix for [bug 1001](1001-optional-field-after-an-enum.md): `values/new_release_refuses_a_stored_add`.

**Seen.** The repeat of an add that was in the sealed order got the `sealed` arm. The repeat of one that was stored under a full key got `full`. Both had got 200 just before the release.

**Cause.** That fix gave a `?` field after an enum [another tag](../tags.md), and replicas know a fact by its bytes.

**Fix.** Before `once`, a merge of a value whose bytes have changed first reads the key. If the key has the element with its former bytes, the merge sends those. So the repeat takes no second place under a `limit`, and no rule derives from it again.
It also sends the former bytes to a `Max` whose stored value has them, if the key is sealed or the present bytes would lose for their tag alone.

**Test.** `emitted/former_tags.rs`. Before the fix the set had two facts, and the `Max` kept version 5 against 7.

**Cost.** One more read for such a merge, if its state can be sealed, has a limit or is watched, or is a `Max` whose payload has `?` fields. No other program's emitted code changes.

**Still open.** A workflow or a rule makes no such read, so its value can still lose to a lesser one of format 21 in such a `Max`. A value that wins by its former bytes has its field hidden, as it had in 0.4.0.

**Options that were dropped.**

| Option | Why not |
| --- | --- |
| Read only after `sealed` or `full` | The repeat would still take a second place, and feed rules |
| Have replicas compare both forms | They know no types, and the long tag does not say what the short one was |
| Read in workflows too | Journals in flight have no such read, and nothing after a `once` is repeated |

## Outcome in 0.6.0
A workflow that format 26 admitted makes the read too, since its journal says that it does. A `Max` is now compared [by the whole value](../tags.md#showing-the-fields). A rule still makes no read: see [1001](1001-optional-field-after-an-enum.md#outcome-in-060).
