"""1. Three machines and a spare, with agents. Anybody can read a pad.
2. `becalm upgrade` rolls out an edit that puts that route behind a bearer token. It ends with "Every node serves version ...".
3. Machine 1 dies, and the spare takes its nodes.
4. A client reads a pad at the spare's gateway, without the token.

Expected: 401, as at every other gateway. upgrades.md: the first pass "gives every node the new version, and the second has every
node serve it" (P60, P125). scaling.md: "a spare takes all of its nodes" (P122). Refusing the upgrade, or the spare, would do too.
What happens: 200, with the pad. `upgrade` has left the spare with the old binaries and the old cluster file.
With --control, the spare is set up after the upgrade."""

from _fleet import CONTROL, OPEN, PROTECTED, bug, last, main, need, ok, say, until


def case(f):
    def name_the_spare():
        f.add(4)
        f.must_scale(*f.listing((1, 2, 3), spares=(4,)), "--replace-after", 8)

    f.found(OPEN, secrets=["admin_token"])
    f.fill()
    if not CONTROL:
        name_the_spare()
    code, said = f.upgrade(PROTECTED)
    if code and "spare" in said:
        ok(f"the upgrade does not pass over the spare: {last(said)}")
    need(code == 0, f"the upgrade failed: {last(said)}")
    need(all(f.ask(m, "GET", "/pads/p0")[0] == 401 for m in (1, 2, 3)), "the edit is not served")
    if CONTROL:
        f.bin = next(f.op.glob("builds/*/bin"))
        name_the_spare()
    f.kill(1)
    if not until(lambda: f.duty(4, asking=2) == "Serving", 60):
        need("spare" in f.log(2), "the spare was not called up")
        ok(f"the stale spare is not used: {last(f.log(2))}")
    f.ask(4, "GET", "/pads/p0", patience=30)
    seen = f.survey(4, patience=5)
    f.scale()
    f.ready(20)
    code, said = f.status()
    say(seen, "| status gives", code, "|", last(said))
    if seen.get("right"):
        bug(
            f"after the upgrade, the spare's gateway gives {seen['right']} of 40 protected pads to a client with no token; `status` exits with {code}"
        )
    ok(f"without the token, the spare's gateway gives {seen}")


main(case)
