# 191. `rustc` overflowed its stack on a program that was within every limit

## How it showed
A request had 255 parameters and 250 `let`s before its `once`, and used all of them and 256 settings after it. It passed `becalm check`, and `becalm build` ended in a crash of `rustc`. So did a workflow that used 3,000 settings.

## Cause
Each such value is a parameter of the workflow's function. `rustc` said that it had overflowed its stack; where it recurses was not found out.

## Fix
`becalm build` gives `rustc` a stack of 256 MiB, unless `RUST_MIN_STACK` is set. Both programs then build. That is a larger constant, and not a proof that every accepted program fits.

Two attempts failed, and were dropped: writing the event's encoding as statements and not as one chain of calls, which did not help the second program, and allowing only 256 settings, which the first still passed.

## Test
`a_workflow_that_starts_with_many_hundreds_of_values_is_built`, in `cli/tests/emitted.rs`, fails without the fix.

## Cost
Address space while building. The test takes some 20 s of one core.

## Review
Someone who had not written the fix read it, and found no fault.
