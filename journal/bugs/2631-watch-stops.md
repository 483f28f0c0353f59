# 2631. `up --watch` stops the cluster for an edit that cannot start

## Who found it
An independent test: `operators/watch_stops_the_cluster_for_an_edit_that_cannot_start`.

## How it showed
A saved edit declared a setting with no default. The watcher stopped the cluster, and nothing was served until the next save.

## Cause
The trial was a copy of a part of the real start.

## The fix
Both go through the same command, and through `Folder::read` and `Plan::new`. The trial leaves out only what concerns the running processes: locks, copies and ports.

## The test
`a_named_folder_never_loses_its_data_and_a_consent_covers_only_the_first_build`.
