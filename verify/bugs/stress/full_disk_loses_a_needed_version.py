"""Quillmart runs under `becalm up`, on a real ext4 volume.

1. A checkout is charged, but the provider answers 503, so it stays in flight.
2. Stop `up`, edit the program in place, and run `up` again. The old version is carried, and the call is retried.
3. Stop it, and edit again. The volume fills up, so the next `up` fails. (The control leaves this failure out.)
4. Free the space. The provider recovers. Run `up` again, and repeat the checkout.

Expected: it is confirmed. docs/up.md: "A build carries ... the last three that were built there". P58: "A full or failing [disk]
loses nothing". P23: "A checkout that has begun runs to its end"."""

from _common import CONTROL, conclude, last, say
from _versions import across, edit, start


def fault(cluster, volume):
    cluster.stop()
    edit(2)
    volume.sync()
    if CONTROL:
        return
    volume.fill()
    failed = start()
    say("on the full disk:", last(failed.said()))
    assert not failed.is_up
    volume.free()
    volume.sync()


conclude(lambda: across(fault), "the checkout was confirmed")
