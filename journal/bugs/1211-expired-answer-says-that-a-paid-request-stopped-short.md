# 1211. A step before a `once` gave a repeat the wrong answer

## How it showed
By independent testing of clients and of expiry.

- In `clients/expired_answer_says_that_a_paid_request_stopped_short`, a request that had merged, paid and ended was repeated after its answer had gone. It got 500 `partly_done`, and not 410.
- In `expiry/expired_key_hides_a_kept_answer`, a repeat met an expired key before its `once`. It got 410, though its answer had 90 days left.

## Cause
- An answer that had gone had the same bytes as that of a workflow which stopped with no effect.
- The gateway's step ends the event before any group has been asked for an answer.

## Fix
- An answer that has gone is a 410 with a `detail` of its own, which denies no effect, and so is passed on.
- The checker rejects a step on a state that expires, if a `once` can follow it. A program that is deployed already is only warned.

To look the answer up after such a step would not do: the `once`'s key, its identity and the way to it can all depend on what has expired.

## Test
`a_repeat_whose_answer_has_expired_is_told_so_although_it_merges_before_its_once`, in the interpreter, got 500 before. `no_step_on_a_key_that_expires_may_come_before_a_once` is in the checker.

## Cost
Such a program must move its `once` up at its next edit, and has the bug until then.

## A wrong guess
We first gave that 410 to a new request at an erased key too, thinking that it could not be told from a repeat. It denied the merge that had been made. An erased answer leaves a marker, so the two differ, except in a group that has been recovered by force.
`after_a_merge_only_a_repeat_is_told_410_by_an_erased_key` failed with the first fix.

## A program that has served
It keeps this bug and 1301 until it is edited, since it does what its text says. Its journals, keys and identities depend on that text, and only its author can choose among the mends, which mean different things.
To stop serving it would lose more. So `status` fails until it is mended, and no other text is built with such an error: see [the decision](../judging-old-edits.md).
`served_errors.rs` runs that on real processes. It replaces two tests that asked the interpreter for answers which the text does not give.
