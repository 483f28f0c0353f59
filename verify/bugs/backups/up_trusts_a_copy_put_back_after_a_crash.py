"""The folder of a running, idle `becalm up` is copied. The only seat is then booked. `up` is killed, as by a power cut. The operator
deletes DIR/data, puts the copy back with `cp -a COPY/. DIR`, and runs `becalm up` with no option.

Expected: `up` "refuses a folder that may be old" (docs/up.md), or else the booking is there.
With --control all of DIR is deleted before the copy is put back, and `up` refuses it."""

import shutil
import subprocess
import time

from _ops import CONTROL, SEATS, WORK, Up, becalm, conclude, up, write


def run():
    write("seats/seats.calm", SEATS)
    first = up("seats --dir dir")

    def book(cluster, name):
        return cluster.ask("PUT", f"/bookings/{name}", {"seats": {"stalls": 1}}, patience=10)

    assert first.ask("POST", "/sections/stalls/seats", {"id": "all", "seats": 1}) == {}
    time.sleep(2)
    subprocess.run("cp -a dir copy".split(), cwd=WORK, check=True)
    assert book(first, "ada")["status"] == "booked"
    first.process.kill()
    first.process.wait()
    time.sleep(3)
    assert first.ask("GET", "/sections/stalls", patience=0) == 504
    shutil.rmtree(f"{WORK}/dir" if CONTROL else f"{WORK}/dir/data")
    subprocess.run("cp -a copy/. dir".split(), cwd=WORK, check=True)
    second = Up("seats --dir dir")
    if not second.is_up:
        assert "--restored" in second.said(), second.said()
        return
    ada, bob = second.ask("GET", "/bookings/ada"), book(second, "bob")
    print("Ada's booking:", ada, "- Bob's:", bob, "- status exits with", becalm("status dir --wait 10").returncode)
    if isinstance(bob, dict) and bob["status"] == "booked":
        return "`up` served an old copy with no word: a confirmed booking is gone, and its seat was sold again"


conclude(run, "the old copy was not served as the latest")
