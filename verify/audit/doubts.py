"""Payments that may have been made: refusals of their retries, an operator in a hurry, and a change of account.

Each fault is dealt only when named, and shows that it took effect."""

import time
from collections import defaultdict
from math import inf
from typing import Any

from commands import DECLINED, outcome
from history import APART, read_lines
from provider import KEY, NEVER_ANSWERED, NEW_KEY, QUIET_SECONDS, UNKNOWN_CARD
from reconciling import Reconciling, cart_of


class Doubts(Reconciling):
    def few_carts_apart(self, count: int) -> list[str]:
        """The shoppers go on beside these."""
        sku, carts = f"{APART}-item{next(self.numbers)}", [f"{APART}-cart{next(self.numbers)}" for _ in range(count)]
        self.ask("price", [sku], {"price_cents": 100, "version": 0})
        self.ask("restock", [sku], {"id": "opening", "qty": count})
        self.ask("add", carts, {"id": "a0", "sku": sku, "qty": 1})
        return carts

    def refused_retries(self) -> None:
        """A 400 declines a first attempt. Given to a retry while leaders fail, it must settle nothing: the usual rules judge that."""
        time.sleep(5)
        answers = self.ask("checkout", self.few_carts_apart(20), {"id": "first", "payment_method": UNKNOWN_CARD})
        said = {outcome(answer) for answer in answers}
        self.expect(said == {"payment_declined"}, f"a 400 with no code declines a first attempt: {said}")
        self.provider.refuses_retries.value = 0.5
        self.provider.withhold(0.3, 0.5)
        for fault in self.relay_of_kills, self.relay_of_pauses, self.random_faults:
            fault()
            self.heal(2.2)
        self.provider.withhold(0)
        self.provider.refuses_retries.value = 0
        refusals = self.provider.refusals_after_a_charge.value
        self.expect(refusals >= 20, f"{refusals} retries of payments that had been charged were refused")

    def hasty_operator(self) -> None:
        """A checkout that has called cannot be cancelled, and its call can be resolved only after the quiet time."""
        c, [cart] = self.cluster, self.few_carts_apart(1)
        order = {"id": "first", "payment_method": NEVER_ANSWERED}
        with c.change("a payment is never answered"):
            self.ask("checkout", [cart], order, 0, patience=5)
        [row] = (it for it in c.workflows(tries=3) if cart_of(it) == cart)
        self.expect(not c.command("cancel", row["node"], row["workflow"], "--partition", row["partition"]) and not c.end(row),
                    "a checkout that has called can be neither cancelled nor abandoned")
        self.soon(lambda: c.status()["stuck_calls"], "its call is listed", 80)
        halted = time.monotonic()
        self.expect(c.resolve(row["calls"][0], lambda: DECLINED), "its call is resolved in the end")
        took = time.monotonic() - halted
        self.expect(took >= QUIET_SECONDS, f"`resolve` is refused for the quiet time of {QUIET_SECONDS} s: {took:.1f} s")
        last = self.payments("called", [cart])[cart][-1]["t"] - halted
        self.expect(last < 3, f"no attempt follows the halt: the last came at {last:.1f} s")
        said = outcome(self.ask("checkout", [cart], order)[0])
        self.expect(said == "payment_declined", f"the operator's answer counts: {said}")
        c.wait_until_healthy()

    def two_accounts(self) -> None:
        """Each key is of an account of its own, which knows nothing of the other's payments. The operator moves from one to the
        other as the manual says, with payments open, and then goes back by just overwriting the key."""
        c, secret = self.cluster, self.cluster.folder / "secrets/payments_key"
        old, new = (f"account={name} address={self.provider.urls[0]} key={key}\n" for name, key in (("old", KEY), ("new", NEW_KEY)))
        c.wanted.append("calls with the new secret")
        self.provider.has_two_accounts.value = True
        self.provider.withhold(0.05, inf)
        for lines in old + new, new + old:
            secret.write_text(lines)
            self.roll("another account")
        with c.change("another account everywhere", 5, only_a_delay=True):
            self.provider.release()
        self.provider.withhold(0.2, inf)
        with c.change("payments withheld", 3):
            c.unsure.update(c.of("checkout"))  # A call that is withheld holds its cart, although the provider has not heard of it.
        for lines in KEY, old + new:
            secret.write_text(lines)
            for n, column in enumerate(self.columns()):
                self.restart("the key overwritten", column + c.gateways[n::3], lambda node: None)
                self.expect(c.is_safe_to_stop(wait=20), "`status --ready` does not wait for calls that are withheld")
            self.provider.release()
            if lines == KEY:
                self.soon(lambda: any(call["withheld"] for call in c.status()["stuck_calls"]), "calls are listed as withheld")
        accounts = defaultdict(set)
        for entry in read_lines(c.folder.with_name("ledger.jsonl")):
            if entry["event"] == "called":
                accounts[entry["key"]].add(entry["new_secret"])
        both = [key for key, used in accounts.items() if len(used) > 1]
        self.expect(not both, f"none of {len(accounts)} calls is sent under both accounts: {both[:5]}")

    ALL: list[Any] = [*Reconciling.ALL, refused_retries, hasty_operator, two_accounts]
    NEED_A_SPARE_GATEWAY = {*Reconciling.NEED_A_SPARE_GATEWAY, "refused_retries", "hasty_operator"}
