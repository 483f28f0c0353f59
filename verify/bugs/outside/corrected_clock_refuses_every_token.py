"""A gateway whose clock was ahead for a moment refuses every valid token after the clock is right again, and `status` finds nothing.

1. Run the example `chat`. A token that is good for an hour gets 200.
2. The gateway's wall clock is two hours ahead for a second, and is then set right, as NTP does after a boot. (--control: it stays right.)
3. Wait until the gateway's `Date` is right. Send new tokens that are good for an hour, and one that is good only from an hour on.
Expected: the first get 200, and the last gets 401.
Promise: P158, and docs/language.md, Signed tokens: "an `exp` that the gateway's clock has not reached. An `nbf` may be up to a minute ahead."
It needs libfaketime."""

import base64
import email.utils
import glob
import hmac
import http.client
import json
import os
import time

from _s3 import CONTROL, judge
from rig import NET, PORT, Rig

SECRET = b"s" * 32


def text(data):
    return (
        base64.urlsafe_b64encode(data if isinstance(data, bytes) else json.dumps(data).encode()).rstrip(b"=").decode()
    )


def ask(user, begins=0, ends=3600):
    now = int(time.time())
    signed = (
        text({"alg": "HS256"})
        + "."
        + text({"iss": "https://id.example", "aud": "chat", "sub": user, "nbf": now + begins, "exp": now + ends})
    )
    c = http.client.HTTPConnection(f"{NET}.1", PORT + 80, timeout=20)
    c.request(
        "GET",
        "/rooms/lobby/receipts",
        headers={"authorization": f"Bearer {signed}.{text(hmac.digest(SECRET, signed.encode(), 'sha256'))}"},
    )
    r = c.getresponse()
    return r.status, r.read().decode(), email.utils.parsedate_to_datetime(r.headers["date"]).timestamp() - time.time()


def until(test, what):
    for _ in range(150):
        try:
            if test():
                return
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.2)
    raise Exception(f"{what} never came")


def case():
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    assert library, "libfaketime is not installed"
    with Rig(
        open("examples/chat/chat.calm").read(),
        secrets={"user_keys": json.dumps({"keys": [{"kty": "oct", "k": text(SECRET)}]})},
    ) as rig:

        def set_clock(offset):
            rig.write("next", offset)
            os.rename(f"{rig.dir}/next", f"{rig.dir}/clock")

        faked = dict(
            LD_PRELOAD=library[0],
            FAKETIME_TIMESTAMP_FILE=f"{rig.dir}/clock",
            FAKETIME_NO_CACHE="1",
            FAKETIME_DONT_FAKE_MONOTONIC="1",
        )
        set_clock("+0")
        rig.stop("gateway-1")
        os.environ.update(faked)
        rig.start("gateway-1")
        [os.environ.pop(name) for name in faked]
        until(lambda: ask("ann")[0] == 200, "a first 200")
        if not CONTROL:
            set_clock("+2h")
            until(lambda: ask("ann")[2] > 7000, "the wrong time")
            time.sleep(1)
            set_clock("+0")
        until(lambda: abs(ask("ann")[2]) < 5, "the right time")
        time.sleep(20)
        answers, early = [ask(f"user{n}") for n in range(20)], ask("early", 3600, 3 * 3600)
        status = rig.becalm("status cluster.toml --wait 20")
        print(
            answers[-1],
            early,
            f"status: exit {status.returncode}; it speaks of a clock: {'clock' in (status.stdout + status.stderr).lower()}",
            sep="\n",
        )
        refused = sum(status == 401 for status, *_ in answers)
        return (
            refused > 0 or early[0] != 401,
            f"20 s after the clock was right, {refused} of 20 valid tokens got 401, and one that is not valid for another hour got {early[0]}",
        )


judge(case)
