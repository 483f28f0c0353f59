"""One rate against one fresh service, with the CPU time that each role spent on it."""

import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from services import ADMIN_TOKEN, PAYMENTS_KEY, SERVICES, TARGET, free_port, stat
from timeline import ENVIRONMENT, recording

LOAD = TARGET / "release" / "quillmart-load"
VERDICTS = (0, 3, 4)  # the exit codes of a run that came to its end
EFFORT = {"--surge": 4, "big": 12}  # what these options multiply the generator's work by


def trial(system, rate, args):
    shares, spare_cores = share_out(rate, args)
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="quillmart-", dir=args.dir)))
        listen = f"127.0.0.1:{free_port()}"
        command = [LOAD, "provider", "--listen", listen, "--key", PAYMENTS_KEY, "--old-api", *args.provider]  # It may serve an older commit.
        provider = stack.enter_context(running(command, spare_cores))
        wait_until_healthy(listen, provider)

        service = SERVICES[system](folder, f"http://{listen}", args)
        stack.callback(service.clean_up)
        step = vars(args).get("timeline")
        environment = {**service.environment, **(ENVIRONMENT if step else {})}
        up = stack.enter_context(running(service.command, args.service_cores, environment))
        wait_until_healthy(service.address, up)

        target = [*service.target, "--admin-token", ADMIN_TOKEN]
        sizes = ["--carts", args.carts] + (["--items", args.items] if args.items else [])
        window = ["--window", max(2048, 256 * args.cores)]
        with running([LOAD, "fill", *target, *sizes, *window], args.load_cores) as fill:
            if fill.wait():
                sys.exit("the fill failed")
        os.sync()  # or the kernel would write the fill back in the middle of the run

        report = ["--commit", args.commit, "--cores", args.cores, "--json", folder / "run.json"]
        runs, summaries = [], [folder / f"{index}.summary" for index in range(args.generators)]
        for index, summary in enumerate(summaries):
            command = [LOAD, "run", *target, "--provider", listen, *run_options(rate, args), "--summary", summary]
            command += ["--generator", f"{index}/{args.generators}", "--threads", len(shares[index])]
            command += ["--quiet"] if index else report
            # The history must not compete with the service for its disk.
            runs.append(stack.enter_context(running(command, shares[index] + spare_cores, {"TMPDIR": "/dev/shm"})))
        outside = {provider.pid: "provider", **{run.pid: "generator" for run in runs}}
        if step:
            recorder = stack.enter_context(recording(lambda: service.roles(up.pid), args.service_cores, folder, spare_cores))
        samples = sample(runs, lambda: {**service.roles(up.pid), **outside})
        if any(run.returncode not in VERDICTS for run in runs):
            sys.exit("the run failed")
        if args.generators > 1:
            with running([LOAD, "merge", *summaries, *report], args.load_cores) as merge:
                if merge.wait() not in VERDICTS:
                    sys.exit("the merge failed")
        result = json.loads((folder / "run.json").read_text())
    if step:
        print(recorder.table(result, step), flush=True)
    return {"system": system, **costs(samples, result), **result}


def share_out(rate, args):
    """The cores of each generator's threads, and the rest. A late thread counts against the service, so each has its own."""
    spare = 2 if len(args.load_cores) > 4 else 1
    peak = rate * max(EFFORT.get(option, 1) for option in ["", *args.run_options])
    needed = 2 + peak // (60_000 if args.http2 else 20_000)
    each = max(1, min(len(args.load_cores) - spare, args.threads or needed) // args.generators)
    shares = [args.load_cores[index * each :][:each] for index in range(args.generators)]
    return shares, args.load_cores[each * args.generators :]


def run_options(rate, args):
    options = ["--rate", rate, "--warm-up", args.warm_up, "--seconds", args.seconds, "--pin", *args.run_options]
    options += ["--http2", args.http2] if args.http2 else []
    return options + (["--faults", args.faults] if args.faults else []) + ([] if args.rate else ["--give-up"])


@contextmanager
def running(command, cores, environment=None, log=sys.stderr):
    pinned = ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]
    process = subprocess.Popen(pinned, stdout=log, stderr=log, env={**os.environ, **(environment or {})})
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def wait_until_healthy(address, process):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    while process.poll() is None:
        with suppress(OSError), direct.open(f"http://{address}/healthz", timeout=2):
            return
        time.sleep(0.2)
    sys.exit(f"{process.args[3]} stopped before it was ready")


def sample(runs, roles):
    """Twice a second until the runs end, or one fails: the time, and each role's CPU seconds so far and resident bytes."""
    samples, spent = [], {}
    while None in (codes := {run.poll() for run in runs}) and codes <= {None, *VERDICTS}:
        resident = Counter()
        for pid, role in roles().items():
            if fields := stat(pid):
                spent[pid, role] = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
                resident[role] += int(fields[21]) * os.sysconf("SC_PAGE_SIZE")
        cpu = Counter()
        for (_, role), seconds in spent.items():
            cpu[role] += seconds
        samples.append((time.time(), cpu, resident))
        time.sleep(0.5)
    return samples


def costs(samples, result):
    """CPU for each request offered after the warm-up, and resident memory, shared pages counted for each process."""
    start = result["started_unix_s"] + result["warm_up_s"]
    # A run that gave up is shorter than it was meant to be.
    scheduled = [row["scheduled"] for row in result["timeline"][int(result["warm_up_s"]) :] if row["scheduled"]]
    inside = [each for each in samples if start <= each[0] <= start + len(scheduled)]
    if len(inside) < 2:
        return {"cpu_us_per_request": None, "cpu_us_by_role": {}}
    (begin, before, _), (end, after, resident) = inside[0], inside[-1]
    requests = sum(scheduled) / len(scheduled) * (end - begin)
    micros = {role: round((after[role] - before[role]) * 1e6 / requests, 2) for role in sorted(after)}
    outside = {role: micros.pop(role) for role in ("generator", "provider")}
    return {
        "cpu_us_per_request": round(sum(micros.values()), 2),
        "cpu_us_by_role": micros,
        "cpu_us_outside": outside,
        "resident_mib": {role: size >> 20 for role, size in sorted(resident.items())},
        "peak_resident_mib": {role: max(each[2][role] for each in inside) >> 20 for role in sorted(resident)},
    }
