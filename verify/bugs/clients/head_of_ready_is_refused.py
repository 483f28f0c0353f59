"""`HEAD /ready` on an admin port gets 401, where `GET` gets 200. So a health check that uses `HEAD` takes every node for down.

Steps: ask each node's admin port for `/ready`, with both methods.
Expected: the same status.
Promise: docs/operations/security.md, `/ready` is "Open"; P146, "`HEAD` is answered as `GET` is, without the body".
--control: both requests use `GET`."""

import re

from _common import CONTROL, Cluster, main, need, send

PROGRAM = """role Desk by user: Text, replicas 3
state notes at Desk: Set<Text>
request write(user: Text, note: Text) = POST "/notes"
write |> merge note into notes[user] |> reply {}
"""


def test():
    with Cluster(PROGRAM) as rig:
        ports, method = (
            re.findall(r'(?s)machine = "[\d-]+-(\d+)".*?admin_port = (\d+)', rig.read("cluster.toml")),
            "GET" if CONTROL else "HEAD",
        )
        plain, other = (
            [send(it, "/ready", machine=machine, port=int(port))[0] for machine, port in ports]
            for it in ("GET", method)
        )
        need(set(plain) == {200}, f"GET /ready gets {plain}")
        return plain != other, f"GET /ready gets {plain}, and {method} /ready gets {other}"


main(test)
