"""An edit that only adds a route goes out by hand. For step 3, only the gateway is restarted: "It is enough to restart the gateways
and fronts" (docs/operations/upgrades.md). `status` is healthy. Then a backup is taken.

Expected: it is taken, since the edit is out (P128).
With --control every node is restarted in step 3."""

from _ops import CONTROL, NOTES, Machines, becalm, conclude, last, must


def run():
    cluster = Machines(NOTES + 'request hello() = GET "/hello"\nhello |> reply { hello: true }\n', "greeting")
    assert cluster.ask("POST", "/pages/a", {"text": "one"}) == {}
    must("backup cluster.toml --to place")
    cluster.serve(cluster.new)
    if CONTROL:
        cluster.rolling_restart()
    else:
        must("stop --dir m1 --node gateway-1")
        cluster.start(1)
        cluster.ready()
    assert cluster.ask("GET", "/hello") == {"hello": True}
    must("status cluster.toml --wait 30")
    taken = becalm("backup cluster.toml --to place --wait 25")
    if taken.returncode:
        return f"the upgrade has ended and `status` is healthy, but the backup fails: {last(taken.stderr)}"


conclude(run, "the backup was taken")
