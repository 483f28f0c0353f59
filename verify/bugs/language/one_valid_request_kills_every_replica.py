"""One valid request ends every replica of a shard, and they end again at each start.

Steps: serve a program with `type Payment = { id: Int, method: Method, tip?: Int }`, where a variant of `Method` carries a record with a
`?` field of its own, and a rule watches the payments. No edit, no fault. Store a cash payment under one key, and a card payment with a
tip under another. Read the first key. If that fails, restart the cluster and read it again.
Expected: the answers of `becalm run`. Both payments are stored and can be read.
Promise (docs/language.md, The guarantee): "The split program gives only answers that the single one could give", and "Rules reach a fixpoint".
With --control the card payment has no tip."""

import time

from _twins import CONTROL, Twins, Unknown, verdict

PROGRAM = """
enum Method { cash, card({ last4: Text, holder?: Text }) }
type Payment = { id: Int, method: Method, tip?: Int }

role Till by till: Text, replicas 3
state payments at Till: Set<Payment>
state ids at Till: Set<Int>

request pay(till: Text, id: Int, method: Method, tip: Option<Int>) = POST "/tills/{till}"
request list(till: Text) = GET "/tills/{till}"

pay |> once id at Till[till] ordered "the first counts" |> merge { id, method, tip } into payments[till] |> reply {}
list |> read ids[till] as all until count(all) >= 1 |> reply so far all

watch payments[till] as all |> each payment in all |> merge payment.id into ids[till]
"""
CASH = {"id": 1, "method": "cash", "tip": 5}
CARD = {"id": 2, "method": {"card": {"last4": "4242"}}, **({} if CONTROL else {"tip": 5})}
RIGHT = [(200, [1]), (200, [2])]


def pay(server):
    if server.ask("POST", "/tills/a", CASH)[0] != 200 or server.ask("GET", "/tills/a") != RIGHT[0]:
        raise Unknown("the cash payment was not stored")
    print("the card payment:", server.ask("POST", "/tills/b", CARD, patience=10))
    time.sleep(2)


def read(server):
    return [server.ask("GET", f"/tills/{till}", patience=15) for till in "ab"]


def main():
    with Twins(PROGRAM) as twins:
        if why := twins.refusal():
            return f"ok: the program is rejected: {why}"
        single = twins.run()
        pay(single)
        if read(single) != RIGHT:
            raise Unknown("`run` did not store both payments")
        cluster = twins.up()
        pay(cluster)
        if (found := read(cluster)) == RIGHT:
            return "ok: both payments are stored, and the rule has run on both"

        def panics():
            return twins.node_logs().count("panicked")

        first = panics()
        cluster.stop()
        if not first:
            return f"BUG: the cluster gave {found}"
        print(next(line for line in twins.node_logs().splitlines() if "panicked" in line))
        try:
            again = [status for status, _ in read(twins.up())]
        except Unknown:
            again = "no cluster came up"
        return f"BUG: after one valid request {first} replicas panicked, and another key gets {found[0][0]}; after a restart {panics() - first} panicked again, and reads give: {again}"


verdict(main)
