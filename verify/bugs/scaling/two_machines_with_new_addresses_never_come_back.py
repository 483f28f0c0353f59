"""1. A cluster of three machines has been scaled once, so it has a map.
2. The power fails, and machines 1 and 2 come back with new addresses, as cloud machines do after a stop.
3. The operator starts their agents with `--machine NAME --address NEW`, as scaling.md says. That does not help, so the operator also writes
   the new addresses in every cluster file, as cluster-file.md says for a cluster without agents, and restarts everything.

Expected: the cluster serves again. scaling.md, "Changing a machine's address" (P120); P2: data survives a restart "even of every node at once".
What happens: each agent asks for votes at the old addresses, its own too. There is no majority, so neither ever starts its nodes.
With --control, only machine 1 has a new address."""

from _fleet import CONTROL, NET, bug, last, main, ok, say, until


def case(f):
    f.found()
    f.fill()
    f.must_scale("--shards", 2)
    moved, names = (1,) if CONTROL else (1, 2), {m: f.name(m) for m in (1, 2, 3)}

    def restart():
        f.kill(1, 2, 3)
        for m in (3, 2, 1):
            f.start(m, "--machine", names[m], *(("--address", f"{NET}.{m + 10}") if m in moved else ()))
        return until(lambda: all(f.once(m + 10, "GET", "/pads/p0")[0] == 200 for m in moved), 40, 1)

    if not restart():
        for file in [folder / "cluster.toml" for folder in (f.op, *map(f.home, (1, 2, 3)))]:
            for m in moved:
                file.write_text(
                    file.read_text()
                    .replace(f'address = "{NET}.{m}"', f'address = "{NET}.{m + 10}"')
                    .replace(f'"{NET}.{m}:', f'"{NET}.{m + 10}:')
                )
        restart()
    f.scale(limit=20)
    seen = f.survey(3, patience=5)
    say(seen, last(f.log(1)))
    if set(seen) != {"right"}:
        bug(f"with all three agents running, two of them at new addresses, the pads read as {seen}: {last(f.log(1))}")
    ok("the cluster serves at its new addresses")


main(case)
