"""A cluster's nodes, and what can be done to them.

Every function here acts only on the nodes of this machine, and passes over the others. So one description of a scenario
serves a cluster on one machine, and also a cluster of many machines, each of which follows it at the same time.
"""

import hmac
import json
import os
import signal
import socket
import subprocess
import time
import tomllib
import urllib.request
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from itertools import takewhile
from pathlib import Path
from typing import Callable

from services import stat

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fetch(url, body=None):
    """The body of a 200, or None."""
    with suppress(OSError), DIRECT.open(url, body and json.dumps(body).encode(), timeout=2) as response:
        return response.read().decode()


def wait_for(what, condition, every=0.05, patience=120):
    deadline = time.time() + patience
    while not (outcome := condition()):
        if time.time() > deadline:
            raise TimeoutError(f"waited {patience} s for {what}")
        time.sleep(every)
    return outcome


@dataclass
class Node:
    name: str
    role: str
    address: str
    admin: str
    http: str | None
    secrets: Path
    # Only for a node of this machine: the folder that its command line names, and how to start it under a command such as `env`.
    home: Path | None = None
    launch: Callable[[list], None] | None = None

    def pid(self):
        """Looked up afresh, since a scenario may have restarted the node."""
        for entry in Path("/proc").glob("[0-9]*") if self.home else ():
            with suppress(OSError):
                words = (entry / "cmdline").read_text()
                if f"\0--name\0{self.name}\0" in words and f"\0{self.home}/" in words:
                    return int(entry.name)

    def metric(self, name):
        key = tomllib.loads(self.secrets.read_text())["admin_key"]
        token = hmac.new(key.encode(), len(b"metrics").to_bytes(8, "little") + b"metrics", "sha256").hexdigest()
        request = urllib.request.Request(f"{self.admin}/metrics", headers={"Authorization": f"Bearer {token}"})
        lines = (fetch(request) or "").splitlines()
        return next((int(line.split()[1]) for line in lines if line.startswith(f"becalm_{name} ")), 0)

    def is_ready(self):
        return fetch(f"{self.http}/healthz" if self.http else f"{self.admin}/ready") is not None


def here(nodes):
    return [node for node in nodes if node.home]


def of_role(nodes, role):
    return [node for node in nodes if node.role == role]


def leader(nodes, role):
    return max(of_role(nodes, role), key=lambda node: (node.metric("groups_led"), node.metric("leader")))


def send(nodes, number):
    pids = [pid for node in nodes if (pid := node.pid())]
    for pid in pids:
        os.kill(pid, number)
    return pids


def stop(nodes, number=signal.SIGKILL):
    wait_until_gone(send(nodes, number))


def wait_until_gone(pids):
    """A process has let go of its files when it is a zombie with one thread."""
    gone = lambda pid: not (fields := stat(pid)) or (fields[0], fields[17]) == ("Z", "1")
    wait_for("nodes to stop", lambda: all(map(gone, pids)), every=0.01)


def start(nodes, under=()):
    for node in here(nodes):
        node.launch(list(under))


def wait_until_ready(nodes):
    for node in nodes:
        wait_for(f"{node.name} to be ready", node.is_ready)


@contextmanager
def restarted_under(nodes, command):
    stop(nodes)
    start(nodes, command)
    wait_until_ready(here(nodes))
    yield
    stop(nodes)
    start(nodes)


@contextmanager
def killed(nodes):
    pids = send(nodes, signal.SIGKILL)
    yield
    wait_until_gone(pids)
    start(nodes)


@contextmanager
def paused(nodes):
    send(nodes, signal.SIGSTOP)
    try:
        yield
    finally:
        send(nodes, signal.SIGCONT)


@contextmanager
def cut(side, others):
    """Drops packets as they arrive, so that the sender is not told. The rules last only as long as `nft` does."""
    if not here(side + others):
        yield
        return
    ours, theirs = ("{%s}" % ",".join(socket.gethostbyname(node.address) for node in nodes) for nodes in (side, others))
    rules = f"ip saddr {ours} ip daddr {theirs} drop; ip saddr {theirs} ip daddr {ours} drop;"
    table = f"table ip resilience_{os.getpid()}"
    with subprocess.Popen(["nft", "--interactive"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as nft:
        nft.stdin.write(f"{table} {{ flags owner; chain cut {{ type filter hook input priority 0; {rules} }}; }}\n")
        # The last command prints something whether or not the first worked.
        print(f"list {table}\ndescribe tcp dport", file=nft.stdin, flush=True)
        if "chain cut {" not in [line.strip() for line in takewhile(lambda line: "datatype" not in line, nft.stdout)]:
            raise OSError("cutting links needs root, and nftables")
        yield
        nft.kill()


@contextmanager
def troubled(nodes, trouble, folder):
    """The nodes must be running under `troubled_disk(folder)`."""
    flags = [folder / f"{trouble}.{node.pid()}" for node in here(nodes)]
    for flag in flags:
        flag.touch()
    yield
    for flag in flags:
        flag.unlink()


def troubled_disk(folder):
    source, library = Path(__file__).with_name("troubled_disk.c"), folder / "troubled_disk.so"
    subprocess.run(["cc", "-shared", "-fPIC", source, "-ldl", "-o", library], check=True)
    return ["env", f"LD_PRELOAD={library}", f"DISK_TROUBLE={folder}"]
