"""A backup has a token's `issuer` that came from the environment, and asks for no `--with-settings`. Three other such settings stay out.

Promise: backups.md, as for bug 2626. With --control the issuer is given by `--set`, and has another value.
"""

import os
import subprocess

from _desk import CONTROL, NET, PORT, WORK, Up, conclude, must, path, run, say, write

PROGRAM = """setting greeting: Text
setting issuer: Text
setting audience: Text
setting spare_url: Text
setting key: Secret
setting keys: Secret
token Member signed by keys from issuer for "shop"
role Desk by order: Text, replicas 3
state back at Desk: Flag
service spare() = POST "{spare_url}" { bearer key retry for 1 day answer 200 sent: {} }
request place(order: Text) = PUT "/orders/{order}"
request mine(order: Text from "sub") = PUT "/mine" bearer Member
request greet() = GET "/"
place |> once order at Desk[order] |> early reply {} |> wait 1 day unless back[order] ordered "a race" else => done |> done
mine |> merge true into back[order] |> reply {}
greet |> reply greeting
"""
VALUES = {
    "greeting": "t0ken-greeting",
    "issuer": "https://id.example/t0ken-issuer",
    "audience": "t0ken-audience",
    "spare_url": f"http://{NET}.9:{PORT + 390}/t0ken-spare",
}
os.environ.update({f"V_{name}": value for name, value in VALUES.items()}, V_key="a-key-that-is-long-enough-0123456789")


def case():
    write("shop/shop.calm", PROGRAM)
    write(
        "keys.json",
        subprocess.check_output(["python3", os.environ.get("ISSUER", "examples/auction/issuer.py")], text=True),
    )
    up = Up(
        "shop --dir live --set-file keys=keys.json "
        + " ".join(
            "--set issuer=https://id.example" if CONTROL and it == "issuer" else f"--set-env {it}=V_{it}"
            for it in [*VALUES, "key"]
        )
    )
    must("status live --ready --wait 60", quiet=True)
    up.ok("PUT", "/orders/a")
    up.ok("GET", "/")
    if run("backup live --to place").returncode:
        return
    files = [os.path.join(folder, name) for folder, _, names in os.walk(path("place")) for name in names]
    found = {
        name: n for name, value in VALUES.items() if (n := sum(value.encode() in open(it, "rb").read() for it in files))
    }
    say([os.path.relpath(it, WORK) for it in files if b"t0ken" in open(it, "rb").read()])
    if found:
        return f"`backup` asked for nothing, and of its {len(files)} files so many have a value from the environment: {found}"


conclude(case, "no file of the backup has such a value")
