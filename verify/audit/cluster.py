"""Starts a cluster, does harm to it, and keeps a timeline of that harm."""

import contextlib
import hmac
import json
import os
import select
import signal
import socket
import subprocess
import time
import tomllib
from collections.abc import Collection
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import ProxyHandler, Request, build_opener

from client import ADMIN_TOKEN
from provider import KEY

ROLES = ("cart", "checkout", "stock")


class Node:
    def __init__(self, entry):
        self.name, self.role, self.address = entry["name"], entry["role"], entry["address"]
        self.data, self.argv, self.log = entry["data"], entry["argv"], entry["log"]
        self.anchor = self.argv[self.argv.index("--anchor") + 1] if "--anchor" in self.argv else None
        self.admin = entry["admin"]
        self.preparation = entry["prepare"]
        self.is_front = bool(entry["http"] and self.data)
        self.door = urlsplit(entry["http"] or entry["admin"])
        self.process = os.pidfd_open(entry["pid"])  # Unlike a pid, it can never come to mean another process.
        self.child = None
        self.environment = {}

    def signal(self, number):
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.process, number)

    def exited(self, wait=0):
        return bool(select.select([self.process], [], [], wait)[0])

    def prepare(self, *options):
        """What an operator does for a new disk, or with `--restored`, for a machine that was rolled back whole."""
        subprocess.run([*self.preparation, *options], check=True, stdout=subprocess.DEVNULL)

    def start(self):
        os.close(self.process)
        if self.child:
            self.child.wait()
        with open(self.log, "a") as log:
            self.child = subprocess.Popen(self.argv, stdout=log, stderr=log, start_new_session=True,
                                          env={**os.environ, **self.environment})
        self.process = os.pidfd_open(self.child.pid)

    def scraper_headers(self) -> dict[str, str]:
        secrets = Path(self.argv[self.argv.index("--cluster") + 1]).with_name("cluster.secrets")
        key = tomllib.loads(secrets.read_text())["admin_key"]
        token = hmac.new(key.encode(), len(b"metrics").to_bytes(8, "little") + b"metrics", "sha256").hexdigest()
        return {"Authorization": f"Bearer {token}"}

    def metric(self, name):
        request = Request(f"{self.admin}/metrics", headers=self.scraper_headers())
        with build_opener(ProxyHandler({})).open(request, timeout=5) as page:
            return sum(float(line.split()[-1]) for line in page.read().decode().splitlines() if line.startswith(name))

    def resident_bytes(self):
        """The most memory that this process has had, or 0 if it is not running."""
        pid = Path(f"/proc/self/fdinfo/{self.process}").read_text().split("Pid:")[1].split()[0]
        with contextlib.suppress(OSError, IndexError):
            return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) << 10
        return 0

    def healthz(self):
        with contextlib.closing(HTTPConnection(self.door.netloc, timeout=5)) as connection:
            try:
                connection.request("GET", "/healthz")
                return connection.getresponse().status
            except OSError:
                return None

    def listens(self):
        with socket.socket() as probe:
            return probe.connect_ex((self.door.hostname, self.door.port)) == 0


class Cluster:
    def __init__(self, becalm, folder, replicas=3):
        self.becalm, self.folder, self.replicas = becalm, folder, replicas
        self.spare = None  # A gateway that the shoppers do not use.
        self.table = f"becalm_audit_{os.getpid()}"
        self.up, self.nodes, self.shards = None, {}, {}
        self.down, self.unsure, self.cuts, self.one_way = set(), set(), [], False
        self.damaged = set()  # Nodes that may rightly stop, because their files are corrupt.
        self.states, self.troubles, self.notes = [], [], []
        self.status_options = []
        self.wanted = ["cards that needed authentication"]  # What the record must show, or a fault had no effect.
        self.editions, self.versions = {}, {}  # For each edition: the folder of its binaries, and its name in `serve`.
        self.mounts, self.polls, self.former_roles, self.recoveries = [], [], {}, []

    def launch(self, program, port, provider_url, options):
        self.start(program, ROLES, ["--listen", f"127.0.0.1:{port}", "--set-env", "admin_token=ADMIN_TOKEN", "--set",
                                    f"payments_url={provider_url}", "--set-env", "payments_key=PAYMENTS_KEY", *options])

    def start(self, program, roles, options):
        self.up_command = [self.becalm, "up", program, "--dir", self.folder, *options]
        self.run_up()
        self.wait_until_healthy()
        self.groups = max((len(shard["leaders"]) for shard in self.status()["shards"]), default=1)
        self.shards = {role: self.find_shards(role) for role in roles}
        self.states.append(self.state("calm"))

    def run_up(self) -> None:
        environment = {**os.environ, "ADMIN_TOKEN": ADMIN_TOKEN, "PAYMENTS_KEY": KEY}
        log = self.folder.with_name("up.log")
        with open(log, "w") as out:
            self.up = subprocess.Popen(self.up_command, env=environment, stdout=out, stderr=out, start_new_session=True)
        while " is up at " not in log.read_text():
            if self.up.poll() is not None:
                raise SystemExit(f"the cluster did not start:\n{log.read_text()[-2000:]}")
            time.sleep(0.2)
        self.nodes = {n["name"]: Node(n) for n in json.loads((self.folder / "cluster.json").read_text())["nodes"]}
        self.gateways, self.hubs = self.of("gateway"), self.of("hub")
        self.fronts = [name for name, node in self.nodes.items() if node.is_front]

    def forget(self, names: Collection[str]) -> None:
        """Ends these processes for good. The timeline keeps their roles."""
        self.kill(names)
        self.down.difference_update(names)
        self.former_roles.update({name: self.nodes.pop(name).role for name in names})

    def of(self, *roles):
        return [name for name, node in self.nodes.items() if set(node.role.split("+")) & set(roles)]

    def find_shards(self, role):
        """A replica that starts connects to every node, so the shards cannot be told from outside, and are taken from `status`."""
        names = self.of(role)
        shards = {tuple(shard["replicas"]) for shard in self.status()["shards"] if shard["replicas"][0] in names}
        if sorted(sum(shards, ())) != sorted(names) or any(len(shard) != self.replicas for shard in shards):
            raise SystemExit(f"`status` does not put each node of {role} in one shard of {self.replicas}: {shards}")
        return sorted(shards)

    def state(self, name):
        return {"name": name, "from": time.monotonic(), "to": float("inf"), "down": sorted(self.down),
                "unsure": sorted(self.unsure), "cuts": [list(cut) for cut in self.cuts], "one_way": self.one_way,
                "shards": self.shards, "paused": sorted(name for name in self.down if not self.nodes[name].exited())}

    @contextlib.contextmanager
    def change(self, name, then_wait=0, **marks):
        """The marks are `well`, which is what `status` must say, `only_a_delay`, if no checkout may be turned away,
        `data_is_whole`, if the nodes that are unsure have lost nothing, and `serves_first`, if no gateway serves the second edition."""
        self.states[-1]["to"] = time.monotonic()
        yield
        self.states.append({**self.state(name), **marks})
        time.sleep(then_wait)

    def timeline(self):
        return {"roles": self.former_roles | {name: node.role for name, node in self.nodes.items()}, "shards": self.shards,
                "states": self.states, "troubles": self.troubles, "notes": self.notes, "wanted": self.wanted,
                "polls": self.polls, "recoveries": self.recoveries}

    def pause(self, names):
        for name in names:
            self.nodes[name].signal(signal.SIGSTOP)
        self.down.update(names)

    def kill(self, names):
        for name in names:
            self.nodes[name].signal(signal.SIGKILL)
        for name in names:
            self.nodes[name].exited(wait=30)
        self.down.update(names)

    def revive(self, names):
        """Wakes or restarts these nodes, and returns when each listens, or has stopped again."""
        nodes = [self.nodes[name] for name in names]
        for node in nodes:
            if node.exited():
                node.start()
            else:
                node.signal(signal.SIGCONT)
        deadline = time.monotonic() + 60
        for node in nodes:
            while not (node.listens() or node.exited() or time.monotonic() > deadline):
                time.sleep(0.01)
        self.down.difference_update(names)

    def filter(self, rules):
        """Replaces our rules in one step. Every rule names addresses of this cluster at both ends."""
        script = f"table ip {self.table} {{}}\ndelete table ip {self.table}\n"
        if rules:
            chain = "\n".join(["type filter hook input priority 0;", *rules])
            script += f"table ip {self.table} {{\nchain faults {{\n{chain}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def addresses(self, names):
        return "{ " + ", ".join(self.nodes[name].address for name in names) + " }"

    def cut(self, *pairs, one_way=False):
        """Drops what the first list of each pair sends to the second, and the other way too unless `one_way`."""
        pairs = [*pairs, *([] if one_way else [(b, a) for a, b in pairs])]
        self.filter([f"ip saddr {self.addresses(a)} ip daddr {self.addresses(b)} drop" for a, b in pairs])
        self.cuts, self.one_way = [(x, y) for a, b in pairs for x in a for y in b], one_way

    def lose_packets(self, percent):
        everyone = self.addresses(self.nodes)
        self.filter([f"ip saddr {everyone} ip daddr {everyone} numgen random mod 100 < {percent} drop"])
        self.unsure.update(self.nodes)

    def stopped_by_themselves(self):
        return [name for name, node in self.nodes.items() if name not in self.down and node.exited()]

    def last_words(self, name):
        with open(self.nodes[name].log, errors="replace") as log:
            return log.read()[-400:]

    def status(self):
        status = subprocess.run([self.becalm, "status", self.folder, "--json", "--timeout", "2", *self.status_options],
                                capture_output=True)
        said = json.loads(status.stdout or '{"healthy": false, "problems": [], "shards": [], "stuck_calls": []}')
        problems = {problem["name"]: [name for name, _ in problem["nodes"]] for problem in said["problems"]}
        return {**said, "problems": problems, "exit": status.returncode}

    def healthy(self):
        return self.status()["healthy"]

    def is_safe_to_stop(self, *options, wait=0):
        return self.command("status", "--ready", *options, *(["--wait", wait] if wait else []))

    def watch_status(self, stop):
        while not stop.wait(1):
            start, said = time.monotonic(), self.status()
            self.polls.append({"t0": start, "t1": time.monotonic(), "exit": said["exit"], "healthy": said["healthy"],
                               "problems": said["problems"]})

    def workflows(self, tries=1):
        """The command says to try again if a group changes its leader meanwhile."""
        listed = subprocess.run([self.becalm, "workflows", self.folder, "--json"], capture_output=True, text=True)
        if listed.returncode and tries > 1 and "has just lost the lead" in listed.stderr:
            time.sleep(0.5)
            return self.workflows(tries - 1)
        if listed.returncode:
            self.troubles.append(f"workflows could not be listed: {listed.stderr[-300:]}")
        return [json.loads(line) for line in listed.stdout.splitlines()]

    def command(self, verb, *arguments):
        command = [self.becalm, verb, self.folder / "cluster.toml", *map(str, arguments)]
        if (done := subprocess.run(command, capture_output=True, text=True)).returncode and verb == "cancel":
            self.notes.append(f"{verb} failed: {done.stderr[-300:]}")
        return done.returncode == 0

    def end(self, row: dict, commits: bool = False) -> bool:
        """Cancels what is listed in this row. If it has effects, this names them, and releases its holds, or `commits` its takes and marks its keys."""
        named = ["--abandon", row["effects_digest"], "--mark-sealed" if commits else "--reopen"] if row["effects_digest"] else []
        verdicts = [f"--{'commit' if commits else 'release'}={number + 1}" for number in range(len(row["takes"]))] if named else []
        return self.command("cancel", row["node"], row["workflow"], "--partition", row["partition"], *named, *verdicts,
                            *(["--unsold"] if row["units"] else []))

    def resolve(self, key, ask):
        """Gives a call the answer that `ask` finds. Until its quiet time is over that is refused, so it asks again."""
        deadline = time.monotonic() + 45
        while True:
            status, body = ask()
            arguments = [key, "--status", str(status), "--body", json.dumps(body)]
            done = subprocess.run([self.becalm, "resolve", self.folder / "cluster.toml", *arguments], capture_output=True, text=True)
            if "may still be open" not in done.stderr or time.monotonic() > deadline:
                break
            time.sleep(1)
        if done.returncode:
            self.notes.append(f"resolve failed: {done.stderr[-300:]}")
        return done.returncode == 0

    def halt_expired(self, rows):
        """Begins the quiet times of all the calls that are no longer retried, so that they run side by side."""
        for call in (row["stuck_call"] for row in rows):
            if call and call["expired"] and call["quiet_seconds_left"] is None:
                self.command("resolve", call["idempotency_key"], "--halt")
        return rows

    def mount(self, folder):
        os.mkdir(folder)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "becalm-audit", folder], check=True)
        self.mounts.append(folder)

    def unmount(self, folder):
        subprocess.run(["umount", folder], check=True)
        os.rmdir(folder)
        self.mounts.remove(folder)

    def force_recover(self, name):
        start = time.monotonic()
        if done := self.command("force-recover", name, "--accept-loss"):
            self.recoveries.append({"t": start, "node": name})
        return done

    def budget(self):
        memory = tomllib.loads((self.folder / "cluster.toml").read_text())["memory"]
        return int(memory[:-3]) << {"MiB": 20, "GiB": 30}[memory[-3:]]

    def connection_limit(self):
        return self.budget() // 8192 // (2 if self.fronts else 1)

    def wait_until_healthy(self, tend=lambda: None):
        deadline = time.monotonic() + 60
        while not self.healthy():
            if time.monotonic() > deadline:
                self.troubles.append(f"not healthy within a minute, at {time.monotonic():.1f}: {self.status()['problems']}")
                return False
            tend()
            time.sleep(0.2)
        return True

    def close(self):
        try:
            self.filter([])
        finally:
            self.kill(list(self.nodes))
            for folder in self.mounts:
                subprocess.run(["umount", folder])
            if self.up:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(self.up.pid, signal.SIGINT)
                self.up.wait()
