"""A request to S3 is repeated for only a few seconds, and not for 60. So a short outage ends a backup or a restore.

1. Take a backup in S3. From its first upload of a file, S3 answers 503 SlowDown to uploads of files for 25 s.
2. Restore a backup. From its first download of a file, S3 does the same to those. (--control: S3 never fails.)
Expected: both commands wait, and succeed.
Promise: "For how long a request to S3 is repeated", 60 s (`RETRY_FOR` in crates/tools/backup/src/place.rs)."""

import time

from _s3 import CONTROL, S3, fill, judge, last_words, shop


def case():
    s3, failed = S3(), []
    with shop() as rig:
        fill(rig, 20)
        rig.must("backup cluster.toml --to s3://bucket/shop")
        fill(rig, 20, "later")
        for words in (
            "backup cluster.toml --to s3://bucket/shop",
            "restore folder --from s3://bucket/shop --dir drill",
        ):
            met = []

            def fault(method, key):
                if "/files/" in key:
                    met.append(time.time())  # noqa: B023
                    return (503, "SlowDown") if not CONTROL and met[-1] < met[0] + 25 else None  # noqa: B023

            s3.fault = fault
            r = rig.becalm(words)
            assert met, f"`{words}` asked for no file: {last_words(r)}"
            print(f"{words}: exit {r.returncode}: …{last_words(r)}")
            if r.returncode:
                failed.append(f"`{words.split()[0]}` gave up {time.time() - met[0]:.0f} s into an outage of 25 s")
        return bool(failed), "; ".join(failed) or "both commands succeeded"


judge(case)
