# 2530: an enum in place of an identity's numbers lost increments

**Found** by an independent test: `edits/enum_in_place_of_numbers_loses_increments`.

**Seen.** `by { channel: 1, number }` became `by { channel: app, number }`, after a `once`. Twenty sales got 200, and the counter had 10.

**Cause.** Two identities could collide only if their layouts had the same letters. But a variant is stored as an `Int`, so the model was not the encoding.

**Fix.** `bytes.rs` makes an automaton of the bytes that a `by` can have, from its constants and its parameters' ranges and alphabets. Identities of two types must have no string in common. No option waives that.

**Test.** `identities_of_two_types_may_have_no_bytes_in_common`, which failed before.

**Cost.** A `Text` with no alphabet can begin with the byte of a small number. So a counter that has only such an identity can seldom gain a second type, and a new `by` must be a text too. Three edits that an older test let through with consent are now refused, such as `Text` to `Option<Text>`, whose `none` has the bytes of `""`.
