#!/usr/bin/env python3
"""What each main route of each example costs: the service's CPU for a request, and the median and p99 latency.

Each route in turn gets Poisson arrivals, in an open loop, and every answer is checked. Latency runs from when a request
is first sent to its final answer. Builds take turns at each example, and the figures are medians of the repeats:

    bench/examples.py --build "old ../old" --build "new ." --build "groups . --groups=3" --repeats 3

Each checkout must have a release build of `becalm`. Each build has a cache of its own, in BECALM_CACHE or else target/.
"""

import argparse
import asyncio
import gc
import json
import multiprocessing
import os
import random
import re
import signal
import socket
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import contextmanager, suppress
from pathlib import Path

from example_routes import EXAMPLES, ISSUER, TOKEN, TURNS, USER_KEYS, Names
from quiet import cpu_seconds
from services import ROOT, TARGET, becalm_of, free_port, secret_options
from trial import running, wait_until_healthy

# One process of Python sends this many requests a second without adding much to their latency.
RATE_PER_SENDER = 2500
WARM_UP_KEYS, PATIENCE_SECONDS = 50, 20
# The work that follows an answer, such as settling a hold, counts towards its route if it is done within this time.
SETTLE_SECONDS = 0.1


def arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--build", action="append", type=str.split, metavar="'NAME CHECKOUT [OPTION]...'", help="options are for `up`")
    add("--example", choices=EXAMPLES, action="append", help="measure only this one")
    add("--rate", type=int, default=10_000, help="requests a second (default: 10,000)")
    add("--seconds", type=float, default=2.5, help="for each route (default: 2.5)")
    add("--repeats", type=int, default=1)
    add("--cores", type=int, default=8, help="for the service; the others generate load (default: 8)")
    add("--dir", type=Path, default=Path("/var/tmp"), help="where the data goes: a real disk (default: /var/tmp)")
    add("--json", type=Path, metavar="FILE", help="also write the figures of every repeat")
    args = parser.parse_args()
    args.build, args.senders = args.build or [["this", ROOT]], -(-args.rate // RATE_PER_SENDER)
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < args.cores + 2:
        parser.error(f"there are {len(cores)} cores, and the generator needs two of them: lower --cores")
    args.service_cores, args.load_cores = cores[: args.cores], cores[args.cores :]
    return args


async def read_message(reader):
    """The head and the body of a request or a response."""
    head = await reader.readuntil(b"\r\n\r\n")
    return head, await reader.readexactly(int(re.search(rb"(?i)content-length: *(\d+)", head)[1]))


def stub_service(listener):
    """Answers every external call at once, in a way that both the auction and Quillmart take for a payment."""
    body = b'{"id":"receipt","status":"succeeded"}'

    async def answer(reader, writer):
        with suppress(OSError, EOFError):
            while await read_message(reader):
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    async def serve():
        await (await asyncio.start_server(answer, sock=listener, backlog=4096)).serve_forever()

    asyncio.run(serve())


async def exchange(address, idle, request):
    """Sends a request until its answer is final. Returns the milliseconds taken, and the answer if it is wrong."""
    body = "" if request.body is None else json.dumps(request.body)
    token = ISSUER["token"](USER_KEYS, request.user) if request.user else TOKEN
    head = f"{request.line} HTTP/1.1\r\nHost: bench\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}"
    reader, writer = idle.pop() if idle else await asyncio.open_connection(*address)
    began = time.perf_counter()
    while True:
        writer.write(f"{head}\r\n\r\n{body}".encode())
        response_head, answer = await read_message(reader)
        status, seconds = int(response_head[9:12]), time.perf_counter() - began
        if status not in (503, 504) or seconds > PATIENCE_SECONDS:
            break
        await asyncio.sleep(0.1)
    idle.append((reader, writer))
    return 1000 * seconds, None if is_right(request, status, answer) else f"{request.line}: {status} {answer.decode()}"


def is_right(request, status, answer):
    def has(name, wanted):
        return name in fields and (wanted(fields[name]) if callable(wanted) else fields[name] == wanted)

    fields = json.loads(answer)
    return status == request.status and all(has(*field) for field in request.fields.items())


def send_share(example, route, prefix, keys, addresses, rate, sender, senders):
    """Sends one process's share of a route's requests."""

    def request(number):
        turn, key = divmod(number, keys)
        names = Names(f"{prefix}-n{number}", f"{prefix}-k{key}", f"{prefix}-k{(key + 1) % keys}", turn)
        return EXAMPLES[example].requests(*names)[route]

    async def send(requests):
        luck, idle, exchanges, due = random.Random(sender), defaultdict(list), [], time.perf_counter()
        for request in requests:
            due += luck.expovariate(rate / senders)
            await asyncio.sleep(due - time.perf_counter())
            address = luck.choice(addresses)
            exchanges.append(asyncio.create_task(exchange(address, idle[address], request)))
        return await asyncio.gather(*exchanges)

    return asyncio.run(send([request(number) for number in range(sender, keys * TURNS, senders)]))


@contextmanager
def cluster(example, build, stub_port, args):
    """Runs `becalm up`, and gives the nodes of its cluster.json."""
    name, checkout, *options = build
    checkout, address = Path(checkout).resolve(), f"127.0.0.1:{free_port()}"
    secrets = {name: USER_KEYS if name.endswith("_KEYS") else TOKEN for name in EXAMPLES[example].secrets}
    service_url = EXAMPLES[example].service_url
    options += secret_options(becalm_of(checkout), secrets)
    options += [f"--set={service_url}=http://127.0.0.1:{stub_port}"] if service_url else []
    cache = Path(os.environ.get("BECALM_CACHE") or TARGET / "caches") / name
    with tempfile.TemporaryDirectory(prefix=f"{example}-", dir=args.dir) as folder:
        command = [becalm_of(checkout), "up", checkout / "examples" / example, "--dir", folder, "--listen", address]
        with running([*command, *options], args.service_cores, {**secrets, "BECALM_CACHE": str(cache)}) as up:
            wait_until_healthy(address, up)
            yield json.loads(Path(folder, "cluster.json").read_text())["nodes"]


def measure(example, nodes, pool, args):
    """Yields each route's name and figures, after a short warm-up of all the routes on other keys."""
    hosts = [node["http"].removeprefix("http://").rpartition(":") for node in nodes if node.get("http")]
    addresses = [(host, int(port)) for host, _, port in hosts]
    routes = list(EXAMPLES[example].requests(*Names("", "", "", 0)))

    def load(route, prefix, keys):
        shares = [(example, route, prefix, keys, addresses, args.rate, at, args.senders) for at in range(args.senders)]
        outcomes = [outcome for share in pool.starmap(send_share, shares, 1) for outcome in share]
        time.sleep(SETTLE_SECONDS)
        return [milliseconds for milliseconds, _ in outcomes], [wrong for _, wrong in outcomes if wrong]

    def cpu():
        return sum(cpu_seconds(node["pid"]) for node in nodes)

    for route in routes:
        load(route, "warm", WARM_UP_KEYS)
    for route in routes:
        before = cpu()
        times, wrong = load(route, "timed", int(args.rate * args.seconds / TURNS))
        micros, percentiles = (cpu() - before) * 1e6 / len(times), statistics.quantiles(times, n=100)
        if wrong:
            print(f"{len(wrong)} wrong answers, such as {wrong[0]}", file=sys.stderr)
        yield route, {"cpu_us": micros, "p50_ms": percentiles[49], "p99_ms": percentiles[98], "wrong": len(wrong)}


def report(results):
    print(f"{'route':20} {'build':12} {'cpu_us':>8} {'p50_ms':>8} {'p99_ms':>8} {'wrong':>6}")
    for route, builds in results.items():
        for build, runs in builds.items():
            medians = (statistics.median(run[name] for run in runs) for name in ("cpu_us", "p50_ms", "p99_ms"))
            wrong = sum(run["wrong"] for run in runs)
            print(f"{route:20} {build:12}", *(f"{median:8.1f}" for median in medians), f"{wrong:6}")


def main():
    args, results = arguments(), defaultdict(lambda: defaultdict(list))
    os.sched_setaffinity(0, args.load_cores)
    gc.disable()  # Its pauses, in the processes that are forked below, would count as the service's latency.
    with socket.create_server(("127.0.0.1", 0)) as listener, multiprocessing.Pool(args.senders) as pool:
        for _ in range(args.senders):
            multiprocessing.Process(target=stub_service, args=[listener], daemon=True).start()
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        for example in args.example or EXAMPLES:
            for build in args.build * args.repeats:
                with cluster(example, build, listener.getsockname()[1], args) as nodes:
                    for route, figures in measure(example, nodes, pool, args):
                        results[f"{example}.{route}"][build[0]].append(figures)
    report(results)
    if args.json:
        args.json.write_text(json.dumps(results) + "\n")
    return any(run["wrong"] for builds in results.values() for runs in builds.values() for run in runs)


if __name__ == "__main__":
    sys.exit(main())
