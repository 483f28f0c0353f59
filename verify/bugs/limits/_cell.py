"""Quillmart on three or more "machines", which are loopback addresses in a network namespace of the script's own. It needs root.

BECALM is the compiler. LOAD is `quillmart-load`, by default the one beside it. BIN is a folder of built roles, to use in place
of a fresh build. CORES lists the cores to use, such as 0-11. KEEP keeps the cluster's folder."""

import contextlib
import ctypes
import http.client
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib

HERE, PROGRAM = pathlib.Path(__file__).resolve().parent, pathlib.Path("examples/quillmart").resolve()
BECALM = pathlib.Path(os.environ.get("BECALM", "target/release/becalm")).resolve()
LOAD = pathlib.Path(os.environ.get("LOAD", BECALM.with_name("quillmart-load")))
NET, PORT = os.environ.get("NET", "127.212.9"), int(os.environ.get("PORT", 13600))
CONTROL, TOKEN = "--control" in sys.argv, "limits-admin"
ENV = {**os.environ, "ADMIN_TOKEN": TOKEN, "PAYMENTS_KEY": "limits-payments", "NO_COLOR": "1"}
if "CORES" in os.environ:
    first, last = map(int, os.environ["CORES"].split("-"))
    os.sched_setaffinity(0, range(first, last + 1))
CORES = sorted(os.sched_getaffinity(0))


class Unknown(Exception):
    pass


def finish(main):
    """Runs `main`, which gives what was wrong, or None, and what was seen. It exits as the runner expects."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        wrong, seen = main()
    except Unknown as why:
        print(f"unknown: {why}")
        sys.exit(2)
    print(f"BUG: {seen}" if wrong else f"ok: {seen}")
    sys.exit(1 if wrong else 0)


def pinned(cores, *words):
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, words)]


class Cell:
    """`cores` is how many each machine runs on, or 0 for all to share all. `says_cores` is what the cluster file is told."""

    def __init__(self, *options, cores=0, says_cores=4, machines=3, provider=(), program=PROGRAM, tls=False):
        self.options, self.says_cores, self.provider_options, self.program, self.tls = (
            options,
            says_cores,
            provider,
            program,
            tls,
        )
        if cores and len(CORES) < machines * cores + 2:
            raise Unknown(f"it needs {machines * cores + 2} cores")
        self.hosts = {f"{NET}.{at + 1}": CORES[at * cores :][:cores] or CORES for at in range(machines)}
        self.spare, self.children, self.provider = CORES[machines * cores :], [], f"{NET}.100:{PORT + 390}"

    def call(self, *words, cores=None, check=True):
        done = subprocess.run(
            pinned(cores or self.spare, *words), env=ENV, capture_output=True, text=True, timeout=1100
        )
        if check and done.returncode:
            raise Unknown(f"{words[1]} failed: {(done.stdout + done.stderr)[-600:]!r}")
        return done.stdout

    def becalm(self, verb, *words, **more):
        return self.call(BECALM, verb, self.dir, *words, **more)

    def spawn(self, name, *words, cores=None, **more):
        log = open(self.dir / f"{name}.log", "w")
        self.children.append(
            subprocess.Popen(
                pinned(cores or self.spare, *words), env={**ENV, "TMPDIR": "/dev/shm"}, stdout=log, stderr=log, **more
            )
        )
        return self.children[-1]

    def __enter__(self):
        self.dir = pathlib.Path(tempfile.mkdtemp(prefix="becalm-limits-")).resolve()
        try:
            self.found()
        except BaseException:
            self.__exit__()
            raise
        return self

    def found(self):
        if not LOAD.exists():
            raise Unknown("build the load generator first: cargo build --release -p quillmart-load")
        self.bin = pathlib.Path(os.environ.get("BIN", self.dir / "built/bin"))
        if "BIN" not in os.environ:
            self.call(BECALM, "build", self.program, "--dir", self.dir / "built", cores=CORES)
        if ctypes.CDLL(None).unshare(0x40000000):
            raise Unknown("a network namespace needs root")
        subprocess.run("ip link set lo up".split(), check=True)
        said = f" cores={self.says_cores}" if self.says_cores else ""
        (self.dir / "machines").write_text(
            "".join(f"{host} zone-{at % 3}{said}\n" for at, host in enumerate(self.hosts))
        )
        self.spawn(
            "provider",
            LOAD,
            "provider",
            "--listen",
            self.provider,
            "--key",
            ENV["PAYMENTS_KEY"],
            *self.provider_options,
        )
        self.call(
            BECALM,
            "cluster",
            self.program,
            "--machines",
            self.dir / "machines",
            "--out",
            self.dir / "cluster.toml",
            f"--first-port={PORT}",
            f"--http-port={PORT + 300}",
            f"--set=payments_url=http://{self.provider}",
            *self.options,
            "--set-env=admin_token=ADMIN_TOKEN",
            "--set-env=payments_key=PAYMENTS_KEY",
            *["--trust-network"] * (not self.tls),
        )
        if self.tls:
            self.becalm("certs")
        for host in self.hosts:
            self.becalm("prepare", "--machine", host, "--dir", self.dir / host)
        self.start()
        self.becalm("init", "--wait", 120)
        self.becalm("status", "--ready", "--wait", 120)
        self.becalm("routes", "--to", self.dir / "routes.json")
        self.target = ["--routes", self.dir / "routes.json", "--http2", 1, "--admin-token", TOKEN]
        self.call(BECALM, "deploy", "prometheus", self.dir, "--out", self.dir / "deploy")
        self.metrics_token = (self.dir / "deploy/becalm/token").read_text().strip()
        self.nodes = tomllib.loads((self.dir / "cluster.toml").read_text())["node"]

    def start(self):
        for host, cores in self.hosts.items():
            self.becalm("start", "--machine", host, "--bin", self.bin, "--dir", self.dir / host, cores=cores)

    def start_agents(self):
        for host, cores in self.hosts.items():
            self.spawn(
                f"agent-{host}",
                BECALM,
                "agent",
                self.dir,
                "--machine",
                host,
                "--bin",
                self.bin,
                "--dir",
                self.dir / host,
                cores=cores,
                start_new_session=True,
            )
        end = time.monotonic() + 30
        while time.monotonic() < end and not all(
            "has started" in (self.dir / f"agent-{host}.log").read_text() for host in self.hosts
        ):
            time.sleep(0.1)
        time.sleep(1)

    def pids(self, *hosts):
        """The process of each node that runs, by name."""
        found = {}
        for file in (file for host in hosts or self.hosts for file in (self.dir / host / "pids").glob("*")):
            with contextlib.suppress(OSError, IndexError):
                pid = int(file.read_text().split()[0])
                if str(self.dir) in pathlib.Path(f"/proc/{pid}/cmdline").read_text():
                    found[file.name] = pid
        return found

    def signal(self, number, *hosts):
        for pid in self.pids(*hosts).values():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self):
        """Returns once every thread has ended, since the last one holds the node's locks."""
        pids = self.pids().values()
        self.signal(signal.SIGKILL)

        def lives(pid):
            with contextlib.suppress(OSError):
                return len(os.listdir(f"/proc/{pid}/task")) > 1 or ") Z" not in open(f"/proc/{pid}/stat").read()

        end = time.monotonic() + 60
        while any(map(lives, pids)) and time.monotonic() < end:
            time.sleep(0.1)

    def __exit__(self, *_):
        for child in self.children:
            child.kill()
            child.wait()
        self.kill()
        print("kept", self.dir) if "KEEP" in os.environ else shutil.rmtree(self.dir, ignore_errors=True)

    def fill(self, carts, *more):
        self.call(LOAD, "fill", *self.target, "--carts", round(carts), *more, cores=CORES)

    def run(self, rate, seconds, *more, script=lambda at: None, threads=None):
        """One run of the generator, which checks the history. `script` is given `at`, which waits until that second of the run."""
        result, log = self.dir / "run.json", self.dir / "run.log"
        result.unlink(missing_ok=True)
        load = self.spawn(
            "run",
            LOAD,
            "run",
            *self.target,
            "--provider",
            self.provider,
            "--rate",
            round(rate),
            "--warm-up",
            0,
            "--seconds",
            seconds,
            "--json",
            result,
            "--outside-fault",
            "a test",
            "--threads",
            threads or max(1, min(8, len(self.spare) - 1)),
            *more,
        )
        while load.poll() is None and not re.search(r"(?m)^ *\d+ s ", log.read_text()):
            time.sleep(0.01)
        self.began = time.monotonic() - 1
        if load.poll() is None:
            script(lambda second: time.sleep(max(0, self.began + second - time.monotonic())))
        if load.wait(seconds + 400) not in (0, 3, 4):
            raise Unknown(f"the generator failed: {log.read_text()[-600:]!r}")
        return json.loads(result.read_text())

    def metrics(self, node):
        link = http.client.HTTPConnection(
            node["machine"].replace("-", "."), node["admin_port"], timeout=2, source_address=(f"{NET}.100", 0)
        )
        link.request("GET", "/metrics", headers={"authorization": f"Bearer {self.metrics_token}"})
        text = link.getresponse().read().decode()
        link.close()
        return {
            name.removeprefix("becalm_"): float(value)
            for name, _, value in (line.rpartition(" ") for line in text.splitlines() if line[:1] != "#")
        }
