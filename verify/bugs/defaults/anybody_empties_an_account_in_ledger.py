"""In the shipped `ledger`, a client with no token moves all of another's money, and reads the statement.

Steps: a teller deposits 100 for Ada. A client with no token sends a transfer from her account.
Expected: 401. The language has had signed tokens since 0.4.0, and `chat` uses them.
Promise: none but the example's purpose, "A bank's accounts". Its README admits the hole, "since a `bearer` is one token for a whole route".
--control: the client with no token tries a deposit."""

import re

from _common import CONTROL, Cluster, key_set, main, need

PROGRAM = open("examples/ledger/ledger.calm").read()


def test():
    keys = re.findall(r"signed by (\w+)", PROGRAM)
    secrets = {
        name: key_set("k" * 32) if name in keys else f"the-{name}"
        for name in re.findall(r"setting (\w+): Secret", PROGRAM)
    }
    texts = " ".join(
        f"--set {name}=https://id.example" for name in re.findall(r"setting (\w+): Text\s*$", PROGRAM, re.M)
    )
    with Cluster(PROGRAM, secrets=secrets, options=texts) as rig:
        need(
            rig.send("POST", "/accounts/ada/deposits", {"id": "d", "amount": 100}, "the-teller_token")[0] == 201,
            "the deposit failed",
        )
        status, body = rig.send(
            "POST", f"/accounts/ada/{'deposits' if CONTROL else 'transfers'}", {"id": "t", "to": "eve", "amount": 100}
        )
        need(status not in (503, 504), f"the request got {status}")
        return status < 300, f"a client with no token gets {status} {body if status < 300 else ''}"


main(test)
