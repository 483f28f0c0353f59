# 1007. A gateway told a newer version's requests by counting their values

## How it showed
Independent testing of edits and of clients found it, after rollbacks.

- `edits/new_field_is_dropped_after_a_rollback`: one parameter had gone and another had come. A request with both got 200, and lost the new one.
- `clients/wider_route_refuses_the_old_one_after_a_rollback`: a fixed segment had become a parameter. Every request of the old route got 503.

## Cause
`is_for_a_newer_version` compared how many values each version read, those of the path included.

## Fix
It compares the places in the body or the query at which each finds values. A route that fits has read all of the path. The simulator's oracle had the same count, and now has places too.

## Test
`a_version_reads_more_of_a_request_only_if_…`, in `data/tests/requests.rs`.

## Cost
A gateway that does not serve its newest version allocates a set of places for each request. That was not measured.
