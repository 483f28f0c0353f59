# 1001. A `?` field after an enum was lost or misread, and could end every replica

## How it showed
Independent testing of edits and of the language found it, with no edit and no fault: `edits/field_after_an_enum_is_lost`, `edits/field_after_an_enum_is_misread`,
`edits/field_after_an_enum_crashes_nodes`, `language/optional_field_after_an_enum_is_lost` and `language/one_valid_request_kills_every_replica`.

In `{ method: Method, note?: Text }`, where a variant of `Method` has a record, an acknowledged note was never shown. If that record had a `?` field, the note was shown as that one.
If their types differed, the decoder panicked. Where a rule watched the state, it did so on all three replicas, at every start.

## Cause
A `?` field is tagged with its record's height, and `variants!` left an enum with the default height of 0. So the payload and the outer record had one tag.
The interpreter's `height` did look into payloads, so `export` and `reconcile` disagreed with the nodes as well.

## Fix
- A record whose tag an inner record also has now writes a [long tag](../tags.md). No other bytes change, and identities keep theirs.
- Old bytes read as they did, except that a payload leaves to the outer record a field that is not of its type. So a shard that such a value had stopped comes back.
- `Value::nesting` has no default, so no type can forget it. Decoding gives `None` for bytes of another type, and only `Decoder::take` panics.
- `export` and `reconcile` use the runtime's tags. The simulator's oracle has its own, written from the documentation.

## Test
`emitted/round_trips.rs` sends values of random nested types through emitted code, and compares them with the JSON that went in. It also reads what a copy of format 21's encoder writes,
and compares identities with that. Its tests failed before. `data/tests/optional_after_enum.rs` has the versions that lack a field.

## Cost
Such a field takes two more bytes, or three in a `Max`.

## Review
The first fix also showed the fields that format 21 had hidden. Independent testing on data of 0.4.0, with the program unchanged, found four faults in it.

| Script | What happened | Now |
| --- | --- | --- |
| `values/new_release_counts_an_old_record_twice` | A rule derived a second fact from a record that had regained its field | Hidden fields stay hidden |
| `values/new_release_turns_a_paid_workflow_aside` | A replay found the field in a logged read, and left its journal | Likewise |
| `values/new_release_loses_merges_into_a_max` | The old tag sorts above the long one, so it beat greater later fields | A `Max` has the high tag |
| `values/new_release_refuses_a_stored_add` | A repeat has other bytes, so a sealed or full key refuses it | [It is sent with its former bytes](1220-new-release-refuses-a-stored-add.md) |

## Still open
These concern values that format 20 or 21 stored with colliding tags.

- A field that was hidden stays so, though `export` shows it. So keys of a map that differ only in it are still one. One that was read as the payload's still is.
- In a `Max` whose payload has `?` fields of its own, an old value still beats one from a workflow or a rule that is equal up to that field.

And in any data, two identities that differ only in which of the two records has the field, with the same bytes in it, are taken for one. Other bytes for either would make its repeats pay twice.

Each has a test in `emitted/former_tags.rs` that is expected to fail.

## Keys of a map
A longer search of round trips, with 15 seeds of 100 types, was clean for today's values. That of format 21 failed in 6, such as `ROUND_TRIP_SEED=7`.
Two keys of a map that differ only in a hidden field are read as one, which keeps the greater value. **Release 0.4.0 did the same,** since it sorted a map again after it had skipped a field.
On its own processes, a map of four entries read as three straight after the write. After the upgrade it read as the same three, and `export` showed all four. So the bytes are whole.

To keep both entries, their keys would have to show the hidden field. That is the first fix, which the review undid.

The test was wrong to expect that entry. It now compares every value with `emitted/format_21_reader.rs`, which reads as 0.4.0 did, and misses an entry only where that does.
That comparison first failed for two seeds, both times by a fault of the reader's. It sorted a misread set, which 0.4.0 and the runtime leave in the order of its bytes. And it took a tag for a number, as 0.4.0 did, where the runtime now gives the field that was written.

## Outcome in 0.6.0
[Hidden fields are shown](../tags.md#showing-the-fields), so keys of a map stay apart, and a workflow's value is compared rightly in a `Max`.

**What no system could mend.** If the payload declared a field of the same index and type, `{ method: card({ holder: "n" }) }` and `{ method: card({}), payer: "n" }` were stored as the same bytes,
and nothing else was stored of the request. Any reader gives one value for both, so it is wrong for one. The same bytes are also today's encoding of the first value, so no scan can tell them from a
right one. No value has been stored in that way since format 22.

**What is reported and not mended.** Rules still read an old value without its field. A fact that was derived from it cannot be taken back, and is not linked to its source, so to derive again would count it twice.
A rule cannot read its target either, so in a `Max` its value is compared with an old one by their tags. `becalm old-tags` lists every key of which either can be true, and `up` reports them at each start.
[`status` fails](../old-data.md#status-and-old-tags) while the served program has such a rule or request on a state with such keys.

**The `Max` is still open,** since a rule could read its target as a request does. But a rule is a function from facts to writes, and its writes are sent in batches with no step that waits for a read.
That step would need its own retries, and its own handling of sealed and expired keys. It has not been built.

**Identities** keep the old tags, so two can have the same bytes if the payload and the outer record both declare a `?` field. Such an identity is now an error, of a `once` and of a `by`.
A text that has served is [spared, and fails `status`](../judging-old-edits.md#texts-with-errors). Its mend is a new request, or a new counter. The test is `no_identity_has_two_fields_that_are_stored_alike`.

## Rules read their targets
This closes the `Max`. The step turned out to be small, since a rule's target can be neither sealed, limited, expired nor erased, and a read has the same retries as a merge.
A rule whose value may have other bytes gives, with each key's write, a function from the key's facts to those that are to be sent. That is the code which requests use.
The node reads the key, applies the function, and merges. A silent shard is passed over during the read just as during the merge. No other rule's code or messages change.

| Option | Why not |
| --- | --- |
| Replicas compare the two forms | They know no types, and the bytes do not say which form they have |
| A rule always sends the former bytes | Those lose to a lesser value that has the high tag |
| Such a rule waits while its target has old tags | Those are never rewritten, so it would wait for ever |

Two more faults of the kind went with it.

- A rule that ran again, as after a restart, put the present form of an element beside the former one. A further rule that counted the set then counted it twice.
- A workflow that an earlier release had admitted merged with no read, since its journal might have had none. Now every flow reads. Where a journal has the merge and no read before it, the replay gives that read no facts.

**Tests.** `former_tags.rs` in `emit-tests` has the three cases of rules, and `old_tags.rs` in `protocols` the node's read and the replay.

**What the read cannot see.** An old value that only a minority has, so that it was never acknowledged, may spread after the read, and is then compared by its tag. That needs a merge that the upgrade's stop cut short, and its replica to be away until an equal value with another field is merged. Requests have had the same gap since their read was added.

## Still open after that
An independent reading put that gap back among the wrong answers. It was not run.

The read finds no old value, so the merge sends its present bytes, and is acknowledged. The old value then spreads, and the tags decide. So a greater value that was acknowledged can be lost. Or the old one is greater, is shown by a read
that falls between the two steps, and is then replaced. `old-tags` reads majorities, so it need not list the key. And `status` no longer fails for a rule's target.

It is rare, but no limit: every replica has both values' bytes, and runs a binary that was compiled with their type. Either of these would close it.

- The merge waits until each replica of its shard has been caught up with since the upgrade. After that, no old value is on a minority.
- The program gives its replicas a comparison for such a `Max`, which decodes both values.

### The fixes, weighed
`a_maximum_keeps_its_value_when_a_lesser_…` now shows it on emitted code: version 7 is acknowledged, the old version 5 arrives, and a read gives 5. No fix was built.

**A minority is not the only source.** A workflow of 0.3.0 or 0.4.0 whose journal has a merge that has not ended sends that again, with its old bytes, whenever its group has a leader and reaches the key. No replica need have the value before then.
This was found by reading. It rules out every fix that only waits for replicas, unless that merge also begins again with a read.

| Option | What it needs |
| --- | --- |
| The merge's read waits for every replica | An end, or one dead replica stops those merges for good, in clusters that never had old data too. The replicas that answer cannot know that an absent one is old, since 0.5.0 may have upgraded them. It misses the journals |
| Replicas answer such reads only once they have had every peer's values | A new message, since anti-entropy pushes, and no receiver learns that it has had all. Also a note that heirs inherit and blank disks lack. It misses the journals |
| `old-tags` reads every replica, and `status` fails until it has | It reports the loss and does not prevent it, so it is no fix. The value that lost is gone by then, and if the old one lost, no scan finds the key |
| A comparison that decodes both values | It alone covers both sources, and needs no wait or note. But values are compared in `Facts`, which knows no table, for some twenty callers: quorums, large values, reservations, vetting and seals. If one is missed, replicas and readers disagree on the winner |

The last is the one to build. Order two values by their former bytes, and then by their own. That is total, so the merge is still a lattice's, and it agrees with the bytes wherever neither value is old. A merge into a `Max` then needs no read.

## The comparison
It is built, as `ValueOrder`, and closes the bug. **The rule:** two values at one path are compared by their present bytes, and of one value's two forms the former wins.
The program gives the function from a fact to its present bytes, and only for a state with such a `Max`. Every method of `FactsRef` that compares values now takes an order, so the compiler found the callers.

- **Present bytes, and not former ones, as was planned.** Former bytes put an outer record's first field above an inner record's second, which is not the order of the values.
  And a value with a field of a later version cannot be decoded, so it must stand for itself. Present bytes do, so every version has the same order.
- **Every version can decode an old value,** since a node refuses to start on data whose fields its newest version lacks, and no edit adds a field to an inner record of a `Max`.
- **The former form wins a tie,** so a repeat is covered at a sealed key, and no rule runs again.
- **The read before a merge stays.** Journals have it, and an ambiguous old value can be recognised only by its bytes. It now has one rule for elements and candidates: send the former bytes if the key has just those.
  Before, a candidate that lost by its tag was sent as former bytes, which could be read as another value if two of its fields had one tag.

| Not built | Why not |
| --- | --- |
| Comparing tags with no type | The bytes of a tag also occur within numbers |
| Storing today's candidates at a second path | Values that 0.5.0 stored would still meet old ones, and a limit would count both |

**Tests.** `round_trips.rs` compares both forms of pairs of similar values, of random types, with the interpreter's order. `old_tags.rs` in `protocols` has a late value at one replica, in small and large keys.
