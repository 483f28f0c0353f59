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
- Old bytes are read: a payload leaves to the outer record a field whose index it lacks, or whose bytes are not of its type. So the fields that were hidden come back.
- `Value::nesting` has no default, so no type can forget it. Decoding gives `None` for bytes of another type, and only `Decoder::take` panics.
- `export` and `reconcile` use the runtime's tags. The simulator's oracle has its own, written from the documentation.

## Test
`emitted/round_trips.rs` sends values of random nested types through emitted code, and compares them with the JSON that went in. It also reads what a copy of format 21's encoder writes,
and compares identities with that. Its tests failed before. `data/tests/optional_after_enum.rs` has the versions that lack a field.

## Cost
Such a field takes two more bytes. For values that were stored with the old tag:

- If the payload has a `?` field of the same index and type, the bytes are ambiguous, and still read as the payload's.
- A repeat of an old merge is read as the same element, but takes a second place under a `limit`.
- An old value stays in a `Max` against a new one that differs only in such a field.
- A workflow that was in flight across the release, and had read such a value, finds the hidden field when it is replayed. Its event is read as before.

## Still open
Two identities that differ only in which of the two records has the field, with the same bytes in it, are still taken for one. Other bytes for either would make its repeats pay twice.
