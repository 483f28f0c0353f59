"""A workflow in flight is run by a later version that lacks its variant, and its shard's leader panics.

Steps: a workflow waits with `Action.refund` in its event. One edit removes that variant, and adds a state, and a field to the workflow's reply.
The next takes that field away again. Both are accepted. The workflow then has its first version number, with another enum.
Expected: "A workflow is finished by exactly the version that admitted it" (edits.md; P60), or an edit is refused.
Control: the same two edits, with the enum left alone."""

from _edits import Up, bug, main, ok
from _variants import outlast


def test():
    with Up() as it:
        got = outlast(it, "refund", "ship, hold")
        if it.panics():
            bug(f"both edits are accepted, the request gets {got}, and nodes panic: {it.panics()}")
        if got != {"did": "refund"}:
            bug(f"both edits are accepted, and the workflow's answer is {got}")
        ok("the workflow ended as it began")


main(test)
