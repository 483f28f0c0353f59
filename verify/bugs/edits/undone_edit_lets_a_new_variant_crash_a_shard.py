"""A version that cannot read the data is carried again once the newest program no longer makes the new variant, and its shard panics.

Steps: a workflow of version 1 waits before it reads a set of `Badge`. Two edits add the variant `gold`, exactly as edits.md says.
Store one. Undo the second edit, so that `gold` is `later` again. `up` now carries version 1 again. Let the workflow go on.
Expected: no node panics. "An edit that would misread stored data is refused, by the compiler and again by the nodes" (guarantees.md; P123).
Control: the workflow ends before the second edit."""

from _edits import Up, bug, edited, main, ok
from _undone import BASE, undo_second_edit

V1 = (
    BASE
    + """
enum Badge { bronze, silver }
state badges at User: Set<Badge>
request award(user: Text, badge: Badge) = POST "/users/{user}/badges"
award |> merge badge into badges[user] |> reply {}
visit
  |> once id at User[user]
  |> read verified[user] as is_verified until is_verified
  |> read badges[user] as all ordered "the badges of the moment"
  |> reply { points: [match badge { bronze => 1, silver => 2 } for badge in all] }
"""
)


def test():
    with Up() as it:
        v2 = edited(V1, "silver }", "silver, later gold }", "silver => 2", "silver => 2, gold => 3")
        v3 = edited(v2, "later gold", "gold")
        got = undo_second_edit(it, V1, v2, v3, ("POST", "/users/a/badges", {"badge": "gold"}))
        if it.panics():
            bug(
                f"every edit is accepted; another user's merge gets {it.ask('PUT', '/users/b/verified', patience=0)}; panics: {it.panics()}"
            )
        ok(f"no node panics, and the workflow gets {got}")


main(test)
