"""Under the unit that `becalm deploy systemd --agents` writes, a machine's nodes stop whenever its agent does.

The unit has no `KillMode`, and systemd.kill(5) then ends every process of the service once its main one has ended or is restarted.
This does not run systemd. It starts real agents, and does to their processes what that page says for the unit's `KillMode`.
1. Run Quillmart under three agents, while a client adds lines.
2. Restart all agents, as the manual asks after a change of keys. (--control: as if the unit had `KillMode=process`.)
Expected: every add gets 200.
Promise: P119, "Requests go on without all of them" (docs/operations/scaling.md), and `becalm agent --help`: "its nodes then go on without it"."""

import collections
import os
import pathlib
import re
import signal
import subprocess
import time

from _s3 import CONTROL, judge, shop
from rig import NET, PORT


def is_running(pid):
    try:
        return open(f"/proc/{pid}/stat").read().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


def case():
    rig, machines = shop(gateways=3), (1, 2, 3)

    def start(m):
        rig.must(f"prepare cluster.toml --machine {NET}.{m} --dir m{m}")
        rig.procs[m] = subprocess.Popen(
            [os.environ["BECALM"], *f"agent cluster.toml --machine {NET}.{m} --bin v1/built/bin --dir m{m}".split()],
            cwd=rig.dir,
            stderr=subprocess.DEVNULL,
        )

    try:
        rig.write(
            "cluster.toml",
            f"agent_port = {PORT + 99}\n" + re.sub(r"(?m)^agent_port = .*\n", "", rig.read("cluster.toml")),
        )
        rig.must("deploy systemd cluster.toml --agents machines")
        unit = next(pathlib.Path(rig.dir).rglob("becalm-agent.service")).read_text()
        mode = "process" if CONTROL else (re.findall(r"(?m)^KillMode=(\S+)", unit) or ["control-group"])[-1]
        [start(m) for m in machines]
        rig.must("init cluster.toml")
        assert rig.healthy(), rig.status()

        def add(id):
            time.sleep(0.02)
            return rig.once("POST", f"/carts/{id}/lines", {"id": "l", "sku": "pen", "qty": 1})[0]

        finish = rig.load(2, add)
        time.sleep(2)
        agents = {str(rig.procs[m].pid) for m in machines}
        nodes = [int(file.read_text()) for file in pathlib.Path(rig.dir).glob("m*/pids/*")]
        members = [pid for pid in nodes if open(f"/proc/{pid}/stat").read().rpartition(") ")[2].split()[1] in agents]
        assert nodes, "the agents started no node"
        ended = members if mode in ("control-group", "mixed") else []
        for m in machines:
            rig.procs[m].terminate()
        for pid in ended:
            os.kill(pid, signal.SIGTERM if mode == "control-group" else signal.SIGKILL)
        for m in machines:
            rig.procs[m].wait()
        limit = time.time() + 20
        while any(map(is_running, ended)) and time.time() < limit:
            time.sleep(0.05)
        [start(m) for m in machines]
        assert rig.healthy(), rig.status()
        time.sleep(2)
        answers = collections.Counter(finish().values())
        failed = answers.total() - answers[200]
        return (
            failed > 0,
            f"with KillMode={mode}, restarting the agents ended {len(ended)} of {len(nodes)} nodes, and {failed} of {answers.total()} adds failed",
        )
    finally:
        rig.stop(*rig.procs)
        [rig.becalm(f"stop --dir m{m}") for m in machines]
        rig.__exit__()


judge(case)
