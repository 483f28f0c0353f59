"""A signing key that has been taken out of the keys' file still lets its holder in, and `status` passes.

Steps: the file has two keys. One leaks, so the operator, or the job that mirrors the provider's `jwks_uri`, replaces the file with one that lacks it.
For 90 s, send a token that is signed with that key.
Expected: the token gets 401, or `status` fails and says that a gateway runs with other keys than its file has.
Promise: docs/language.md, a request gets 401 "unless the token is signed by one of the keys"; P158.
--control: the gateway is restarted."""

import os

from _common import CONTROL, Cluster, key_set, main, need, token, until

LEAKED, GOOD = "l" * 32, "g" * 32
PROGRAM = """setting user_keys: Secret
setting issuer: Text
token User signed by user_keys from issuer for "app"
role Desk by user: Text, replicas 3
request save(user: Text from "sub", id: Text, note: Text) = POST "/notes" bearer User
save |> once id at Desk[user] ordered "the first note under an id counts" |> reply { note }
"""


def test():
    with Cluster(
        PROGRAM, secrets={"user_keys": key_set(LEAKED, GOOD)}, options="--set issuer=https://id.example"
    ) as rig:

        def save(key, note=""):
            return rig.send("POST", "/notes", {"id": "1", "note": note}, token(key, sub="ada"))

        need(save(GOOD, "Ada's secret")[0] == save(LEAKED)[0] == 200, "the keys do not work")
        rig.write("keys.new", key_set(GOOD))
        os.replace(f"{rig.dir}/keys.new", f"{rig.dir}/user_keys")
        if CONTROL:
            rig.stop("gateway-1")
            rig.start("gateway-1")
        until(lambda: save(LEAKED)[0] == 401, 90)
        (status, body), is_healthy = save(LEAKED), rig.healthy(5)
        return (
            status == 200 and is_healthy,
            f"a token under the withdrawn key gets {status} {body if status == 200 else ''}; `status` passes: {is_healthy}",
        )


main(test)
