"""After a rollback, `becalm upgrade` shortens the lifetime of what the rolled-back version stored, without `--accept-expiry`.

1. Version 2 adds pads, whose keys and answers are kept for 30 days. `becalm upgrade` rolls it out. Clients write 20 pads and file 10.
2. The operator runs `becalm rollback`. The pads stay on disk, as the manual says. (Control: no rollback.)
3. Version 3 is version 2 with 10 seconds in place of 30 days. The operator runs `becalm upgrade`, with no flag.

Expected: it is refused, as it is without the rollback. verify/promises.md, P123: an edit "that deletes data needs `--accept-expiry`".
"""

from _common import CONTROL, Rig, need, until, verdict
from _pads import fill, gone, program

OTHERS = """
state likes at Pad: Set<Text>
request like(pad: Text, who: Text) = PUT "/likes/{pad}/{who}"
like |> once who at Pad[pad] |> merge who into likes[pad] |> reply {}
"""


def case():
    with Rig("role Pad by pad: Text, replicas 3" + OTHERS) as r:
        r.write("v2.calm", program("30 days") + OTHERS)
        r.write("v3.calm", program("10 seconds") + OTHERS)
        code, said = r.rollout("upgrade", "cluster.toml", "v2.calm")
        need(code == 0, f"the upgrade failed: {said[-300:]}")
        fill(r)
        if not CONTROL:
            code, said = r.rollout("rollback", "cluster.toml")
            need(code == 0, f"the rollback failed: {said[-300:]}")
        code, said = r.rollout("upgrade", "cluster.toml", "v3.calm")
        print(said)
        if code:
            need("accept-expiry" in said, "the upgrade failed for another reason")
            return False, "the edit was refused"
        until(lambda: gone(r) == 30, 40, 2)
        lost = gone(r)
        return (
            lost,
            f"`becalm upgrade` asked for no consent, and {lost} of 30 keys and answers that were to be kept for 30 days get 410",
        )


verdict(case)
