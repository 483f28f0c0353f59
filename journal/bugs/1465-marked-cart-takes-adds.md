# 1465. A cart that was marked as sealed took adds

## Who found it
Independent testing of the documents' warnings: `defaults/marked_cart_takes_adds`.

## How it showed
After a restore and all of the manual's steps, a paid cart refused checkouts with `cart_sealed`, and acknowledged adds that could never be bought.

## Cause
A mark was stored only in the group that decides the key's seals. Nothing told the key's replicas.

## Fix
`reconcile sealed` reports a line only once a majority of the key's replicas has a seal with no note. If a workflow has locked the key, it is left alone, since that may yet commit the true seal.
That workflow's release closes the key instead, as do `cancel --mark-sealed` and the `cancel` of a marked key in doubt.

## Test
`a_marked_key_takes_no_new_fact_whether_it_was_open_or_held_by_a_workflow`, and the manual's steps in `cli/tests/examples/runbook.rs`. Only the script was seen to fail before the fix.
The scripted test has since failed when a workflow's release did not close the key.

## Cost
A read of such a key gets 500 `lost`, where it used to show an open cart. A mark that is given by mistake closes its key for good.
