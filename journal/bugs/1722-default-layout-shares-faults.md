# 1722. Under the default layout, adds went down with checkout and stock

## How it showed
The review of known faults listed it, as K64 and K106. The contract says that adds go on whatever has become of the checkout and stock services. Under `up`, and on machines with `cores=N`, to kill those was to kill the carts.
So did a panic in their Raft groups, and they shared the carts' memory and disk.

## Cause
[Shared nodes](../tiers.md) had been made the default for their speed, and the promise had been narrowed to fit.

## Fix
Each role of a new cluster of `up` has its own nodes, unless `--combine` or `--nodes ROLE+ROLE` is given. A folder keeps the placement that it has.
To contain more panics would not have done: a process that is killed, or runs out of memory, takes all of its roles.

## What is left
Machines with `cores=N` still share their nodes unless `--separate` is given, since cells and routing by key were built and measured on that layout.

## Test
`by_default_a_roles_merges_outlive_every_node_of_the_other_roles`, in `cli/tests/examples/tiers.rs`. With shared nodes as the default again, it failed: its merge got 503 for a minute.

## Cost
A new cluster of `up` with no option takes about a quarter more CPU for each request, by [the earlier runs](../tiers.md#what-it-gains-by-itself). That was not measured again.
Its nodes are named `cart-1` and so on, where they were `cart-checkout-stock-1`.

## Closed
New clusters have [two tiers](../two-tiers.md) on machines too, and `machines_whose_cores_are_given_…` passes.
