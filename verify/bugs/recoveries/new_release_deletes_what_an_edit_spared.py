"""Starting this release on data of 0.4.0 deletes acknowledged facts, with the program unchanged and no consent asked.

Steps, under 0.4.0: erase a pad. Make its addresses erasable by an edit, which the language says loses no key that was erased before. Save a new
address at that key, and read it. Then start the same program under this release.
Expected: the address is still there, or the new release asks for consent first.
Promise: docs/language.md, `erase`, in both releases: "A state that an edit adds to them loses none of the keys that were erased before."
BECALM_OLD_21 names the `becalm` of 0.4.0. Its build cache is BECALM_OLD_CACHE, or else a folder beside BECALM_CACHE.
--control: the nodes are restarted under 0.4.0."""

import os
import time

from _common import CONTROL, Cluster, main, need
from _pads import PADS

LIMIT = 'limit 100 ordered "the last places go to the first addresses"'
EDITED = PADS.replace(
    LIMIT, f'{LIMIT}\n  expires after 100 years at Desk ordered "a late address saves it, or gets 410"'
)


def test():
    need(os.environ.get("BECALM_OLD_21"), "BECALM_OLD_21 must name the `becalm` of 0.4.0")
    saved = dict(os.environ)
    os.environ["BECALM"] = saved["BECALM_OLD_21"]
    os.environ["BECALM_CACHE"] = saved.get("BECALM_OLD_CACHE") or saved["BECALM_CACHE"] + "-21"
    with Cluster(PADS) as rig:
        need(rig.send("POST", "/pads/ada/erasures", {"id": "e"})[0] == 200, "the pad was not erased")
        os.mkdir(f"{rig.dir}/v2")
        rig.write("v2/p.calm", EDITED)
        rig.must("build v2/p.calm --dir v2/built --keep v1/p.calm --accept-expiry")
        rig.restart_all("v2")
        need(rig.healthy(), rig.status())
        need(rig.send("POST", "/pads/ada/addresses", {"address": "Elm"})[0] == 200, "the address was not saved")
        need(rig.send("GET", "/pads/ada/addresses") == (200, ["Elm"]), "the address cannot be read")
        if not CONTROL:
            os.environ.update(saved)
        rig.build("v3", EDITED)
        rig.restart_all("v3")
        need(rig.healthy(), rig.status())
        time.sleep(3)
        read = rig.send("GET", "/pads/ada/addresses")
        return read != (200, ["Elm"]), f"the address that was saved after the erasure and the edit gets {read}"


main(test)
