# The tag of a `?` field after an enum

Formats 20 and 21 gave two records one tag if an enum lay between them ([bug 1001](bugs/1001-optional-field-after-an-enum.md)). A cure had to keep three things:
the bytes of every value that read correctly and had no such tag, the order of bytes, and the bytes of every identity.

| Option | Why not |
| --- | --- |
| Give an enum its payload's height | It renumbers outer records that had no collision, so fields that read correctly would be lost |
| Refuse such types | They follow the reference, and some have data |
| Keep the tag unless the payload declares a field of that index | An edit that adds a field to the payload would change the bytes of the outer one |
| **A longer tag, only for a record whose height an inner one has** | Chosen |

The long tag begins as that of the tallest inner record, and goes on with an index that none can have. So it sorts just below all inner fields, and above the next record that keeps a short tag.

## Reading old bytes
A payload that meets its own tag with an unknown index cannot tell an old outer field from one that a later version has added. The build can: its newest version knows every stored field.
So `emit` tells each version whether it knows all the fields of stored payloads, and only then does a payload leave such a field to the outer record. Otherwise it skips the field, as before.
`export --program` with an older version does not make this distinction.

Not recovering hidden fields at all would have been simpler. But they were acknowledged, and a repeat of their merge would then have shown as a second element.

## Wrong guesses
- That the interpreter had the same heights as the runtime. It had the right ones, and random programs never had such a type, so nothing compared them.
- That every emitted library could recover fields. The simulator runs libraries of several versions side by side, and none knows of the others.
