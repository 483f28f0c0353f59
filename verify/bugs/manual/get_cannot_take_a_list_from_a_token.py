"""A `GET` or a `DELETE` cannot take a list, a record or an enum from a token's claim. The error speaks of a query string.

1. `becalm check` is given a `GET` with the parameter `roles: List<Text> from "roles"`. (With --control it is a `POST`.)
2. If that passes, the program is run as a cluster, and is sent a token with two roles.

Expected: the reply has both roles.
The promise (docs/language.md, Signed tokens): "A parameter with `from` is read from that claim alone, and may have any type."
"""

import base64
import hmac
import http.client
import http.server
import json
import time

from _user import CONTROL, PORT, Server, becalm, conclude, write


def run():
    method, key, encoded = (
        "POST" if CONTROL else "GET",
        b"k" * 32,
        lambda data: base64.urlsafe_b64encode(data).rstrip(b"=").decode(),
    )
    write(
        "me/me.calm",
        f"""setting user_keys: Secret
token User signed by user_keys from "https://id.example" for "notes"
role Desk by user: Text, replicas 3
state notes at Desk: Set<Text>
request me(user: Text from "sub", roles: List<Text> from "roles") = {method} "/me" bearer User
me |> reply roles
""",
    )
    r = becalm("check me")
    print(r.stderr)
    if r.returncode:
        assert "query string" in r.stderr, r.stderr
        return 'a claim is rejected, because it "cannot be read from a query string"'
    write("keys.json", json.dumps({"keys": [{"kty": "oct", "k": encoded(key)}]}))
    claims = {
        "iss": "https://id.example",
        "aud": "notes",
        "exp": int(time.time()) + 3600,
        "sub": "ada",
        "roles": ["staff", "buyer"],
    }
    signed = ".".join(encoded(json.dumps(it).encode()) for it in ({"alg": "HS256"}, claims))
    c = http.client.HTTPConnection(
        Server("up me --memory 128MiB --set-file user_keys=keys.json").host, PORT, timeout=20
    )
    c.request(
        method,
        "/me",
        headers={"authorization": f"Bearer {signed}.{encoded(hmac.digest(key, signed.encode(), 'sha256'))}"},
    )
    answer = json.loads(c.getresponse().read())
    return answer != claims["roles"] and f"the reply is {answer}"


conclude(run, "the request is given the claim's list")
