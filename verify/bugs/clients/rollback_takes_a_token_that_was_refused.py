"""`becalm rollback` silently undoes an edit that gave a route a stricter token, with other keys and another audience.

Steps: an edit moves a route from `bearer User` to `bearer Staff`, of the same issuer. After the upgrade a user's token gets 401. Run `becalm rollback`.
Expected: the rollback is refused, or it says that the route's token changes, as `upgrade` does.
Promise: docs/language.md, "No edit or `becalm rollback` can take a token from a route"; docs/operations/upgrades.md, "A finished upgrade that gave
a route a signed token cannot be rolled back". Both may mean only a route's first token, so a warning counts as a fix.
--control: the route had no token before the edit."""

from _common import CONTROL, Cluster, key_set, main, need, send, token

NEW = """setting user_keys: Secret
setting staff_keys: Secret
token User signed by user_keys from "https://id.example" for "app"
token Staff signed by staff_keys from "https://id.example" for "back-office"
role Account by name: Text, replicas 3
state credit at Account: Counter
request refund(name: Text, id: Text) = POST "/refunds" bearer Staff
refund |> merge 100 into credit[name] by id |> reply {}
"""
OLD = NEW.replace(" bearer Staff", "" if CONTROL else " bearer User")


def test():
    with Cluster(OLD, secrets={"user_keys": key_set(), "staff_keys": key_set("s" * 32)}) as rig:

        def refund(id):
            return send("POST", "/refunds", {"name": "ada", "id": id}, token(sub="ada"))[0]

        need(*rig.upgrade(NEW))
        need(refund("1") == 401, "the new version takes a user's token")
        is_back, said = rig.command("rollback cluster.toml")
        need(is_back or "token" in said, said)
        status = refund("2")
        return status == 200 and "token" not in said, (
            f"the rollback was {'made' if is_back else 'refused'}, {'with a' if 'token' in said else 'with no'} "
            f"word of the token; a user's token gets {status} at the staff's route"
        )


main(test)
