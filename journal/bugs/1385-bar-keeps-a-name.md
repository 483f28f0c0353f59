# 1385. An operator's bar kept the name of its request for ever

## How it showed
By reading: [the design of expiry](../expiry.md) had left it.

## Cause
A bar is stored under the request's key and identity, and must stand for good. Only an erasure removed it.

## Fix
If the request's answers have a lifetime, the sweep puts a marker in the bar's place, which has only a keyed digest. A group that has been recovered looks for both.

## Test
`a_bar_stands_although_its_name_leaves_the_store`, in `protocols/expiry.rs`.
It fails with the fix taken out.

## Cost
One more lookup for each test of a bar, in a group that has lifetimes and has ever been recovered.
