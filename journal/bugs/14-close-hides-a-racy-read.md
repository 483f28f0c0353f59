# 14. `close` hid a check-then-act

## How it showed
A program took a racy read of a deal's parties, waited for their signatures with `close … expecting`, and then marked the deal as complete, in the state that it had read.
It was accepted, although the same wait was rejected when it was written with `until`.

## Cause
A racy read was taken to decide an event's path only at a step with an arm, or at an `until`. A `close` whose identity has all of the element needs no arm.

## Fix
`Op::waits_for_data` says which steps wait, and both this rule and the rule for holds now ask it. It covers a racy read in the key, the path, the identity or the manifest of a `close`.

## Test
`check_then_act_through_a_manifest` and `racy_key_of_a_close_before_a_merge`, in `check/tests/programs/rejected_disguises.rs`, were accepted before the fix.
`racy_manifest_after_once` is still accepted. The program of the reproduction is now rejected.

## Cost
None when a program runs, and no example changes.

## Review
An independent review tried eight relatives, with the racy read in the identity or manifest of a `close`, in the key of another read, or deciding a `full`, a `sealed` or a `short`. All are rejected as check-then-act.
