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
| Option | Result |
| --- | --- |
| Show the fields that were hidden, since the newest version knows that no payload has them | Built first. Rules then counted old records twice, and a paid workflow left its journal |
| Keep the short tag wherever the new decoder would read it rightly | Repeats would keep their bytes, but old fields would be shown too, with the same two faults |
| **Read them as they were read, unless that panicked** | Chosen. A set drops an element that it also has with old tags, so a repeat does not show twice |

A `Max` compares old bytes with new ones, and an old value whose field is skipped must lose. So there the tag sorts above every short one, unless an inner record has fields that must sort higher still.
That may depend on the type, since no edit can add a field to an inner record of a `Max`.

## Wrong guesses
- That the interpreter had the same heights as the runtime. It had the right ones, and random programs never had such a type, so nothing compared them.
- That showing an acknowledged field could only help. Other stored facts had been derived from its absence.

A repeat of a value that has such a tag [looks for its former bytes first](bugs/1220-new-release-refuses-a-stored-add.md).

## Showing the fields
The first attempt failed because *everything* saw the fields. Only readers from whose results something is already stored must not.

| Option | Result |
| --- | --- |
| Rewrite the values | Journals, seals and derived facts have the old bytes, so facts would count twice |
| Answer 500 for a value with a skipped field | It makes stored keys unreadable, and during a rollout a payload's new field looks the same |
| Give each workflow that reads such a type a new version | It works, but adds a fourth generation of versions, and an edit would take two steps more often |
| **Decode again without skipping, only if the usual decoder has skipped something** | Chosen. Other values pay for one branch |

The old reader stays for rules, for a request whose merge or `once` may depend on what it read, and for a workflow whose journal lacks `ReadsOldTags`. A fold's update reads whole, since its outcome is logged, and it would otherwise drop the field for good.

A payload's new field has the bytes of an old outer one. So that edit is refused unless a scan finds no old tag in the state, and no old workflow is storing one. After it, the earlier version goes back to skipping in that state, or it would show the new field as the outer one.

**Wrong guess.** That a `Max` needed no change. The high tag beat any old value, which was right while its field read as `none`. With the field shown, `"a"` would replace `"z"`. So every merge of such a value now reads the key, and sends its former bytes unless the present ones rightly win.

**Not built.** A cluster that never had old tags could skip that read under a guard. It would only save time, and only for values with a `?` field after a payload, which no example has. A guard that a clean scan sets would also have to fall at each restore of an older backup.
