"""`seats` under `becalm up --separate`. A copy of the folder lacks the data folders of one shard, as when the copy was cut short
or their volume is not mounted. `becalm up --restored` is run on it.

Expected: it refuses, and names what is missing. "A node whose data folder or anchor has gone stops with an error" (docs/up.md), and P57.
With --control the copy is whole."""

import shutil
import subprocess
import time

from _ops import CONTROL, SEATS, WORK, Up, conclude, up, write


def run():
    write("seats/seats.calm", SEATS)
    first = up("seats --dir dir --separate --nodes booking=3 --nodes section=3")
    assert first.ask("POST", "/sections/stalls/seats", {"id": "all", "seats": 5}) == {}
    assert first.ask("PUT", "/bookings/ada", {"seats": {"stalls": 1}})["status"] == "booked"
    before = first.ask("GET", "/bookings/ada")
    time.sleep(2)
    first.stop()
    subprocess.run("cp -a dir copy".split(), cwd=WORK, check=True)
    for n in "" if CONTROL else "123":
        shutil.rmtree(f"{WORK}/copy/data/booking-{n}")
    second = Up("seats --dir copy --restored")
    print(second.said())
    if not second.is_up:
        assert not CONTROL and "booking-" in second.said(), second.said()
        return
    after = second.ask("GET", "/bookings/ada")
    if after != before:
        return f"`up --restored` made a missing shard anew, and said nothing of it: the booking was {before}, and is {after}"


conclude(run, "no shard was started empty")
