"""1. Three machines and a spare, with agents. Pads expire after 20 seconds.
2. `becalm upgrade` rolls out an edit by which they expire after 10 years. It ends with "Every node serves version ...".
3. Clients write 40 pads.
4. Machine 1 dies, and the spare takes its nodes.

Expected: the pads stay. expiry.md: "Nothing goes early" (P110); what was acknowledged survives a lost machine (P2, P3).
Refusing the upgrade, or the spare, would do too.
What happens: `upgrade` has left the spare with the old binaries. Its replica expires the pads, on every replica and for good.
With --control, the spare is set up after the upgrade."""

import time

from _fleet import CONTROL, bug, last, main, need, ok, say, until

OLD = """
role Pad by pad: Text, replicas 3
state notes at Pad: Set<Text>
  expires after 20 seconds at Pad ordered "a note at the last moment saves the pad, or gets 410"
request write(pad: Text, note: Text) = POST "/pads/{pad}"
request show(pad: Text) = GET "/pads/{pad}"
write |> merge note into notes[pad] |> reply {}
show |> read notes[pad] as all ordered "others are writing" |> reply all
"""


def case(f):
    def name_the_spare():
        f.add(4)
        f.must_scale(*f.listing((1, 2, 3), spares=(4,)), "--replace-after", 8)

    f.found(OLD, options=("--nodes", "gateway=3", "--groups", 3))
    if not CONTROL:
        name_the_spare()
    code, said = f.upgrade(OLD.replace("20 seconds", "10 years"))
    if code and "spare" in said:
        ok(f"the upgrade does not pass over the spare: {last(said)}")
    need(code == 0, f"the upgrade failed: {last(said)}")
    if CONTROL:
        f.bin = next(f.op.glob("builds/*/bin"))
        name_the_spare()
    f.fill()
    f.kill(1)
    if not until(lambda: f.duty(4, asking=2) == "Serving", 60):
        need("spare" in f.log(2), "the spare was not called up")
        ok(f"the stale spare is not used: {last(f.log(2))}")
    if until(lambda: 410 in f.survey(2), 90, 30):
        time.sleep(15)
    seen = f.survey(2)
    f.scale()
    code, said = f.status()
    say(seen, "| status gives", code, "|", last(said))
    if 410 in seen or "empty" in seen:
        bug(f"pads that are to live for 10 years are gone for good, a minute after a spare took over: {seen}")
    need(set(seen) == {"right"}, f"the pads read as {seen}")
    ok("all 40 pads are there")


main(case)
