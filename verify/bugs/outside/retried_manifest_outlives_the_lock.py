"""A backup succeeds and is listed although its files have been deleted, since the library repeats its manifest after the lock has lapsed.

1. Take a backup in S3. Add to carts, and begin a second. On another machine, `backups --keep 14` waits for it.
2. Just as the backup sends its manifest, its machine loses its link to S3 for 25 s. (--control: it does not.)
   No process is paused. The lock lapses after 20 s, and `--keep` deletes the new files, which no manifest names.
   After 30 s the library gives the lost request up, and sends it again.
3. Verify every backup that is listed.
Expected: all are sound. The command may fail, or take another cut.
Promise: P129, "A backup is listed only once it is whole" (docs/operations/backups.md), and "A command that has not renewed it for 12 s
neither deletes nor writes a manifest" (journal/backup.md)."""

import os
import subprocess
import threading
import time

from _s3 import CONTROL, S3, fill, judge, last_words, shop


def case():
    s3, place = S3(), "s3://bucket/shop"
    with shop() as rig:
        fill(rig, 20)
        rig.must(f"backup cluster.toml --to {place}")
        fill(rig, 20, "later")
        cut_at = []

        def fault(method, key):
            if s3.asking.access_key == "keeper":
                return
            if method == "PUT" and "/backups/" in key and not cut_at:
                cut_at.append(time.time())
                rig.procs["keep"] = subprocess.Popen(
                    [os.environ["BECALM"], "backups", place, "--keep", "14"],
                    env={**os.environ, "AWS_ACCESS_KEY_ID": "keeper"},
                )
            if cut_at and time.time() < cut_at[0] + 25 and not CONTROL:
                threading.Event().wait()

        s3.fault = fault
        r = rig.becalm(f"backup cluster.toml --to {place}")
        print(f"backup: exit {r.returncode}: {last_words(r)}")
        assert cut_at, "no manifest was sent"
        rig.procs["keep"].wait(120)
        s3.fault = lambda *_: None
        ids = [line.split("\t")[0] for line in rig.must(f"backups {place}").splitlines()[1:]]
        checks = {id: rig.becalm(f"backups {place} --verify {id}") for id in ids}
        broken = [
            f"{id} is listed, and lacks {v.stderr.count('is missing')} files"
            for id, v in checks.items()
            if v.returncode
        ]
        restore = rig.becalm(f"restore folder --from {place} --dir drill")
        print(f"restore: exit {restore.returncode}: {last_words(restore)}")
        return bool(broken), f"the backup exited with {r.returncode}; " + (
            "; ".join(broken) or f"all {len(ids)} that are listed are sound"
        )


judge(case)
