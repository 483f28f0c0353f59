"""Where a scenario is played: on a fresh cluster on this machine, or on this machine's part of a cluster of many."""

import json
import math
import os
import subprocess
import tempfile
import time
import tomllib
from contextlib import ExitStack, contextmanager
from pathlib import Path

import harm
from services import ADMIN_TOKEN, PAYMENTS_KEY, ROOT, Becalm, becalm_of, free_port
from trial import LOAD, running, wait_until_healthy

CONNECTIONS_OF_A_GENERATOR = 16_000


class Stage:
    def wait_until_safe(self):
        command = [self.becalm, "status", self.cluster, "--wait", "120"]
        # Earlier commits could only wait for a cluster to be wholly healthy.
        command += ["--ready"] if b"--ready" in subprocess.check_output([*command, "--help"]) else []
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


class OneMachine(Stage):
    """The service has the first `--cores` cores, and everything else has the rest."""

    name, load, admin_token = "all", LOAD, ADMIN_TOKEN
    machines, lead = 1, 0

    def __init__(self, args):
        cores = sorted(os.sched_getaffinity(0))
        self.args, self.becalm, self.connections = args, becalm_of(args.checkout), args.connections
        self.service_cores, self.load_cores = cores[: args.cores], cores[args.cores :]
        os.sched_setaffinity(0, self.load_cores[-2:])

    @contextmanager
    def opened(self, _seed):
        with ExitStack() as stack:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="quillmart-", dir=self.args.dir)))
            listen = f"127.0.0.1:{free_port()}"
            self.nodes, self.log = [], stack.enter_context(open(folder / "up.log", "w"))
            command = [LOAD, "provider", "--listen", listen, "--key", PAYMENTS_KEY, "--old-api"]  # It may serve an older commit.
            wait_until_healthy(listen, stack.enter_context(running(command, self.load_cores[-2:], log=self.log)))
            service = Becalm(folder, f"http://{listen}", self.args)
            stack.callback(lambda: harm.stop(self.nodes))
            up = stack.enter_context(running(service.command, self.service_cores, service.environment, self.log))
            wait_until_healthy(service.address, up)
            self.nodes = [self.node(folder, **entry) for entry in json.loads(service.cluster.read_text())["nodes"]]
            self.cluster, self.scratch, self.providers = folder, folder, listen
            self.urls = [node.http for node in self.nodes if node.http]
            yield

    def node(self, folder, name, role, address, admin, http, argv, pid, **_):
        cores = ",".join(map(str, os.sched_getaffinity(pid)))

        def launch(under):
            subprocess.Popen(["taskset", "-c", cores, *under, *argv], stdout=self.log, stderr=self.log)

        return harm.Node(name, role.lower(), address, admin, http, folder / "cluster.secrets", folder, launch)

    def fillers(self):
        return [("0/1", self.load_cores, [])]

    def generators(self, crowded, peak):
        """For each: its share, its cores and its options. A late thread counts against the service, so each has a core."""
        count = math.ceil(self.connections * len(self.urls) / CONNECTIONS_OF_A_GENERATOR) if crowded else 1
        each = max(1, min(len(self.load_cores) - 2, 4 + peak // 20_000) // count)
        options = ["--threads", each, "--pin"]
        options += ["--connections", self.connections * len(self.urls) // count] if crowded else []
        spare = self.load_cores[each * count :]
        return [(f"{index}/{count}", self.load_cores[index * each :][:each] + spare, options) for index in range(count)]

    def meet(self, _where):
        return time.time()

    def sign(self, _where):
        pass


class OneOfMany(Stage):
    """A machine of a cluster that bench/machines has started, with one node on each machine, or one of its generators."""

    load, becalm = ROOT / "dist" / "bin" / "quillmart-load", ROOT / "dist" / "bin" / "becalm"
    cluster = Path(os.environ.get("BECALM_BENCH_CLUSTER", ROOT / "dist" / "cluster"))
    lead = 0.7  # the seconds within which every machine learns that all have met

    def __init__(self, args):
        self.args, self.connections = args, args.connections
        self.name = args.machine or f"generator-{args.generator}"
        self.admin_token = (self.cluster / "admin_token").read_text()
        self.providers = ",".join((self.cluster / "providers").read_text().split())
        machines = tomllib.loads((self.cluster / "cluster.toml").read_text())["machine"]
        self.addresses = {machine["name"]: machine["address"] for machine in machines}
        self.nodes = [self.node(*line.split("\t")) for line in (self.cluster / "places.tsv").read_text().splitlines()[1:]]
        self.machines = len(machines) + args.generators
        self.gateways = [node.http for node in self.nodes if node.http]
        self.urls = args.url or self.gateways

    def node(self, name, role, _shard, machine, _zone, http):
        address = self.addresses[machine]
        node = harm.Node(name, role, address, f"http://{address}:7001", None if http == "-" else http, self.cluster / "cluster.secrets")
        if self.args.machine in (machine, address):
            command = [ROOT / "bench" / "machines" / "node", address, self.args.state, self.args.out]
            node.home = self.args.state.resolve()
            node.launch = lambda under: subprocess.run([*under, *command], check=True, stdout=subprocess.DEVNULL)
        return node

    @contextmanager
    def opened(self, seed):
        with tempfile.TemporaryDirectory(prefix="quillmart-") as folder:
            self.scratch, self.seed = Path(folder), seed
            yield

    def fillers(self):
        return [] if self.args.machine else [(f"{self.args.generator}/{self.args.generators}", os.sched_getaffinity(0), [])]

    def generators(self, _crowded, _peak):
        options = ["--connections", self.connections * len(self.gateways) // self.args.generators, "--slow-network"]
        return [(share, cores, options) for share, cores, _ in self.fillers()]

    def meet(self, where):
        """Waits for every machine, and returns when the last came."""
        self.sign(where)
        return self.wait_for_signatures(where, self.machines)

    def sign(self, where):
        """The machines have nothing in common but the service, so this adds a line to a cart, with the time as its item."""
        line = {"id": self.name.replace(".", "-"), "sku": str(round(1000 * time.time())), "qty": 1}
        harm.wait_for("the service", lambda: self.ask(f"{where}/lines", line), patience=300)

    def wait_for_signatures(self, where, count):
        def times():
            lines = json.loads(self.ask(where) or '{"lines": []}')["lines"]
            return len(lines) >= count and [int(line["sku"]) / 1000 for line in lines]

        return max(harm.wait_for(f"{count} machines at {where}", times, every=0.3, patience=300))

    def ask(self, path, body=None):
        answers = (harm.fetch(f"{url}/carts/resilience{self.seed}-{path}", body) for url in self.gateways)
        return next(filter(None, answers), None)
