"""Upgrade, roll back, mend, upgrade: a workflow of the rolled-back version is then run by the one before it, and its shard panics.

Steps: `becalm upgrade` adds a last variant, `refund`, to an enum that no state stores. A workflow waits with it in its event.
`becalm rollback`. Then `becalm upgrade` to a version that keeps the variant, and has one more field in the workflow's reply.
Expected: "A workflow is finished by exactly the version that admitted it" (edits.md; P60), and the cluster stays up (P125).
Control: no rollback in between."""

from _edits import CONTROL, Live, bug, edited, main, need, ok, until
from _variants import V1


def test():
    request = ("POST", "/orders/a", {"action": "refund"})
    with Live() as it:
        it.start(edited(V1, "ship, hold, refund", "ship, hold"))
        need(it.upgrade(V1).returncode == 0, "the first upgrade failed")
        it.once(*request, timeout=3)
        need(until(it.has_workflows, 30), "the workflow is not in flight")
        if not CONTROL:
            need(it.rollback().returncode == 0, "the rollback failed")
        third = it.upgrade(edited(V1, "{ did: action }", "{ did: action, order }"))
        if third.returncode and not it.panics():
            need("cannot run on the data" in third.stdout and not CONTROL, "the last upgrade failed")
            ok("the last edit is refused")
        it.ask("PUT", "/orders/a/approval", patience=10)
        got = it.ask(*request, patience=10 if it.panics() else 45)
        if it.panics():
            bug(
                f"the request gets {got}, another order gets {it.ask('PUT', '/orders/b/approval', patience=0)}, and nodes panic: {it.panics()}"
            )
        if got != {"did": "refund"}:
            bug(f"the workflow's answer is {got}")
        ok("the workflow ended as it began")


main(test)
