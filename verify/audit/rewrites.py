"""Faults that are aimed at the optimiser's passes. Each is dealt only when named, and shows that it took effect."""

import asyncio
import filecmp
import itertools
import json
import time
from math import inf
from pathlib import Path

from client import NOT_FINAL, Client
from operations import Operations

CARTS = 60  # In each batch of carts that a fault uses.
LINE = {"id": "a0", "sku": "wx-unpriced", "qty": 1}
ORDER = {"id": "k", "payment_method": "pm_good"}


class Rewrites(Operations):
    numbers = itertools.count()

    def new_carts(self):
        return [f"wx-cart{next(self.numbers)}" for _ in range(CARTS)]

    def send(self, op, carts, body, patience=None):
        """Sends one request about each cart, all at once and only once. The record is checked like any shopper's."""
        c = self.cluster

        async def send_all(client):
            return await asyncio.gather(*(client.attempt(gateway, op, cart, body, patience=patience)
                                          for cart, gateway in zip(carts, itertools.cycle(c.gateways))))

        if not c.gateways:
            raise SystemExit("this fault needs gateways")
        with open(c.folder.with_name("wx.jsonl"), "a") as out:
            return asyncio.run(send_all(Client({name: c.nodes[name].door.netloc for name in c.gateways}, out)))

    def record(self, attempts):
        with open(self.cluster.folder.with_name("wx.jsonl"), "a") as out:
            out.writelines(json.dumps(attempt) + "\n" for attempt in attempts)

    def expect_free(self, carts, which):
        """With no checkout node left to thaw them, carts take an add only if they are not frozen."""
        c = self.cluster
        with c.change("every checkout node killed", 1.1):
            c.kill(c.of("checkout"))
        taken = sum(a["status"] == 200 for a in self.send("add", carts, LINE))
        self.expect(taken == len(carts), f"all {len(carts)} carts {which} take an add, as {taken} did")
        self.heal(0)
        c.wait_until_healthy()

    def answered_then_killed(self):
        """The checkout nodes die as the last answer arrives, so a release that an answer had overtaken may be lost."""
        for _ in range(3):
            time.sleep(6)
            answers = self.send("checkout", self.new_carts(), ORDER)
            self.expect_free([a["key"] for a in answers if a["status"] not in NOT_FINAL], "whose checkouts were answered")
            self.expect(all(a["reply"].get("reason") == "empty_cart" for a in answers), "each of those was an `empty_cart`")

    def orphans(self):
        """Leaders that cannot commit send fences and die, with the gateways that would have asked their successors.

        Half of the carts show that they are frozen. Nobody touches the rest until every checkout node is dead."""
        c, touched, untouched = self.cluster, self.new_carts(), self.new_carts()
        leaders, (x, y, z) = self.one_leader_each("checkout"), self.columns(["checkout"])
        with c.change("checkout replicas cut apart"):
            c.cut((x, y + z), (y, z))
        self.send("checkout", touched + untouched, ORDER, patience=0.2)
        with c.change("checkout replicas cut apart, their leaders and the gateways killed"):
            c.kill(leaders + c.gateways)
        with c.change("checkout replicas cut apart, their leaders killed", 1):
            c.revive(c.gateways)
        frozen = sum(a["status"] != 200 for a in self.send("add", touched, LINE))
        self.expect(frozen, f"{frozen} of {CARTS} carts are frozen by checkouts that were never committed")
        with c.change("the dead leaders have successors", 10):
            # The kernel would still deliver a dead leader's last entries.
            c.cut((leaders, self.others(leaders)))
        self.expect_free(touched + untouched, "that dead leaders may have frozen")
        # A checkout that had reached the log would have found its cart empty, and that answer would be final.
        afresh = sum(a["reply"].get("reason") == "out_of_stock" for a in self.send("checkout", untouched, ORDER))
        self.expect(afresh, f"{afresh} of {CARTS} of those checkouts had left nothing in the log")

    def mixed_builds(self):
        """One column runs the build without the passes, and the lead passes to and fro while payments are withheld."""
        c, column = self.cluster, self.columns()[0]
        c.wanted += ["payments handed to the optimised build", "payments handed to the unoptimised build"]
        binary = Path(c.nodes[c.of("checkout")[0]].argv[0])
        self.expect(not filecmp.cmp(binary, c.editions["unoptimised"] / binary.name, shallow=False), "the builds differ")
        self.restart("one column unoptimised", self.with_gateway(column), self.edition("unoptimised"), only_a_delay=True)
        c.wait_until_healthy()
        for to_lead in False, True, False, True, False:
            name = f"the {'unoptimised' if to_lead else 'optimised'} build leads"
            self.expect(self.elect(column, to_lead), name)
            with c.change(name, 3):
                self.provider.release()
            self.provider.withhold(0.1, inf)
            time.sleep(2)
        self.provider.release()
        self.random_faults()

    ALL = [*Operations.ALL, answered_then_killed, orphans, mixed_builds]
