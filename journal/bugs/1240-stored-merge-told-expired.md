# 1240. A merge that was stored and read was told 410, and its hold was released

## How it showed
Independent testing of the core found it, with `core/stored_merge_is_told_expired_and_makes_money`. A gift takes a unit, merges a voucher into an inbox, and commits.
While the wallets' leader was paused for 2 s, recipients read their vouchers and erased their inboxes. The givers got 410 and their units back: 854 were delivered, and 846 debited.

## Cause
The next leader sent the merge again, and met the tombstone. Any tombstone gave `Expired`, which was taken for "stored nothing". Lost replies had the same effect, at a gateway too.
[The design of erasure](../erasure.md) had accepted that an add "may be visible for a moment, and then be told 410", and missed that holds depend on that answer.

## Fix
A merge checks its keys first, and a tombstone that comes later is judged by its cause. [The design](../overtaken-merges.md) has the rules and the wrong guesses.

## Test
`protocols/overtaken_merges.rs`. The simulator's oracle now also requires that no read shows a fact whose merge was told 410.

## Cost
A merge with no `limit` takes one more round trip, with no sync, if its state is erasable, or if it is a workflow's and its state expires. `becalm explain` counts it.
A key that expires in an erasable state leaves a second marker. A merge whose outcome nobody can know gets 504 or 500, or waits for an operator with its holds.

**A bug in the fix.** Independent testing paused a gateway while a key with `limit 1` filled and was erased, and 21 bookings got 200. A gateway's check reserves no place, so "merged, then erased" may be no legal order.
Under a limit, a gateway's overtaken merge now gets 504.

**A forgotten erasure.** A group that found no marker took the tombstone for an expiry. So after a forced recovery had forgotten the erasure, a merge that had been read was told 410. In a group that has been recovered, the outcome with no marker is now unknown. The first fix said so in every group, which the simulator found to be needless doubt.
The test is `a_merge_that_was_read_is_not_told_expired_if_…`, which got `Expired` before.

## Still open
If a gateway's clock stands still for a whole lifetime, its merge passes for young. `nor_is_one_whose_gateways_clock_stands_still_…` is expected to fail.
To doubt every merge that meets an expiry would end that, but would leave a workflow to an operator whenever it races with one.

**An attempt.** A gateway was made to trust no clock: if its check had found the key open, any later tombstone left its merge in doubt. The 37 tests of expiry in `protocols` passed, but it was undone.
It did not cure the test, whose state has no check, so every add to an expiring state would need one more round trip. And with no fault at all, an add at the last moment would get 504, where the reference promises that it renews its key or gets 410.
A stopped clock shows the gateway nothing, so to keep both promises the replicas would have to time the merge themselves. That changes what nodes store and send.

## Closed
A merge is also timed by the clocks of the replicas that answer it. `a_stored_merge_is_not_told_expired_if_its_gateways_clock_…` got `Expired` before. [The design](../no-single-clock.md) has the rule and the attacks on it.

That left a workflow whose leader's clock stood still while it heard no peer. So before a merge that may have sent facts ends as `expired`, the workflow waits for a commit, which brings a peer's clock.
If it is still young by every clock, it was so when it met the tombstone. Otherwise it is sent once more, and judged by that age. To send it again in every case would also do, at one more round trip.
`a_stored_gift_is_not_told_expired_if_its_leaders_clock_…` got `Expired` before. A peer counts only if the journal has a reading of it, as it does for any replica that the shard had ever heard.
