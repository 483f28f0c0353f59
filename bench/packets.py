#!/usr/bin/env python3
"""Counts the packets that a request sends between machines, by kind of link. Each machine is a loopback address.

Run `machines/build` first. A round trip needs root and a C compiler, and takes one core for the device that delays packets.
"""

import argparse
import re
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path

from gray_faults import ip, own_network
from loopback import GENERATOR, PROVIDER, Machines, call, p99s, planned

WARM_UP = 3
PROVIDER_PORT = ":9090"


@contextmanager
def delayed(machines: Machines, round_trip_ms: float) -> Iterator[None]:
    """Sends every packet between two addresses through a device that holds it for half of the round trip."""
    delay = machines.folder / "delay"
    call("cc", "-O2", Path(__file__).with_name("delay.c"), "-o", delay)
    with subprocess.Popen([delay, "slow", str(round(round_trip_ms * 500))], stdout=subprocess.PIPE) as device:
        try:
            assert device.stdout and device.stdout.readline(), "there is no device"
            for name, value in {"route_localnet": 1, "accept_local": 1, "rp_filter": 0}.items():
                for place in "all", "slow":
                    Path(f"/proc/sys/net/ipv4/conf/{place}/{name}").write_text(str(value))
            ip("link set slow up mtu 60000 txqueuelen 10000", "route add default dev slow table 7")
            ip("rule add pref 9 lookup local", "rule del pref 0")
            ip(*(f"rule add pref 1 from {host} to {host} lookup local" for host in machines.servers))
            ip("rule add pref 2 iif lo from 127.77.0.0/16 lookup 7")
            ip(f"rule add pref 3 iif lo from {GENERATOR} to 127.77.0.0/16 lookup 7")
            ip(f"rule add pref 3 iif lo from {PROVIDER} to 127.77.0.0/16 lookup 7")
            yield
        finally:
            device.kill()


def roles(machines: Machines) -> dict[str, str]:
    """The role of each node, by its process id."""
    files = [file for host in machines.servers for file in (machines.state(host) / "pids").iterdir()]
    return {file.read_text().strip(): file.name.rpartition("-")[0] for file in files}


def segments(role_of: dict[str, str]) -> Counter[tuple[str, str]]:
    """What open connections between machines have sent: by link, segments with `data`, bare `acks`, and `bytes`."""
    sockets = {}
    for line in call("ss", "-tinpHO", "state", "established").splitlines():
        own, other = line.split()[2:4]
        pid = re.search(r"pid=(\d+)", line)
        outsider = "provider" if own.endswith(PROVIDER_PORT) else "client"
        sockets[own, other] = role_of.get(pid[1] if pid else "", outsider), dict(re.findall(r" (\w+):(\d+)\b", line))
    sent: Counter[tuple[str, str]] = Counter()
    for (own, other), (role, figures) in sockets.items():
        if own.rpartition(":")[0] != other.rpartition(":")[0] and (other, own) in sockets:
            link, data = f"{role} to {sockets[other, own][0]}", int(figures.get("data_segs_out", 0))
            sent[link, "data"] += data
            sent[link, "acks"] += int(figures.get("segs_out", 0)) - data
            sent[link, "bytes"] += int(figures.get("bytes_sent", 0))
    return sent


def measure(machines: Machines, name: str, args: argparse.Namespace) -> None:
    options = "--warm-up", WARM_UP, "--seconds", args.seconds, "--threads", args.threads, "--write-every", args.write_every
    role_of = roles(machines)
    with machines.loaded(name, args.rate, "--slow-network", *options) as report:
        time.sleep(WARM_UP - 1)
        before, began = segments(role_of), time.monotonic()
        status = machines.status("--over", args.seconds - 2)
        seconds, sent = time.monotonic() - began, segments(role_of) - before
    requests = args.rate * seconds
    print("| Link | Packets a request: with data | Bare acks | Bytes in each |\n| --- | --- | --- | --- |")
    for link in sorted({link for link, _ in sent}, key=lambda link: -sent[link, "data"] - sent[link, "acks"]):
        data, acks = sent[link, "data"], sent[link, "acks"]
        if data + acks >= requests / 1000:
            print(f"| {link} | {data / requests:.3f} | {acks / requests:.3f} | {sent[link, 'bytes'] // max(1, data)} |")
    totals = [sum(count for (_, kind), count in sent.items() if kind == wanted) / requests for wanted in ("data", "acks")]
    print(f"| All | {totals[0]:.3f} | {totals[1]:.3f} | |")
    cpu = status["totals"]["counters"]["cpu_microseconds"] / status["seconds"] / args.rate
    latencies = (f"{kind} {report['by_kind'][kind]['p50_ms']}/{p99}" for kind, p99 in p99s(report).items())
    print(f"{cpu:.1f} µs a request; median/p99 in ms: {', '.join(latencies)}; {report['violations']} violations", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rate", type=int, help="requests a second")
    parser.add_argument("--machines", type=int, default=3, help="of eight cores each [default: 3]")
    parser.add_argument("--round-trip", type=float, default=0, metavar="MS", help="between any two machines")
    parser.add_argument("--seconds", type=int, default=6, help="[default: 6]")
    parser.add_argument("--threads", type=int, default=4, help="of the generator, each with its own connections [default: 4]")
    parser.add_argument("--write-every", type=int, default=1000, metavar="MICROSECONDS", help="[default: 1000]")
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="for the nodes' data [default: /dev/shm]")
    parser.add_argument("--line", default="", help="for the cluster file, such as 'hubs_within_cells = true'")
    parser.epilog = "Other options go to `becalm cluster`, such as --combine."
    args, options = parser.parse_known_args()
    if args.round_trip:
        own_network()
    with planned(args.machines, args.dir, *options) as machines:
        file = machines.cluster / "cluster.toml"
        file.write_text(f"{args.line}\n{file.read_text()}")
        with delayed(machines, args.round_trip) if args.round_trip else nullcontext():
            machines.step("start")
            machines.step("fill", args.rate * (args.seconds + WARM_UP + 10) // 12, hosts=[GENERATOR])
            measure(machines, "packets", args)


if __name__ == "__main__":
    main()
