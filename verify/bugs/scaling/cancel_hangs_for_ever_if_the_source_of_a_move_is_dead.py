"""1. A cluster grows from three machines to six. While a replica is being copied, the machine that it is leaving dies for good.
2. The operator leaves the dead machine out of the list, as scaling.md says. That is refused: "end it with --cancel".
3. The operator runs `becalm scale --cancel`, and then gives that list again, and then a list with a spare.

Expected: the dead machine can be removed. scaling.md: "`--cancel` ends it" (P118); "To remove a dead machine, leave it out".
What happens: `--cancel` waits for ever for the dead source's verdict. Every later plan is refused, even one that only names a spare.
The shards stay one replica short for good.
With --control, the machine dies after the change has been cancelled."""

from _fleet import CONTROL, bug, last, main, need, ok, say, until


def case(f):
    f.found()
    f.fill(600, padding=10_000)
    f.must_scale("--shards", 2)
    f.add(4, 5, 6)
    growing = f.begin("scale", "cluster.toml", *f.listing(range(1, 7)), "--copy-rate", "1MiB")
    moves = need(until(lambda: f.map(1)["moves"], 60, 0.005), f"no move began: {growing.said()}")
    dead = next(m for m in (1, 2, 3) if f.name(m) == f.map(1)["nodes"][moves[0]["node"]]["machine"])
    rest = [m for m in range(1, 7) if m != dead]
    if CONTROL:
        f.must_scale("--cancel")
    f.kill(dead)
    f.end(growing, 0)
    say("machine", dead, "is dead")
    need(CONTROL or any(it["verdict"] is None for it in f.map(dead)["moves"]), "the move had ended")

    def remove(spares=()):
        return f.scale(*f.listing(rest, spares), "--copy-rate", "64MiB", limit=70)

    code, said = remove()
    cancelled = 0
    if code != 0:
        cancelled, _ = f.scale("--cancel", limit=45)
        code, said = remove()
    if code != 0:
        f.add(dead + 6)
        code, said = remove((dead + 6,))
    if code != 0:
        bug(
            f"the dead source of a move cannot be removed: --cancel {'never ends' if cancelled is None else 'ends'}, and `scale` says: {last(said)}"
        )
    need(f.ready() and f.all_right(rest[0]), "the cluster is not well afterwards")
    ok("the dead machine is removed")


main(case)
