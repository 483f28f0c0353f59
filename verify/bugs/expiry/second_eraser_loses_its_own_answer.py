"""Of two erasures of one key that are under way together, both are answered 200, but the second one's answer is gone at once.

1. A request to close an account calls a service, and then erases the diary. Its `once` keeps its answer for a day.
2. While it is at its call, another request erases the same diary. (Control: another diary.)
3. The first request runs its `erase`, and gets 200 with its receipt. Its client repeats it at once.

Expected: both tries get the same. docs/language.md, `erase`: "Its own answer stays for that `once`'s duration, so that a client can
repeat the request". verify/promises.md, P141.
"""

import threading
import time

from _common import CONTROL, Rig, background, need, until, verdict
from _diary import PROGRAM


def case():
    with Rig(PROGRAM) as r:
        up = threading.Event()
        r.provider.respond = lambda *call: (up.wait(30), r.provider.charge(*call))[1]
        need(r.ask("POST", "/diaries/ann", {"text": "x"}) == {}, "the write failed")

        def close():
            return r.ask("PUT", "/diaries/ann/closings/a", {}, patience=60)

        first = background(close)
        need(until(lambda: r.provider.attempts, 20, 0.05), "no call was made")
        other = background(lambda: r.ask("DELETE", f"/diaries/{'bob' if CONTROL else 'ann'}/b", patience=60))
        time.sleep(2)
        up.set()
        need(other() == {"erased": True}, "the other erasure failed")
        first = first()
        again = close()
        need(first not in (503, 504) and again not in (503, 504), "no answer")
        return first != again, f"the erasing request got {first}, and its repeat got {again}"


verdict(case)
