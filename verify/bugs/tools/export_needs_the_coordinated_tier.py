"""After any edit of a workflow, `export` of a state that it merges into fails while the *workflows'* shard has lost its majority.

The state's own replicas are all up, and no workflow is in flight. 0.6.0 exports it.
Promise: export.md; and an export is how an operator saves data before a forced recovery. With --control nothing is stopped.
"""

import time

from _desk import CONTROL, Machines, conclude, must, run, write
from _moved import EDITED, FIRST


def case():
    write("first/desk.calm", FIRST)
    write("edited/desk.calm", EDITED)
    site = Machines("first", "--separate")
    site.ok("PUT", "/returns/ada")
    site.ok("PUT", "/loans/ada")
    site.upgrade("edited")
    assert must(f"export {site.file} notes").stdout.count("lent") == 1
    for m in "" if CONTROL else "23":
        must(f"stop --dir site/m{m} --node desk-{m} --kill")
    began, done = time.time(), run(f"export {site.file} notes")
    if done.returncode:
        return f"with every replica of `notes` up, `export` printed nothing, and after {time.time() - began:.0f} s said: {' '.join(done.text.split())}"


conclude(case, "the state was exported")
