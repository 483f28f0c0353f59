"""A new value of a token's issuer setting gives the new issuer's user 42 the stored answer of the old issuer's user 42.

Steps: user 42 of one issuer stores an answer. The operator changes the setting and the keys to another issuer's, and does a rolling restart.
User 42 of that issuer, who is another person, sends a note under the same id. The same change as an edit is refused.
Expected: the nodes refuse the new value until the operator says that the users are the same, or the second user gets an answer of their own.
Promise: docs/language.md, "One user is never given another's stored answer"; P159.
--control: only the keys change, so the second user gets 401."""

import json

from _common import CONTROL, Cluster, key_set, main, need, token

OLD_KEY, NEW_KEY, OLD, NEW = "o" * 32, "n" * 32, "https://old.example", "https://new.example"
PROGRAM = """setting user_keys: Secret
setting issuer: Text
token User signed by user_keys from issuer for "app"
role Desk by user: Text, replicas 3
request save(user: Text from "sub", id: Text, note: Text) = POST "/notes" bearer User
save |> once id at Desk[user] ordered "the first note under an id counts" |> reply { note }
"""


def test():
    with Cluster(PROGRAM, secrets={"user_keys": key_set(OLD_KEY)}, options=f"--set issuer={OLD}") as rig:

        def save(note, key, issuer):
            return rig.send("POST", "/notes", {"id": "1", "note": note}, token(key, sub="42", iss=issuer), patience=15)

        need(save("Ada's secret", OLD_KEY, OLD) == (200, {"note": "Ada's secret"}), "Ada's note was not saved")
        need(OLD in rig.read("cluster.toml"), "the cluster file has no issuer")
        rig.write("user_keys", key_set(NEW_KEY))
        if not CONTROL:
            rig.write("cluster.toml", rig.read("cluster.toml").replace(OLD, NEW))
        is_restarted = rig.rolling_restart("v1", wait=30)
        status, answer = save("Bob's note", NEW_KEY, NEW)
        return "secret" in json.dumps(answer), (
            f"the rolling restart {'passed' if is_restarted else f'stopped: {rig.exits()}'}; "
            f"the new issuer's user 42 gets {status} {answer if status == 200 else ''}"
        )


main(test)
