"""A gateway that serves the old version answers 200, and drops a new field, if the request also has a field that the new version lacks.

Steps: `becalm upgrade` takes the unused parameter `client` from a request, and adds `link`. The client goes on sending `client`, and
adds `link`. `becalm rollback`. It posts a comment with a link. `becalm upgrade` again, and read.
Expected: the post gets 503, or keeps its link. "A gateway that has the new version and serves the old one gives 503 to a request that
only the new one understands, because of its route, a range or a new field" (operations/upgrades.md).
Control: the client leaves `client` out."""

from _edits import CONTROL, Live, bug, edited, main, need, ok

V1 = """
role Page by page: Text, replicas 3
type Comment = { id: Int, text: Text }
state comments at Page: Set<Comment>
request post(page: Text, id: Int, text: Text, client: Option<Text>) = POST "/pages/{page}"
request show(page: Text) = GET "/pages/{page}"
post |> merge { id, text } into comments[page] |> reply {}
show |> read comments[page] as all |> reply so far { all }
"""


def test():
    v2 = edited(
        V1, "text: Text }", "text: Text, link?: Text }", "client:", "link:", "{ id, text }", "{ id, text, link }"
    )
    comment = {"id": 1, "text": "see this", "link": "example.org"}
    with Live() as it:
        it.start(V1)
        it.edit(v2)
        need(it.rollback().returncode == 0, "the rollback failed")
        got = it.ask("POST", "/pages/a", comment | ({} if CONTROL else {"client": "app"}), patience=2)
        if got == 503:
            ok("the post gets 503")
        need(got == {}, f"the post got {got}")
        need(it.upgrade(v2).returncode == 0, "the last upgrade failed")
        shown = it.ask("GET", "/pages/a")
        need(isinstance(shown, dict), f"the read got {shown}")
        if shown != {"all": [comment]}:
            bug(f"{comment} got 200, and is stored as {shown['all']}")
        ok("the link is kept")


main(test)
