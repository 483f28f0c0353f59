"""A gateway whose machine's clock was once ahead judges tokens by that wrong time until it is restarted.

Steps: the wall clock of a gateway's machine is two hours ahead for two seconds, and is then corrected, as by NTP. libfaketime stands for
that, and leaves the monotonic clock alone. Then send a fresh token, and one whose `nbf` is an hour away, for 20 s.
Expected: 200 for the fresh one, and 401 for the other.
Promise: docs/language.md, "has an `exp` that the gateway's clock has not reached. An `nbf` may be up to a minute ahead"; P158, which assumes only that the clock is right.
--control: the clock is never ahead."""

import glob
import os
import time

from _common import CONTROL, Cluster, key_set, main, need, send, token, until

PROGRAM = """setting user_keys: Secret
token User signed by user_keys from "https://id.example" for "app"
role Desk by user: Text, replicas 3
state notes at Desk: Set<Text>
request write(user: Text from "sub", note: Text) = POST "/notes" bearer User
write |> merge note into notes[user] |> reply {}
"""


def test():
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") + glob.glob("/usr/lib*/faketime/libfaketimeMT.so.1")
    need(libraries, "libfaketime is not installed")
    with Cluster(PROGRAM, secrets={"user_keys": key_set()}) as rig:

        def set_clock(offset):
            rig.write("clock.new", offset)
            os.replace(f"{rig.dir}/clock.new", f"{rig.dir}/clock")

        def write(**claims):
            return send("POST", "/notes", {"note": "x"}, token(sub="ada", **claims))[0]

        set_clock("+0")
        rig.stop("gateway-1")
        rig.start(
            "gateway-1",
            env={
                "LD_PRELOAD": libraries[0],
                "FAKETIME_TIMESTAMP_FILE": f"{rig.dir}/clock",
                "FAKETIME_NO_CACHE": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            },
        )
        need(rig.healthy() and write() == 200, "the gateway does not serve under libfaketime")
        if not CONTROL:
            set_clock("+2h")
            time.sleep(2)
            need(write() == 401, "the gateway did not see the wrong time")
            set_clock("+0")
        until(lambda: write() == 200, 20)
        fresh, early = write(), write(nbf=int(time.time()) + 3600, exp=int(time.time()) + 4 * 3600)
        return (fresh, early) != (200, 401), (
            f"with the clock right, a fresh token gets {fresh}, and one that is valid only in an hour gets {early}; "
            f"`becalm status` {'succeeds' if rig.healthy(5) else 'fails'}"
        )


main(test)
