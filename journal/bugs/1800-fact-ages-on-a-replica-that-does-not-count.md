# 1800. A fact aged on a replica that did not count

## How it showed
Independent testing of the core found two holes in the fix of [1383](1383-fact-ages-on-a-minority.md). Keys with a lifetime of 40 s got 410 from 1 to 12 s after a fact's first 200.

- Two machines of three lost power, and an add got 504. One booted, copied the fact, and waited 50 s for the other.
- Three machines of five lost power, and booted 50 s after such an add.

## Cause
A replica's sure time ran while it waited, so it later supported a nomination with time in which no majority could show the fact.
And a rebooted replica adopted its peer's age. An adopted age is known by its negative stamp, but a disk with a long past gave it a positive one. An old disk did the same.

## Fix
The sure time stands still while a replica does not serve. An age is adopted only if its stamp shows that, and never by a replica that is only being confirmed.

## Test
`protocols/ages.rs`. Before the fix, both tests found the key expired at their first case, the reboot.

## Cost
Data is later by the time for which its replicas waited. A replica with an old disk begins anew the age of each key that it had missed.
