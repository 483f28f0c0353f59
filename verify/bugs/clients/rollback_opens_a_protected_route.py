"""`becalm rollback` takes the token from a route that every gateway protects, if one replica still serves the version before.

Steps: upgrade to an edit that takes `user` from a signed token. In the second pass the restart of the last machine, which has no gateway,
fails, as when ssh does. Every gateway now demands a token, and Ada stores an answer under hers. Then run `becalm rollback`.
Expected: the rollback is refused, and a client with no token never gets Ada's answer.
Promise: docs/edits.md, "The route is protected once every gateway serves the edit. From then on `becalm rollback` refuses to undo it";
docs/language.md, "No edit or `becalm rollback` can take a token from a route"; P159, P160.
--control: every restart succeeds."""

from _common import CONTROL, Cluster, key_set, main, need, send, token

OLD = """setting user_keys: Secret
role Desk by user: Text, replicas 3
request save(user: Text, id: Text, note: Text) = POST "/notes"
save |> once id at Desk[user] ordered "the first note under an id counts" |> reply { note }
"""
NEW = OLD.replace("user: Text, id", 'user: Text from "sub", id').replace('"/notes"', '"/notes" bearer User')
NEW += 'token User signed by user_keys from "https://id.example" for "app"\n'


def test():
    with Cluster(OLD, secrets={"user_keys": key_set()}, gateways=2) as rig:

        def stranger(id, machine=1):
            return send("POST", "/notes", {"user": "ada", "id": id, "note": ""}, machine=machine)

        def is_protected():
            return all(stranger("probe", machine)[0] == 401 for machine in (1, 2))

        is_done, said = rig.upgrade(NEW, fails=lambda: not CONTROL and is_protected())
        need(is_protected(), f"the gateways do not serve the edit: {said}")
        need(
            send("POST", "/notes", {"id": "1", "note": "Ada's secret"}, token(sub="ada"))
            == (200, {"note": "Ada's secret"}),
            "Ada's note was not saved",
        )
        is_back, _ = rig.command("rollback cluster.toml")
        status, answer = stranger("1")
        need(status in (200, 401, 503), f"the stranger got {status}")
        return status == 200, (
            f"the upgrade {'ended' if is_done else 'stopped'} with every gateway demanding a token; the rollback was "
            f"{'made' if is_back else 'refused'}; a client with no token gets {status} {answer if status == 200 else ''}"
        )


main(test)
