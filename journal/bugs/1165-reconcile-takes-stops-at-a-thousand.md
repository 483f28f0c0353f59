# 1165. `reconcile takes` stopped at a thousand

## Who found it
Independent testing under stress: `stress/reconcile_takes_stops_at_a_thousand`.

## How it showed
Of 2,500 forgotten takes it committed about 400, and succeeded. `reconcile list` said that nothing was left, and 40 s later there were 1,000 more.

## Cause
An audit keeps 1,000 holds in a round. It counted as complete once it had listed any, and then paused for 30 s.

## Fix
An audit is complete only after a round that dropped no hold and listed all that it found. Until then its rounds are a second apart, and the commands wait.

## Test
`a_leader_with_more_takes_than_it_can_list_never_seems_to_have_none_left`.

## Cost
With over 1,000 such takes in one group, `resume` and `reconcile calls` wait until `reconcile takes` has been run.
