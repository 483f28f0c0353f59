# 62. Small values of a wide type escaped the budget

## How it showed
Sixty requests each had a list of 10,900 `none`s, of an `Option` of a record with sixty texts. The gateway and the leader each took about 600 MiB, with a `memory` of 128.

## Cause
A `none`, or a variant with no payload, counts for 32 bytes in the budget and in a node's account. In Rust it takes the room of the type's largest value, which here was 2,880 bytes.

## Fix
The emitter holds a record that is wider than 128 bytes in a `Box` (`emit/src/types.rs`). So a small variant takes at most a few times what it counts for, however many fields the
other variants' records have. The language's sizes are as they were. Each enum that is nested in another may still add a word.

## Test
`a_variant_without_a_payload_does_not_take_the_room_of_a_wide_one`, in `emit-tests`, fails without the fix. The test beside it holds boxed records to the reference interpreter.
With the limit set to nothing, so that every record was boxed, all of the simulator's programs and the 25 random ones still compiled. The reproduction no longer shows the bug.

## Cost
One allocation for each wide record that is made or copied, such as Quillmart's order. This was not measured by itself. Nothing that is stored or sent changes.

## Review
An independent review built a program with wide records as keys, elements, lattices, notes, payloads, parameters, forms, responses, folds and rules, and ran each of its routes on real processes. All compiled and answered.
It did not measure memory again.
