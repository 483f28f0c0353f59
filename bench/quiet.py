#!/usr/bin/env python3
"""What a quiet cluster costs: each node's CPU while nothing happens, and the time of one add after another.

Build first, with `cargo build --release -p becalm`.
"""

import argparse
import http.client
import json
import os
import statistics
import tempfile
import time
from pathlib import Path

from services import ROOT, Becalm
from trial import running, wait_until_healthy

IDLE_SECONDS, ADDS = 10, 2000


def cpu_seconds(pid):
    return sum(int(task.read_text().split()[0]) for task in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


def idle_percent(roles):
    """For each role, the share of a core that its busiest node uses."""
    before = {pid: cpu_seconds(pid) for pid in roles}
    time.sleep(IDLE_SECONDS)
    used = sorted((100 * (cpu_seconds(pid) - before[pid]) / IDLE_SECONDS, role) for pid, role in roles.items())
    return {role: round(percent, 2) for percent, role in used}


def add_milliseconds(address):
    connection, times = http.client.HTTPConnection(address), []
    for number in range(ADDS):
        began = time.perf_counter()
        connection.request("POST", f"/carts/c{number}/lines", b'{"id":"a","sku":"pen","qty":1}')
        with connection.getresponse() as response:
            body = response.read()
            assert response.status == 200, body
        times.append(1000 * (time.perf_counter() - began))
        time.sleep(0.005)
    return {"p50": round(statistics.median(times), 2), "p99": round(statistics.quantiles(times, n=100)[-1], 2)}


def main():
    with tempfile.TemporaryDirectory(prefix="quillmart-", dir="/var/tmp") as folder:
        service = Becalm(Path(folder), "http://127.0.0.1:9", argparse.Namespace(checkout=ROOT, up=[]))
        with running(service.command, sorted(os.sched_getaffinity(0))[:8], service.environment) as up:
            wait_until_healthy(service.address, up)
            adds = add_milliseconds(service.address)
            print(json.dumps({"add_ms": adds, "idle_percent_of_a_core": idle_percent(service.roles(up.pid))}))


if __name__ == "__main__":
    main()
