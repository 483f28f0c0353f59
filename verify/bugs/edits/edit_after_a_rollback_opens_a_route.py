"""An edit after a rollback may take the signed token from a route that the rolled-back version had.

Steps: `becalm upgrade` adds a route that shows a user's notes, and takes the user from a token. Alice stores a note. `becalm rollback`.
Then `becalm upgrade` to a version in which the same route takes the user from the query. Ask for Alice's notes, with no token.
Expected: "An edit or a rollback after which one user could speak for another is refused" (P160; language.md, Signed tokens).
Control: no rollback in between. The same edit is then refused."""

import base64
import hmac
import json
import time

from _edits import CONTROL, Live, bug, edited, main, need, ok

KEY, encode = b"a key of more than thirty-two bytes", lambda raw: base64.urlsafe_b64encode(raw).decode().rstrip("=")
V1 = """
setting user_keys: Secret
token User signed by user_keys from "https://id.example" for "notes"
role Desk by user: Text, replicas 3
state notes at Desk: Set<Text>
request write(user: Text from "sub", note: Text) = POST "/notes" bearer User
write |> merge note into notes[user] |> reply {}
"""
SHOW = """
request show(user: Text from "sub") = GET "/notes" bearer User
show |> read notes[user] as all |> reply so far { all }
"""


def test():
    parts = (
        {"alg": "HS256", "typ": "JWT"},
        {"iss": "https://id.example", "aud": "notes", "sub": "alice", "exp": int(time.time()) + 3600},
    )
    signed = ".".join(encode(json.dumps(part).encode()) for part in parts)
    with Live() as it:
        it.write("keys", json.dumps({"keys": [{"kty": "oct", "alg": "HS256", "k": encode(KEY)}]}))
        it.start(V1, "--set-file", "user_keys=keys")
        need(it.upgrade(V1 + SHOW).returncode == 0, "the first upgrade failed")
        need(
            it.ask(
                "POST",
                "/notes",
                {"note": "private"},
                token=f"{signed}.{encode(hmac.digest(KEY, signed.encode(), 'sha256'))}",
            )
            == {},
            "the merge failed",
        )
        need(it.ask("GET", "/notes?user=alice", token="none") == 401, "the route is not protected")
        if not CONTROL:
            need(it.rollback().returncode == 0, "the rollback failed")
        third = it.upgrade(V1 + edited(SHOW, ' from "sub"', "", " bearer User", ""))
        if third.returncode:
            need("signed token" in third.stdout, "the last upgrade failed")
            ok("the edit is refused")
        got = it.ask("GET", "/notes?user=alice", token="none")
        if got == {"all": ["private"]}:
            bug(f"the edit is accepted, and a request without a token gets Alice's notes: {got}")
        need(got == 401, f"the read got {got}")
        ok("the route is still protected")


main(test)
