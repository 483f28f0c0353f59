"""A cluster on machines whose cores are listed, set up as the manual says. Each machine is a loopback address."""

import json
import os
import shutil
import socket
import subprocess
import time
import tomllib
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from client import ADMIN_TOKEN
from cluster import ROLES, Cluster, Node
from provider import KEY

AGENT_PORT = 6999
CORES = 4  # The fewest for which a machine has a hub of its own.


def address_of(number: int) -> str:
    return f"127.18.{os.getpid() % 250}.{number + 1}"


def zone_of(address: str) -> int:
    return int(address.rsplit(".", 1)[1]) % 3


class OnMachines(Cluster):
    def __init__(self, becalm: Path, folder: Path, count: int) -> None:
        super().__init__(becalm, folder)
        self.machines = [address_of(number) for number in range(count)]
        self.agents: dict[str, subprocess.Popen[bytes]] = {}
        self.bin = folder / "bin"

    def operate(self, *words: object) -> None:
        done = subprocess.run([self.becalm, *map(str, words)], cwd=self.folder, capture_output=True, text=True)
        if done.returncode:
            raise SystemExit(f"becalm {words[0]} has failed:\n{done.stdout}{done.stderr}")

    def on_machine(self, address: str) -> list[str]:
        return [str(self.folder / "cluster.toml"), "--machine", address, "--dir", str(self.folder / address)]

    def list_machines(self, machines: list[str]) -> None:
        self.machines = machines
        (self.folder / "machines").write_text("".join(f"{it} zone-{zone_of(it)} cores={CORES}\n" for it in machines))

    def make_folder(self, folder: Path, machines: list[str]) -> None:
        self.folder = folder
        folder.mkdir(mode=0o700)
        self.list_machines(machines)
        for name, secret in ("admin_token", ADMIN_TOKEN), ("payments_key", KEY):
            (folder / name).touch(mode=0o600)
            (folder / name).write_text(secret)

    def launch(self, program: Path, port: int, provider_url: str, options: list[str]) -> None:
        self.make_folder(self.folder, self.machines)
        options = [it for it in options if not it.startswith("--nodes")] + [f"--set=payments_url={provider_url}"]
        options += ["--set-file=admin_token=admin_token", "--set-file=payments_key=payments_key"]
        self.operate("build", program, "--dir", ".")
        self.operate("cluster", program, "--machines=machines", *options)
        self.operate("certs", "cluster.toml")
        for address in self.machines:
            self.operate("prepare", *self.on_machine(address))
        self.start_machines()
        self.operate("init", "cluster.toml")
        self.wait_until_healthy()
        self.shards = {role: self.find_shards(role) for role in ROLES}
        self.states.append(self.state("calm"))

    def restore(self, folder: Path, machines: list[str], place: Path, backup: str) -> None:
        self.make_folder(folder, machines)
        self.operate("restore", "plan", "--from", place, "--backup", backup, "--machines=machines")
        self.operate("certs", "cluster.toml")
        for address in machines:
            self.operate("restore", "data", *self.on_machine(address), "--from", place)
        self.start_machines()
        self.operate("restore", "finish", "cluster.toml", "--wait=90")

    def start_machines(self) -> None:
        for address in self.machines:
            self.operate("start", *self.on_machine(address), "--bin", self.bin)
        self.find_nodes()

    def start_agents(self, machines: Iterable[str]) -> None:
        for address in machines:
            (self.folder / address).mkdir(mode=0o700, exist_ok=True)
            command = [self.becalm, "agent", *self.on_machine(address), "--bin", self.bin]
            with open(self.folder / f"agent-{address}.log", "a") as log:
                self.agents[address] = subprocess.Popen(command, stdout=log, stderr=log)
            while self.agents[address].poll() is None:
                with socket.socket() as probe:
                    if not probe.connect_ex((address, AGENT_PORT)):
                        break
                time.sleep(0.02)

    def kill_agents(self, machines: Iterable[str]) -> None:
        for agent in [self.agents.pop(address) for address in list(machines)]:
            agent.kill()
            agent.wait()

    def placement(self) -> dict[str, Any]:
        """The latest map that any machine has, or else the cluster file's machines and nodes."""
        file = tomllib.loads((self.folder / "cluster.toml").read_text())
        maps = [json.loads(path.read_text()) for path in self.folder.glob("127.*/machine.map")]
        first = {"members": [{"machine": machine} for machine in file["machine"]], "nodes": file["node"]}
        return max(maps, key=lambda it: it["version"], default=first)

    def find_nodes(self) -> None:
        """Takes up each node that runs, and forgets those that have ended."""
        self.forget([name for name, node in self.nodes.items() if node.exited()])
        placement = self.placement()
        addresses = {it["machine"]["name"]: it["machine"]["address"] for it in placement["members"]}
        for node in (it for it in placement["nodes"] if it["name"] not in self.nodes and it["machine"] in addresses):
            address, name = addresses[node["machine"]], node["name"]
            try:
                pid = int((self.folder / address / "pids" / name).read_text())
                argv = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
            except OSError:
                continue
            if name in argv and any(str(self.folder) in word for word in argv):
                entry = {"name": name, "role": node["role"], "address": address, "argv": argv, "pid": pid}
                entry |= {"data": argv[argv.index("--data") + 1] if "--data" in argv else None, "prepare": None}
                entry |= {"admin": f"http://{address}:{node['admin_port']}"}
                entry |= {"http": node.get("http") and f"http://{address}:{node['http'].rsplit(':', 1)[1]}"}
                self.nodes[name] = Node(entry | {"log": self.folder / address / f"logs/{name}.log"})
        self.gateways, self.hubs, self.fronts = self.of("gateway"), self.of("hub"), []

    def close(self) -> None:
        self.kill_agents(self.agents)
        super().close()
        for folder in self.folder.glob("127.*"):
            subprocess.run([self.becalm, "stop", "--kill", "--dir", folder], capture_output=True)
        for bulky in [*self.folder.glob("127.*/data"), self.bin, self.bin.with_name("rust")]:
            shutil.rmtree(bulky, ignore_errors=True)
