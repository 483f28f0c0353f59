"""`becalm backup` deletes every file below `PLACE/locks/`, whoever wrote it, and says nothing.

1. A volume and a bucket have other programs' files below `locks/`. In the volume, one is a link to a folder elsewhere. (--control: they are below `other/`.)
2. Run `becalm backup --to` each.
Expected: the files are still there, whether the command takes its backup or refuses the place.
Promise: "A place may have other files, which are nobody's to delete" (crates/tools/backup/src/pieces.rs), and P214."""

import os
import pathlib
import time

from _s3 import CONTROL, S3, fill, judge, last_words, shop


def case():
    s3, folder, long_ago = S3(), "other" if CONTROL else "locks", time.time() - 3600
    with shop() as rig:
        fill(rig, 5)
        root = pathlib.Path(rig.dir)
        files = [
            root / "volume" / folder / "nightly-job.lock",
            root / "volume" / folder / "doors/codes.csv",
            root / "elsewhere/report.txt",
        ]
        for file in files:
            file.parent.mkdir(0o700, True, True)
            file.write_text("not Becalm's")
            os.utime(file, (long_ago, long_ago))
        (root / "volume" / folder / "link").symlink_to(root / "elsewhere")
        keys = [f"{folder}/nightly-job.lock", f"{folder}/doors/codes.csv"]
        for key in keys:
            s3.objects[key] = (b"not Becalm's", long_ago, '"0"')
        for place in ("volume", "s3://bucket"):
            r = rig.becalm(f"backup cluster.toml --to {place}")
            print(f"{place}: exit {r.returncode}: {last_words(r)}")
            assert r.returncode == 0 or place in r.stderr, "the backup failed for another reason"
        gone = [str(f.relative_to(root)) for f in files if not f.exists()] + [
            f"s3://bucket/{k}" for k in keys if k not in s3.objects
        ]
        return bool(gone), f"{len(gone)} of 5 files of others were deleted {' '.join(gone)}"


judge(case)
