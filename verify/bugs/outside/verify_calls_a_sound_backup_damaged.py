"""While S3 refuses reads, `backups --verify` says that a sound backup "is not sound", lists its files, and advises deleting.

1. Take a backup in S3.
2. S3 answers each read of a file with 503 SlowDown for 20 s. Verify meanwhile. (--control: it never does.)
3. Verify again.
Expected: step 2 waits and passes, or says that it could not read the backup. It does not say that the backup is unsound.
Promise: P305, "Read all of the latest, or of one, and compare it with its checksums" (docs/operations/backups.md)."""

import re
import time

from _s3 import CONTROL, S3, fill, judge, last_words, shop


def case():
    s3 = S3()
    with shop() as rig:
        fill(rig, 20)
        rig.must("backup cluster.toml --to s3://bucket/shop")
        end = time.time() + (0 if CONTROL else 20)
        s3.fault = lambda method, key: (
            (503, "SlowDown") if method == "GET" and "/backups/" not in key and time.time() < end else None
        )
        r = rig.becalm("backups s3://bucket/shop --verify")
        print(f"exit {r.returncode}: …{last_words(r, 170)}")
        assert CONTROL or any(status == 503 for *_, status in s3.log), "no read was refused"
        end = 0
        print(rig.must("backups s3://bucket/shop --verify").strip())
        named = len(set(re.findall(r"s3://bucket/shop/files/[\w./-]+", r.stderr)))
        if r.returncode and re.search("is not sound|delete any", r.stderr):
            return (
                True,
                f"a sound backup was called not sound, with {named} sound files listed above the advice to delete",
            )
        return False, "the backup was not called unsound"


judge(case)
