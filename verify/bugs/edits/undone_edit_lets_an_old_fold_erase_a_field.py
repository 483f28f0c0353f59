"""A version that must not run on the data is carried again once the newest program no longer writes what it cannot keep.

Steps: a workflow of version 1 waits before a fold. Two edits add `email?`, exactly as edits.md says. Set an email. Undo the second edit.
`up` now carries version 1 again. Let the workflow go on.
Expected: the email stays (edits.md, What takes two edits; P123). No version has a fold that is written to drop it.
Control: the workflow ends before the second edit."""

from _edits import Up, bug, edited, main, need, ok
from _undone import BASE, undo_second_edit

V1 = (
    BASE
    + """
type Profile = { visits: Int }
state profile at User: Ordered<Profile> = { visits: 0 }
request show(user: Text) = GET "/users/{user}"
show |> read profile[user] as now ordered "the profile of the moment" |> reply now
visit
  |> once id at User[user]
  |> read verified[user] as is_verified until is_verified
  |> fold profile[user] from before to after = { ..before, visits: before.visits + 1 } ordered "in order of arrival"
  |> reply { visits: after.visits }
"""
)
SET = """
request set_email(user: Text, email: Text) = PUT "/users/{user}/email"
set_email |> once email at User[user] |> fold profile[user] from before to after = { ..before, email: some(email) } ordered "the last counts" |> reply after
"""


def test():
    v2 = edited(V1, "visits: Int }", "visits: Int, email?: Text }")
    with Up() as it:
        undo_second_edit(
            it, V1, v2, v2 + SET, ("PUT", "/users/a/email", {"email": "a@example.org"}), "retired request set_email\n"
        )
        got = it.ask("GET", "/users/a")
        need(isinstance(got, dict), f"the read got {got}")
        if "email" not in got:
            bug(f"every edit is accepted, an email was confirmed, and the profile is now {got}")
        ok("the email stays")


main(test)
