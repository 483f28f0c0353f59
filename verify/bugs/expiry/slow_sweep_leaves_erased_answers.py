"""With a `within` that is chosen by the manual's rule, erased answers stay on disk past it, and nothing warns of that.

1. `within` is 24 seconds. By docs/operations/expiry.md ("four times as long as rewriting a store … 30 MB a second") that suits 180 MB.
2. Clients store 170 MB of answers. (Control: 20 MB.) 100 users each have one more answer, with a secret.
3. Those users are erased. 26 seconds after the last was confirmed, the nodes are stopped, and their files are searched.

Expected: no secret is left, or else `becalm_disk_purge_late` was set. "Within the program's `within`, its contents leave the store, the log
and the anchor of every replica."
"""

import base64
import os
import pathlib
import re
import time

from _common import CONTROL, Rig, background, need, until, verdict

PROGRAM = """
role Desk by who: Text, replicas 3
state entries at Desk: Set<Text> expires after 100 years at Desk ordered "only so that it can be erased"
request write(who: Text, text: Text) = POST "/diaries/{who}"
request quote(who: Text, text: Text) = POST "/quotes/{who}"
request forget(who: Text) = DELETE "/diaries/{who}"
write |> merge text into entries[who] |> reply {}
quote |> once who at Desk[who] for 90 days ordered "the first text counts" |> reply { text }
forget |> once who at Desk[who] for 1 day |> erase Desk[who] within 24 seconds ordered "the end" |> reply {}
"""
BYTES = 20e6 if CONTROL else 170e6


def case():
    with Rig(PROGRAM, options="--groups 1") as r:

        def quote(who, text):
            return need(r.ask("POST", f"/quotes/{who}", {"text": text}) == {"text": text}, "a request failed")

        def left():
            found = set()
            for path in pathlib.Path(r.dir, "data").rglob("*"):
                try:
                    found |= set(re.findall(rb"SECRET-\w{16}-", path.read_bytes()))
                except OSError:
                    pass
            return len(found)

        for i in range(100):
            quote(f"u{i}", f"SECRET-{os.urandom(8).hex()}- é")

        def filler(t):
            return [
                quote(f"f{t}-{i}", base64.b64encode(os.urandom(3000)).decode()) for i in range(int(BYTES / 4100 / 16))
            ]

        [wait() for wait in [background(lambda t=t: filler(t)) for t in range(16)]]
        time.sleep(12)
        need((found := left()) >= 90, f"the search finds only {found} of the answers that are stored")
        for wait in [background(lambda i=i: r.ask("DELETE", f"/diaries/u{i}")) for i in range(100)]:
            need(wait() == {}, "an erasure failed")
        warned = until(lambda: any(r.metrics(n)["disk_purge_late"] for n in r.of("desk")), 26)
        if warned:
            return False, "the nodes said that the erasure was late"
        need(r.healthy(2), "the cluster is not healthy")
        r.stop(*r.nodes)
        late = left()
        return (
            late,
            f"{late} of 100 erased answers are on disk 26 s later, with `within 24 seconds`, {BYTES / 1e6:.0f} MB of answers and no warning",
        )


verdict(case)
