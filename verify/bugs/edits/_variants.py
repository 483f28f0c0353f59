"""A workflow that waits with a variant in its event, while one edit changes it and its enum, and the next undoes only the first."""

from _edits import CONTROL, edited, need, ok, until

V1 = """
role Desk by order: Text, replicas 3
enum Action { ship, hold, refund }
state approved at Desk: Flag
request decide(order: Text, action: Action) = POST "/orders/{order}"
request approve(order: Text) = PUT "/orders/{order}/approval"
approve |> merge true into approved[order] |> reply {}
decide
  |> once order at Desk[order] ordered "the first action counts"
  |> read approved[order] as is_approved until is_approved
  |> reply { did: action }
"""


def outlast(it, action, variants):
    """Gives the answer that the waiting workflow gets under the third version, whose enum has these variants."""
    it.start(V1)
    it.once("POST", "/orders/a", {"action": action}, timeout=3)
    need(until(it.has_workflows, 30), "the workflow is not in flight")
    v3 = (V1 if CONTROL else edited(V1, "ship, hold, refund", variants)) + "state archived at Desk: Flag\n"
    it.edit(edited(v3, "{ did: action }", "{ did: action, order }"))
    if not it.up(v3, patience=40) and not it.panics():
        need("cannot run on the data" in it.said and not CONTROL, f"`up` failed: {it.said[-300:]}")
        ok("the last edit is refused")
    it.ask("PUT", "/orders/a/approval", patience=10)
    # The `once` gives its first answer whatever the action, and every version has this one.
    return it.ask("POST", "/orders/a", {"action": "hold"}, patience=10 if it.panics() else 45)
