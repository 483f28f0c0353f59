"""A backfill of a set is refused, with no option, for as long as one old workflow waits, although no step after its wait stores anything.

A loan merges its note, and then waits for 300 days. An edit changes that time. 0.6.0 copies the set.
Promise: send.md refuses only "while a workflow of another version may still change it". With --control the loan has ended.
"""

import time

from _desk import CONTROL, Up, conclude, must, run, write
from _moved import FIRST

FIRST = FIRST.replace('  |> merge "late" into notes[account]\n', "").replace("1 day", "300 days")


def case():
    write("desk/desk.calm", FIRST)
    up = Up("desk --dir live")
    if CONTROL:
        up.ok("PUT", "/returns/ada")
    up.ok("PUT", "/loans/ada")
    time.sleep(3)
    up.stop()
    write("desk/desk.calm", FIRST.replace("300 days", "200 days"))
    Up("desk --dir live")
    must("status live --ready --wait 60", quiet=True)
    write("notes.jsonl", must("export live notes").stdout)
    if (sent := run("send live copy notes.jsonl --export-of notes")).returncode:
        return " ".join(sent.text.split())


conclude(case, "the set was copied")
