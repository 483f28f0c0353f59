"""No fault at all: an edit makes a state erasable, and the keys that were erased before can never be erased from it.

Steps: erase a pad. The state `addresses` was left out by mistake, so an edit gives it `expires after 100 years at Desk`, as docs/language.md
says. Send the erasure again, under its old id and under a new one, and read the address after the program's `within`.
Expected: the address gets 410.
Promise: docs/language.md, `erase`: "These are then gone for good: the key, in each state that says `expires … at` that role"; P150.
--control: the pad is first erased after the edit."""

import os

from _common import CONTROL, Cluster, main, need, until
from _pads import PADS

EDITED = PADS.replace(
    'first addresses"',
    'first addresses"\n  expires after 100 years at Desk ordered "an address at the last moment saves the pad, or gets 410"',
)


def test():
    with Cluster(PADS) as rig:
        read, erase = (
            lambda: rig.send("GET", "/pads/ada/addresses"),
            lambda id: rig.send("POST", "/pads/ada/erasures", {"id": id}),
        )
        need(
            rig.send("POST", "/pads/ada/addresses", {"address": "12 Elm Street"})[0] == 200, "the address was not saved"
        )
        if not CONTROL:
            need(erase("first") == (200, "erased"), "the pad was not erased")
        os.mkdir(f"{rig.dir}/v2")
        rig.write("v2/p.calm", EDITED)
        rig.must("build v2/p.calm --dir v2/built --keep v1/p.calm --accept-expiry")
        rig.restart_all("v2")
        need(rig.healthy(), rig.status())
        again = [erase(id) for id in ("first", "second")]
        until(lambda: read()[0] != 200, 45)
        status, body = read()
        need(status in (200, 410), f"a read gets {status}")
        return status == 200 and body != [], (
            f"after the edit the erasure gets {again[0]}, and under a new id {again[1][0]}; "
            f"in the end a read gets {status} {body if status == 200 else ''}"
        )


main(test)
