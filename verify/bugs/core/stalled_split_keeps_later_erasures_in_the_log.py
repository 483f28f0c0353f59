"""1. A program erases pads `within 10 seconds`. `becalm scale --shards 2` begins, and machine 3 dies, so the split waits.
2. Only then does a client write a new pad, and erase it. So no image and no staged heir has it.

Expected: "its contents leave the store, the log and the anchor of every replica" that is up (expiry.md; P150).
What happens: the healthy replicas keep every log file since the split began, and count their purges as done.
With --control, the machine dies when the split has ended."""

import os
import time

from _fleet import CONTROL, bug, main, need, ok, say, until


def case(f):
    f.found()
    f.fill()
    secret = "".join(chr(65 + byte % 26 + 32 * (byte & 128 > 0)) for byte in os.urandom(40))
    splitting = f.begin("scale", "cluster.toml", "--shards", 2)
    if CONTROL:
        need(f.end(splitting, 60)[0] == 0, "the split failed")
    else:
        need(until(lambda: f.map(1)["recut"], 30, 0.001), "no split began")
    f.kill(3)
    time.sleep(8)
    need(CONTROL or not f.map(1)["recuts"], "the split was too quick")

    def copies():
        return [it for m in (1, 2) for it in f.files_with(f.dir(m), secret[8:32])]

    need(
        f.ask(1, "POST", "/pads/diary", {"note": secret})[0] == 200 and until(copies, 10),
        "the note is not to be found in the files",
    )
    need(
        f.ask(1, "POST", "/pads/diary/erasure", {})[0] == 200 and f.ask(1, "GET", "/pads/diary")[0] == 410,
        "the erasure failed",
    )
    until(lambda: not copies(), 40, 2)
    left = copies()
    say(*left)
    if left:
        bug(
            f"40 s after an erasure `within 10 seconds`, {len(left)} files on healthy machines have the contents, such as {left[0]}; `status` speaks of a purge: {'purge' in f.status()[1].lower()}"
        )
    ok("the erased contents have left the files")


main(case)
