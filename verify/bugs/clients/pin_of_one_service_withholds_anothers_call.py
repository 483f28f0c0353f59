"""When two services share a secret, the manual's cure for a withheld call, `replaces=PIN`, withholds the other service's call for good.

Steps: a request calls `authorize` and then `capture`, at one provider and under one secret. While the provider is down, the key is rotated
and the account gets another name, so the call is withheld. Then do as docs/operations/secrets.md says, as often as it takes:
add `replaces=PIN` to the secret for which `becalm workflows` shows that pin, and restart. The line has the provider's address all along.
Expected: both calls are sent under the new key, and the request ends.
Promise: docs/operations/secrets.md, "A call is withheld"; docs/operations/workflows.md, it "goes on by itself when the secret has that key"; P23.
--control: each service has a secret of its own."""

import re

from _common import CONTROL, Cluster, main, need, send
from rig import PORT

SECRETS = ["pay_key", "capture_key"][: 1 + CONTROL]
PROGRAM = (
    "".join(f"setting {name}: Secret\n" for name in SECRETS)
    + f"""setting pay_url: Text
role Till by id: Text, replicas 3
service authorize(id: Text) = POST "{{pay_url}}/authorize" {{
  bearer pay_key
  json {{ id }}
  retry for 23 hours
  answer 200 held: {{ id: Text }}
}}
service capture(id: Text) = POST "{{pay_url}}/capture" {{
  bearer {SECRETS[-1]}
  json {{ id }}
  retry for 23 hours
  answer 200 paid: {{ id: Text }}
}}
request pay(id: Text) = PUT "/payments/{{id}}"
pay |> once id at Till[id] |> call authorize(id) as hold |> call capture(hold.id) as receipt |> reply receipt
"""
)


def test():
    address = f"address=http://127.0.0.1:{PORT + 90}"
    with Cluster(PROGRAM, secrets={name: f"account=shop {address} key=sk_old" for name in SECRETS}) as rig:
        rig.provider.respond = lambda *_: (503, {})
        need(send("PUT", "/payments/a", patience=0)[0] == 504 and rig.provider.attempts, "the call is not in flight")
        rig.stop(*rig.nodes)
        rig.provider.respond, pins = rig.provider.charge, set()
        for turn in range(4):
            for name in SECRETS:
                rig.write(
                    name,
                    f"account=store {address} key=sk_new"
                    + "".join(f" replaces={pin}" for setting, pin in pins if setting == name),
                )
            rig.restart_all("v1")
            need(rig.becalm("status cluster.toml --ready --wait 60").returncode == 0, rig.status())
            status, _ = send("PUT", "/payments/a", patience=8)
            if status == 200:
                need(turn > 0, "the call was never withheld")
                return False, f"the request ended once {len(pins)} pins were given"
            listing = rig.says("workflows cluster.toml --json")
            shown = set(
                zip(*(re.findall(rf'"{field}": ?"(\w+)"', listing) for field in ("setting", "pin")), strict=False)
            )
            need(shown, f"no pin is shown: {rig.workflows()}")
            print(f"given {sorted(pins)}, shown {sorted(shown)}")
            pins |= shown
        print(rig.status())
        return True, (
            f"every pin that was shown is in `replaces=`, and the address is in the line, yet the request gets {status}; "
            f"the new key has reached only {sorted({it[0] for it in rig.provider.attempts if it[2] == 'Bearer sk_new'})}"
        )


main(test)
