"""The check that a place is of one cluster is made before the lock is waited for. So `--keep` drops another cluster's only backup.

1. Run two clusters, the shop and a staging copy, whose schedules name the same new place.
2. Begin the shop's first backup. While it copies, begin staging's. (--control: begin that once the shop's has ended.)
3. If staging's succeeded, its schedule goes on with `backups --keep 1`.
Expected: staging's backup is refused, as it is in the control, and the shop's stays.
Promise: P129, and "One command at a time changes a place, and it is of one cluster and one restore" (journal/backup.md, rule 7)."""

import threading
import time

import rig as rigs
from _s3 import CONTROL, S3, fill, judge, last_words, shop


def case():
    s3, place = S3(), "s3://bucket/backups"
    with shop() as live:
        rigs.PORT += 200
        with shop() as staging:
            fill(live, 20)
            copying = threading.Event()

            def slowly(method, key):
                if method == "PUT" and "/files/" in key and not copying.is_set():
                    copying.set()
                    time.sleep(8)

            s3.fault, results = slowly, []
            first = threading.Thread(target=lambda: results.append(live.becalm(f"backup cluster.toml --to {place}")))
            first.start()
            assert copying.wait(60), "the shop's backup copied nothing"
            if CONTROL:
                first.join()
            second = staging.becalm(f"backup cluster.toml --to {place}")
            first.join()
            assert results[0].returncode == 0, last_words(results[0])
            print(f"staging's backup: exit {second.returncode}: {last_words(second)}\n{live.says(f'backups {place}')}")
            if second.returncode == 0:
                print(staging.says(f"backups {place} --keep 1"))
            is_kept = live.becalm(f"backups {place} --verify {results[0].stdout.strip()}").returncode == 0
            again = live.becalm(f"backup cluster.toml --to {place}")
            print(f"the shop's next backup: exit {again.returncode}: {last_words(again)}")
            return not is_kept or again.returncode != 0, (
                f"staging's backup was {'refused' if second.returncode else 'taken'}, the shop's only backup "
                f"{'is kept' if is_kept else 'was dropped'}, and its next was {'refused' if again.returncode else 'taken'}"
            )


judge(case)
