# 1930. An upgrade that undid the edit of a secret closed its route, after a rollback

It was found by independent testing of the fix for [cycles](1306-serve-brings-back-an-old-secret.md#cycles), which caused it.

## How it showed
Version 2 gave a route a `bearer` secret. Version 3 changed a reply, went out, and was rolled back. An upgrade to version 1's text succeeded, and every gateway gave 503 on the route.

## Cause
A build kept to the guards of every version that was rolled back, in case that went out again. But version 3 had served, and its guard against version 1 only repeated version 2's, which the upgrade was meant to undo.

## Fix
A build keeps to those guards only if that version shuts out the one that it was rolled back to. Such an edit can be rolled back only before it is served, which is the case that bug 1306 needs.

## Test
`an_edit_can_be_undone_although_a_later_one_was_rolled_back` failed before.

## Cost
The binaries that undid the edit take the older secret if version 3 goes out again and they are restarted. That is the open case of 1306.

## Still open
An edit is served, is replaced by another text, and fails to go out a second time. An upgrade to the very text from before the edit then closes the route.
Its gateways state just what stale ones would after a third attempt had succeeded, and guards have no order. A closed route was preferred to an older secret. Any change of the text, such as a comment, opens it.
`so_it_can_if_it_was_replaced_and_then_failed_to_go_out_again` is expected to fail. It was not tried on real processes.

## Closed in 0.6.0
By [one rule](../served-once.md), which replaces the mechanisms above. The text that comes back is a new version, and an edit that failed is not listed. The test is `an_edit_can_be_undone_although_it_was_replaced_…`.
