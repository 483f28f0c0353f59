"""Runs `becalm scale` on a cluster of `becalm up`, and does harm at a chosen stage of a recut. It knows no program."""

import contextlib
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from typing import Any

from cluster import Cluster, Node
from faults import Faults

PATIENCE = 90  # Seconds, for a change with nothing failing.


class Scaler:
    def __init__(self, cluster: Cluster, rng: random.Random) -> None:
        self.cluster, self.rng = cluster, rng
        self.log = cluster.folder.with_name("scale.log")

    def map(self) -> dict[str, Any]:
        path = self.cluster.folder / "cluster.map"
        return json.loads(path.read_text()) if path.exists() else {"recuts": [], "recut": None, "goal": None}

    def listing(self) -> dict[str, Any]:
        return {entry["name"]: entry for entry in json.loads((self.cluster.folder / "cluster.json").read_text())["nodes"]}

    def find_heirs(self) -> None:
        for name, entry in self.listing().items():
            if name not in self.cluster.nodes:
                with contextlib.suppress(ProcessLookupError):
                    self.cluster.nodes[name] = Node(entry)

    def spawn(self, *options: object) -> subprocess.Popen[bytes]:
        with open(self.log, "a") as log:
            print(f"\n{time.monotonic():.2f} scale", *options, file=log, flush=True)
            return subprocess.Popen([self.cluster.becalm, "scale", self.cluster.folder, *map(str, options)], stdout=log, stderr=log)

    def succeeds(self, command: subprocess.Popen[bytes]) -> bool:
        deadline = time.monotonic() + PATIENCE
        while command.poll() is None and time.monotonic() < deadline:
            self.bring_back()
            time.sleep(0.05)
        command.kill()
        if command.wait():
            self.cluster.troubles.append(f"`scale` failed or did not end: {self.log.read_text()[-400:]!r}")
        return not command.returncode

    def await_stage(self, stage: str, done: int) -> list[str]:
        """Returns the replicas of a source of the recut that follows the first `done`, or those of an heir once it has started."""
        deadline = time.monotonic() + PATIENCE
        while time.monotonic() < deadline:
            now = self.map()
            is_committed = len(now["recuts"]) > done
            is_open = len(now["recuts"]) == done and now["recut"]
            if is_committed or is_open and (stage == "copying" or stage == "voting" and now["recut"]["is_closing"]):
                recut = now["recuts"][done] if is_committed else now["recut"]["recut"]
                tier = recut["sources"][0]["role"]
                shards = now["first"]["tiers"][tier] + [
                    heir["replicas"] for it in now["recuts"] if it["sources"][0]["role"] == tier for heir in it["heirs"]]
                ids = recut["heirs"][-1]["replicas"] if stage == "started" else shards[recut["sources"][-1]["index"]]
                names = [now["nodes"][number]["name"] for number in ids]
                self.find_heirs()
                if set(names) <= set(self.cluster.nodes):
                    return self.rng.sample(names, len(names))
            time.sleep(0.002)
        raise SystemExit(f"no recut came to the stage '{stage}': {self.log.read_text()[-400:]!r}")

    def bring_back(self) -> None:
        """Only what `up` lists is started again. A source leaves the list while it has no anchor."""
        c, listed = self.cluster, self.listing()
        c.revive([name for name in c.down if name in listed or not c.nodes[name].exited()])

    def one_killed(self, shard: list[str]) -> None:
        self.cluster.kill(shard[:1])
        time.sleep(self.rng.choice([0, 4]))

    def all_killed(self, shard: list[str]) -> None:
        self.cluster.kill(shard)
        time.sleep(self.rng.choice([0, 4]))

    def one_paused(self, shard: list[str]) -> None:
        self.cluster.pause(shard[:1])
        time.sleep(5)

    def one_cut_off(self, shard: list[str]) -> None:
        self.cluster.cut((shard[:1], shard[1:]))
        time.sleep(5)
        self.cluster.cut()

    def disk_lost(self, shard: list[str]) -> None:
        self.cluster.kill(shard[:1])
        node = self.cluster.nodes[shard[0]]
        # Each goes in one step, since the agent may be deleting a source's data too.
        with tempfile.TemporaryDirectory(dir=self.cluster.folder.parent, ignore_cleanup_errors=True) as lost:
            for name, path in ("data", node.data), ("anchor", node.anchor):
                with contextlib.suppress(FileNotFoundError):
                    os.rename(path, f"{lost}/{name}")
        node.prepare()

    def agent_paused(self, shard: list[str]) -> None:
        self.cluster.up.send_signal(signal.SIGSTOP)
        try:
            time.sleep(5)
        finally:
            self.cluster.up.send_signal(signal.SIGCONT)

    def up_killed(self, shard: list[str]) -> None:
        self.cluster.up.kill()
        self.cluster.up.wait()
        self.find_heirs()
        self.cluster.forget(list(self.cluster.nodes))
        self.cluster.run_up()

    def cancelled(self, shard: list[str]) -> None:
        self.succeeds(self.spawn("--cancel"))

    HARMS = [one_killed, all_killed, one_paused, one_cut_off, disk_lost, agent_paused, up_killed, cancelled]

    def scale(self, shards: int, harm: Callable[..., None] | None = None, stage: str = "") -> bool:
        """With a harm, the command is killed too, and run again afterwards. Returns whether the cluster got its new shape."""
        c, done = self.cluster, len(self.map()["recuts"])
        if harm:
            tiers = {c.nodes[of_role[0][0]].role for of_role in c.shards.values()}
            command = self.spawn("--shards", shards)
            try:
                shard = self.await_stage(stage, done + self.rng.randrange(len(tiers)))
                time.sleep(self.rng.choice([0, 0.01, 0.04]))
                harm(self, shard)
            finally:
                command.kill()
                command.wait()
            self.bring_back()
        has_ended = self.succeeds(self.spawn("--shards", shards))
        if has_ended and not (has_ended := c.is_safe_to_stop(wait=60)):
            c.troubles.append(f"not ready within a minute of a recut: {c.status()['problems']}")
        self.find_heirs()
        if not has_ended:
            return False
        retired = set(c.nodes) - {node["name"] for node in self.map()["nodes"] if not node.get("is_retired")}
        c.troubles += [f"{name} runs on, though it has retired" for name in retired if not c.nodes[name].exited(wait=30)]
        c.forget(retired)
        c.shards = {role: c.find_shards(role) for role in c.shards}
        c.troubles += [f"{role} has {len(found)} shards, not {shards}" for role, found in c.shards.items() if len(found) != shards]
        return True

    def another_size(self) -> int:
        now = len(next(iter(self.cluster.shards.values())))
        return self.rng.choice([shards for shards in (1, 2, 3) if shards != now])


class RecutFaults(Faults):
    def harm_recuts(self, stage: str) -> None:
        """The timeline has no state while shards change, so of the timed rules only the deadlines apply then."""
        c, scaler = self.cluster, Scaler(self.cluster, self.rng)
        for harm in self.rng.sample(Scaler.HARMS, len(Scaler.HARMS)):
            shards = scaler.another_size()
            print(f"{time.monotonic():.2f} to {shards} shards: {harm.__name__} when {stage}", flush=True)
            if harm is Scaler.up_killed:
                with c.change("every node about to be killed", down=sorted(c.nodes)):
                    pass
            with c.change("recut", 2):
                if not scaler.scale(shards, harm, stage):
                    return
            if not c.wait_until_healthy():
                return

    def faults_in_copies(self) -> None:
        self.harm_recuts("copying")

    def faults_in_votes(self) -> None:
        self.harm_recuts("voting")

    def faults_after_votes(self) -> None:
        self.harm_recuts("committed")

    def faults_of_heirs(self) -> None:
        self.harm_recuts("started")

    IN_RECUTS = [faults_in_copies, faults_in_votes, faults_after_votes, faults_of_heirs]
    ALL: list[Any] = [*Faults.ALL, *IN_RECUTS]
