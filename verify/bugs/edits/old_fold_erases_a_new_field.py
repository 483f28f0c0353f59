"""The second of two edits is accepted although one branch of the old version's fold drops the `?` field.

Steps: the first version declares `email?`. Its fold keeps it in one branch, and builds the record afresh in the other. A workflow waits
before that fold. An edit mends the fold, and adds a request that sets the email. Set it, get 200, and let the workflow go on.
Expected: the email stays, or the edit is refused, as it is if the fold has only the bad branch (edits.md, What takes two edits; P123).
Control: both branches of the old fold keep the field."""

from _edits import CONTROL, Up, bug, edited, main, need, ok, until

KEEPS = """
role User by user: Text, replicas 3
type Profile = { visits: Int, email?: Text }
state profile at User: Ordered<Profile> = { visits: 0 }
state verified at User: Flag
request visit(user: Text, id: Int) = POST "/users/{user}/visits"
request verify(user: Text) = PUT "/users/{user}/verified"
request show(user: Text) = GET "/users/{user}"
verify |> merge true into verified[user] |> reply {}
show |> read profile[user] as now ordered "the profile of the moment" |> reply now
visit
  |> once id at User[user]
  |> read verified[user] as is_verified until is_verified
  |> fold profile[user] from before to after = if before.visits > 99 then { ..before, visits: 1 } else { ..before, visits: before.visits + 1 } ordered "in order of arrival"
  |> reply { visits: after.visits }
"""
SET = """
request set_email(user: Text, email: Text) = PUT "/users/{user}/email"
set_email |> once email at User[user] |> fold profile[user] from before to after = { ..before, email: some(email) } ordered "the last counts" |> reply after
"""


def test():
    with Up() as it:
        it.start(KEEPS if CONTROL else edited(KEEPS, "{ ..before, visits: before", "{ visits: before"))
        visit = ("POST", "/users/a/visits", {"id": 1})
        it.once(*visit, timeout=3)
        need(until(it.has_workflows, 30), "the workflow is not in flight")
        it.edit(KEEPS + SET)
        need(
            it.ask("PUT", "/users/a/email", {"email": "a@example.org"}) == {"visits": 0, "email": "a@example.org"},
            "the email was not set",
        )
        need(
            it.ask("PUT", "/users/a/verified") == {} and it.ask(*visit, patience=60) == {"visits": 1},
            "the workflow did not end",
        )
        got = it.ask("GET", "/users/a")
        need(isinstance(got, dict), f"the read got {got}")
        if "email" not in got:
            bug(f"the edit is accepted, an email was confirmed, and the profile is now {got}")
        ok("the email stays")


main(test)
