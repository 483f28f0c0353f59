"""A spare that replaces the only gateway takes tokens that are signed by a withdrawn key.

1. Found a cluster with one gateway, and name a spare. Replace the tokens' key set on every machine that has nodes.
2. The gateway's machine dies. No gateway is left to compare the spare with, and replicas report no key sets.

Promise (scaling.md, P122): nothing is replaced if "no spare could run the nodes as the others run".
With --control there are three gateways."""

import base64
import hmac
import json
import time

from recoveries._fleet import CONTROL, bug, last, main, need, ok, say, until

PROGRAM = """
setting user_keys: Secret
token User signed by user_keys from "https://id.example" for "pads"
role Pad by pad: Text, replicas 3
state notes at Pad: Set<Text>
request write(pad: Text from "sub", note: Text) = POST "/notes" bearer User
write |> merge note into notes[pad] |> reply {}
"""
OLD, NEW = b"o" * 32, b"n" * 32


def encoded(raw):
    return base64.urlsafe_b64encode(raw).decode().rstrip("=")


def token(key):
    claims = {"iss": "https://id.example", "aud": "pads", "sub": "ann", "exp": int(time.time()) + 3600}
    signed = ".".join(encoded(json.dumps(it).encode()) for it in ({"alg": "HS256"}, claims))
    return f"{signed}.{encoded(hmac.digest(key, signed.encode(), 'sha256'))}"


def case(f):
    def give(m, key):
        file = (f.home(m) if m else f.op) / "user_keys"
        file.write_text(json.dumps({"keys": [{"kty": "oct", "k": encoded(key)}]}) + "\n")

    def write(m, key):
        return f.ask(m, "POST", "/notes", {"note": "a"}, headers={"authorization": f"Bearer {token(key)}"})[0]

    options = "--nodes", f"gateway={3 if CONTROL else 1}", "--set-file", "user_keys=user_keys"
    give(None, OLD)
    f.found(PROGRAM, options=options, before=lambda m: give(m, OLD))
    f.set_up(4)
    give(4, OLD)
    f.start(4)
    f.must_scale(*f.listing([1, 2, 3], [4]), "--replace-after", 10)
    need(write(1, OLD) == 200, "the first key is refused")
    for m in (1, 2, 3):
        give(m, NEW)
    need(until(lambda: (write(1, OLD), write(1, NEW)) == (401, 200), 10), "the key is not withdrawn")
    f.kill(1)
    if not until(lambda: f.duty(4, 2) == "Serving", 40):
        say(last(f.log(2)))
        give(4, NEW)
        need(until(lambda: f.duty(4, 2) == "Serving", 90), "the spare is not called up with the new keys either")
    need(until(lambda: 200 in (write(4, OLD), write(4, NEW)), 60), "the spare does not serve")
    if (answers := (write(4, OLD), write(4, NEW))) != (401, 200):
        bug(f"at the spare the withdrawn key gets {answers[0]}, and the valid one {answers[1]}")
    ok("the spare was called up only with the new keys")


main(case)
