"""A replica that comes back after its answers have expired reads all of them into memory at once, whatever its `memory`.

The promise (P51): work in progress shares one budget of memory, and data need not fit in it.
The peak grows with what has expired, and not with `memory`.

1. The nodes have a `memory` of 32 MiB, and one group. Clients make 6,000 requests, whose answers have 60 KB and are kept for a minute.
2. One replica stops. The answers expire at the others, and 200 requests with short answers follow, so that it needs a snapshot.
3. The replica starts again on its intact disk, and catches up. Its peak memory is read from its metrics.

With --control, the answers are kept for a day. It needs 3 GB of disk."""

import os
import time

from replicas import CONTROL, Cluster, conclude, each, need, until

PROGRAM = """
role Doc by doc: Text, replicas 3
request brief(doc: Text, text: Text) = POST "/brief/{doc}"
request kept(doc: Text, text: Text) = POST "/kept/{doc}"
brief |> once doc at Doc[doc] for 60 seconds ordered "the first text counts" |> reply text
request size(doc: Text, text: Text) = POST "/size/{doc}"
size |> once doc at Doc[doc] for 1 day ordered "the first text counts" |> reply count(text)
kept |> once doc at Doc[doc] for 1 day ordered "the first text counts" |> reply text
"""
ANSWERS, BUDGET = 6000, 32


def run():
    with Cluster(PROGRAM, memory=f"{BUDGET}MiB", options="--groups 1") as cluster:

        def send(route, doc):
            text = "." + os.urandom(30_000).hex()
            answer = cluster.ask("POST", f"/{route}/{doc}", {"text": text}, patience=60)
            need(answer in (text, len(text)), "a request failed")

        each(lambda n: send("kept" if CONTROL else "brief", f"d{n}"), range(ANSWERS))
        print("the answers are stored")
        need(cluster.ready(), "the cluster is not ready")
        away = cluster.replicas[-1]
        before = cluster.metric(away, "peak_memory_bytes")
        cluster.stop(away)

        def expired():
            return sum(cluster.metric(node, "expired_answers") or 0 for node in cluster.replicas if node != away)

        if not CONTROL:
            need(until(lambda: expired() >= ANSWERS * 0.9, 200, 2), f"only {expired()} answers have expired")
        each(lambda n: send("size", f"later{n}"), range(200))
        print("the replica comes back")
        cluster.start(away)
        need(cluster.ready(120), "it does not catch up")
        time.sleep(3)
        peak = cluster.metric(away, "peak_memory_bytes")
        need(peak, "it gives no metrics")
        seen = f"with a `memory` of {BUDGET} MiB, the replica took {peak / 2**20:.0f} MiB to catch up, and {before / 2**20:.0f} MiB while it stored the answers"
        return peak < 8 * BUDGET << 20, seen


conclude(run)
