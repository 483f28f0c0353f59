"""After a forced recovery of one shard of `ledger` by the manual, the accounts have more money than was deposited.

1. Accounts of one shard send money to accounts of the other. One replica of the payers' shard is down, and then the other two are lost.
   Some transfers have credited their payees, and have had no answer. The recovered shard knows nothing of them.
2. Follow "When two replicas are lost". Step 11 bars each transfer of that period, so no repeat can debit its payer.
3. Step 12 counts every transfer that was told 201. The payees are `not_held`, and show more than that. The manual speaks only of fewer,
   no command says whose credits those are, and `resume` succeeds.

Promise (ledger.calm): "A transfer moves its money exactly once". P92: "a counter has no more than was counted".
With --control the clients have stopped before the disks are lost."""

import collections
import itertools
import shutil
import threading
import time

from _recounts import found, token
from recoveries._fleet import CONTROL, bug, main, need, ok, say, until

DEPOSIT = 100_000


def case(f):
    site, told, numbers, is_open = found(f, "ledger", ("--nodes", "account=6")), {}, itertools.count(), True
    accounts = [f"k{n}" for n in range(16)]
    for account in accounts:
        site.add(account, DEPOSIT)
    shard = {m: min(it.name for it in f.dir(m).glob("data/*")) for m in (1, 2, 3)}

    def stop(*machines):
        f.kill_agent(*machines)
        f.each(lambda m: f.stop_nodes(m, "--kill", "--node", shard[m]), machines)

    # The accounts that do not answer without that shard are its own.
    stop(1, 2, 3)
    answers = f.each(
        lambda it: site.ask("PUT", f"/accounts/{it}/cap", {"id": "c"}, token="the-teller_token", patience=3), accounts
    )
    payees = [it for it, answer in zip(accounts, answers, strict=True) if answer[0] == 200]
    payers = [it for it in accounts if it not in payees]
    need(payers and payees, "all accounts are in one shard")
    for m in shard:
        f.start(m)
    need(f.ready(), "the shard is not back")

    def send(payer, payee, name, **options):
        body = {"id": name, "to": payee, "amount": 1}
        return site.ask("POST", f"/accounts/{payer}/transfers", body, token=token(payer), **options)[0]

    def client():
        while is_open:
            transfer = site.chance.choice(payers), site.chance.choice(payees), f"t{next(numbers)}"
            told[transfer] = send(*transfer, wanted=lambda: is_open)

    stop(3)
    clients = [threading.Thread(target=client, daemon=True) for _ in range(64)]
    for it in clients:
        it.start()
    time.sleep(3)
    if CONTROL:
        is_open = False
        time.sleep(3)
    stop(1, 2)
    is_open = False
    for it in clients:
        it.join()
    for m in (1, 2):
        shutil.rmtree(f.dir(m) / "data" / shard[m])
        for anchor in f.dir(m).glob(f"anchors/{shard[m]}*"):
            anchor.unlink()
        f.prepare(m)
    for m in shard:
        f.start(m)
    need(until(lambda: "has the most" in f.status()[1], 60), "the shard does not wait")
    f.must("force-recover", "cluster.toml", shard[3], "--accept-loss")
    need(f.ready(), "the replicas have not caught up")

    site.reconcile("takes")
    site.reconcile("list")
    said = site.reconcile("bar", "transfer", site.sheet("bars.csv", ["from", "id"], [[it[0], it[2]] for it in told]))
    say(dict(collections.Counter(row.split("\t")[2] for row in said.splitlines()[1:])), len(site.workflows()), "listed")
    counts = dict.fromkeys(accounts, DEPOSIT)
    for payer, payee, _ in (it for it, status in told.items() if status == 201):
        counts[payer] -= 1
        counts[payee] += 1
    resume, seen = site.recount("balance", "account", counts)
    say(site.lowered)
    need(all(seen[it] >= counts[it] for it in accounts), "some account has too little")
    f.must(*resume, "--waive", "bar:deposit")
    need(until(lambda: f.status()[0] == 0, 40) and not site.workflows(), f.status()[1])
    unanswered = [it for it, status in told.items() if status != 201]
    repeats = dict(collections.Counter(f.each(lambda it: send(*it), unanswered)))
    if extra := sum(map(site.units, accounts)) - DEPOSIT * len(accounts):
        bug(f"the accounts have {extra} cents more than was deposited. The unanswered transfers' repeats got {repeats}")
    ok(f"the accounts have what was deposited, after {len(told)} transfers")


main(case)
