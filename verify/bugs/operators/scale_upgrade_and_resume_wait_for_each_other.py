"""After a dead machine of a restore is replaced, `scale`, `upgrade` and `resume` wait for each other (bugs 1903 and 1802).

1. Take a backup. An upgrade then gives a route a `bearer` secret. Lose the cluster, and restore it with the binaries that it ran.
2. A machine dies for good. Replace it with `scale`. Every step is done, but the change ends only after `resume`.
3. `resume` asks for the upgrade, and `upgrade` refuses, since "data is being moved". `scale --cancel` is a way out,
   but no message names it. The only way that one names is `--waive later-version`, which leaves the route open.

Promise (backups.md): "First repeat each upgrade"; (scaling.md) "To remove a dead machine, leave it out".
With --control the upgrade is repeated before the machine dies."""

import re

from _site import RESTART, Site
from recoveries._fleet import CONTROL, OPEN, PROTECTED, bug, last, main, need, ok

TURN = "state turn at Pad: Ordered<Int> = 0\n"


def case(f):
    site = Site(f)

    def upgrade():
        path = site.write("v2/pads.calm", PROTECTED + TURN)
        return f.run("upgrade", "cluster.toml", path, "--restart", "sh restart.sh", "--wait", 30, limit=300)

    def use_the_last_build():
        f.bin = max(f.op.glob("builds/*/built"), key=lambda it: it.stat().st_mtime).with_name("bin")

    f.found(OPEN + TURN, secrets=["admin_token"], before=site.hurry)
    f.fill()
    f.must("backup", "cluster.toml", "--to", f.root / "place")
    site.roll("upgrade", site.write("v2/pads.calm", PROTECTED + TURN))
    use_the_last_build()
    site.lose_all()
    site.restore(f.root / "place")
    resume = re.search(r"becalm (resume.*)", site.reconcile("list"))[1].split()
    if CONTROL:
        site.roll("upgrade", site.write("v2/pads.calm", PROTECTED + TURN))
        use_the_last_build()
    f.kill(2)
    site.write("restart.sh", RESTART)
    f.add(5)
    said = f.scale(*f.listing([1, 3, 5]), limit=30)[1]
    need("3 of 3 steps are done" in said, said)
    code, refusal = (0, "") if CONTROL else upgrade()
    if f.run(*resume)[0]:
        need(code, "`upgrade` has succeeded")
        need("--cancel" not in refusal + said, "a message names the way out")
        bug(f"`resume` asks for `upgrade`, which says `{last(refusal)}`, and `scale` says `{last(said)}`")
    need(f.ask(1, "GET", "/pads/p0")[0] == 401, "the route is open")
    ok("the restore is resumed, and the route is closed")


main(case)
