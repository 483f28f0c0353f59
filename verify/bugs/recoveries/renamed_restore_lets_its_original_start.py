"""Once a resumed restore has been renamed, `up` takes it for deleted and starts the original. The restore then starts beside that.

Steps: back up a cluster of `up`, and stop it. Restore it, resume that, and write a note. Stop it, and rename its folder, for which
docs/up.md asks for no option. Start the original, and then the restore.
Expected: `up` refuses the original.
Promise: docs/operations/backups.md, "`up` refuses the old folder once its restore has been resumed"; an acknowledged write is read.
--control: the folder keeps its name."""

from _fleet import CONTROL, bug, main, need, ok
from _ups import Ups


def case(fleet):
    with Ups(fleet) as ups:
        ups.back_up()
        ups.restore("new", 2)
        need(not ups.resume("new"), "the restore was not resumed")
        need(fleet.ask(2, "POST", "/pads/q", {"note": "a"})[0] == 200, "the write failed")
        ups.stop("new")
        name = "new" if CONTROL else "live"
        (fleet.op / "new").rename(fleet.op / name)
        has_started, said = ups.tries("old", 1)
        if not has_started:
            need("has taken the place" in said, said)
            ok(said)
        read = fleet.ask(1, "GET", "/pads/q")
        ups.up(name, 2)
        bug(f"the original starts and reads the pad as {read}; the restore starts too, and writes get {ups.writes(1, 2)}")


main(case)
