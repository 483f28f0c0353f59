"""A leader tells a client 410 on the strength of an erasure that is not committed. The answer then comes back.

1. A request has answered `early`, and its workflow is at a slow call.
2. The two followers of `Desk` stall. A client asks for an erasure, which the leader cannot commit. (Control: no erasure is asked for.)
3. The first client repeats its request.
4. All nodes are killed. The followers come back first, and then the old leader. The client repeats its request again.

Expected: no 200 after a 410. verify/promises.md, P150: "An erased key and its answers get 410 for good."
"""

import signal
import time

from _common import CONTROL, Rig, Unknown, background, need, until, verdict
from _diary import PROGRAM


def case():
    with Rig(PROGRAM, options="--groups 1") as r:
        r.provider.respond = lambda *call: (time.sleep(20), (503, {}))[1]
        for who in ("ann", "bob", "cy"):
            path, answer = f"/diaries/{who}/orders/a", {"entries": ["x"]}
            need(r.ask("POST", f"/diaries/{who}", {"text": "x"}) == {}, "the write failed")
            leader = until(lambda: [n for n in r.of("desk") if r.metrics(n)["leader"]], 20)
            need(len(leader) == 1, "no leader")
            followers = [n for n in r.of("desk") if n not in leader]
            need(r.ask("PUT", path, {}) == answer, "the order failed")
            r.signal(signal.SIGSTOP, *followers)
            if not CONTROL:
                background(lambda: r.once("DELETE", f"/diaries/{who}/x"))  # noqa: B023
            time.sleep(0.1)
            repeat = background(lambda: r.once("PUT", path, {}))  # noqa: B023
            time.sleep(0.4)
            was_proposed = r.metrics(leader[0]).get("erased_keys_total")
            r.stop("gateway-1", *leader, *followers)
            first = repeat()[0]
            r.start("gateway-1", *followers)
            r.ask("PUT", path, {}, patience=60)
            r.start(*leader)
            need(r.becalm("status cluster.toml --ready --wait 60").returncode == 0, "the cluster is not ready")
            second, view = r.ask("PUT", path, {}), r.ask("GET", f"/diaries/{who}")
            print(who, was_proposed, first, second, view)
            if second == answer and (CONTROL or was_proposed):
                return (
                    first == 410,
                    f"the repeat got {first} while the followers were stalled, and after the restart 200 {second}",
                )
        raise Unknown("no erasure was proposed and then lost")


verdict(case)
