# 2662. Pages skipped or repeated an element across an edit

## How it showed
By two independent tests. An edit gave an inner record a `?` field. Across the upgrade one of three elements never came, and across the rollback one came twice.

## Cause
A `?` field's bytes lie before the outer record's later fields, so the two versions sorted the same elements differently. We had guessed that "a cursor outlasts edits with no rule of its own", which holds only for a last field.

## Fix
Pages order elements as a version with no `?` field would, and look at those fields only where that ties. Stored bytes and the order of values are as they were.

## Test
`pages_have_each_element_once_across_an_edit_or_a_rollback_of_an_inner_field`, and `a_page_may_end_between_elements_that_differ_only_…`.

## Cost
A page of a type with an inner `?` field encodes and sorts its whole set. If a page ends among elements that differ only in `?` fields, and the next comes from a version with other inner ones, those elements are shown again: [no order can avoid that](../pages.md#cursors-that-are-encrypted-bounded-and-the-same-in-every-version).
