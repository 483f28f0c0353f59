"""Once a place is full, `backups --keep` cannot free it, since it must first write a lock.

1. Take three backups in S3.
2. The bucket reaches its quota, so it refuses every upload, and still deletes. (--control: it has room.)
3. Run `becalm backups --keep 1`.
Expected: two are dropped, or the error names an option by which they can be.
Promise: "Backups share their files, so delete nothing by hand or by a bucket's lifecycle rule" (docs/operations/backups.md) leaves only this command."""

import re

from _s3 import CONTROL, S3, fill, judge, last_words, shop


def case():
    s3 = S3()
    with shop() as rig:
        for n in range(3):
            fill(rig, 5, f"round{n}")
            rig.must("backup cluster.toml --to s3://bucket/shop")
        s3.fault = lambda method, key: (403, "QuotaExceeded") if method == "PUT" and not CONTROL else None
        r = rig.becalm("backups s3://bucket/shop --keep 1")
        print(f"exit {r.returncode}: …{last_words(r)}")
        left = len(rig.must("backups s3://bucket/shop").splitlines()) - 1
        return left > 1 and not re.search(
            r"[ `]--[a-z]", r.stderr
        ), f"`--keep 1` exited with {r.returncode}, and left {left} of 3 backups"


judge(case)
