# Tests that can fail

## A new rule that is not swept
This planted mistake was caught so seldom that its search had been raised from 200 seeds to 2,000. A second mechanism hid it: a replica that has never had a rule into some shard has no baseline of that shard's incarnations, takes it for recovered, and sweeps anyway.
So the real system was hardly tested on that path either. `evolving.calm` now begins with another rule between the same two roles, and the search is back at 200 seeds.

## The two pinned seeds of expiry
They show a mistake of the simulator's own check for orphans, which knows nothing of the program. Quillmart takes that path in one seed of thousands, so no pinned seed stays on it.
`lingering.calm` now runs with the pinned seeds' options too, and each run must have at least as many seeds on that path as were pinned. 27 of 300 and 13 of 200 had.

## Overloads
`check_known_miss` passed if a seed never judged its target. It now demands a sample of 20 in each.

Any change of timing moves every pinned seed. `verify/overloads` runs the same fresh seeds with two builds, and applies the sign test to those whose verdict changed.
