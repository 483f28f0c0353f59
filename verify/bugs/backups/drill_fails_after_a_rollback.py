"""An edit that adds a state is served, and is then rolled back, by the steps of upgrades.md. A backup is taken, and restored with
`becalm restore folder`. The `becalm up` command that it prints is run.

Expected: it comes up with the data. "The drill works as it is written" (P133).
With --control there is no rollback."""

import re

from _ops import CONTROL, NOTES, Machines, Up, conclude, last, must


def run():
    cluster = Machines(
        NOTES
        + 'state likes at Page: Set<Text>\nrequest like(page: Text, who: Text) = POST "/likes/{page}"\nlike |> merge who into likes[page] |> reply {}\n',
        "liking",
    )
    assert cluster.ask("POST", "/pages/a", {"text": "one"}) == {}
    cluster.serve(cluster.new)
    cluster.rolling_restart()
    assert cluster.ask("POST", "/likes/a", {"who": "ada"}) == {}
    if not CONTROL:
        cluster.serve(cluster.old)
        cluster.rolling_restart()
    must("status cluster.toml --wait 30")
    must("backup cluster.toml --to place")
    must("backups place --verify")
    drill = Up(
        re.search(r"becalm up (.*)", must("restore folder --from place --dir drill"))[1] + " --quiet-seconds 1", host=4
    )
    if not drill.is_up:
        print(drill.said())
        return f"the restored folder does not start: {last(drill.said())}"
    assert drill.ask("GET", "/pages/a")["notes"] == ["one"]


conclude(run, "the drill came up with the data")
