"""1. A shard has five replicas. Two of its machines die for good. It goes on serving.
2. The operator lists two new machines in their place.

Expected: scaling.md: "To remove a dead machine, leave it out: its replicas start blank elsewhere, and catch up". P63.
What happens: the plan is accepted and never moves. Each dead machine is "not replaced" because the other's replica "is not healthy either".
With --control, one machine dies."""

from _fleet import CONTROL, NET, PADS, bug, last, main, need, ok


def case(f):
    def listing(serving, spares=()):
        (f.op / "machines").write_text("".join(f"{NET}.{m} zone-{(m - 1) % 5}\n" for m in serving))
        return "--machines", "machines"

    f.listing = listing
    f.found(PADS.replace("replicas 3", "replicas 5"), range(1, 6), ("--nodes", "gateway=5"))
    f.fill()
    f.add(9, 10)
    f.kill(*((5,) if CONTROL else (4, 5)))
    need(f.all_right(), "the shard does not serve")
    code, said = f.scale(*listing((1, 2, 3, 4 if CONTROL else 9, 10)), limit=90)
    if code != 0:
        bug(f"after 90 s `scale` says: {last(said)}. The agent says: {last(f.log(1))}")
    need(f.ready() and f.all_right(), "the cluster is not well afterwards")
    ok("the dead machines are removed")


main(case)
