"""1. Three machines, with a map. The disk of machine 3 fills. (It is a small tmpfs in a mount namespace of the script's own.)
2. The operator lists machine 6, which has room, in its place. When that does not end, the operator runs `--cancel`.

Expected: the machine is replaced (scaling.md, "Adding and removing machines"; P118), or `scale` says that its disk is full.
What happens: its agent cannot save the map, and so takes no part, but it answers, and so does not count as dead.
`scale` waits for ever, and so does `--cancel`.
With --control, the disk has room."""

import os
import re
import subprocess
import sys
import time

from _fleet import CONTROL, bug, last, main, need, ok, say

if "IN_NAMESPACE" not in os.environ:
    unshare = ["unshare", "-m" if os.geteuid() == 0 else "-rm"]
    if subprocess.run([*unshare, "true"]).returncode:
        print("unknown: there are no mount namespaces here")
        sys.exit(2)
    os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})


def case(f):
    def mount(m):
        return m == 3 and subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=600m,mode=700", "none", f.dir(3)], check=True
        )

    try:
        f.found(before=mount)
        f.fill()
        f.must_scale("--replace-after", 200)
        f.add(6)
        if not CONTROL:
            with open(f.dir(3) / "filler", "wb", buffering=0) as filler:
                for size in [1 << 20] + [4096] * 10:
                    try:
                        while True:
                            filler.write(bytes(size))
                    except OSError:
                        time.sleep(0.3)
        code, said = f.scale(*f.listing((1, 2, 6)), limit=60)
        say(last(f.log(3)))
        if code == 0:
            need(f.ready() and f.all_right(), "the cluster is not well afterwards")
            ok("the machine is replaced")
        if re.search("space|is full|room", last(said)):
            ok(f"it says what is wrong: {last(said)}")
        cancelled, then = f.scale("--cancel", limit=30)
        bug(
            f"a machine with a full disk cannot be replaced, and `scale` does not say why: {last(said)}; --cancel {'never ends' if cancelled is None else 'ends'}: {last(then)}"
        )
    finally:
        f.kill(3)
        subprocess.run(["umount", "-l", f.dir(3)])


main(case)
