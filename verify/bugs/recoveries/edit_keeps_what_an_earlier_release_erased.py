"""An edit says that it takes every erased key from a state, but those that 0.4.0 erased stay (from the fix of 1380).

Steps: under 0.4.0, save an address in a state that `erase` does not reach, and erase the pad. Start this release. Make
the addresses erasable by an edit, whose consent says "Each key that has ever been erased goes from this state at once".
Expected: the address gets 410. Or that consent, and the language, say that it stays until `reconcile erase`.
Promise: docs/language.md, "A state that an edit adds to them also loses the keys that were erased before."
BECALM_OLD_21 names the `becalm` of 0.4.0. Its build cache is BECALM_OLD_CACHE, or else a folder beside BECALM_CACHE.
--control: this release makes the erasure."""

import os

from _common import CONTROL, Cluster, main, need, until
from _pads import PADS

LIMIT = 'limit 100 ordered "the last places go to the first addresses"'
EDITED = PADS.replace(
    LIMIT, f'{LIMIT}\n  expires after 100 years at Desk ordered "a late address saves it, or gets 410"'
)


def test():
    need(os.environ.get("BECALM_OLD_21"), "BECALM_OLD_21 must name the `becalm` of 0.4.0")
    saved = dict(os.environ)
    if not CONTROL:
        os.environ["BECALM"] = saved["BECALM_OLD_21"]
        os.environ["BECALM_CACHE"] = saved.get("BECALM_OLD_CACHE") or saved["BECALM_CACHE"] + "-21"
    with Cluster(PADS) as rig:
        need(rig.send("POST", "/pads/ada/addresses", {"address": "Elm"})[0] == 200, "the address was not saved")
        need(rig.send("POST", "/pads/ada/erasures", {"id": "e"})[0] == 200, "the pad was not erased")
        os.environ.update(saved)
        rig.build("v2", PADS)
        rig.restart_all("v2")
        need(rig.healthy(), rig.status())
        os.mkdir(f"{rig.dir}/v3")
        rig.write("v3/p.calm", EDITED)
        has_promised = "has ever been erased goes" in rig.run("check v3/p.calm --against v2/p.calm")[1]
        rig.must("build v3/p.calm --dir v3/built --keep v2/p.calm --accept-expiry")
        rig.restart_all("v3")
        need(rig.healthy(), rig.status())
        until(lambda: rig.send("GET", "/pads/ada/addresses")[0] == 410, 25)
        read = rig.send("GET", "/pads/ada/addresses")
        return has_promised and read[0] != 410, f"the address gets {read}; `status` passes: {rig.healthy(2)}"


main(test)
