#!/usr/bin/env python3
"""What a new fact costs in examples/reach, under a key with 100 elements and under one with 100,000.

sources  each new edge ends at the key, which grows by the request's own merge
reaches  each new edge starts at the key, which grows by what a rule derives; one node has an edge to it, and so grows too

The costs are those of all nodes, the gateway included, until the cluster is quiescent again. Some of the new paths are then asked for.
"""

import asyncio
import json
import os
import sys
import tempfile
import time
import uuid
from contextlib import ExitStack
from pathlib import Path

from services import ROOT, TARGET, free_port
from shop import DIRECT, Shop, arguments, main
from trial import running, wait_until_healthy

SMALL = 100
# A small key takes only this many new facts, so that it stays small.
NEW_PER_SMALL_KEY = 20


class Reach(Shop):
    def start(self, becalm):
        self.port, self.signs = free_port(), True
        address = f"127.0.0.1:{self.port}"
        up = [becalm, "up", ROOT / "examples" / "reach", "--nodes=Node=3", "--nodes=gateway=1"]
        up += ["--dir", self.folder, "--listen", address]
        wait_until_healthy(address, self.stack.enter_context(running(up, self.cores)))
        self.nodes = {node["name"]: node for node in json.loads((self.folder / "cluster.json").read_text())["nodes"]}
        self.wait_for("ready")

    def link(self, edges, clients):
        """Adds the edges, and returns once all that follows from them is on every replica."""

        async def send_all():
            shared = iter(edges)
            await asyncio.gather(*(send(self.port, shared) for _ in range(clients)))

        asyncio.run(send_all())
        self.wait_for("quiescent")

    def spent(self):
        """The microseconds of CPU and the bytes sent between nodes, since the start."""
        threads = (path for node in self.nodes.values() for path in Path(f"/proc/{node['pid']}/task").iterdir())
        nanoseconds = sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads)
        return nanoseconds / 1000, sum(self.status(name)["peer_bytes_sent"] for name in self.nodes)

    def reaches(self, source, target):
        with DIRECT.open(f"http://127.0.0.1:{self.port}/nodes/{source}/reaches/{target}", timeout=5) as answer:
            return json.load(answer) == {"reaches": True}


async def send(port, edges):
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    for source, target in edges:
        while True:
            writer.write(f"PUT /nodes/{source}/edges/{target} HTTP/1.1\r\nhost: x\r\ncontent-length: 0\r\n\r\n".encode())
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
            if head.startswith(b"http/1.1 200"):
                break
            await asyncio.sleep(0.1)
    writer.close()


def new_edges(field, keys, each):
    pairs = [(uuid.uuid4().hex, key) for key in keys for _ in range(each)]
    return pairs if field == "sources" else [pair[::-1] for pair in pairs]


def filled(reach, field, count, size):
    keys = [uuid.uuid4().hex for _ in range(count)]
    reach.link([(f"above-{key}", key) for key in keys if field == "reaches"], 1)
    reach.link(new_edges(field, keys, size), 256)
    return keys


def cost(reach, field, keys, facts, clients):
    edges = new_edges(field, keys, facts // len(keys))
    began, before = time.time(), reach.spent()
    reach.link(edges, clients)
    cpu, sent = (round((now - then) / len(edges)) for now, then in zip(reach.spent(), before))
    seconds = round(time.time() - began, 1)
    paths = [(source if field == "sources" else f"above-{source}", target) for source, target in edges]
    wrong = sum(not reach.reaches(*path) for path in paths[:: len(paths) // 20])
    return {"cpu_us": cpu, "bytes": sent, "seconds": seconds, "violations": wrong}


def measure(args):
    rows = []
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="reach-", dir=args.dir)))
        reach = Reach(stack, folder, sorted(os.sched_getaffinity(0))[: args.cores], [])
        reach.start(args.becalm)
        for field in ("sources", "reaches"):
            large = filled(reach, field, 1, args.large)
            for clients, facts in ((1, args.facts // 5), (64, args.facts)):
                small = filled(reach, field, facts // NEW_PER_SMALL_KEY, SMALL)
                costs = [cost(reach, field, keys, facts, clients) for keys in (small, large)]
                ratios = {name: round(costs[1][name] / costs[0][name], 1) for name in ("cpu_us", "bytes")}
                rows.append({"field": field, "clients": clients, "small": costs[0], "large": costs[1], "ratios": ratios})
                print(json.dumps(rows[-1]), file=sys.stderr, flush=True)
    return {"violations": sum(row[size]["violations"] for row in rows for size in ("small", "large")), "rows": rows}


if __name__ == "__main__":
    parser = arguments(__doc__, "deltas", cores=4)
    parser.add_argument("--large", type=int, default=100_000, help="the elements of the large key (default: 100000)")
    parser.add_argument("--facts", type=int, default=10_000, help="new facts for 64 clients; one client sends a fifth")
    parser.add_argument("--becalm", default=TARGET / "release" / "becalm", help="another build to measure")
    main(parser.parse_args(), measure)
