# 381. A program with a role named `Std` no longer built

## How it showed
Of 22 awkward names for a role, `Std` and `Becalm_server` made `becalm build` fail with an error of `rustc`, whether or not any roles were to share nodes.

## Cause
The binary `all-roles` has a module for each role, and its `main` names the crates `std` and `becalm_server`. The test of awkward names compiles only the library for the simulator.

## Fix
No role's module takes either name. Binaries are named as before.

## Test
`each_role_is_built_under_the_name_that_its_nodes_look_for` now has both roles.

## Cost
None.
