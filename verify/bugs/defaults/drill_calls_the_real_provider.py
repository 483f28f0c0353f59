"""The manual's drill keeps the real services' addresses, so a trial request at the copy has a real effect.

Steps: the program is the one in docs/language.md, "`early` and `done`", whose warehouse needs no secret. Take a backup, and do the drill of
docs/operations/backups.md. Place a trial order at the drill's copy, to see that it works.
Expected: the real warehouse hears nothing. `restore folder` or `up` may ask for the address anew, as it does for a secret.
Promise: docs/operations/backups.md, the drill runs "beside the running cluster, which it does not touch"; P133.
--control: the drill's `up` is given another address."""

import os
import re
import subprocess
import time

from _common import CONTROL, Cluster, main, need, until
from rig import NET, PORT

PROGRAM = """setting warehouse_url: Text
role Desk by order: Text, replicas 3
service ship(order: Text) = POST "{warehouse_url}/orders" {
  json { order }
  retry for 365 days
  answer 200 accepted: {}
}
request place(order: Text) = PUT "/orders/{order}"
place |> once order at Desk[order] |> early reply 202 { order } |> call ship(order) as receipt |> done
"""


def test():
    with Cluster(PROGRAM) as rig:

        def shipped():
            return [it["order"] for it in rig.provider.charges.values()]

        need(rig.send("PUT", "/orders/real")[0] == 202 and until(shipped, 20), "the real order was not shipped")
        time.sleep(1)
        need(
            rig.run("backup cluster.toml --to place")[0] and rig.run("restore folder --from place --dir drill")[0],
            "the backup was not restored",
        )
        words = f"up drill/program --dir drill --quiet-seconds 1 --listen {NET}.4:{PORT + 80} --host {NET}.4 --first-port {PORT + 100}"
        with open(f"{rig.dir}/up.log", "w") as log:
            up = subprocess.Popen(
                [
                    os.environ["BECALM"],
                    *words.split(),
                    *["--set", f"warehouse_url=http://{NET}.9:{PORT + 91}"] * CONTROL,
                ],
                cwd=rig.dir,
                stdout=log,
                stderr=log,
            )
        try:
            until(lambda: " is up at " in rig.read("up.log") or up.poll() is not None, 200)
            said = rig.read("up.log")
            print(said[-1500:])
            if up.poll() is not None:
                need("warehouse_url" in said, said[-500:])
                return False, "`up` asks for the service's address"
            need(
                command := until(
                    lambda: re.search(r"becalm (resume .*)", rig.becalm("reconcile list drill").stdout), 40
                ),
                "the copy cannot be resumed",
            )
            rig.run(command[1].strip())
            rig.through = 4
            status, _ = rig.send("PUT", "/orders/trial")
            until(lambda: "trial" in shipped(), 10)
        finally:
            up.terminate()
            up.wait()
        return (
            "trial" in shipped(),
            f"the trial order got {status} at the drill's copy; the real warehouse has shipped {shipped()}",
        )


main(test)
