"""A rollback under 0.4.0 is forgotten if the new release is given the served program, and not the one that was rolled back.

Steps: under 0.4.0, an edit counts a gift by a new field, and is rolled back. Build the first text with this release, carry the second, and repeat the gift.
Expected: the repeat gets 503, and the fund stays at 105.
Promise: upgrades.md, "Until that is served, requests that only it understands get 503". BECALM_0_4 is a build of 901701b5.
--control: the second text is built, as the manual says."""

import os
import re
import sys
from pathlib import Path

from rig import Rig

FIRST = Path("crates/tools/cli/tests/examples/gifts.calm").read_text()
SECOND = FIRST.replace("9999))", "9999), rounded: Option<Int(1..9999)>)").replace(
    "merge cents", "merge rounded ?? cents"
)
GIFT = "POST", "/funds/roof/gifts", {"id": "a", "cents": 100, "rounded": 105}


def total_after_a_repeat(old_release: str) -> object:
    present = dict(os.environ)
    os.environ.update(
        BECALM=old_release, BECALM_CACHE=present.get("BECALM_0_4_CACHE", present["BECALM_CACHE"] + "/old")
    )
    with Rig(FIRST) as it:
        it.build("v2", SECOND, keep="v1")
        it.restart_all("v2")
        it.ask(*GIFT)
        first = re.findall(r"This is version (\w+)", it.says("build v1/p.calm --dir v1/built"))[0]
        it.write("cluster.toml", f'serve = "{first}"\n' + it.read("cluster.toml"))
        it.restart_all("v2")
        os.environ.update(present)
        built, carried = ("v2", "v1") if "--control" in sys.argv else ("v1", "v2")
        it.must(f"build {built}/p.calm --carry {carried}/p.calm --dir new/built")
        it.restart_all("new")
        it.healthy()
        it.ask(*GIFT, patience=3)
        return it.ask("GET", "/funds/roof")


if "BECALM_0_4" not in os.environ:
    print("unknown: set BECALM_0_4")
    sys.exit(2)
total = total_after_a_repeat(os.environ["BECALM_0_4"])
code = 0 if total == 105 else 1 if total == 205 else 2
print(f"{('ok', 'BUG', 'unknown')[code]}: a gift of 105 and its repeat left {total}")
sys.exit(code)
