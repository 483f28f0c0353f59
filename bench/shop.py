"""One Quillmart on Becalm that stays up through several runs, for the benchmarks that look inside its nodes."""

import argparse
import hmac
import json
import os
import select
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from compare import commit
from services import ADMIN_TOKEN, PAYMENTS_KEY, ROOT, SECRETS, TARGET
from services import free_port, reads_secrets_from_environment, secret_options, stat
from trial import LOAD, VERDICTS, running, wait_until_healthy

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
EXAMPLE = ROOT / "examples" / "quillmart"
RESULTS = ROOT / "bench" / "results"
MIB = 1 << 20
KEPT = "traffic offered_per_s goodput_per_s passed misses caveats violations by_kind rejected cores nodes".split()


def arguments(description, name, cores=8):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--cores", type=int, default=cores, help=f"for the service; the others generate load (default: {cores})")
    add("--dir", type=Path, default=Path("/var/tmp"), help="where the data goes: a real disk (default: /var/tmp)")
    add("--name", default=name, help=f"results go to bench/results/NAME.json and .png (default: {name})")
    add("--commit", default=commit(), help="what to call this checkout in the results")
    add("--up", action="append", default=[], metavar="OPTION", help="for `becalm up`: --up=--groups=3, --up=--fronts")
    add("--draw", action="store_true", help="only draw the results that are there")
    return parser


def main(args, measure, draw=None):
    """`measure` gives the results, in which `violations` counts the wrong answers, and `draw` gives their figure."""
    path = RESULTS / f"{args.name}.json"
    if not args.draw:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        build = "cargo build --release --quiet -p becalm -p quillmart-load"
        subprocess.run(build.split(), cwd=ROOT, check=True)
        results = {"commit": args.commit, "command": " ".join(sys.argv), **measure(args)}
        RESULTS.mkdir(exist_ok=True)
        path.write_text(json.dumps(results, separators=(",", ":")) + "\n")
    results = json.loads(path.read_text())
    if draw:
        plot(results, draw, path.with_suffix(".png"))
    sys.exit(results["violations"] > 0)


def plot(results, draw, path):
    try:
        from matplotlib import pyplot
    except ImportError:
        print("no plot, since matplotlib is not installed", file=sys.stderr)
    else:
        draw(results, pyplot).savefig(path, dpi=100, bbox_inches="tight")


@contextmanager
def opened(args, *up, cores=None, provider=(), program=EXAMPLE, becalm=TARGET / "release" / "becalm"):
    """`up` are options for `becalm up`. The service gets the first `cores` of the `--cores` that are kept for it."""
    if any(option.startswith("--fronts") and option != "--fronts=none" for option in args.up):
        up = [option for option in up if not option.startswith("--nodes=gateway=")]
    available = sorted(os.sched_getaffinity(0))
    if len(available) < args.cores + 2:
        sys.exit(f"there are {len(available)} cores, and the generator needs two of them: lower --cores")
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="quillmart-", dir=args.dir)))
        shop = Shop(stack, folder, available[: cores or args.cores], available[args.cores :])
        shop.start([becalm, "up", program, "--separate", *up, *args.up], provider)
        yield shop


class Shop:
    def __init__(self, stack, folder, cores, load_cores):
        self.stack, self.folder, self.cores, self.load_cores = stack, folder, cores, load_cores
        self.target = ["--cluster", folder / "cluster.json", "--admin-token", ADMIN_TOKEN]
        self.provider, self.nodes = f"127.0.0.1:{free_port()}", {}

    def start(self, up, provider):
        command = [LOAD, "provider", "--listen", self.provider, "--key", PAYMENTS_KEY, *provider]
        wait_until_healthy(self.provider, self.stack.enter_context(running(command, self.load_cores)))
        address = f"127.0.0.1:{free_port()}"
        command = [*up, "--dir", self.folder, "--listen", address]
        # The commits that took secrets on the command line also had no key for the admin port.
        self.signs = reads_secrets_from_environment(up[0])
        command += [f"--set=payments_url=http://{self.provider}", *secret_options(up[0], SECRETS)]
        wait_until_healthy(address, self.stack.enter_context(running(command, self.cores, SECRETS)))
        self.url = f"http://{address}"
        self.nodes = {node["name"]: node for node in json.loads(self.target[1].read_text())["nodes"]}
        self.wait_for("ready")

    def load(self, verb, *options):
        """Starts the generator."""
        return running([LOAD, verb, *self.target, *options], self.load_cores, {"TMPDIR": "/dev/shm"})

    def fill(self, carts, items, watch=None):
        with self.load("fill", "--carts", carts, "--items", items) as fill:
            if follow(fill, watch):
                sys.exit("the fill failed")

    def run(self, rate, warm_up, seconds, *options, watch=None, threads=None):
        """A checked run's report. `watch` is called about ten times a second while it lasts."""
        report, threads = self.folder / "run.json", threads or min(8, len(self.load_cores))
        options = ["--rate", rate, "--warm-up", warm_up, "--seconds", seconds, "--threads", threads, *options]
        options += ["--provider", self.provider, "--cores", len(self.cores), "--json", report, "--quiet"]
        with self.load("run", *options) as run:
            if follow(run, watch) not in VERDICTS:
                sys.exit("the run failed")
        return json.loads(report.read_text())

    def trial(self, rate, warm_up, seconds, *options):
        """A run's main figures, with CPU for each request by role, and the share of a core of each role's busiest."""
        samples = []

        def watch():
            samples.append((time.time(), {name: self.cpu_seconds(name) for name in self.nodes}))

        report = self.run(rate, warm_up, seconds, *options, watch=watch)
        start = report["started_unix_s"] + warm_up
        (begin, before), *_, (end, after) = [each for each in samples if start <= each[0] <= start + seconds]
        roles = {node["role"] for node in self.nodes.values()}
        busy = {role: [(after[name] - before[name]) / (end - begin) for name in self.named(role)] for role in roles}
        row = {key: report[key] for key in KEPT}
        row["cpu_us_by_role"] = {role: round(sum(busy[role]) * 1e6 / rate, 1) for role in sorted(roles)}
        row["busiest_node"] = {role: round(max(busy[role]), 2) for role in sorted(roles)}
        print(json.dumps({**row, "by_kind": row["by_kind"].get("checkout")}), file=sys.stderr, flush=True)
        self.wait_for("quiescent")
        return row

    def named(self, role):
        return [name for name, node in self.nodes.items() if node["role"] == role]

    def public(self):
        """The names of the gateways and the fronts."""
        return [name for name, node in self.nodes.items() if node["http"]]

    def ask(self, name, target):
        """A request to a node's admin port, signed as docs/operations/security.md says."""
        base = self.nodes[name]["admin"]
        if not self.signs:
            return DIRECT.open(base + target, timeout=2)
        key = tomllib.loads((self.folder / "cluster.secrets").read_text())["admin_key"]
        with DIRECT.open(base + "/challenge", timeout=2) as challenge:
            parts = [name.encode(), challenge.read(), b"GET", target.encode(), b""]
        signature = hmac.digest(key.encode(), b"".join(len(it).to_bytes(8, "little") + it for it in parts), "sha256")
        headers = {"Authorization": f"Bearer {signature.hex()}"}
        return DIRECT.open(urllib.request.Request(base + target, headers=headers), timeout=2)

    def status(self, name):
        """The node's flags, counters and gauges in one map, which is empty if it is down."""
        with suppress(OSError, ValueError), self.ask(name, "/status") as answer:
            status = json.load(answer)
            return {**dict(status.pop("counters") + status.pop("gauges")), **status}
        return {}

    def leader(self, role):
        """Of the first group of a role with one shard. None during an election."""
        statuses = ((name, self.status(name)) for name in self.named(role))
        # Earlier commits had one group, and did not list it.
        return next((name for name, it in statuses if it.get("leader") and 0 in it.get("leads", [0])), None)

    def total(self, role, counter):
        return sum(self.status(name).get(counter, 0) for name in self.named(role))

    def wait_for(self, flag, names=None, timeout=180):
        """Returns the seconds until the nodes all say that they are `ready`, or `quiescent`."""
        began = time.time()
        while not all(self.status(name).get(flag) for name in names or self.nodes):
            if time.time() > began + timeout:
                sys.exit(f"the nodes are not {flag} after {timeout} s")
            time.sleep(0.05)
        return round(time.time() - began, 2)

    def resident(self, name):
        return sum(map(int, stat(self.nodes[name]["pid"])[21:22])) * os.sysconf("SC_PAGE_SIZE")

    def cpu_seconds(self, name):
        return sum(map(int, stat(self.nodes[name]["pid"])[11:13])) / os.sysconf("SC_CLK_TCK")

    def disk(self, name, part=""):
        data, size = self.nodes[name]["data"], 0
        for path in Path(data, part).rglob("*") if data else ():
            with suppress(OSError):  # compaction has just deleted it
                size += path.stat().st_blocks * 512
        return size

    def kill(self, name):
        """Returns when its last thread has gone, and with it the lock on its folder."""
        handle = os.pidfd_open(self.nodes[name]["pid"])
        signal.pidfd_send_signal(handle, signal.SIGKILL)
        select.select([handle], [], [])
        os.close(handle)

    def restart(self, name):
        self.nodes[name]["pid"] = self.stack.enter_context(running(self.nodes[name]["argv"], self.cores)).pid


def nodes(**counts):
    return [f"--nodes={role}={count}" for role, count in counts.items()]


def highest(trials):
    return max((trial["offered_per_s"] for trial in trials if trial["passed"]), default=0)


def violations(trials):
    return sum(trial["violations"] for trial in trials)


def draw_latency(axes, trials, kind, label):
    """The 99th percentile against load: a dot for a pass, and a cross for a miss."""
    trials = sorted(trials, key=lambda trial: trial["offered_per_s"])
    points = [(trial["offered_per_s"], trial["by_kind"][kind]["p99_ms"] or 20_000) for trial in trials]
    (line,) = axes.plot(*zip(*points), label=label)
    for point, trial in zip(points, trials):
        axes.plot(*point, "o" if trial["passed"] else "x", color=line.get_color())
    axes.set(yscale="log", xlabel="requests a second (o passed, x missed)", ylabel=f"{kind.replace('_', ' ')} p99, ms")
    axes.yaxis.set_major_formatter("{x:g}")
    axes.legend(frameon=False)


def follow(process, watch):
    while process.poll() is None:
        if watch:
            watch()
        time.sleep(0.1)
    return process.returncode


def without_timeline(report):
    return {key: value for key, value in report.items() if key != "timeline"}
