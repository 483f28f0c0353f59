# 2508. `up` never starts again after a kill in a split

## Who found it
An independent test: `scaling/up_never_starts_again_after_a_kill_in_a_split`.

## How it showed
Every later `up --fronts` panicked with "there is a gateway or a front".

## Cause
It took its address from the nodes that had started. Those were the retired sources, which serve no client. The heirs start only after them.

## The fix
The address comes from the map. Retired nodes no longer count in the check that a start can succeed, or in the list that it prints.

## The test
`a_folder_whose_only_fronts_were_killed_as_they_were_split_starts_again`, in `faults/scaling.rs`.
