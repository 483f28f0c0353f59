"""An edit that uses a new optional claim passes for no change, so the very same request, with the very same token, counts twice.

Steps: Ada adds 10 points under the id `a`. Her token has always had the claim `team`. An edit adds `team: Option<Text> from "team"`, and
credits the team if there is one. `becalm upgrade` takes it without `--accept-repeats`. Ada repeats her request, byte for byte.
Expected: the edit is refused, as any other that changes what a request merges into a counter; or the points count once.
Promise: docs/edits.md, "Repeats"; docs/language.md, "Repeats do no harm. … a counter recognises a repeated increment".
--control: her token has no such claim."""

from _common import CONTROL, Cluster, key_set, main, need, send, token

OLD = """setting user_keys: Secret
token User signed by user_keys from "https://id.example" for "app"
role Account by name: Text, replicas 3
state points at Account: Counter
request earn(user: Text from "sub", id: Text) = POST "/points" bearer User
request total(name: Text) = GET "/points/{name}"
earn |> merge 10 into points[user] by id |> reply {}
total |> read points[name] as sum |> reply so far { sum }
"""
NEW = OLD.replace("id: Text)", 'id: Text, team: Option<Text> from "team")').replace(
    "points[user]", "points[match team { some(name) => name, none => user }]"
)


def test():
    with Cluster(OLD, secrets={"user_keys": key_set()}) as rig:
        request = ("POST", "/points", {"id": "a"}, token(sub="ada", **{} if CONTROL else {"team": "red"}))
        need(send(*request)[0] == 200, "the first try failed")
        is_done, said = rig.upgrade(NEW)
        need(is_done or "repeat" in said or "claim" in said, f"the upgrade failed: {said}")
        need(send(*request)[0] == 200, "the repeat failed")
        sums = {name: send("GET", f"/points/{name}")[1]["sum"] for name in ("ada", "red")}
        return (
            sum(sums.values()) != 10,
            f"the edit was {'accepted' if is_done else 'refused'}; one request for 10 points, sent twice, left {sums}",
        )


main(test)
