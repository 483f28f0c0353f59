"""After one damaged file, a replica keeps a copy of its data for good. Later erasures never reach it, and `status` passes.

Steps: write a note. Some bytes of one replica's table go bad, so it sets its data aside, and catches up by itself. Erase the pad, whose `within` is 20 s.
After 60 s, search every replica's files for the note.
Expected: no file has the note, or `status` fails while erased bytes are overdue.
Promise: docs/operations/expiry.md, "Within the program's `within`, its contents leave the store, the log and the anchor of every replica";
docs/operations/monitoring.md, `status` "exits with 1 unless all is well"; P56, P150.
--control: the replica is restarted with no damage."""

import os
import pathlib

from _common import CONTROL, Cluster, b64, main, need, until
from _pads import PADS

NOTE = b64(os.urandom(30))


def test():
    with Cluster(PADS) as rig:
        root = pathlib.Path(rig.dir)

        def holders(folder="."):
            def has_note(path):
                try:
                    return path.is_file() and NOTE.encode() in path.read_bytes()
                except OSError:
                    return False

            return [
                str(it.relative_to(root))
                for part in ("data", "anchors")
                for it in (root / part / folder).rglob("*")
                if has_note(it)
            ]

        def tables():
            return [it for it in holders("pad-1") if "table" in it]

        need(rig.send("POST", "/pads/ada/notes", {"note": NOTE})[0] == 200, "the note was not saved")
        need(until(tables, 40), f"the note is in no table: {holders()}")
        rig.stop("pad-1")
        for name in [] if CONTROL else tables():
            with open(root / name, "r+b") as file:
                file.seek(-24, os.SEEK_END)
                file.write(b"\xa5" * 24)
        rig.start("pad-1")
        need(CONTROL or until((root / "data/pad-1/damaged").exists, 60), "the damage was not noticed")
        need(rig.ready(), rig.status())
        need(rig.send("POST", "/pads/ada/erasures", {"id": "e"}) == (200, "erased"), "the pad was not erased")
        until(lambda: not holders(), 60)
        left, is_healthy = holders(), rig.healthy(5)
        print(rig.status())
        return (
            left and is_healthy,
            f"files that still have the erased note: {left}; `status` passes: {is_healthy}, and {'names' if 'damaged' in rig.status() else 'does not name'} `damaged`",
        )


main(test)
