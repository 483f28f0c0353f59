"""An empty object `PREFIX/backups/` makes `backup`, `backups` and `restore` panic.

S3 has no folders, so its console, AWS DataSync, s3fs and some other providers store a folder as an empty object whose key ends in `/`.
1. Take a backup in S3.
2. Copy the place to another prefix as those tools do: every object, and a marker for each folder. (--control: no markers.)
3. List, verify and restore the copy, take another backup into it, and drop the first.
Expected: all five work.
Promise: "`$PLACE` is a folder or `s3://BUCKET/PREFIX`" (docs/operations/backups.md), and P129, P131 and P305."""

import os

from _s3 import CONTROL, S3, fill, judge, last_words, shop


def case():
    s3 = S3()
    with shop() as rig:
        fill(rig, 20)
        rig.must("backup cluster.toml --to s3://bucket/first")
        for key, (data, *_) in list(s3.objects.items()):
            parts = ["copy", *key.split("/")[1:]]
            s3.put("/".join(parts), data)
            for depth in range(1, 0 if CONTROL else len(parts)):
                s3.put("/".join(parts[:depth]) + "/", b"")
        assert CONTROL or "copy/backups/" in s3.objects, "the place has no folder `backups`"
        place = "s3://bucket/copy"
        commands = [
            f"backups {place}",
            f"backups {place} --verify",
            f"restore folder --from {place} --dir drill",
            f"backup cluster.toml --to {place}",
            f"backups {place} --keep 1",
        ]
        os.environ["RUST_BACKTRACE"] = "0"
        failed = [(words, r) for words in commands if (r := rig.becalm(words)).returncode]
        for words, r in failed:
            print(f"becalm {words}: exit {r.returncode}: {last_words(r)}")
        panics = sum("panicked" in r.stderr for _, r in failed)
        return bool(
            failed
        ), f"{len(failed)} of {len(commands)} commands failed on a whole copy of the place, {panics} by a panic"


judge(case)
