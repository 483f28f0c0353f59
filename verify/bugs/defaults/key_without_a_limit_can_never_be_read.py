"""A state has no `limit` by default. Its key acknowledges facts until no request can ever return them.

Steps: the program is the one in docs/edits.md, "Adding a field". One client posts 40 comments of 60 KB, and each gets 200. Read the page.
Expected: a comment that would make the page unreadable is refused, or the page can be read. Or `becalm check` rejects a reply with a whole
key of a state that clients can grow without a bound.
Promise: docs/guarantees.md, "A read shows all that was acknowledged or shown before it began"; P34.
--control: 10 comments."""

from _common import CONTROL, Cluster, check, main, need

PROGRAM = """role Page by page: Text, replicas 3
type Comment = { id: Int, text: Text, link?: Text }
state comments at Page: Set<Comment>
request post(page: Text, id: Int, text: Text, link: Option<Text>) = POST "/pages/{page}"
request show(page: Text) = GET "/pages/{page}"
post |> merge { id, text, link } into comments[page] |> reply {}
show |> read comments[page] as all |> reply so far all
"""


def test():
    is_accepted, said = check(PROGRAM)
    print(said)
    if not is_accepted:
        need("comments" in said, said)
        return False, f"the program is rejected: {said}"
    with Cluster(PROGRAM, memory="1GiB") as rig:

        def post(id, text):
            return rig.send("POST", "/pages/home", {"id": id, "text": text})[0]

        need(post(0, "Ada's comment") == 200, "the first comment was not saved")
        saved = [post(id + 1, "x" * 60_000) for id in range(10 if CONTROL else 40)].count(200)
        status, body = rig.send("GET", "/pages/home")
        need(status not in (503, 504), f"the read got {status}")
        return status != 200, (
            f"`check` {'warns' if 'warning' in said else 'gives no warning'}; {saved + 1} comments got 200; a read gets {status} "
            f"{f'with {len(body)}' if status == 200 else body['code']}; `status` passes: {rig.healthy(5)}"
        )


main(test)
