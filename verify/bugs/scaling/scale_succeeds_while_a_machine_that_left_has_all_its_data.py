"""1. Machine 6 is to take the place of machine 3. `becalm scale --machines` moves the replica.
2. Just after that, the agent of machine 3 is killed, as by a reboot.

Expected: scaling.md, step 6: "Turn off the machines that have left. Their data has been deleted" (P120).
So `scale` waits for that machine, or fails, or says that it still has data.
What happens: `scale` succeeds and says nothing of it. The machine has a whole copy of the shard.
With --control, the agent is not killed."""

from _fleet import CONTROL, NET, bug, last, main, need, ok, say, until


def case(f):
    f.found(options=("--nodes", "gateway=2"))
    f.fill()
    f.add(6)
    need(
        not (f.dir(3) / "pids/gateway-1").exists() and not (f.dir(3) / "pids/gateway-2").exists(),
        "machine 3 has a gateway",
    )
    scaling = f.begin("scale", "cluster.toml", *f.listing((1, 2, 6)))
    need(until(lambda: "started `pad" in f.log(6), 60, 0.001), f"nothing has moved: {scaling.said()}")
    if not CONTROL:
        f.kill_agent(3)
    code, said = f.end(scaling, 60)
    left = f.files_with(f.dir(3), *(note[5:] for note in f.notes.values()))
    say(code, said, left)
    warns = any(
        f"{NET}.3" in line or f.name(3) in line
        for line in said.split("It copies")[-1].splitlines()
        if "steps are done" not in line
    )
    if code == 0 and left and not warns:
        bug(f"`scale` succeeded without a word, and the machine that left still has the data, in {left[0]}")
    ok("the data is deleted" if not left else f"`scale` does not say that the machine can go: {last(said)}")


main(case)
