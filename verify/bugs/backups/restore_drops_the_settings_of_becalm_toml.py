"""A program's `becalm.toml` says `settings = { region = "north" }`, and the setting has a default. It runs under `becalm up`, is backed
up, and is restored with `becalm restore folder`. The `becalm up` command that this prints is run, with each setting that it asked for.

Expected: the copy has the same setting, or the restore asks for it. "Start it, with each setting that step 1 asked for" (backups.md), and P133.
With --control the setting is given with --set."""

import re

from _ops import CONTROL, NOTES, conclude, must, up, write


def run():
    write("v1/notes.calm", NOTES)
    if not CONTROL:
        write("v1/becalm.toml", 'settings = { region = "north" }\n')
    first = up("v1 --dir dir" + " --set region=north" * CONTROL)
    assert first.ask("GET", "/pages/a")["region"] == "north"
    must("backup dir --to place")
    first.stop()
    said = must("restore folder --from place --dir drill")
    print(said)
    drill = up(re.search(r"becalm up (.*)", said)[1] + " --set region=north" * ("region" in said), host=2)
    region = drill.ask("GET", "/pages/a")["region"]
    if region != "north":
        return (
            f"the cluster ran with region=north, the restore did not ask for it, and the copy runs with region={region}"
        )


conclude(run, "the copy has the cluster's setting")
