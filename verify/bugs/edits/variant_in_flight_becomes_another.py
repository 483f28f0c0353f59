"""A workflow in flight is run by a later version whose enum has another order, and does another action than was asked.

Steps: a workflow waits with `Action.hold` in its event. One edit puts a new variant first, and adds a state, and a field to the workflow's reply.
The next takes that field away again. Both are accepted. The workflow then has its first version number, with another enum.
Expected: "A workflow is finished by exactly the version that admitted it" (edits.md; P60), or an edit is refused.
Control: the same two edits, with the enum left alone."""

from _edits import Up, bug, main, ok
from _variants import outlast


def test():
    with Up() as it:
        got = outlast(it, "hold", "cancel, ship, hold, refund")
        if got != {"did": "hold"}:
            bug(f"both edits are accepted, and the request for `hold` is answered {got}")
        ok("the workflow ended as it began")


main(test)
