"""Tokens are accepted that RFC 7517, 7518 and 7519 refuse.

1. Run the example `chat`, with a key set of two secrets of 32 bytes. The second has `"key_ops": ["encrypt", "decrypt"]`.
2. Send a token that is signed with the second (RFC 7517, 4.3), one whose `iss` is a list that has another issuer too (RFC 7519, 4.1.1),
   and one that is signed by HS512 with 32 bytes (RFC 7518, 3.2).
   (--control: the second key has `"use": "enc"`, the `iss` is only the other, and the third is signed with another secret.)
Expected: each gets 401.
Promise: P158, and "Keys that cannot be used are left out, as RFC 7517 asks" (crates/runtime/token/src/keys.rs)."""

import base64
import hmac
import http.client
import json
import time

from _s3 import CONTROL, judge
from rig import NET, PORT, Rig

SIGNING, ENCRYPTING, ISSUER = b"s" * 32, b"e" * 32, "https://id.example"


def text(data):
    return (
        base64.urlsafe_b64encode(data if isinstance(data, bytes) else json.dumps(data).encode()).rstrip(b"=").decode()
    )


def ask(secret=SIGNING, bits=256, issuer=ISSUER):
    signed = (
        text({"alg": f"HS{bits}"})
        + "."
        + text({"iss": issuer, "aud": "chat", "sub": "ann", "exp": int(time.time()) + 3600})
    )
    c = http.client.HTTPConnection(f"{NET}.1", PORT + 80, timeout=20)
    c.request(
        "GET",
        "/rooms/lobby/receipts",
        headers={"authorization": f"Bearer {signed}.{text(hmac.digest(secret, signed.encode(), f'sha{bits}'))}"},
    )
    return c.getresponse().status


def case():
    keys = [
        {"kty": "oct", "k": text(SIGNING)},
        {"kty": "oct", "k": text(ENCRYPTING), **({"use": "enc"} if CONTROL else {"key_ops": ["encrypt", "decrypt"]})},
    ]
    with Rig(open("examples/chat/chat.calm").read(), secrets={"user_keys": json.dumps({"keys": keys})}):
        assert any(ask() == 200 or time.sleep(1) for _ in range(20)), "a sound token is refused"
        answers = {
            "a key for encryption": ask(ENCRYPTING),
            "a list of issuers": ask(issuer="https://other.example" if CONTROL else ["https://other.example", ISSUER]),
            "HS512 with 32 bytes": ask(b"x" * 32 if CONTROL else SIGNING, 512),
        }
        return any(status != 401 for status in answers.values()), ", ".join(
            f"{name} got {status}" for name, status in answers.items()
        )


judge(case)
