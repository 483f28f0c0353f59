# 2536: an enum in place of an `Option` was taken for no change

**Found** by an independent test: `edits/enum_in_place_of_an_option_counts_twice`.

**Seen.** An identity's `Option<Int>` became `enum Part { whole, instalment(Int) }`. Two payments of 100 and their repeats made 400.

**Cause.** `some(x)` and any enum's second variant had one digest, though one is stored with a `Bool` and the other with an `Int`.

**Fix.** The digests that are compared, and never stored, tell the two apart. They also count the fields of a record of lattices that a request reads and stores whole. Rules are compared by them too, since a rule's clause had the same hole, and no tag for a `?` field.

**Test.** `an_enum_is_not_taken_for_an_option`, `a_sealed_record_of_lattices_that_is_an_identity_gains_a_field_only_with_consent` and `a_rule_keeps_the_bytes_of_its_identity`, which failed before.
