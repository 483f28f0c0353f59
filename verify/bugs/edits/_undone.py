"""Both of two edits go out under `becalm up` while a workflow of the version before them waits. Then the second is undone."""

from _edits import CONTROL, need, until

BASE = """
role User by user: Text, replicas 3
state verified at User: Flag
request verify(user: Text) = PUT "/users/{user}/verified"
verify |> merge true into verified[user] |> reply {}
request visit(user: Text, id: Int) = POST "/users/{user}/visits"
"""
VISIT = ("POST", "/users/a/visits", {"id": 1})


def undo_second_edit(it, v1, v2, v3, write, retired=""):
    """Gives the workflow's answer. In the control, it has ended before the second edit."""
    it.start(v1)
    it.once(*VISIT, timeout=3)
    need(until(it.has_workflows, 30), "the workflow is not in flight")
    it.start(v2)
    if CONTROL:
        it.ask("PUT", "/users/a/verified")
        need(isinstance(it.ask(*VISIT, patience=60), dict), "the workflow did not end")
    it.edit(v3)
    need(isinstance(it.ask(*write), dict), "the write failed")
    it.edit(v2 + retired)
    it.ask("PUT", "/users/a/verified", patience=10)
    return it.ask(*VISIT, patience=20)
