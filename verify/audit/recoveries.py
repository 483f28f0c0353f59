"""Forced recoveries that forget, and data that a node must leave alone. Each fault is dealt only when named, and shows that it took effect.

The shoppers' gateways are dead while a replica falls behind, so only the fault's own requests are forgotten, and no rule is eased."""

import asyncio
import ctypes
import ctypes.util
import io
import re
import time
from collections import Counter
from pathlib import Path

from backups import Backups
from client import NOT_FINAL, Client
from cluster import ROLES
from faults import wipe
from large_carts import filled_carts, outcomes, send_through
from outages import buy, new_orders
from shoppers import OPENING_STOCK


def with_checksum(line):
    """An `identity` file, as every release writes it."""
    xxh3 = ctypes.CDLL(ctypes.util.find_library("xxhash")).XXH3_64bits
    xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
    return b"%s\n%016x\n" % (line, xxh3(line, len(line)))


def contents(node):
    return {path: path.read_bytes() for path in (Path(node.anchor), *Path(node.data).rglob("*")) if path.is_file()}


def swap_volume(node, away, back=None):
    """Puts the node's data and anchor away under one suffix, and mounts those with another, or else prepares blank ones."""
    for path in node.data, node.anchor:
        Path(path).rename(path + away)
        if back:
            Path(path + back).rename(path)
    if not back:
        node.prepare()


class Recoveries(Backups):
    def other_formats(self):
        """Every replica is started on data of an earlier release, and then of a later one. Each must refuse it, and change nothing."""
        c = self.cluster
        nodes = [c.nodes[name] for name in c.of(*ROLES)]
        files = {node: Path(node.data, "identity") for node in nodes}
        own = {node: file.read_bytes() for node, file in files.items()}
        with c.change("every replica started on data of another format"):
            c.kill(c.of(*ROLES))
        for release, pattern, fields in ("an earlier", rb'"format":\d+|"groups":\d+,', b'"format":9'), ("a later", rb'"format":\d+', b'"format":999,"more":1'):
            for node, file in files.items():
                line = re.sub(pattern, lambda field: fields * field[0].startswith(b'"format'), own[node].splitlines()[0])
                file.write_bytes(with_checksum(line))
            before = list(map(contents, nodes))
            for node in nodes:
                node.start()
            self.soon(lambda: all(node.exited() for node in nodes), f"every replica refuses data of {release} format", 5)
            c.kill(c.of(*ROLES))
            self.expect(list(map(contents, nodes)) == before, f"data of {release} format is left as it was")
        for node, file in files.items():
            file.write_bytes(own[node])

    def recover(self, survivors, lost):
        """As the manual says, once the lost replicas have been prepared."""
        c = self.cluster
        c.unsure.update(survivors + lost)
        c.revive(survivors + lost)
        self.check_founders(survivors, lost)
        self.found_from(survivors)

    def expect_forgotten_takes(self, sku, missing):
        """Just the units that are missing must be listed, within half a minute. The stock's rules judge their release."""
        c = self.cluster

        def listed():
            units = Counter()
            for _, key, amount in (held for row in c.workflows(tries=3) for held in row["units"]):
                units[bytes.fromhex(key).rstrip(b"\0").decode()] += amount
            return units

        self.expect(missing, f"{missing} units are held for forgotten checkouts")
        if not self.soon(lambda: listed() == {sku: missing}, f"just those {missing} units are listed as forgotten takes", 35):
            c.notes.append(f"the forgotten takes are {dict(listed())}")
        self.expect("forgotten_takes" in c.status()["problems"], "`status` fails because of them")

    def forgotten_payments(self):
        """Payments are open when two checkout columns are lost. The third was down, and knows nothing of ours. It knows that the
        shoppers' had begun, and some of those are declined long afterwards. No cart of ours may open until the operator says so."""
        c, spare, (survivors, *lost) = self.cluster, self.cluster.spare, self.columns(["checkout"])
        lost = sum(lost, [])

        async def through_spare(shop, op, bodies, **options):
            return await asyncio.gather(*(send_through(shop, spare, op, cart, body, **options) for cart, body in bodies.items()))

        async def work(shop, rng):
            carts = await filled_carts(shop, rng, 40)
            orders = new_orders(shop, rng, carts)
            self.provider.withhold(0.3, 5, 25, 45)
            await asyncio.sleep(3)
            with c.change("the gateways killed, and then a checkout column"):
                c.kill(c.gateways)
                time.sleep(2)
                c.kill(survivors)
            await asyncio.sleep(2)
            self.provider.withhold(1, 8)
            await through_spare(shop, "checkout", orders, patience=3)
            with c.change("two checkout columns lost, and a stale one recovered"):
                c.kill(lost)
                self.provider.withhold(0)
                for name in lost:
                    wipe(c.nodes[name])
                await asyncio.to_thread(self.recover, survivors, lost)
            await asyncio.sleep(6)
            added = await through_spare(shop, "add", dict.fromkeys(carts, {"id": "a1", "sku": shop.staples[1], "qty": 1}))
            self.expect(outcomes(added).keys() <= set(NOT_FINAL), f"carts whose checkouts were forgotten take no adds: {outcomes(added)}")
            await through_spare(shop, "checkout", new_orders(shop, rng, [got["key"] for got in added if got["status"] == 200]))
            # A rival's card is bad, since the operator has not refunded the first payment.
            rivals = {cart: shop.order(rng, declines=1) for cart in carts[:20]}
            said = outcomes(await through_spare(shop, "checkout", {**orders, **rivals}))
            self.expect(said.keys() <= set(NOT_FINAL), f"their checkouts wait for the operator: {said}")
            item = await shop.insist(rng, "item", shop.staples[0], {})
            await asyncio.to_thread(self.expect_forgotten_takes, shop.staples[0], OPENING_STOCK - item["reply"]["available"])
            await asyncio.to_thread(self.reopen_keys_in_doubt, self.resolve_if_expired, keeps_at_it=True)
            await buy(shop, rng, rivals, tries=6)
            said = await buy(shop, rng, orders, tries=6)
            self.expect(said == {"confirmed": len(carts)}, f"the forgotten checkouts are confirmed when sent again: {said}")
            await asyncio.to_thread(self.heal, 0)

        self.visit(work)

    def old_volume_after_recovery(self):
        """The carts are recovered from a column that had missed some seals and removals. Then a lost volume turns up,
        and must bring back neither. What came before the recovery and what came after have a record each."""
        c, spare, (survivors, *lost) = self.cluster, self.cluster.spare, self.columns(["cart"])
        lost, found, carts, trimmed, lines = sum(lost, []), lost[0], [], [], []

        async def before(shop, rng):
            carts.extend(await filled_carts(shop, rng, 20))
            trimmed.extend(await filled_carts(shop, rng, 20))
            lines.extend({"id": f"a{n}", "sku": shop.staples[n], "qty": 1} for n in range(2))
            with c.change("the gateways killed", 5):
                c.kill(c.gateways)
            await asyncio.to_thread(self.soon, lambda: not self.raised("becalm_frozen_keys", c.of("cart")), "the shoppers' checkouts end", 60)
            with c.change("the gateways killed, and a cart column", 2):
                c.kill(survivors)
            shop.gateways = [spare]  # This visit is settled through it too.
            said = await buy(shop, rng, new_orders(shop, rng, carts))
            self.expect(said == {"confirmed": len(carts)}, f"carts are bought while a column is down: {said}")
            said = outcomes([await shop.insist(rng, "remove", cart, {"id": "a0"}) for cart in trimmed])
            self.expect(said == {200: len(trimmed)}, f"lines are removed while a column is down: {said}")

        async def after(shop, rng):
            # The checkouts' shard knows which carts were paid for, but this record does not. A charge would show in the ledger.
            unrecorded = Client(shop.client.gateways, io.StringIO())

            async def paid_carts_stay_closed():
                rival = {"id": f"rival{next(self.numbers)}", "payment_method": "pm_good"}
                for op, body, code in ("add", lines[1], "lost"), ("checkout", rival, "cart_sealed"), ("view", {}, "lost"):
                    replies = [(await unrecorded.attempt(spare, op, cart, body))["reply"] for cart in carts]
                    said = {reply.get("code") or reply.get("reason") for reply in replies}
                    self.expect(said == {code}, f"each {op} of a cart whose seal was forgotten gets {code}: {said}")

            shop.carts += trimmed
            for line in lines:
                said = outcomes([await shop.insist(rng, "add", cart, line) for cart in trimmed])
                self.expect(said == {200: len(trimmed)}, f"carts whose removals were forgotten take adds: {said}")
            await paid_carts_stay_closed()
            for what, away, back in ("a volume from before the recovery", ".new", ".lost"), ("its right volume", ".lost", ".new"):
                c.unsure.update(found)
                await asyncio.to_thread(self.restart, what, found, lambda node: swap_volume(node, away, back))
                if back == ".lost":
                    await asyncio.sleep(10)
                    self.expect(not self.raised("becalm_ready", found) and not c.healthy(), "such a volume waits, and `status` fails")
            await asyncio.to_thread(self.heal, 0)
            await paid_carts_stay_closed()

        self.visit(before)
        with c.change("two cart columns lost, and a stale one recovered"):
            c.kill(lost)
            for name in lost:
                swap_volume(c.nodes[name], ".lost")
            self.recover(survivors, lost)
        if self.heal(3):
            self.visit(after)

    def forgotten_restocks(self):
        """The stock is recovered from a column that had missed some restocks. Each counts once when it is sent again,
        and nothing else is forgotten."""
        c, spare, (survivors, *lost) = self.cluster, self.cluster.spare, self.columns(["stock"])
        lost = sum(lost, [])

        async def work(shop, rng):
            async def restock():
                return outcomes([await shop.insist(rng, "restock", sku, {"id": "late", "qty": 7}) for sku in shop.staples])

            with c.change("the gateways killed", 5):
                c.kill(c.gateways)
            await asyncio.to_thread(self.soon, lambda: not c.workflows(), "the shoppers' checkouts end", 60)
            with c.change("the gateways killed, and a stock column", 2):
                time.sleep(2)
                c.kill(survivors)
            shop.gateways = [spare]
            self.expect((said := await restock()).keys() == {200}, f"restocks are acknowledged while a column is down: {said}")
            with c.change("two stock columns lost, and a stale one recovered"):
                c.kill(lost)
                for name in lost:
                    wipe(c.nodes[name])
                await asyncio.to_thread(self.recover, survivors, lost)
            await asyncio.to_thread(self.heal, 3)
            await restock()
            await restock()

        self.visit(work)

    ALL = [*Backups.ALL, other_formats, forgotten_payments, old_volume_after_recovery, forgotten_restocks]
    NEED_A_SPARE_GATEWAY = {*Backups.NEED_A_SPARE_GATEWAY, "forgotten_payments", "old_volume_after_recovery", "forgotten_restocks"}
