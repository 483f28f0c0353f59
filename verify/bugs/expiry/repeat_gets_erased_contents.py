"""A repeat that is sent after an erasure was confirmed gets 200, with the erased contents.

1. Two requests at `Desk[ann]` read her diary. One then waits for a service, and the other at a threshold. Both clients get 504.
2. The diary is erased, and that is confirmed. A view gets 410.
3. Each client repeats its request. Then the service answers, and the threshold is met. (Control: they repeat only afterwards.)

Expected: 410. docs/language.md, `erase`: "These are then gone for good: … the answer of every other `once` at that role and key".
docs/operations/expiry.md: "A key that a request has erased gets 410 at once."
"""

import threading
import time

from _common import CONTROL, Rig, background, need, until, verdict
from _diary import PROGRAM


def case():
    with Rig(PROGRAM) as r:
        paths, up = ["/diaries/ann/prints/a", "/diaries/ann/copies/b"], threading.Event()
        r.provider.respond = lambda *call: r.provider.charge(*call) if up.is_set() else (503, {})
        need(r.ask("POST", "/diaries/ann", {"text": "SECRET"}) == {}, "the write failed")
        first = [wait()[0] for wait in [background(lambda p=p: r.once("PUT", p, {})) for p in paths]]
        need(first == [504, 504] and r.provider.attempts, f"the first tries got {first}")
        erasure = background(lambda: r.ask("DELETE", "/diaries/ann/x", patience=90))
        if not until(lambda: r.ask("GET", "/diaries/ann") == 410, 20):
            print("the erasure waits for the workflows")
            up.set()
            r.ask("PUT", "/approvals/b", {})
        need(erasure() == {"erased": True} and r.ask("GET", "/diaries/ann") == 410, "the erasure failed")

        def repeat():
            return [background(lambda p=p: r.ask("PUT", p, {}, patience=90)) for p in paths]

        if not CONTROL:
            repeats = repeat()
            time.sleep(2)
        up.set()
        need(r.ask("PUT", "/approvals/b", {}) == {}, "the approval failed")
        if CONTROL:
            need(until(lambda: r.provider.charges, 90), "the call was not retried")
            time.sleep(35)
            repeats = repeat()
        answers = [wait() for wait in repeats]
        print("repeats:", answers, "and again:", [r.ask("PUT", p, {}) for p in paths])
        leaks = sum("SECRET" in str(it) for it in answers)
        need(leaks or answers == [410, 410], f"the repeats got {answers}")
        return leaks, f"{leaks} of 2 repeats that began after the erasure was confirmed got the erased contents"


verdict(case)
