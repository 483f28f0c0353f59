"""A forced recovery that forgets sales, and an operator who then follows docs/operations/recovery.md, step by step.

Only the fault's own carts are forgotten. They are judged by the provider's ledger, and the shoppers go on during the hold."""

import csv
import subprocess
import time
from collections import Counter
from collections.abc import Iterable
from math import inf
from typing import Any

from client import NOT_FINAL
from commands import outcome
from faults import wipe
from history import APART, read_lines
from programs import QUILLMART
from provider import QUIET_SECONDS
from strangers import Strangers

Json = dict[str, Any]
RESTOCKS = {"opening": 40, "late": 6}
CARTS = 72  # Each wants one unit, so there are more buyers than units.


def cart_of(row: Json) -> str:
    """The key of a row of `becalm workflows`."""
    return bytes.fromhex(row["key"].removeprefix("0x")).rstrip(b"\0").decode()


class Reconciling(Strangers):
    def charges(self) -> list[Json]:
        """Every charge so far, with the cart and the id of its checkout."""
        ledger = read_lines(self.cluster.folder.with_name("ledger.jsonl"))
        charged = [entry for entry in ledger if entry["event"] == "charged"]
        return [entry | dict(zip(("cart", "id"), entry["form"]["description"].split("/"), strict=True)) for entry in charged]

    def reconcile(self, verb: str, *words: str) -> subprocess.CompletedProcess[str]:
        c = self.cluster
        program = ["--program", str(QUILLMART)] if verb != "list" else []
        command = [c.becalm, "reconcile", verb, c.folder / "cluster.toml", *words, *program]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def correct(self, verb: str, name: str, columns: list[str], rows: Iterable[Iterable[object]]) -> list[str]:
        """Gives the result for each row."""
        path = self.cluster.folder.with_name(f"{verb}.csv")
        with open(path, "w", newline="") as file:
            csv.writer(file).writerows([columns, *rows])
        done = self.reconcile(verb, name, str(path))
        self.expect(done.returncode == 0, f"`reconcile {verb}` succeeds: {done.stderr[-300:]}")
        return [line.split("\t")[2] for line in done.stdout.splitlines()[1:]]

    def send_restocks(self, sku: str, names: Iterable[str], when: str) -> None:
        """The count includes each, so one that is refused before it would add its units a second time after it."""
        for name in names:
            status = self.ask("restock", [sku], {"id": name, "qty": RESTOCKS[name]})[0]["status"]
            self.expect(status == 200, f"the restock `{name}` is acknowledged {when}: {status}")

    def units_seen(self, sku: str) -> str | None:
        """The file lacks the shoppers' restocks, which the first run lists."""
        items = self.cluster.folder.with_name("items.csv")
        items.write_text(f"sku\n{sku}\n")
        restocks = items.with_name("restocks.csv")
        restocks.write_text("sku,identity,amount\n" + "".join(f"{sku},{name},{qty}\n" for name, qty in RESTOCKS.items()))
        count = ("counters", "units", str(items), "--increments", str(restocks))
        self.reconcile(*count)
        shown = self.reconcile(*count, "--only-listed")
        if not self.expect(shown.returncode == 0, f"`reconcile counters` succeeds: {shown.stderr[-400:]}"):
            return None
        return next(csv.DictReader(shown.stdout.splitlines()))["seen"]

    def forget_sales(self, carts: list[str], sku: str) -> None:
        """The survivor knows all of some sales, the beginning of others, and nothing of the rest, some of which are still open."""
        c, (survivors, *columns) = self.cluster, self.columns()
        lost = [name for column in columns for name in column]
        known, begun, forgotten, unfinished = carts[:6], carts[6:14], carts[14:30], carts[30:38]
        self.check_out(known, "first")
        self.provider.withhold(1, 5)
        self.check_out(begun, "first", 0, patience=2)
        with c.change("the gateways killed, and a column", 3):
            c.kill(survivors)
            self.provider.release()
        self.send_restocks(sku, ["late"], "while a column is down")
        said = self.check_out(begun + forgotten, "first", 60)
        self.expect(said["confirmed"] >= 20, f"carts are bought while a column is down: {said}")
        self.provider.withhold(1, inf)
        self.check_out(unfinished, "first", 0, patience=3)
        with c.change("two columns lost, and a stale one recovered"):
            c.kill(lost)
            time.sleep(QUIET_SECONDS)  # So that the provider has decided every attempt that has reached it.
            self.provider.release()
            for name in lost:
                wipe(c.nodes[name])
            c.unsure.update(survivors + lost)
            c.revive(survivors + lost)
            self.check_founders(survivors, lost)
            self.found_from(survivors, leaves_held=True)

    def expect_a_hold(self, carts: list[str], when: str) -> None:
        c = self.cluster
        self.expect(c.is_safe_to_stop(wait=60) and not c.healthy(), f"`status --ready` passes {when}, and `status` fails")
        with c.change("every shard held", 2, well=False):
            c.unsure.clear()
        said = self.check_out(carts[14:], "early", 0) + self.check_out(carts[14:38], "first", 0)
        self.expect(said.keys() == {"refused"}, f"a held shard refuses new and forgotten checkouts {when}: {said}")

    def tend_workflows(self, kept: set[str] | None) -> bool:
        """Resolves calls, and once the carts whose payments are `kept` are known, ends what waits. Says whether none is left."""
        c = self.cluster
        for row in (rows := c.halt_expired(c.workflows(tries=3))):
            if row["stuck_call"] and row["stuck_call"]["expired"]:
                self.resolve(row)
            elif row["waits_for"] == "operator" and kept is not None and not row["units"]:
                c.end(row, commits=cart_of(row) in kept)
        return not any(row["stuck_call"] or row["waits_for"] == "operator" for row in rows)

    def finish_what_was_in_flight(self) -> list[str]:
        """Gives the foundings that `resume` must name."""
        self.expect((done := self.reconcile("takes")).returncode == 0, f"`reconcile takes` succeeds: {done.stderr[-300:]}")
        calls = self.cluster.status()["stuck_calls"]
        self.expect(calls, f"{len(calls)} calls from before the recovery are listed")
        deadline = time.monotonic() + 90
        while time.monotonic() < deadline:
            self.tend_workflows(None)
            if (done := self.reconcile("list")).returncode == 0 and not self.cluster.status()["stuck_calls"]:
                return done.stdout.splitlines()[-1].split("cluster.toml")[-1].split()
        self.expect(False, f"`reconcile list` succeeds: {done.stdout[-400:]}")
        return []

    def reconcile_payments(self) -> tuple[set[str], set[str]]:
        """Keeps every other forgotten payment. Gives the carts that are paid for, and the charges that are refunded."""
        paid = self.charges()
        results = self.correct("bar", "checkout", ["cart", "id"], ((it["cart"], it["id"]) for it in paid))
        barred = [charge for charge, result in zip(paid, results, strict=False) if result == "barred"]
        self.expect(len(barred) >= 12 and all(it["cart"].startswith(APART) for it in barred),
                    f"only the forgotten payments are barred: {Counter(results)}")
        kept = {it["cart"] for it in paid if it not in barred[::2]}
        self.correct("sealed", "contents", ["cart"], ([cart] for cart in sorted(kept)))
        self.soon(lambda: self.tend_workflows(kept), "the operator can end what waits for one", 60)
        views = self.ask("view", [it["cart"] for it in barred[::2]], {})
        kept |= {view["key"] for view in views if "order" in view["reply"]}
        return kept, {it["charge"] for it in paid if it["cart"] not in kept}

    def judge_sales(self, carts: list[str], sku: str, refunded: set[str]) -> None:
        """Every request is sent again, and then each cart tries until it is bought, or the item is sold out."""
        def sales() -> Counter[str]:
            return Counter(it["cart"] for it in self.charges() if it["cart"] in carts and it["charge"] not in refunded)

        self.send_restocks(sku, RESTOCKS, "after `resume`")
        last: list[Json] = []
        answers = self.ask("checkout", carts[:38], {"id": "first", "payment_method": "pm_good"})
        for turn in range(6):
            last = self.ask("checkout", carts, {"id": f"rival{turn}", "payment_method": "pm_good"})
            answers += last
        self.expect(not [it for it in answers if it["status"] in NOT_FINAL], "every checkout is answered after `resume`")
        standing = {it["charge"]: it["cart"] for it in self.charges() if it["charge"] not in refunded}
        unpaid = [it for it in answers if outcome(it) == "confirmed" and standing.get(it["reply"]["charge_id"]) != it["key"]]
        self.expect(not unpaid, f"no checkout is confirmed with a refunded charge, or with none: {unpaid[:2]}")
        twice = [cart for cart, count in sales().items() if count > 1]
        self.expect(not twice, f"no cart is charged twice after a reconciled recovery: {twice}")
        sold, stock = sales().total(), sum(RESTOCKS.values())
        self.expect(sold == stock, f"just the {stock} units that were restocked are sold: {sold}")
        wrong = [it for it in last if outcome(it) != ("cart_sealed" if it["key"] in sales() else "out_of_stock")]
        self.expect(not wrong, f"in the end each cart is sealed if it is paid for, and out of stock if not: {wrong[:2]}")
        self.soon(lambda: self.ask("item", [sku], {})[0]["reply"].get("available") == 0, "the item is sold out", 5)

    def reconciled_sales(self) -> None:
        """Two replicas of every shard are lost, with sales that the third never heard of."""
        c, sku = self.cluster, f"{APART}-item{next(self.numbers)}"
        with c.change("the gateways killed", 5):
            c.kill(c.gateways)
        self.soon(lambda: not c.workflows(), "the shoppers' checkouts end", 60)
        carts = [f"{APART}-cart{next(self.numbers)}" for _ in range(CARTS)]
        self.ask("price", [sku], {"price_cents": 100, "version": 0})
        self.send_restocks(sku, ["opening"], "at first")
        self.ask("add", carts, {"id": "a0", "sku": sku, "qty": 1})
        self.forget_sales(carts, sku)
        with c.change("every shard held, and catching up"):
            c.revive(c.gateways)
        self.expect_a_hold(carts, "after the recovery")
        self.blackout()
        with c.change("every shard held, and restarted"):
            c.revive(list(c.nodes))
        self.expect_a_hold(carts, "after a restart of everything")

        foundings = self.finish_what_was_in_flight()
        kept, refunded = self.reconcile_payments()
        self.send_restocks(sku, RESTOCKS, "before the count")
        if (seen := self.units_seen(sku)) is None:
            return
        unsold = sum(RESTOCKS.values()) - len(kept & set(carts))
        results = self.correct("lower", "units", ["sku", "seen", "unsold"], [(sku, seen, unsold)])
        self.expect(results == ["lowered"], f"the counter had units that were sold: {results}")
        waiting = {(row["partition"], row["workflow"]) for row in c.workflows(tries=3)}
        with c.change("resumed"):
            self.expect(c.command("resume", *foundings), f"`resume` takes the foundings that `reconcile list` gave: {foundings}")
        self.soon(lambda: self.tend_workflows(set()) and c.healthy(), "`status` passes after `resume`", 90)

        def have_ended() -> bool:
            self.tend_workflows(set())
            return waiting.isdisjoint((row["partition"], row["workflow"]) for row in c.workflows(tries=3))

        self.soon(have_ended, f"the {len(waiting)} workflows that were in flight before `resume` end", 90)
        self.judge_sales(carts, sku, refunded)

    ALL: list[Any] = [*Strangers.ALL, reconciled_sales]
    NEED_A_SPARE_GATEWAY = {*Strangers.NEED_A_SPARE_GATEWAY, "reconciled_sales"}
