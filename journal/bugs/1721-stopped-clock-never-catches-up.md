# 1721. A replica whose clock had stopped never caught up

## How it showed
The review of known faults listed it, as K84, from the limits of [bug 272](272-full-key-and-a-stopped-clock.md). A replica with a new disk and a stopped clock stayed unready for as long as that lasted.

## Cause
Heartbeats, fetches and resends all wait for timers, and none fired. Bug 272 had freed three such waits, one at a time.

## Fix
While the host gives the very same time, and two peers' clocks advance by over 2 s, the node's time goes on at an eighth of their rate (`clocks/standstill.rs`). Every timer then fires, late.
The clock is still slow enough to be reported and to lose the lead. A leap of the host's clock takes the gain back, so a clock that is put right is not ahead.

The first design followed one peer. A review on paper showed that a wrong peer could then move a right but coarse clock, which makes two wrong ones.
So if a peer of three is away as well, the replica still waits for its clock or for that peer.

## Test
`a_replica_whose_clock_has_stopped_catches_up`, in `protocols/snapshots.rs`, was expected to fail. The module's own tests have the rules.

## Cost
None was measured. No format changes.

## Still open
`the_timers_of_a_replica_whose_clock_…`, in `protocols/slow_clocks.rs`, has one peer away, and is expected to fail.
