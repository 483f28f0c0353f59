"""A workflow in a shard that is not held has added to a counter, whose shard then forgets that. No command names the increment.

1. Stop one replica of the jars. A request takes coins from a purse, adds them to a jar, and waits for its receipt to be signed.
2. Lose the other two replicas, and force the recovery. Reconcile by recovery.md, with every request that has been answered,
   and with every increment that a command lists. Resume, and sign the receipt.

Promise (journal/named-increments.md): a count has the increments of its counters, so no units are lost.
With --control no replica is stopped, so nothing is forgotten."""

import re
import threading
import time

from recoveries._common import CONTROL, Cluster, main, need, until

PROGRAM = """
role Purse by purse: Text, replicas 3
role Jar by jar: Text, replicas 3
state coins at Purse: Bounded
state saved at Jar: Bounded
state signed at Purse: Set<Text>
request sign(purse: Text, id: Text) = POST "/purses/{purse}/signatures"
request fill(purse: Text) = POST "/purses/{purse}"
request save(purse: Text, id: Text, jar: Text) = POST "/purses/{purse}/savings"
request spend(jar: Text, id: Text) = POST "/jars/{jar}"
request look(jar: Text) = GET "/jars/{jar}"
fill |> merge 9 into coins[purse] by purse |> reply {}
sign |> merge id into signed[purse] |> reply {}
save
  |> once id at Purse[purse] ordered "the first counts"
  |> take 3 from coins[purse] as funds ordered "one gets the last" else short, busy, unavailable => reply false
  |> merge 3 into saved[jar] by id
  |> commit funds
  |> read signed[purse] as ids until id in ids within 10 minutes ordered "it may be late" else late => reply false
  |> reply true
spend
  |> once id at Jar[jar]
  |> take 1 from saved[jar] as coin ordered "one gets the last" else short, busy, unavailable => reply false
  |> commit coin
  |> reply true
look |> read saved[jar] as units ordered "others are saving" |> reply units
"""


def test() -> tuple[bool, str]:
    with Cluster(PROGRAM) as rig:

        def save(id: str) -> tuple[int, object]:
            return rig.send("POST", "/purses/ada/savings", {"id": id, "jar": "tin"}, patience=60)

        rig.send("POST", "/purses/ada/signatures", {"id": "first"})
        need(rig.send("POST", "/purses/ada", {})[0] == 200 and save("first") == (200, True), "nothing was saved")
        time.sleep(1)
        if not CONTROL:
            rig.stop("jar-3")
        need(rig.send("GET", "/jars/tin") == (200, 3), "the jars have no leader")
        threading.Thread(target=save, args=("second",), daemon=True).start()
        need(until(lambda: rig.send("GET", "/jars/tin") == (200, 6), 30), "the second saving has added nothing")
        time.sleep(1)
        rig.lose_disks("jar-1", "jar-2")
        rig.start(*set(rig.nodes) - set(rig.procs))
        rig.force_recover("jar-1")
        need(rig.ready(), "the jars have not caught up")

        rig.write("bars.csv", "purse,id\nada,first\nada,second\n")
        rig.run("reconcile bar cluster.toml save bars.csv")
        is_finished, listed = rig.run("reconcile list cluster.toml")
        need(is_finished, listed)
        rig.write("jars.csv", "jar\ntin\n")
        rows, count = {"tin,first,3"}, "reconcile counters cluster.toml saved jars.csv --increments savings.csv"
        said = ""
        for _ in range(3):
            rows |= set(re.findall(r"(?m)^tin,\w+,3$", said))
            rig.write("savings.csv", "\n".join(["jar,identity,amount", *rows]))
            is_counted, said = rig.run(" ".join([count, *re.findall(r"--add-forgotten \d+", said)]))
        need(is_counted, said)
        seen = re.findall(r"(?m)^tin,(\d+),$", said)[0]
        rig.write("counts.csv", f"jar,seen,unsold\ntin,{seen},{3 * len(rows)}\n")
        need(rig.run("reconcile lower cluster.toml saved counts.csv")[0], "the count was refused")
        need(rig.run(listed.rpartition("run: becalm ")[2].splitlines()[0] + " --waive bar:spend")[0], "it stays held")

        rig.send("POST", "/purses/ada/signatures", {"id": "second"})
        answer, (_, units) = save("second"), rig.send("GET", "/jars/tin")
        return answer == (200, True) and units != 6, f"the second saving of 3 gets {answer}, and the jar has {units}"


main(test)
