"""A forced recovery serves a sealed key again after it has expired (the rest of bug 1600).

Steps: pads are `sealed with Int for 30 seconds`, by workflows at `Desk`. One replica of `Pad` stops just after the seals.
The pads expire, and get 410. The other two replicas lose their disks. `Desk` loses nothing. Force the recovery, and resume.
Expected: every pad still gets 410.
Promise: docs/operations/expiry.md, "neither an edit nor the loss of a key's own replicas brings back a key that is gone".
--control: the replica stops only once the pads have expired."""

import time

from _common import CONTROL, Cluster, main, need, until

PROGRAM = """role Pad by pad: Text, replicas 3
role Desk by pad: Text, replicas 3
state notes at Pad: Set<Text> sealed with Int for 30 seconds
request write(pad: Text, note: Text) = POST "/pads/{pad}"
request show(pad: Text) = GET "/pads/{pad}"
request file(pad: Text) = POST "/pads/{pad}/filing"
write |> merge note into notes[pad] else sealed => error 409 "filed" "It has been filed." |> reply {}
show |> read notes[pad] as all else sealed => reply all |> reply so far all
file
  |> once pad at Desk[pad]
  |> seal notes[pad] as all ordered "a note that races with filing lands on one side of it"
       else sealed, busy, unavailable => error 409 "busy" "It cannot be filed."
  |> commit all with count(all)
  |> reply {}
"""
PADS = [f"/pads/p{n}" for n in range(20)]


def test():
    with Cluster(PROGRAM) as rig:
        for pad in PADS:
            need(rig.send("POST", pad, {"note": "private"})[0] == 200, "a note was not saved")
            need(rig.send("POST", f"{pad}/filing", {})[0] == 200, "a pad was not filed")
        time.sleep(2)
        if not CONTROL:
            rig.stop("pad-3")
        need(until(lambda: all(rig.send("GET", pad)[0] == 410 for pad in PADS), 90), "the pads did not expire")
        time.sleep(3)
        if CONTROL:
            rig.stop("pad-3")
        rig.lose_disks("pad-1", "pad-2")
        rig.start("pad-1", "pad-2", "pad-3")
        rig.force_recover("pad-3")
        need(rig.ready() and rig.resume(), "the shard was not resumed")
        began, back = time.time(), [it for pad in PADS if (it := rig.send("GET", pad))[0] != 410]
        until(lambda: all(rig.send("GET", pad)[0] == 410 for pad in PADS), 60)
        return back, f"{len(back)} of 20 pads that got 410 are back for {time.time() - began:.0f} s: {back[:1]}"


main(test)
