#!/usr/bin/env python3
"""Stands in for an identity provider. With no arguments it prints a new set of keys, and with `KEYS_FILE USER` a token."""

import base64
import hmac
import json
import secrets
import sys
import time
from pathlib import Path


def encoded(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def key_set(secret: bytes) -> str:
    return json.dumps({"keys": [{"kty": "oct", "alg": "HS256", "k": encoded(secret)}]})


def token(keys: str, user: str) -> str:
    """It is valid for an hour, at the examples `auction`, `chat` and `ledger`."""
    audiences = ["auction", "chat", "ledger"]
    claims = {"iss": "https://id.example", "aud": audiences, "sub": user, "exp": int(time.time()) + 3600}
    message = ".".join(encoded(json.dumps(part).encode()) for part in ({"alg": "HS256"}, claims))
    secret = base64.urlsafe_b64decode(json.loads(keys)["keys"][0]["k"] + "==")
    return f"{message}.{encoded(hmac.digest(secret, message.encode(), 'sha256'))}"


if __name__ == "__main__":
    if len(sys.argv) not in (1, 3):
        sys.exit(__doc__)
    print(token(Path(sys.argv[1]).read_text(), sys.argv[2]) if sys.argv[1:] else key_set(secrets.token_bytes(32)))
