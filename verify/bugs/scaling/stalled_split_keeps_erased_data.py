"""1. A program erases pads `within 10 seconds`. Clients write some pads.
2. `becalm scale --shards 2` begins, and the agent of machine 3 is killed. Every replica stays up, and `status` is healthy.
3. A client erases a pad. The script waits for five times the `within`.

Expected: expiry.md: "Within the program's `within`, its contents leave the store, the log and the anchor of every replica" (P150).
A split that waits is not in the table "Where the bytes can stay longer".
What happens: the contents stay on the healthy machines for as long as the split waits, and nothing reports that.
With --control, the agent is killed when the split has ended."""

import os
import time

from _fleet import CONTROL, bug, main, need, ok, say, until


def case(f):
    f.found()
    f.fill()
    secret = "".join(chr(65 + byte % 26 + 32 * (byte & 128 > 0)) for byte in os.urandom(40))
    need(f.ask(1, "POST", "/pads/diary", {"note": secret})[0] == 200, "the write failed")

    def copies():
        return [it for m in (1, 2) for it in f.files_with(f.dir(m), secret[8:32])]

    need(until(copies, 10), "the note is not to be found in the files")
    splitting = f.begin("scale", "cluster.toml", "--shards", 2)
    if CONTROL:
        need(f.end(splitting, 60)[0] == 0, "the split failed")
    else:
        need(until(lambda: f.map(1)["recut"], 30, 0.001), "no split began")
    f.kill_agent(3)
    time.sleep(5)
    need(CONTROL or not f.map(1)["recuts"], "the split was too quick")
    need(
        f.ask(1, "POST", "/pads/diary/erasure", {})[0] == 200 and f.ask(1, "GET", "/pads/diary")[0] == 410,
        "the erasure failed",
    )
    until(lambda: not copies(), 50, 2)
    left, (code, _said) = copies(), f.status()
    say(*left, "| status gives", code)
    if left:
        bug(
            f"50 s after an erasure `within 10 seconds`, {len(left)} files on healthy machines have the contents, such as {left[0]}; `status` exits with {code}"
        )
    ok("the erased contents have left the files")


main(case)
