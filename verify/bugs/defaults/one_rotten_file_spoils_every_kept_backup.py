"""One byte rots in the backups' place. Each later backup reports success and shares that file, and `--keep` drops the only sound backup.

Steps: take a backup of a new cluster. Write until the replicas have tables, and take a second. Change one byte of one table in the place.
Then run the manual's two scheduled commands twice, with `--keep 2`. Verify what is left.
Expected: some backup that is left is sound, or one of the scheduled commands has failed.
Promise: docs/operations/backups.md, "A backup is listed only once it is whole"; P129.
--control: no byte is changed."""

import os
import pathlib
import re
import time

from _common import CONTROL, Cluster, b64, main, need

PROGRAM = """role Page by page: Text, replicas 3
state comments at Page: Set<Text> limit 10 ordered "the last places go to the first comments"
request post(page: Text, text: Text) = POST "/pages/{page}"
post |> merge text into comments[page] else full => error 413 "full" "The page is full." |> reply {}
"""


def test():
    with Cluster(PROGRAM, memory="64MiB") as rig:
        root = pathlib.Path(rig.dir)

        def backup():
            return time.sleep(1.1) or rig.run("backup cluster.toml --to place")[0]

        def tables():
            return [it for it in (root / "data").glob("*/**/tables/*") if it.stat().st_size > 100_000]

        need(backup(), "the first backup failed")
        for n in range(3000):
            need(
                rig.send("POST", f"/pages/{n}", {"text": b64(os.urandom(45_000))})[0] == 200, "a comment was not saved"
            )
            if n % 50 == 49 and len(tables()) >= 3:
                break
        time.sleep(5)
        need(backup(), "the second backup failed")
        starts = {it.read_bytes()[:4096] for it in tables()}
        victim = next(
            (it for it in (root / "place").rglob("*") if it.is_file() and it.read_bytes()[:4096] in starts), None
        )
        need(victim, "the place has none of the replicas' tables")
        if not CONTROL:
            before = victim.stat()
            text = bytearray(victim.read_bytes())
            text[len(text) // 2] ^= 1
            victim.chmod(0o600)
            victim.write_bytes(text)
            os.utime(victim, ns=(before.st_atime_ns, before.st_mtime_ns))
        is_silent = all(backup() and rig.run("backups place --keep 2")[0] for _ in range(2))
        ids = sorted(set(re.findall(r"\d{4}-\d\d-\d\dT\d\d-\d\d-\d\dZ\S*", rig.run("backups place")[1])))
        need(ids, "no backup is listed")
        sound = [id for id in ids if rig.run(f"backups place --verify {id}")[0]]
        return (
            is_silent and not sound,
            f"every scheduled command succeeded: {is_silent}; of the {len(ids)} backups that are left, {len(sound)} are sound",
        )


main(test)
