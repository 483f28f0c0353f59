# 1004. An edit gave the stored number of a `once`, or of a type of identity, to another

## How it showed
Independent testing of edits found it. No request was repeated.

- `edits/new_once_takes_old_answers`: a request gained a branch for refunds, with a `once` before the old one. The first refund got the payment's answer, and never ran.
- `edits/new_kind_of_identity_swallows_increments`: a counter gained `by { gift: id }`, which took the number of `{ order: id }`. Gift 7 was confirmed, and never counted.

## Cause
Both numbers are places in a list, and no check compared the lists. `--accept-repeats` waived all that did notice a change.

## Fix
Both edits are refused, whatever the consent.

- `onces.rs` finds which new `once` is most like each old one, by the tests before it and then the steps after it. That one must have the old one's place.
- `identities.rs` refuses a type of identity that has another's number, or its layout if either has no number. It also refuses variants that have moved.
  Fields that change places first passed for a renaming, as independent testing found (`merges/reordered_identity_swallows_new_increments`). They are refused too.

## Test
`cli/tests/edits/numbers.rs`. Its two tests of refusals failed before.

## Cost
A counter with several types of identity can gain only one that sorts last, and lose only its last.

Chains of edits were left open, and are [bug 1307](1307-edits-forget-old-versions.md).
