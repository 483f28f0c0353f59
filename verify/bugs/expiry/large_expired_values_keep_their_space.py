"""Expired values of over about 4 KB stay in the store, though a third of its entries are deletions.

1. Clients write 2,000 keys of 16,000 bytes, which expire after 40 seconds. (Control: 16,000 keys of 2,000 bytes.)
2. Other writes, to one key, go on until each replica has made checkpoints, before the keys expire and again afterwards.
3. The tables of each store are searched for the expired values.

Expected: they have gone. docs/operations/expiry.md: "Once a sixth of a store's entries are deletions, it merges all of its tables,
if the disk has room for a copy."
"""

import itertools
import os
import pathlib
import shutil

from _common import CONTROL, Rig, need, until, verdict

PROGRAM = """
role Pad by pad: Text, replicas 3
state notes at Pad: Set<Text> expires after 40 seconds at Pad ordered "a note at the last moment saves the pad, or gets 410"
state banner at Pad: Max<{ version: Int, text: Text }>
request write(pads: Set<Text>, note: Text) = POST "/notes"
request view(pad: Text) = GET "/pads/{pad}"
request show(pad: Text, version: Int, text: Text) = PUT "/banners/{pad}"
write |> merge note into notes[pad] for pad in pads |> reply {}
view |> read notes[pad] as all |> reply so far { notes: count(all) }
show |> merge { version, text } into banner[pad] |> reply {}
"""
KEYS, SIZE = (16000, 2000) if CONTROL else (2000, 16000)


def case():
    with Rig(PROGRAM) as r:
        pads, versions = r.of("pad"), itertools.count()

        def stored(n):
            while True:
                try:
                    return sum(
                        it.read_bytes().count(b"OLD-NOTE") for it in pathlib.Path(r.dir, "data", n).rglob("tables/*")
                    )
                except FileNotFoundError:
                    pass

        def checkpoint():
            def made():
                return [r.metrics(n)["store_checkpoints_total"] for n in pads]

            before = made()
            finish = r.load(4, lambda _: r.ask("PUT", "/banners/b", {"version": next(versions), "text": "b" * 30000}))
            done = until(lambda: all(now >= was + 2 for now, was in zip(made(), before, strict=False)), 80, 0.2)
            finish()
            need(done, "no checkpoints were made")

        for at in range(0, KEYS, 10):
            got = r.ask(
                "POST",
                "/notes",
                {"pads": [f"p{at + i}" for i in range(10)], "note": "OLD-NOTE" + os.urandom(SIZE // 2).hex()},
            )
            need(got == {}, f"a write got {got}")
        checkpoint()
        before = [stored(n) for n in pads]
        need(min(before) > KEYS * 0.8, f"the stores have only {before} values")
        need(
            until(lambda: sum(r.metrics(n)["expired_keys_total"] for n in pads) >= KEYS, 120), "the keys did not expire"
        )
        need(all(r.ask("GET", f"/pads/p{i}") == 410 for i in range(0, KEYS, KEYS // 50)), "a key is still there")
        checkpoint()
        need(shutil.disk_usage(r.dir).free > 4 << 30, "the disk is short of room")
        until(lambda: max(map(stored, pads)) < KEYS / 2, 30, 2)
        after = [stored(n) for n in pads]
        return (
            max(after) >= KEYS / 2,
            f"of {KEYS} expired values of {SIZE} bytes, the stores had {before}, and two checkpoints later have {after}",
        )


verdict(case)
