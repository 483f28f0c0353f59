"""A token that is signed by one of the set's Ed25519 keys gets 401 if its `alg` is `Ed25519`, the name that RFC 9864 puts in place of `EdDSA`.

Steps: send such a token. OpenSSL made its signature, and it ends in 2100.
Expected: 200.
Promise: docs/language.md, "Its keys may be RSA of 2,048 bits or more, P-256, P-384, Ed25519".
--control: the same key and claims, with the `alg` `EdDSA`."""

import json

from _common import CONTROL, Cluster, b64, main, need, send

PROGRAM = """setting user_keys: Secret
token User signed by user_keys from "https://id.example" for "app"
role Desk by user: Text, replicas 3
state notes at Desk: Set<Text>
request write(user: Text from "sub", note: Text) = POST "/notes" bearer User
write |> merge note into notes[user] |> reply {}
"""
KEY = {"kty": "OKP", "crv": "Ed25519", "x": "vy3dFni-HDged035gYz2cdLizQ0W2ak4KkNoF-dQcWE"}
CLAIMS = {"iss": "https://id.example", "aud": "app", "sub": "ada", "exp": 4102444800}
SIGNATURES = {
    "EdDSA": "QneSGtdq4F8LmcXNbdJ3ODNVbwziuX1MYi1uZ1WgApCp7rX4LQx5D6r69tPQSjgC4PEBft5z0Q-LsTKKmAiSDA",
    "Ed25519": "WTcc1reqmdanSrsgGxlVyTeS0q1Hhk-51CpE6n1NDxX2jYhWIoqNDdYcwTv8tdZQACdBIxozkjcptmrbePuzCw",
}


def test():
    alg = "EdDSA" if CONTROL else "Ed25519"
    signed = ".".join([b64(json.dumps(it).encode()) for it in ({"alg": alg}, CLAIMS)] + [SIGNATURES[alg]])
    with Cluster(PROGRAM, secrets={"user_keys": json.dumps({"keys": [KEY]})}):
        status, answer = send("POST", "/notes", {"note": "x"}, signed)
        need(status in (200, 401), f"the request got {status}")
        return status != 200, f"a sound token with the alg {alg} gets {status} {answer.get('detail', '')}"


main(test)
