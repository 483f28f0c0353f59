"""Forced recoveries that forget what an operator has told a workflow. Each fault is dealt only when named, and shows that it took effect.

Such a recovery may change a checkout's answer, so these carts are kept apart from the shoppers' records. They are held to what no
recovery may change: a cart has one charge if it has an order, and none otherwise; and each order takes one unit."""

import asyncio
import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from math import inf

from client import NOT_FINAL, Client
from faults import wipe
from history import APART, read_lines
from recoveries import Recoveries
from shoppers import OPENING_STOCK

CARTS = 24
DECLINED = 402, {"error": {"type": "card_error"}}
LAPSED = 410, {"error": {"type": "lapsed"}}  # Only an operator gives this answer. The edited program then pays another way.


def outcome(attempt):
    reply = attempt["reply"]
    return reply.get("code") or reply.get("reason") or reply.get("status") or attempt["status"]


def spaced(items):
    """Commands that are sent at the same moment use up each other's challenges."""
    for item in items:
        yield item
        time.sleep(0.25)


class Commands(Recoveries):
    refusal = DECLINED

    def ask(self, op, keys, body, seconds=30, **options):
        """The last attempt about each key. Each goes to the spare gateway until it is answered, or the time is up."""
        c, deadline = self.cluster, time.monotonic() + seconds

        async def insist(client, key):
            while (got := await client.attempt(c.spare, op, key, body, **options))["status"] in NOT_FINAL and time.monotonic() < deadline:
                await asyncio.sleep(0.5)
            return got

        async def ask_all(client):
            return await asyncio.gather(*(insist(client, key) for key in keys))

        with open(c.folder.with_name(f"{APART}.jsonl"), "a") as out:
            return asyncio.run(ask_all(Client({c.spare: c.nodes[c.spare].door.netloc}, out)))

    def check_out(self, carts, id, seconds=30, **options):
        return Counter(map(outcome, self.ask("checkout", carts, {"id": id, "payment_method": "pm_good"}, seconds, **options)))

    def payments(self, event, carts):
        """The ledger's entries of this kind, for each cart."""
        ledger = [entry for entry in read_lines(self.cluster.folder.with_name("ledger.jsonl")) if entry["event"] == event]
        return {cart: [entry for entry in ledger if entry["form"]["description"].startswith(f"{cart}/")] for cart in carts}

    def carts_apart(self):
        """Ends the shoppers' checkouts, so that nothing of theirs is forgotten, and fills new carts."""
        c, sku = self.cluster, f"{APART}-item{next(self.numbers)}"
        with c.change("the gateways killed", 5):
            c.kill(c.gateways)
        self.soon(lambda: not c.workflows(), "the shoppers' checkouts end", 60)
        carts = [f"{APART}-cart{next(self.numbers)}" for _ in range(CARTS)]
        self.ask("price", [sku], {"price_cents": 100, "version": 0})
        self.ask("restock", [sku], {"id": "opening", "qty": OPENING_STOCK})
        self.ask("add", carts, {"id": "a0", "sku": sku, "qty": 1})
        return carts

    def back_up(self, names):
        """Copies the data of these nodes, which are down, and starts them again. Gives the function that restores it."""
        c = self.cluster
        folders = [c.nodes[name].data for name in names]

        def restore():
            c.kill(names)
            for folder in folders:
                shutil.rmtree(folder)
                shutil.move(folder + ".backup", folder)

        for folder in folders:
            shutil.copytree(folder, folder + ".backup")
        with c.change("the gateways killed", 5):
            c.revive(names)
        return restore

    def forget(self, carts, command, then=lambda: None, from_a_backup=False):
        """The operator gives a command, and rivals then try to buy half of the carts. The shard is recovered from a column that was down
        meanwhile, or from its backup. A command may refuse to act while a column is down, but must then have no part in a second charge."""
        c, (survivors, *lost) = self.cluster, self.columns(["checkout"])
        lost = sum(lost, [])
        with c.change("the gateways killed, and a checkout column", 3):
            c.kill(survivors)
        restore = self.back_up(survivors) if from_a_backup else lambda: None
        with ThreadPoolExecutor(CARTS) as pool:
            obeyed = sum(pool.map(command, spaced(c.workflows(tries=3))))
        then()
        said = self.check_out(carts, "first", 15), self.check_out(carts[::2], "rival", 15)
        self.expect(obeyed == CARTS or not from_a_backup, f"{obeyed} of {CARTS} commands succeed, and checkouts and rivals are told {said}")
        with c.change("two checkout columns lost, and a stale one recovered"):
            c.kill(lost)
            restore()
            self.provider.release()
            for name in lost:
                wipe(c.nodes[name])
            self.recover(survivors, lost)
        self.expect(inherited := len(c.workflows(tries=3)), f"the recovered shard has {inherited} workflows")
        self.end_every_workflow(carts)
        self.check_out(carts, "last")
        self.expect_one_charge_each(carts)
        self.expect_one_unit_each(carts)

    def end_every_workflow(self, carts):
        """As the manual says. The clients ask too, since a suspended workflow may otherwise wait for a minute."""
        c = self.cluster

        def none_is_left():
            self.check_out(carts, "first", 0, patience=2)
            for row in (rows := c.halt_expired(c.workflows(tries=3))):
                if row["stuck_call"] and row["stuck_call"]["expired"]:
                    self.resolve(row)
                if row["waits_for"] == "operator":
                    c.end(row)
            return not rows

        self.soon(none_is_left, "the operator can end every workflow after a forgotten command", 120)

    def expect_one_charge_each(self, carts):
        views = self.ask("view", carts, {})
        orders = {a["key"]: [a["reply"]["order"]["charge_id"]] for a in views if "order" in a["reply"]}
        charges = {cart: [entry["charge"] for entry in entries] for cart, entries in self.payments("charged", carts).items()}
        wrong = {cart: ids for cart, ids in charges.items() if ids != orders.get(cart, [])}
        self.expect(not wrong, f"each cart has just its order's charge after a forgotten command: {len(wrong)} have not, {wrong}")
        self.expect(len(orders) == CARTS, f"all {CARTS} carts can be bought after a forgotten command, as {len(orders)} were")

    def expect_one_unit_each(self, carts):
        sku = self.ask("view", carts[:1], {})[0]["reply"]["lines"][0]["sku"]
        self.soon(lambda: self.ask("item", [sku], {})[0]["reply"].get("available") == OPENING_STOCK - len(carts),
                  "the stock is exact after a forgotten command", 5)

    def resolve(self, row):
        """Gives a call the provider's answer, or the fault's own refusal if the provider never took the payment."""
        key = row["stuck_call"]["idempotency_key"]
        return self.cluster.resolve(key, lambda: answer if (answer := self.look_up(key))[0] == 200 else self.refusal)

    def forget_resolutions(self, refusal, from_a_backup=False):
        c, carts, self.refusal = self.cluster, self.carts_apart(), refusal
        self.provider.withhold(1, inf)
        self.check_out(carts, "first", 0, patience=4)
        self.soon(lambda: len(c.status()["stuck_calls"]) == CARTS, f"{CARTS} calls are stuck", 80)
        self.provider.withhold(0)
        unpaid = sum(not entries for entries in self.payments("charged", carts).values())
        self.expect(unpaid, f"{unpaid} of the stuck payments were never taken")
        self.forget(carts, self.resolve, from_a_backup=from_a_backup)

    def forgotten_declines(self):
        self.forget_resolutions(DECLINED)

    def forgotten_second_payments(self):
        self.forget_resolutions(LAPSED)

    def second_payments_after_a_backup(self):
        self.forget_resolutions(LAPSED, from_a_backup=True)

    def forgotten_cancels(self):
        """In the edited program, checkouts hold their carts for as long as the stock is out of reach, and can be cancelled meanwhile."""
        c, carts = self.cluster, self.carts_apart()

        def bring_back_stock():
            with c.change("the gateways killed, and a checkout column", 3):
                c.cut()

        with c.change("the gateways killed, checkout and stock cut apart"):
            c.cut((c.of("checkout"), c.of("stock")))
        self.check_out(carts, "first", 0, patience=4)
        waiting = sum(row["may_be_cancelled"] for row in c.workflows())
        self.expect(waiting == CARTS, f"{waiting} of {CARTS} checkouts may be cancelled")
        self.forget(carts, lambda row: c.command("cancel", row["node"], row["workflow"], "--partition", row["partition"]), bring_back_stock)

    ALL = [*Recoveries.ALL, forgotten_declines, forgotten_second_payments, second_payments_after_a_backup, forgotten_cancels]
    NEED_AN_EDIT = {"forgotten_second_payments", "second_payments_after_a_backup", "forgotten_cancels"}
    NEED_A_SPARE_GATEWAY = {*Recoveries.NEED_A_SPARE_GATEWAY, *NEED_AN_EDIT, "forgotten_declines"}
