# 2622. `resume` overlooks the waits of an earlier version

## Who found it
An independent test: `operators/resume_overlooks_the_waits_of_an_earlier_version`.

## How it showed
After an edit that awaited another flag, and a restore, `resume` passed without the old flag. A loan that had come back was fined.

## Cause
Only the newest and the served version were asked what they need. The same held for bars, seals, counts and erasures.

## The fix
`reconcile list` and `resume` ask all [the versions that can still act](../acting-versions.md). Each command finds its request or state in the newest of them that has it, and waits are counted under every name that a state has had.

## The test
`what_only_an_earlier_version_has_is_shown_restored_and_reconciled`, in `earlier_versions.rs`.

## Cost
`resume` may ask for a step that only an earlier version needs. It can be waived like any other.

## The first fix named the wrong `once`
A second independent test (`resume_names_the_wrong_once`) put a new `once` before two that only the earlier version needed bars for. `list` numbered them in that version, and `bar` in the newest, so each file went to another step, and `resume` still refused.
A need is now named by the newest version that has its step. The test is `a_bar_that_only_an_earlier_version_needs_is_numbered_as_in_the_newest`.
