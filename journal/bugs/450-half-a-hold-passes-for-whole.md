# 450. A take of which half a snapshot had kept a part passed for remembered

## How it showed
In a scripted test. A counters' group was founded from half a snapshot, and kept a take's hold on one counter but not on another. `reconcile list` would have named no forgotten take.
Once the restocks are sent again, the commit takes nothing from the second counter, and its units are sold twice.

## Cause
The group was asked about one key of the take, and answered by whether it had any record of that take.

## Fix
It is asked about the take's key in the last partition, which half a snapshot loses first, and answers by whether its hold has that key.

## Test
`a_take_is_found_to_be_forgotten_if_the_founder_lacks_any_of_its_counters`, in `protocols/undone_snapshots.rs`.

## Cost
A listing sorts each open take's keys.
