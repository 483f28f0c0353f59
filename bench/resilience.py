#!/usr/bin/env python3
"""A slow provider, surges, sudden load and failing machines, each with a checked history and a verdict.

RATE is the highest rate that this cluster passes with the standard traffic. Each scenario gets a fresh cluster on this
machine, and all of them take about a quarter of an hour. Cutting links needs root and nftables. For a cluster of many
machines, see machines/README.md. The exit code is 0 if all pass, 3 for a miss and 4 for a broken promise.
"""

import argparse
import json
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from compare import commit
from scenarios import SCENARIOS
from services import ROOT
from stages import OneMachine, OneOfMany
from trial import LOAD, VERDICTS, running


def arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("rate", type=int, metavar="RATE")
    add("--only", nargs="+", choices=SCENARIOS, default=list(SCENARIOS), metavar="SCENARIO", help=", ".join(SCENARIOS))
    add("--short", action="store_true", help="shorten the two runs of full length, for a rough answer")
    add("--connections", type=int, default=16_000, help="that clients may open to each gateway; in `flood` it has half as many files")
    add("--json", type=Path, default=ROOT / "bench" / "results" / "resilience.json", help="default: results/resilience.json")
    add("--commit", help="what to call the service's commit in the results")
    add("--out", type=Path, help="keep the generators' summaries and logs in this folder")
    add = parser.add_argument_group("on one machine").add_argument
    add("--cores", type=int, default=8, help="for the whole service; the others generate load (default: 8)")
    add("--checkout", type=Path, default=ROOT, help="run the service of another, which is built, with this generator")
    add("--up", action="append", default=["--separate"], metavar="OPTION", help="for `becalm up`, such as --up=--groups=3")
    add("--dir", type=Path, default=Path("/var/tmp"), help="where the data goes: a real disk (default: /var/tmp)")
    add = parser.add_argument_group("on many machines, each of which needs --out").add_argument
    add("--machine", metavar="HOST", help="be this machine of the service")
    add("--state", type=Path, help="that machine's folder of data")
    add("--generator", type=int, metavar="I", help="be this generator, from 0")
    add("--generators", type=int, metavar="N", help="how many there are")
    add("--round", type=int, default=0, help="a number that this cluster has not been given before")
    add("--url", action="append", help="send the traffic to this balancer, and not to the gateways")
    add("--judge", type=Path, metavar="FOLDER", help="only judge a folder that holds, at any depth, every machine's --out")
    args = parser.parse_args()
    args.checkout = args.checkout.resolve()
    return args


class Clock:
    def __init__(self, start):
        self.start = start

    def sleep_until(self, second):
        time.sleep(max(0, self.start + second - time.time()))


def play(name, stage, args):
    """Leaves the generators' summaries, and the notes on what was done to the nodes, in a folder of `args.out`."""
    scenario, folder = SCENARIOS[name], args.out / name
    folder.mkdir(parents=True, exist_ok=True)
    seed = 100 * (args.round + 1) + list(SCENARIOS).index(name)
    rates = [round(share * args.rate) for share in scenario.rates()]
    # Visits take a stored cart for every 24 requests, and those under way at the peak have one too.
    shop = ["--carts", 5000 + sum(rates) // 22 + max(rates), "--items", max(10_000, args.rate * 3 // 10)]

    def generate(stack, verb, share, cores, options):
        log = stack.enter_context(open(folder / f"{share.split('/')[0]}.log", "a"))
        command = [stage.load, verb, "--url", ",".join(stage.urls), "--seed", seed, "--generator", share, *options]
        # The history must not compete with the service for its disk.
        environment = {"QUILLMART_ADMIN_TOKEN": stage.admin_token, "TMPDIR": "/dev/shm", "RUST_BACKTRACE": "0"}
        return stack.enter_context(running(command, cores, environment, log))

    def finish(processes):
        if any(process.wait() not in VERDICTS for process in processes):
            logs = sorted(folder.glob("*.log"))
            raise RuntimeError(f"a generator failed: {[log.read_text().splitlines()[-1:] for log in logs]}")

    with stage.opened(seed), scenario.setting(stage), ExitStack() as stack:
        stage.meet("set")
        stage.wait_until_safe()
        finish([generate(stack, "fill", share, cores, shop + options) for share, cores, options in stage.fillers()])
        Clock(stage.meet("filled")).sleep_until(stage.lead)
        scenario.before(stage)
        run = ["--provider", stage.providers, "--rate", rates[0], "--warm-up", scenario.warm_up, "--seconds", scenario.seconds]
        generators, runs = stage.generators(scenario.crowded, max(rates)), []
        # Several generators start two seconds after they have met.
        clock = Clock(stage.meet("ready") + (2.3 if stage.lead or len(generators) > 1 else 0))
        for share, cores, options in generators:
            summary = ["--summary", folder / f"{share.split('/')[0]}.summary"]
            runs.append(generate(stack, "run", share, cores, run + scenario.options + options + summary))
        notes = {**scenario.during(stage, clock), "machines": [stage.machines]}
        (folder / f"{stage.name}.notes").write_text(json.dumps(notes))
        clock.sleep_until(len(rates))
        finish(runs)
        stage.meet("done")


def judge(name, folder, load, args):
    summaries, notes = sorted(folder.glob(f"**/{name}/*.summary")), {}
    for path in folder.glob(f"**/{name}/*.notes"):
        for topic, entries in json.loads(path.read_text()).items():
            notes.setdefault(topic, []).extend(entries)
    if not notes or len(notes["machines"]) != notes.pop("machines")[0]:
        raise RuntimeError("some machine did not play its part")
    with tempfile.NamedTemporaryFile() as file:
        command = [load, "merge", *summaries, "--json", file.name] + (["--slow-network"] if args.judge else [])
        if not summaries or subprocess.run(command, stdout=subprocess.DEVNULL).returncode not in VERDICTS:
            raise RuntimeError("some generator left no summary")
        report = json.load(file)
    figures, misses = SCENARIOS[name].judge(report, notes, args.rate)
    verdict = "VIOLATED" if report["violations"] else "miss" if misses else "pass"
    # A generator that could not keep up has not shown what the scenario asks.
    limits = [caveat for caveat in report["caveats"] if "could not keep up" in caveat or "no file or no port" in caveat]
    verdict = "unsure" if limits and verdict == "pass" else verdict
    return {"verdict": verdict, "figures": figures, "misses": misses + limits, "notes": notes, "report": report}


def describe(name, result):
    shown = lambda value: f"{value:.1f}".removesuffix(".0") if isinstance(value, float) else value
    figures = " ".join(f"{key}={shown(value)}" for key, value in result["figures"].items())
    misses = result["misses"][:2] + [f"and {len(result['misses']) - 2} more"] * (len(result["misses"]) > 2)
    return f"{name:<21}{result['verdict']:<7}{figures}" + (f" ({'; '.join(misses)})" if misses else "")


def write(results, args):
    """An infinite latency is null, as in the generator's reports."""
    whole = {"commit": args.commit or commit(args.checkout), "command": sys.argv[1:], "passing_rate": args.rate}
    text = json.dumps({**whole, "scenarios": results})
    args.json.write_text(json.dumps(json.loads(text, parse_constant=lambda _: None), separators=(",", ":")) + "\n")


def main():
    args, results = arguments(), {}
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    for name in ("slow-provider", "rolling-restart") if args.short else ():
        SCENARIOS[name].warm_up, SCENARIOS[name].seconds = 5, 30
    if args.generators:
        stage = OneOfMany(args)
        for name in args.only:
            play(name, stage, args)
            print(f"{name} is over", flush=True)
        return 0
    if not args.judge:
        packages = ["-p", "quillmart-load"] + (["-p", "becalm"] if args.checkout == ROOT else [])
        subprocess.run(["cargo", "build", "--release", "--quiet", *packages], cwd=ROOT, check=True)
        stage = OneMachine(args)
    with tempfile.TemporaryDirectory(prefix="resilience-") as temporary:
        args.out = args.judge or args.out or Path(temporary)
        for name in args.only:
            try:
                if not args.judge:
                    play(name, stage, args)
                results[name] = judge(name, args.out, OneOfMany.load if args.judge else LOAD, args)
            except (OSError, RuntimeError, subprocess.CalledProcessError) as error:
                results[name] = {"verdict": "failed", "figures": {}, "misses": [str(error)]}
            print(describe(name, results[name]), flush=True)
            write(results, args)
    verdicts = {result["verdict"] for result in results.values()}
    return 4 if "VIOLATED" in verdicts else 0 if verdicts == {"pass"} else 3


if __name__ == "__main__":
    sys.exit(main())
