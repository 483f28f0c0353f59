"""A forced recovery brings an erased key back, and it can never be erased again, although the shard that decided the erasure remembers it.

Steps: one replica of `Pad` is down while a pad is erased. The other two lose their disks. `Desk`, which decided the erasure, loses nothing.
Force the recovery of `Pad`, and resume. Send the erasure again, as docs/operations/expiry.md says: under its old id, and under a new one.
Expected: the pad gets 410, at the latest once the erasure has been sent again.
Promise: docs/language.md, `erase`: "gone for good"; docs/operations/expiry.md, "send them again before you let clients in"; P150.
--control: no replica is down during the erasure."""

import time

from _common import CONTROL, Cluster, main, need, until
from _pads import PADS


def test():
    with Cluster(PADS) as rig:
        read, erase = (
            lambda: rig.send("GET", "/pads/ada/notes", patience=5),
            lambda id: rig.send("POST", "/pads/ada/erasures", {"id": id}),
        )
        need(rig.send("POST", "/pads/ada/notes", {"note": "Ada's diagnosis"})[0] == 200, "the note was not saved")
        rig.stop("pad-1")
        need(read()[0] == 200, "the note cannot be read from the other two replicas")
        rig.start("pad-1")
        need(rig.ready(), rig.status())
        if not CONTROL:
            rig.stop("pad-3")
        need(erase("first") == (200, "erased") and read()[0] == 410, "the pad was not erased")
        time.sleep(3)
        rig.lose_disks("pad-1", "pad-2")
        rig.start(*(n for n in rig.nodes if n not in rig.procs))
        rig.force_recover("pad-3")
        need(rig.ready(), rig.status())
        held, is_resumed = read(), rig.resume()
        again = [erase(id)[0] for id in ("first", "second")]
        until(lambda: read()[0] != 200, 45)
        status, body = read()
        return status == 200 and body != [], (
            f"while held the erased pad gets {held[0]}; resumed: {is_resumed}; the erasure, sent again, gets {again[0]}, "
            f"and under a new id {again[1]}; in the end a read gets {status} {body if status == 200 else ''}; `status` passes: {rig.healthy(5)}"
        )


main(test)
