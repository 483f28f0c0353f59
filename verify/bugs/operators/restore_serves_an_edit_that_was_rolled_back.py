"""1. A backup is taken. Pads last for ten years.
2. A mistaken edit makes that ten seconds. It is rolled back, but the pads have gone.
3. The operator restores the backup on machines, with "the binaries that the cluster ran" (backups.md, step 3), and resumes.

Expected: the cluster serves the backup's version, which is also the one that it served last. P135: "A restore lets nothing expire early".
What happens: `restore plan` writes no `serve`, so the nodes serve the edit that was rolled back, and delete the restored pads.
With --control, the operator puts the old cluster file's `serve` line into the new file."""

import pathlib
import re
import shutil
import time

from _fleet import CONTROL, bug, last, main, need, ok, say, until
from _shop import restore, resume

GOOD = """
role Pad by pad: Text, replicas 3
state notes at Pad: Set<Text>
  expires after 3650 days at Pad ordered "a note at the last moment saves the pad, or gets 410"
request write(pad: Text, note: Text) = POST "/pads/{pad}"
request show(pad: Text) = GET "/pads/{pad}"
write |> merge note into notes[pad] |> reply {}
show |> read notes[pad] as all ordered "others are writing" |> reply all
"""


def case(f):
    f.found(GOOD)
    f.fill()
    f.must("backup", "cluster.toml", "--to", "../place")
    code, said = f.upgrade(GOOD.replace("3650 days", "10 seconds"), "--accept-expiry")
    need(code == 0, last(said))
    say(last(f.must("rollback", "cluster.toml", "--restart", "sh restart.sh", limit=600)))
    serve = re.search(r"^serve = .*\n", (f.op / "cluster.toml").read_text(), re.M)[0]
    f.bin = pathlib.Path(shutil.copytree(f.home(1) / "bin", f.root / "ran"))
    set_up = f.set_up

    def with_serve(m):
        file = f.op / "cluster.toml"
        if CONTROL and "serve =" not in file.read_text():
            file.write_text(serve + file.read_text())
        set_up(m)

    f.set_up = with_serve
    say(restore(f, (1, 2, 3)))
    need(f.all_right(), "the restore lacks pads")
    resume(f)
    if until(lambda: 410 in f.survey(), 45, 3):
        time.sleep(10)
        bug(
            f"the restored cluster serves the edit that was rolled back. The pads read as {f.survey()}, and `status` exits with {f.status()[0]}"
        )
    ok("the restored pads stay")


main(case)
