# 1167. An export failed across a split

## Who found it
Independent testing of backups: `backups/export_fails_across_a_split`.

## How it showed
With a healthy cluster, it gave 260 of 1,500 keys, and blamed a missing majority.

## Cause
It listed the replicas once, and the split retired them all.

## Fix
Whenever a replica fails, it loads the map again, and goes on with a later one.

## Test
`an_export_outlasts_a_split_and_sends_no_control_character`.

## Cost
One more look at the map for each replica that fails.
