"""Over a steady link of 10 Mbit/s, a backup of about 90 MiB to S3 fails, and fails when it is run again.

1. Store about 10 MiB in each of three shards.
2. Run `becalm backup` with its defaults, over a link to S3 of 10 Mbit/s that loses nothing. (--control: 40 Mbit/s.)
3. If it fails, run it again, as the manual says.
Expected: a backup, in about 80 s.
Promise: P128, "It is taken while the cluster serves, and needs only a majority of each shard" (docs/operations/backups.md)."""

import base64
import os
import time

from _s3 import CONTROL, S3, judge, last_words
from rig import Rig

PROGRAM = """role Shelf by name: Text, replicas 3
state notes at Shelf: Set<Text>
request write(name: Text, note: Text) = POST "/notes/{name}"
write |> merge note into notes[name] |> reply {}
"""


def case():
    s3, outcomes = S3(), []
    with Rig(PROGRAM, memory="1GiB", options="--nodes shelf=9") as rig:
        for n in range(520):
            assert rig.ask("POST", f"/notes/n{n}", {"note": base64.b64encode(os.urandom(45000)).decode()}) == {}, (
                "a write failed"
            )
        s3.rate = (40 if CONTROL else 10) * 10**6 / 8
        for _ in range(2):
            began = time.time()
            r = rig.becalm("backup cluster.toml --to s3://bucket/shop")
            held = sum(len(data) for data, *_ in list(s3.objects.values())) >> 20
            outcomes.append(f"exit {r.returncode} after {time.time() - began:.0f} s, with {held} MiB in the place")
            print(outcomes[-1], "…" + last_words(r))
            if r.returncode == 0:
                assert held > 60, "the backup is too small to tell"
                return False, outcomes[-1]
            assert "s3://" in r.stderr, "the backup failed for another reason"
        return True, "; again: ".join(outcomes)


judge(case)
