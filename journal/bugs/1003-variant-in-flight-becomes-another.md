# 1003. A workflow in flight was run by a version with another enum

## How it showed
Independent testing of edits found it: `edits/variant_in_flight_becomes_another`, `edits/variant_in_flight_crashes_a_shard` and `edits/upgrade_after_a_rollback_crashes_a_shard`.
One edit changed an enum and a workflow, and the next undid the change to the workflow. A waiting request for `hold` was then carried out as `ship`, or the leader panicked.

## Cause
A workflow's version had only the names of its enums. The clauses that guard their variants last only while that version is in the program.

## Fix
A version has the whole of each enum that no state has. One that a state has, in its values, keys or identities, can only gain variants. It stays in the version by name,
so that `up` can still add a variant in one edit, and let unchanged workflows go on under the new code.

Each workflow is also listed under its former version, so journals of formats 18 to 21 find their code.
If two programs of a build have one version, the first leaves it to the other unless it has all of that one's variants. After a rollback the older comes first.

## Test
`a_workflows_version_has_the_whole_of_each_enum_…`, in `cli/tests/edits/in_flight.rs`. It failed before.

## Cost
Adding a variant to an enum that no state has now changes the versions of its workflows, so the build must carry the old program until they end.

Chains of edits were left open, and are [bug 1307](1307-edits-forget-old-versions.md).

## Wrong guesses
That new numbers were enough. The clauses of the former version then made the third build drop the first program, and its workflow got 504.

That every enum could go into the version. That would have changed the frozen versions of two examples, and made `up` ask for two edits where it promises one.
