"""Faults of a cluster on `--machines`. Each is dealt only when named, and shows that it took effect.

A machine's nodes share its address, and so are cut off together. A column is therefore a zone, with its gateways and
hubs, and a fault that cuts off less than a machine does not fit such a cluster."""

import asyncio
import json
import os
import re
import signal
import subprocess
import time
from collections import Counter, defaultdict
from contextlib import suppress
from math import inf
from pathlib import Path
from typing import Any

from client import Client
from cluster import ROLES, Node
from history import APART, facts_in, read_lines
from lifetimes import Lifetimes
from machines import OnMachines, address_of, zone_of
from programs import QUILLMART
from reconciling import cart_of
from routing import RoutingMap

PATIENCE = 240  # Seconds, for a change of machines.
# `becalm upgrade` runs this for each machine. The audit does the restart itself, so that its timeline has it.
RESTART = 'echo "$BECALM_ADDRESS $BECALM_BIN" > draft && mv draft restart; while [ -e restart ]; do sleep 0.05; done'


def main_thread_of(node: Node) -> int:
    return int(Path(f"/proc/self/fdinfo/{node.process}").read_text().split("Pid:")[1].split()[0])


def seconds_queued(thread: int) -> float:
    """How long the thread has waited for a core, by the kernel's account."""
    return int(Path(f"/proc/{thread}/schedstat").read_text().split()[1]) / 1e9


def lines_of(contents: dict[str, Any]) -> list[dict[str, Any]]:
    return [line | {"removed": line["id"] in contents["removed"]} for line in contents["lines"]]


class Cells(Lifetimes):
    def columns(self, roles: Any = None) -> list[list[str]]:
        if not isinstance(c := self.cluster, OnMachines):
            return super().columns(roles)
        zones = self.rng.sample(range(3), 3)
        return [[name for name, node in c.nodes.items() if zone_of(node.address) == zone] for zone in zones]

    def with_gateway(self, names: list[str]) -> list[str]:
        return names if isinstance(self.cluster, OnMachines) else super().with_gateway(names)

    def nodes_at(self, address: str) -> list[str]:
        return [name for name, node in self.cluster.nodes.items() if node.address == address]

    def starved_machine(self) -> None:
        """A machine's replicas share one core with busy processes. Shoppers may only be delayed."""
        c, cores = self.cluster, os.sched_getaffinity(0)
        scraped: dict[str, list[float]] = defaultdict(list)

        def leaders() -> set[str]:
            return {name for shard in c.status()["shards"] for name in shard["leaders"] if name}

        def lags(name: str) -> float:
            """A node that gets no core cannot answer, so it has one for just the scrape."""
            time.sleep(1)
            os.sched_setaffinity(thread := main_thread_of(c.nodes[name]), cores - {core})
            with suppress(OSError):
                scraped[name].append(c.nodes[name].metric("becalm_lags "))
            os.sched_setaffinity(thread, {core})
            return max(scraped[name], default=0)

        starved = set(self.nodes_at(c.nodes[self.rng.choice(sorted(leaders()))].address)) & set(c.of(*ROLES))
        threads, core = [main_thread_of(c.nodes[name]) for name in starved], self.rng.choice(sorted(cores))
        spin = ["taskset", "--cpu-list", str(core), "timeout", "90", "sh", "-c", "while :; do :; done"]
        rivals = [subprocess.Popen(spin, start_new_session=True) for _ in range(32)]  # Linux may share by session.
        try:
            with c.change("a machine starved of CPU", only_a_delay=True):
                for thread in threads:
                    os.sched_setaffinity(thread, {core})
            began, queued = time.monotonic(), sum(map(seconds_queued, threads))
            self.soon(lambda: min(map(lags, starved)) == 1, "every starved replica says so")
            share = (sum(map(seconds_queued, threads)) - queued) / len(threads) / (time.monotonic() - began)
            print(f"they waited for a core {share:.0%} of the time, and said {dict(scraped)}", flush=True)
            self.soon(lambda: (now := leaders()) and not now & starved, "leaders leave a starved machine", 30)
            time.sleep(3)
        finally:
            for rival in rivals:
                rival.terminate()
                rival.wait()
            for thread in threads:
                os.sched_setaffinity(thread, cores)

    def seals_exported(self) -> None:
        """A view shows only a sealed cart's order. An export shows what the replicas have sealed, each by a digest."""
        c = self.cluster
        self.minority()
        for zone in self.columns():
            self.heal(1)
            with c.change("a column killed"):
                c.kill(zone)
            c.operate("export", "cluster.toml", "contents", "--program", QUILLMART, "--to", "carts.jsonl")
            sealed = [cart for cart in read_lines(c.folder / "carts.jsonl") if "sealed" in cart]
            (c.folder / "carts.jsonl").unlink()
            wrong = [cart for cart in sealed if facts_in(lines_of(cart["value"])) != facts_in(cart["sealed"]["lines"])]
            self.expect(sealed and not wrong, f"{len(sealed)} sealed values are those of their orders: {wrong[:1]}")

    def expect_adds_at(self, address: str) -> None:
        c = self.cluster
        doors = {name: c.nodes[name].door.netloc for name in c.gateways if c.nodes[name].address == address}

        async def add(client: Client, gateway: str) -> int:
            cart, line = f"{APART}-cart{next(self.numbers)}", {"id": "a0", "sku": APART, "qty": 1}
            return (await client.attempt(gateway, "add", cart, line))["status"]

        async def add_many(client: Client) -> list[int]:
            return await asyncio.gather(*(add(client, gateway) for gateway in [*doors] * 20))

        with open(c.folder.with_name(f"{APART}.jsonl"), "a") as out:
            said = Counter(asyncio.run(add_many(Client(doors, out))))
        self.expect(said.keys() == {200}, f"gateways whose agent is dead reach every shard: {said}")

    def move_to(self, count: int) -> bool:
        """Scales to so many machines. An agent is dead from the vote on the first recut until 8 s later."""
        c, recuts = self.cluster, len(self.cluster.placement().get("recuts", ()))
        c.list_machines([address_of(number) for number in range(count)])
        c.operate("certs", "cluster.toml", "--machines=machines")
        c.start_agents(set(c.machines) - set(c.agents))
        victim, deadline = self.rng.choice(c.machines[:3]), time.monotonic() + PATIENCE
        with c.change("rescaled", 5), open(c.folder / "scale.log", "a+") as log:
            words = [c.becalm, "scale", "cluster.toml", "--machines=machines"]
            command = subprocess.Popen(words, cwd=c.folder, stdout=log, stderr=log)
            while command.poll() is None and time.monotonic() < deadline:
                now = c.placement()
                if victim and (len(now.get("recuts", ())) > recuts or (now.get("recut") or {}).get("is_closing")):
                    c.kill_agents([victim])
                    time.sleep(8)
                    self.expect_adds_at(victim)
                    c.start_agents([victim])
                    victim = None
                time.sleep(0.01)
            command.kill()
            has_ended = self.expect(not command.wait() and not victim, f"`scale` recuts, and ends at {count} machines")
            time.sleep(1)
            retired = {it["name"] for it in c.placement()["nodes"] if it.get("is_retired")} & set(c.nodes)
            self.expect(all(c.nodes[name].exited(wait=20) for name in retired), "every retired node has stopped")
            c.find_nodes()
            if has_ended and c.wait_until_healthy():
                c.find_nodes()
                c.shards = {role: c.find_shards(role) for role in ROLES}
                hubs = sorted(c.nodes[name].address for name in c.hubs)
                self.expect(hubs == sorted(c.machines), f"each machine has one hub: {hubs}")
        return has_ended

    def stale_routes(self) -> None:
        """The cluster doubles and shrinks again, while the shoppers keep its first gateways and routing map."""
        c, count = self.cluster, len(self.cluster.machines)
        routes = RoutingMap(c.folder / "routes.json")
        self.provider.withhold(0.2, 8)
        time.sleep(4)
        rows = [row for row in c.workflows(tries=3) if row["identity"]]
        self.provider.release()
        wrong = [row for row in rows if routes.find("checkout", cart_of(row))[0] != row["partition"]]
        self.expect(rows and not wrong, f"the manual's steps give the partitions of {len(rows)} checkouts: {wrong[:1]}")
        if self.move_to(2 * count):
            c.operate("routes", "cluster.toml", "--to", "later.json")
            later = json.loads((c.folder / "later.json").read_text())
            self.expect(later["tiers"] != routes.map["tiers"], "the first routing map is stale")
            self.expect({it["name"] for it in later["gateways"]} == set(c.gateways), "a new one has every gateway")
            self.minority()
            self.heal(2)
            self.move_to(count)
        c.kill_agents(c.agents)

    def reordered_merge(self) -> None:
        """Shards that were founded in different orders are merged. A zone's replicas are killed once that is committed."""
        c = self.cluster
        c.start_agents(set(c.machines) - set(c.agents))
        self.provider.withhold(0.05, 20)
        with c.change("rescaled", 5), open(c.folder / "scale.log", "a+") as log:
            words = [c.becalm, "scale", "cluster.toml", "--shards=1"]
            command = subprocess.Popen(words, cwd=c.folder, stdout=log, stderr=log)
            deadline = time.monotonic() + PATIENCE
            while command.poll() is None and not c.placement().get("recuts") and time.monotonic() < deadline:
                time.sleep(0.002)
            for name in set(self.columns()[0]) & set(c.of(*ROLES)):
                c.nodes[name].signal(signal.SIGKILL)
            self.expect(not command.wait(PATIENCE), "`scale` merges the shards")
            time.sleep(2)
            c.find_nodes()
            c.wait_until_healthy()
            c.find_nodes()
            c.shards = {role: c.find_shards(role) for role in ROLES}
        self.provider.release()
        self.expect(any(it.get("orders") for it in c.placement()["recuts"]), "a merge has reordered its sources")
        c.kill_agents(c.agents)
        self.relay_of_kills()

    def roll_out(self, *words: object, restarts: float = inf, **marks: bool) -> None:
        """Runs `upgrade` or `rollback`, and kills it once it has asked for so many restarts."""
        c, request = self.cluster, self.cluster.folder / "restart"
        with open(c.folder / "upgrade.log", "a") as log:
            whole = [c.becalm, str(words[0]), "cluster.toml", *map(str, words[1:]), "--restart", RESTART]
            command = subprocess.Popen(whole, cwd=c.folder, stdout=log, stderr=log)
        try:
            while command.poll() is None:
                if request.exists():
                    address, binaries = request.read_text().split()
                    if not (restarts := restarts - 1):
                        command.kill()
                    c.bin = c.folder / binaries

                    def install(node: Node) -> None:
                        node.argv[0] = str(c.bin / Path(node.argv[0]).name)

                    self.restart(str(words[0]), self.nodes_at(address), install, only_a_delay=True, **marks)
                    request.unlink()
                time.sleep(0.05)
        finally:
            command.kill()
            request.unlink(missing_ok=True)
        self.expect(not command.wait() or not restarts, f"`{words[0]}` succeeds")

    def live_edit(self) -> None:
        """`upgrade` is killed in its first pass and run again, and `rollback` follows. Payments are open throughout."""
        c = self.cluster
        second = c.editions[2].with_name("quillmart.calm")
        if c.folder.with_name("w0.jsonl").stat().st_size:
            c.wanted += ["payments finished by an earlier edition", "payments finished by a later edition"]
        self.provider.withhold(0.05, 20)
        self.roll_out("upgrade", second, restarts=2, serves_first=True)
        self.roll_out("upgrade", second)
        served = re.findall(r'(?m)^serve = "(\w+)"', (c.folder / "cluster.toml").read_text())
        self.expect(served in ([], [c.versions[2]]), f"the cluster file serves the second edition: {served}")
        with c.change("the second edition everywhere", 8, only_a_delay=True):
            self.provider.release()
            self.provider.withhold(0.05, 30)
        self.roll_out("rollback")
        with c.change("the first edition served again", 8, only_a_delay=True, serves_first=True):
            self.provider.release()

    ALL: list[Any] = [*Lifetimes.ALL, starved_machine, seals_exported, stale_routes, reordered_merge, live_edit]
