"""A build in a clean folder shortens a lifetime. Neither the compiler nor the nodes ask for consent, and data is deleted.

1. A cluster keeps pads and answers for 30 days. Clients write 20 pads and file 10.
2. The program is edited to say 10 seconds, and built in a new folder, as a CI job does. No flag is given. (Control: 31 days.)
3. The nodes are restarted on that build. If they refuse it, they go back to the old build.

Expected: the nodes refuse the build, or the data stays. verify/promises.md, P123: an edit is refused "by the compiler and again by
the nodes … one that deletes data needs `--accept-expiry`".
"""

import re

from _common import CONTROL, Rig, need, until, verdict
from _pads import fill, gone, program


def case():
    with Rig(program("30 days")) as r:
        fill(r)
        r.build("v2", program("31 days" if CONTROL else "10 seconds"))
        r.restart_all("v2")
        accepted = r.healthy(30)
        if not accepted:
            refusals = [
                n
                for n in r.nodes
                if r.procs[n].poll() is not None or re.search("incompatible|lifetime|expir", r.read(f"{n}.log"))
            ]
            need(refusals, "the restart failed for another reason")
            r.restart_all("v1")
        need(r.healthy(), "the cluster is not healthy")
        until(lambda: gone(r) == 30, 40, 2)
        lost = gone(r)
        return (
            lost,
            f"the nodes {'took' if accepted else 'refused'} the build, and {lost} of 30 keys and answers that were to be kept for 30 days get 410",
        )


verdict(case)
