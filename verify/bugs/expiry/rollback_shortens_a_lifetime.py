"""`becalm rollback` goes back to a shorter lifetime with no consent, and data is deleted.

1. Version 1 keeps pads and answers for 10 seconds. `becalm upgrade` rolls out version 2, which keeps them for 30 days.
2. Clients write 20 pads and file 10 of them, under version 2.
3. The operator runs `becalm rollback`, with no flag. (Control: version 1 also says 30 days.)

Expected: the command refuses, or the data stays. verify/promises.md, P123: an edit "that deletes data needs `--accept-expiry`".
"""

import re
import time

from _common import CONTROL, Rig, need, until, verdict
from _pads import fill, gone, program


def case():
    with Rig(program("30 days" if CONTROL else "10 seconds")) as r:
        r.write("v2.calm", program("30 days").replace("has been filed.", "is filed."))
        code, said = r.rollout("upgrade", "cluster.toml", "v2.calm")
        need(code == 0, f"the upgrade failed: {said[-200:]}")
        fill(r)
        time.sleep(22)
        need(gone(r) == 0, "data went under the long lifetime")
        code, said = r.rollout("rollback", "cluster.toml")
        print(said)
        need(code == 0 or re.search("expir|lifetime|delete", said), f"the rollback failed: {said[-200:]}")
        need(r.healthy(), "the cluster is not healthy")
        until(lambda: gone(r) == 30, 35, 2)
        lost = gone(r)
        return (
            lost,
            f"`becalm rollback` exited with {code}, and {lost} of 30 keys and answers that were to be kept for 30 days get 410",
        )


verdict(case)
