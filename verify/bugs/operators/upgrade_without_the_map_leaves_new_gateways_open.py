"""1. A cluster grows by one machine, which gets a gateway.
2. An edit puts a route behind a token. It is rolled out from a copy of the cluster file that has no `cluster.map` beside it,
   as on a second operator's computer, or in a deployment job.

Expected: `upgrade` refuses, as `backup` does, or finds the map. If it says "Every node serves", that is true (P60, P125).
What happens: it says so and exits with 0, and the new gateway gives the pads to anybody. `status` is healthy.
With --control, the map is beside the file."""

from _fleet import CONTROL, OPEN, PROTECTED, bug, last, main, need, ok, say


def case(f):
    f.found(OPEN, secrets=["admin_token"])
    f.fill()
    f.add(4)
    say(f.must_scale(*f.listing((1, 2, 3, 4))))
    if not CONTROL:
        (f.op / "cluster.map").unlink()
    code, said = f.upgrade(PROTECTED)
    say(said[-800:])
    if code != 0:
        need("map" in said, f"the upgrade failed: {last(said)}")
        ok("the upgrade asks for the map")
    old, new = f.survey(1), f.survey(4)
    need(set(old) == {401}, f"an old gateway gives {old}")
    if "right" in new:
        bug(
            f"`upgrade` said '{last(said)}', `status` exits with {f.status()[0]}, and the new gateway gives {new['right']} pads to a client with no token"
        )
    ok("every gateway asks for the token")


main(case)
