"""A gateway that starts with the cluster file of the day before takes the token off a route, and gives a user's stored answer to anybody.

Steps: roll out an edit that takes `user` from a signed token, as in docs/operations/upgrades.md, "By hand". Every node serves it, and Ada stores
an answer. Then set `serve` back, which is that page's way to go back, and restart the gateway. A client with no token names Ada.
Expected: the gateway refuses to start, or the route gives no stored answer without a token.
Promise: docs/language.md, "One user is never given another's stored answer"; P159, P160.
--control: the gateway is restarted with `serve` as it is."""

import json
import os
import re

from _common import CONTROL, Cluster, key_set, main, need, token

KEY = "k" * 32
OLD = """setting user_keys: Secret
role Desk by user: Text, replicas 3
request save(user: Text, id: Text, note: Text) = POST "/notes"
save |> once id at Desk[user] ordered "the first note under an id counts" |> reply { note }
"""
NEW = OLD.replace("user: Text, id", 'user: Text from "sub", id').replace('"/notes"', '"/notes" bearer User')
NEW += 'token User signed by user_keys from "https://id.example" for "app"\n'


def test():
    with Cluster(OLD, secrets={"user_keys": key_set(KEY)}) as rig:
        os.mkdir(f"{rig.dir}/v2")
        rig.write("v2/p.calm", NEW)
        is_built, said = rig.run("build v2/p.calm --dir v2/built --keep v1/p.calm")
        need(is_built, said)
        old, new = (
            re.search(rf"{it}/p\.calm.*?version (\w+)|version (\w+).*{it}/p\.calm", said) for it in ("v1", "v2")
        )
        need(old and new, f"`build` printed no versions: {said}")
        file = rig.read("cluster.toml")

        def serve(version):
            return rig.write("cluster.toml", f'serve = "{version[1] or version[2]}"\n{file}')

        for version in old, new:
            serve(version)
            need(rig.rolling_restart("v2"), rig.status())

        def stranger(**more):
            return rig.send("POST", "/notes", {"user": "ada", "id": "1", "note": ""}, **more)

        need(
            rig.send("POST", "/notes", {"id": "1", "note": "Ada's secret"}, token(KEY, sub="ada"))
            == (200, {"note": "Ada's secret"}),
            "Ada's note was not saved",
        )
        need(stranger()[0] == 401, "the route is not protected")
        if not CONTROL:
            serve(old)
        rig.stop("gateway-1")
        rig.start("gateway-1")
        status, answer = stranger(patience=15)
        return (
            "secret" in json.dumps(answer),
            f"a client with no token gets {status} {answer if status == 200 else ''}; `status` passes: {rig.healthy(5)}; exited: {rig.exits()}",
        )


main(test)
