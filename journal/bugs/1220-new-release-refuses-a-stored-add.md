# 1220: the new release tells a stored add `sealed` or `full`

**Open.** It was found by independent testing of the fixes of values and edits. [Its test](../../verify/bugs/values/new_release_refuses_a_stored_add.py) is expected to fail.

**Promise.** P5, P12, P13, P220.

**Seen.** The repeat of an add that is in the sealed order gets the `sealed` arm. The repeat of one that is stored under a full key gets `full`. Both got 200 just before the release. The journal admits only a second place under a `limit`.

**Cause.** `crates/runtime/data/src/optional.rs:74` gives the same element other bytes, and replicas know a fact by its bytes.

**How bad.** A wrong final answer: the client is told that a line which it has bought is not in the order. It takes a repeat across the release, which the full stop makes likely, and such a type.

**901701b5.** Both repeats get 200. Fix 1001 causes this.

**Direction.** This and the `Max` both go if a value keeps its short tag wherever the new decoder reads that rightly, or if a merge also recognises its old bytes.

The script needs `BECALM_OLD_21`, the `becalm` of 901701b5. It showed in both runs, and its control passed.
