"""Quillmart runs under `becalm up`, on a real ext4 volume.

1. A checkout is charged, but the provider answers 503, so it stays in flight.
2. Stop `up`, edit the program in place, and run `up` again. The old version is carried, and the call is retried.
3. Cut the power, a few seconds after that start. (The control syncs the volume first.)
4. The provider recovers. Run `up` again, and repeat the checkout.

Expected: it is confirmed. docs/up.md: "A build carries ... the last three that were built there". P23: "A checkout that has begun runs
to its end". docs/operations/recovery.md, for "A crash or a power cut": "Start the nodes"."""

from _common import CONTROL, conclude
from _versions import across


def fault(cluster, volume):
    if CONTROL:
        volume.sync()
    cluster.lose_power(volume)


conclude(lambda: across(fault), "the checkout was confirmed")
