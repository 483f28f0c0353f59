"""`reconcile list` names an earlier version's `--once N`, and `reconcile bar` counts N in the newest. A retired state's steps are run too.

The edit puts a `once` at another role before two others, and takes the `take` out. After a restore, each printed command is run, with a
file that has every column. With --control the new `once` is left out.
Promise: recovery.md, "What `resume` needs": it "refuses until each command below has run".
"""

import re

from _desk import CONTROL, Machines, Up, conclude, must, resume_command, run, say, write

HEAD = """role Hall by show: Text, replicas 3
role Door by show: Text, replicas 3
state title at Door: Ordered<Text> = ""
request buy(show: Text, buyer: Text) = PUT "/shows/{show}/buyers/{buyer}"
"""
FIRST = (
    HEAD
    + """state tickets at Hall: Bounded
request restock(show: Text, id: Text) = PUT "/shows/{show}/tickets/{id}"
restock |> merge 5 into tickets[show] by id |> reply {}
buy
  |> if buyer == "staff" =>
       once buyer at Hall[show]
       |> take 1 from tickets[show] as seat ordered "a race"
            else short, busy, unavailable => reply "no"
       |> commit seat
       |> reply "yes"
  |> once buyer at Hall[show]
  |> take 1 from tickets[show] as ticket ordered "a race"
       else short, busy, unavailable => reply "no"
  |> commit ticket
  |> reply "yes"
"""
)
EDITED = (
    HEAD
    + "retired state tickets\nbuy\n"
    + (
        ""
        if CONTROL
        else """  |> if buyer == "guest" =>
       once buyer at Door[show]
       |> reply "guest"
"""
    )
    + """  |> if buyer == "staff" =>
       once buyer at Hall[show]
       |> reply "free"
  |> once buyer at Hall[show]
  |> reply "free"
"""
)


def case():
    write("hall/hall.calm", FIRST)
    site = Machines("hall")
    site.ok("PUT", "/shows/s/tickets/t1")
    site.ok("PUT", "/shows/s/buyers/ada")
    write("edited/hall.calm", EDITED)
    site.upgrade("edited", "--accept-repeats")
    must(f"backup {site.file} --to place")
    site.stop_all()
    must("restore folder --from place --dir restored")
    Up("edited --dir restored --quiet-seconds 1")
    for step in ("calls", "abandon", "takes"):
        must(f"reconcile {step} restored")
    listed, resume = resume_command("restored")
    say(listed)
    write("bars.csv", "show,buyer\ns,bob\n")
    for once in sorted(set(re.findall(r"reconcile bar CLUSTER buy FILE( --once \d)?", listed))):
        must(f"reconcile bar restored buy bars.csv{once}")
    if "tickets" in listed:
        write("items.csv", "show\ns\n")
        write("increments.csv", "show,identity,amount\ns,t1,5\n")
        counts = must("reconcile counters restored tickets items.csv --increments increments.csv").stdout
        write("counts.csv", re.sub(r"(?m),$", ",3", counts))
        must("reconcile lower restored tickets counts.csv")
    if (done := run(resume)).returncode:
        return f"every printed command has run, and `resume` says: {' '.join(done.text.split())[:500]}"


conclude(case, "the printed commands were enough")
