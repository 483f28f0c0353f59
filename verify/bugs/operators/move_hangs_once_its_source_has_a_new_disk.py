"""1. A shard has been split. Machine 4 is then to take the place of machine 1.
2. When a replica's tables have been copied, and its log is being fetched, machine 1 loses its disk. It gets a new one by the manual's steps, and catches up.

Expected: the move begins again. scaling.md: "The change goes on if the command or any machine is killed" (P118; P116 allows a lost disk).
What happens: `status` is healthy, and `scale` waits for ever. The half-copied folder "holds an image of another node or cluster".
With --control, machine 1 only restarts."""

import shutil

from _fleet import CONTROL, bug, last, main, need, ok, until


def case(f):
    f.found()
    f.fill(600, padding=10_000)
    f.must_scale("--shards", 2)
    f.add(4)
    change = f.begin("scale", "cluster.toml", *f.listing((2, 3, 4)), "--copy-rate", "1MiB")
    need(
        until(lambda: any(it.stat().st_size for it in f.dir(4).glob("data/*.staged-*/image")), 60, 0.0005),
        f"no copy began: {change.said()}",
    )
    f.kill(1)
    f.end(change, 0)
    need("has moved" not in f.log(1), "a move had ended")
    if not CONTROL:
        shutil.rmtree(f.dir(1))
        f.dir(1).mkdir()
    f.start(1)
    if not CONTROL:
        f.prepare(1)
    need(f.ready() and f.all_right(2), "machine 1 has not caught up")
    code, said = f.scale("--copy-rate", "64MiB", limit=60)
    if code != 0:
        bug(f"`status` exits with {f.status()[0]}, and after 60 s `scale` says: {last(said)}")
    need(f.ready() and f.all_right(2), "the cluster is not well afterwards")
    ok("the move ends")


main(case)
