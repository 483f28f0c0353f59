"""The example `seats`, with 4,000 seats, all booked. A backup is taken while the bookings are cancelled. Every cancellation ends, and all seats
are then booked for good. The cluster is lost, restored, and reconciled by the steps of backups.md: every sale is barred,
and the counter is lowered to its true count, 0. It is then resumed.

Expected: no seat is free. "a counter has no more units than the operator has counted" (docs/guarantees.md), and P134.
With --control the backup is taken when no request is in flight."""

import re
import shutil
import threading
import time

from _ops import CONTROL, SEATS, WORK, becalm, conclude, in_parallel, last, must, up, write

SEATS_IN_ALL = 4000


def attempt(n):
    old, names = up(f"seats --dir old{n} --separate"), [f"b{i}" for i in range(SEATS_IN_ALL)]

    def book(cluster, name, seats=1):
        return cluster.ask("PUT", f"/bookings/{name}", {"seats": {"stalls": seats}})

    assert old.ask("POST", "/sections/stalls/seats", {"id": "all", "seats": SEATS_IN_ALL}) == {}
    in_parallel(names, lambda name: book(old, name))
    cancelling = threading.Thread(
        target=in_parallel, args=(names, lambda name: old.ask("DELETE", f"/bookings/{name}"), 48), daemon=True
    )
    cancelling.start()
    time.sleep(0.4)
    if not CONTROL:
        must(f"backup old{n} --to place{n}")
    cancelling.join()
    if CONTROL:
        time.sleep(1)
        must(f"backup old{n} --to place{n}")
    assert old.ask("GET", "/sections/stalls") == {"free": SEATS_IN_ALL}
    sold = [f"sold{i}" for i in range(SEATS_IN_ALL // 20)]
    assert all(book(old, name, 20)["status"] == "booked" for name in sold) and old.ask("GET", "/sections/stalls") == {
        "free": 0
    }
    old.stop()
    shutil.rmtree(f"{WORK}/old{n}")

    dir = f"new{n}"
    must(f"restore folder --from place{n} --dir {dir}")
    new = up(f"seats --dir {dir} --quiet-seconds 1", host=2)

    def steps_1_to_3():
        write("calls.csv", must(f"reconcile calls {dir}"))
        must(f"reconcile answers {dir} calls.csv")
        print(must(f"reconcile abandon {dir}").strip())

    between = [
        line
        for line in must(f"workflows {dir}").splitlines()
        if "folded" in line and "added" not in line and "holds take" not in line and "took" not in line
    ]
    steps_1_to_3()
    print(len(between), "cancellations had folded, and had yet to return their seats")
    write("books.csv", "\n".join(["booking"] + names + sold))
    print(last(becalm(f"reconcile bar {dir} book books.csv").stderr))
    must(f"reconcile takes {dir}")
    resume = re.search(r"becalm (resume.*)", must(f"reconcile list {dir}"))[1]
    write("items.csv", "section\nstalls\n")
    write("counts.csv", must(f"reconcile counters {dir} free items.csv").strip() + "0\n")
    print(last(must(f"reconcile lower {dir} free counts.csv")))
    assert new.ask("GET", "/sections/stalls") == {"free": 0}
    must(resume)
    time.sleep(5)
    steps_1_to_3()
    free, extra = new.ask("GET", "/sections/stalls")["free"], book(new, "one-too-many")
    print("free:", free, "- one more booking:", extra, "- status exits with", becalm(f"status {dir}").returncode)
    new.stop()
    shutil.rmtree(f"{WORK}/{dir}")
    return (
        between,
        extra["status"] == "booked"
        and f"all {SEATS_IN_ALL} seats are sold and were recounted as 0, but after `resume` {free} are free, and one more was booked",
    )


def run():
    write("seats/seats.calm", SEATS)
    for n in range(4):
        between, wrong = attempt(n)
        if wrong or between or CONTROL:
            return wrong
    raise Exception("no backup had a cancellation between its fold and its merge")


conclude(run, "no seat is free after the recount")
