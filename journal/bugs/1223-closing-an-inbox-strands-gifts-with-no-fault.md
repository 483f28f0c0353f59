# 1223: `seal |> commit |> erase` leaves paid workflows to an operator, with no fault

**Open.** It was found by independent testing of the fixes of erasure and restores. [Its test](../../verify/bugs/merges/closing_an_inbox_strands_gifts_with_no_fault.py) is expected to fail.

**How bad.** New with the fix of 1240, in plain use. A workflow that has paid takes neither its `sealed` arm nor its `expired` arm, so a refund in the first would never run. Every repeat gets 504 until an operator abandons it. The fix's documents list the case, as one that happens "above all during a failover". Its journal says that it needs a hold, but the checker forbids such a merge under a hold. A call is enough.

**Promise.** A program that worked at 901701b5 no longer does. language.md demands the `expired` arm so that such an event is not left to an operator.

**Seen.** In 2 of 2 runs: 7 gifts at the 12th closing, and with `one`, 2 at the 9th. The control passes 60 closings. 901701b5 stranded none of 6,290 gifts in 60 closings.

**Cause.** `crates/runtime/node/src/leader/expiry/erased.rs:32` gives `MaybeMerged`, and `leader/workflow/body.rs:59` makes that a runtime error. By the code, a merge that passed its check is parked at the frozen key, and the tombstone replaces the seal before it has asked again. A check of several keys passes a frozen key, so all that come during the hold are exposed.

**Direction.** Let the end of a sealed key still say which facts it had, such as by keyed digests that the deciding group keeps for a while. Short of that: a merge that is not inherited, and that a majority has refused as frozen under the token that then sealed the key, is certainly `Sealed`.
