# 363. `up` forgot its provider, and the stand-in confirmed orders

## How it showed
`up` was given a real provider, and took an order. It was run again on the same data without those options. The stub service took over, and a real cart was confirmed with nobody charged.

## Cause
`up` wrote the settings of its cluster file afresh at each start, from the command line and `becalm.toml` alone.

## Fix
`up` reads the last values back from the cluster file. `up.toml` says which of them nobody gave, so that an edit of `becalm.toml` still takes effect. It also lists the services for which a stub has stood in.
A stub is refused for any other, even if an edit has renamed the setting. For a folder with no `up.toml`, a value counts as given unless it is what `up` would have offered, and a stub is known by its address in the cluster's own block and by its log.

In the other direction, a call that the stub had begun is pinned to the stub's key and address, and is withheld from the real provider.

## Test
`up_keeps_what_it_was_given_and_no_stub_stands_in_for_a_real_provider`.

## Cost
Leaving an option out no longer brings its default back. A folder cannot go from a real provider to a stub. One of release 0.1.0 that had already fallen back to its stub cannot be told from one that never had a provider.
