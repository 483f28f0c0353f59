"""How to start each system, and how to tell its processes apart."""

import json
import os
import signal
import socket
import subprocess
from argparse import Namespace
from contextlib import suppress
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TARGET = Path(os.environ.get("CARGO_TARGET_DIR") or ROOT / "target").resolve()
ADMIN_TOKEN, PAYMENTS_KEY = "bench-admin", "bench-payments"
# The environment in which `becalm up` finds Quillmart's secrets.
SECRETS = {"ADMIN_TOKEN": ADMIN_TOKEN, "PAYMENTS_KEY": PAYMENTS_KEY}


def becalm_of(checkout):
    return (TARGET if checkout == ROOT else checkout / "target") / "release" / "becalm"


def reads_secrets_from_environment(becalm):
    """Benchmarks also run earlier commits, which took secrets on the command line."""
    return b"--set-env" in subprocess.check_output([becalm, "up", "--help"])


def secret_options(becalm, secrets):
    """The options of `becalm up` that give it `secrets`, each of which must also be in its environment."""
    if reads_secrets_from_environment(becalm):
        return [f"--set-env={name.lower()}={name}" for name in secrets]
    return [f"--set={name.lower()}={value}" for name, value in secrets.items()]


def free_port(count=1):
    """The first of `count` free ports in a row, below the range that outgoing connections use."""
    for first in range(20_000 + os.getpid() % 5_000, 32_000, count):
        with suppress(OSError):
            for port in range(first, first + count):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            return first
    raise OSError("no free port")


class Becalm:
    first_rate_per_core = 25_000

    def __init__(self, folder, provider_url, args):
        self.address, self.cluster = f"127.0.0.1:{free_port()}", folder / "cluster.json"
        becalm = becalm_of(args.checkout)
        program = vars(args).get("program") or args.checkout / "examples" / "quillmart"
        self.command = [becalm, "up", program, "--dir", folder]
        self.command += ["--listen", self.address, f"--set=payments_url={provider_url}"]
        self.command += [*secret_options(becalm, SECRETS), *args.up]
        self.environment = SECRETS
        self.target = ["--cluster", self.cluster]

    def roles(self, _up):
        """Read afresh each time: a fault may have restarted a node."""
        return {node["pid"]: node["role"].lower() for node in json.loads(self.cluster.read_text())["nodes"]}

    def clean_up(self):
        """`becalm up` does not know of the nodes that a fault restarted."""
        for pid in self.roles(None) if self.cluster.exists() else ():
            with suppress(OSError):
                if str(self.cluster.parent) in Path(f"/proc/{pid}/cmdline").read_text():
                    os.kill(pid, signal.SIGKILL)


class Postgres:
    first_rate_per_core = 3_750

    def __init__(self, folder, provider_url, _args):
        port = free_port(4)
        self.address = f"127.0.0.1:{port}"
        self.command = [ROOT / "bench" / "postgres" / "up", "--dir", folder, "--listen", self.address]
        self.command += ["--pg-port", port + 1, "--admin-token", ADMIN_TOKEN]
        self.command += ["--payments", provider_url, "--payments-key", PAYMENTS_KEY]
        self.environment = {"CARGO_TARGET_DIR": str(TARGET / "postgres")}
        self.target = ["--url", f"http://{self.address}"]

    def roles(self, up):
        roles = {}
        for pid in children(up):
            command = Path(f"/proc/{pid}/cmdline").read_text()
            role = "service" if "quillmart-postgres" in command else "primary" if "/pg0" in command else "standbys"
            roles.update(dict.fromkeys([pid, *children(pid)], role))
        return roles

    def clean_up(self):
        """`up` stops everything that it started."""


class Redis:
    first_rate_per_core = 17_500

    def __init__(self, folder: Path, provider_url: str, args: Namespace) -> None:
        port = free_port(2 + 7 * args.cores)
        self.address = f"127.0.0.1:{port}"
        self.command = [ROOT / "bench" / "redis" / "up", "--dir", folder, "--listen", self.address]
        self.command += ["--redis-port", (port + 1) | 1, "--admin-token", ADMIN_TOKEN]
        self.command += ["--payments", provider_url, "--payments-key", PAYMENTS_KEY, *args.peer]
        self.environment = {"CARGO_TARGET_DIR": str(TARGET / "redis")}
        self.target = ["--url", f"http://{self.address}"]
        if vars(args).get("http2"):
            # The kernel would spread a few connections to one port unevenly. HTTP/2 needs fewer gateways.
            given = [int(option.partition("=")[2]) for option in args.peer if option.startswith("--gateways=")]
            count, first = given[-1] if given else max(1, args.cores * 3 // 8), port + 2 + 6 * args.cores
            self.command += ["--gateways", count, "--gateway-port", first]
            self.target = ["--url", ",".join(f"http://127.0.0.1:{first + index}" for index in range(count))]

    def roles(self, up: int) -> dict[int, str]:
        commands = {pid: Path(f"/proc/{pid}/cmdline").read_text() for pid in children(up)}
        return {pid: "gateway" if "quillmart-redis" in command else "redis" for pid, command in commands.items()}

    def clean_up(self) -> None:
        """`up` stops everything that it started."""


def children(parent):
    return [pid for pid in map(int, filter(str.isdigit, os.listdir("/proc"))) if stat(pid)[1:2] == [str(parent)]]


def stat(pid):
    """The fields of /proc/PID/stat from the third on, or none if the process has gone."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return []


SERVICES = {"becalm": Becalm, "postgres": Postgres, "redis": Redis}
