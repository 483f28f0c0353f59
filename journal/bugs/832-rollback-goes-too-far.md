# 832. A rollback could undo the wrong upgrade

## How it showed
By reading. `rollback` served the second version of the newest build that any node reported. If an upgrade had failed at its first machine, no node reported its build, so the cluster went back past the version that it was serving.
A setting whose value did not suit the new version was one way to fail there, with that machine left down.

## Fix
`upgrade` first notes the served version in a comment in the cluster file, and `rollback` goes no further back than that. Both check the file's values against each version that will need them. A value in a file or in the environment is still checked only by its node.

## Test
`edit_twice_and_roll_back` in `live_edits.rs`.

## Cost
One more line in the cluster file.
