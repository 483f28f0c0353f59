"""One of a machine's two nodes hangs. `becalm stop` ends the other, and waits for it. The operator runs `becalm stop --kill` in a second terminal.
The node that has ended is kept as a zombie here, so that no stranger can get its number.

Expected: the second command signals only the node that runs: "a stale number is never signalled" (crates/tools/operate/src/machine.rs).
With --control the first command is interrupted before the second is run."""

import ctypes
import os
import signal
import subprocess
import time

from _ops import BECALM, CONTROL, ENDINGS, WORK, Machines, becalm, conclude, read


def run():
    assert ctypes.CDLL(None).prctl(36, 1, 0, 0, 0) == 0  # PR_SET_CHILD_SUBREAPER
    Machines()
    ended, hung = os.listdir(f"{WORK}/m1/pids")

    def pid(name):
        return int(read(f"m1/pids/{name}").split()[0])

    dead = pid(ended)
    os.kill(pid(hung), signal.SIGSTOP)
    first = subprocess.Popen([BECALM, "stop", "--dir", "m1"], cwd=WORK, stdout=subprocess.DEVNULL)
    ENDINGS.append(lambda: (first.kill(), first.wait()))
    while open(f"/proc/{dead}/stat").read().rsplit(")")[-1].split()[0] != "Z":
        assert first.poll() is None
        time.sleep(0.05)
    time.sleep(1)
    assert first.poll() is None
    if CONTROL:
        first.kill()
        first.wait()
    second = becalm("stop --dir m1 --kill")
    print(second.stdout, second.stderr)
    if f"{ended} stopped" in second.stdout:
        return f"the second `stop` sent SIGKILL to the number of `{ended}`, which had ended before it began"


conclude(run, "only the node that ran was signalled")
