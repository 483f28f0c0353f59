# 1223: `seal |> commit |> erase` left paid workflows to an operator, with no fault

## How it showed
Independent testing of the fixes of erasure and restores found it, with `merges/closing_an_inbox_strands_gifts_with_no_fault`. Gifts were paid for and merged while their inboxes were sealed and erased.
Some took neither their `sealed` arm nor their `expired` arm, and got 504 until an operator abandoned them: 7 at the 12th closing. 901701b5 stranded none of 6,290, so [the fix of 1240](1240-stored-merge-told-expired.md) had caused it.

## Cause
A merge that had passed its check waited at the frozen key, and the tombstone replaced the seal before it asked again. The deciding group knew only that there had been a seal, and so said that the outcome was unknown.

## Fix
In an erasable state, the group keeps a copy of each sealed value. The merge sends its facts with its question, and is done if the copy has them, and otherwise `sealed`. That holds after a change of leader too.
The copy goes after an hour, or the state's shortest lifetime. If its key is erased, it goes once it is an eighth of `within` old.

Digests of the facts would not have done: for a `Max` they cannot tell a greater value from a lesser. Nor would the replicas' refusals, which a new leader has not heard.

## Test
`a_gift_that_a_seal_left_out_…` and `a_gift_whose_key_was_sealed_with_it_…`, in `protocols/overtaken_merges.rs`. With the fix taken out, both got 504.

## Cost
A seal in an erasable state writes its value once more. A merge that is in flight for longer than the copy lasts still waits for an operator.
`a_gift_ends_however_long_ago_…` shows that, and is expected to fail.
