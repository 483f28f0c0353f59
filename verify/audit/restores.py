"""Backups while nodes fail, and an operator who then follows docs/operations/backups.md, step by step.

A restore forgets what was acknowledged, so these faults have buyers of their own, and need a run to themselves."""

import asyncio
import csv
import io
import itertools
import json
import random
import re
import shutil
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from cells import Cells
from client import ADMIN_TOKEN, NOT_FINAL, Client
from cluster import ROLES, Cluster
from commands import DECLINED, outcome
from cuts import Json, Restore, broken_rules
from history import APART, order_in, read_lines
from machines import OnMachines, address_of
from provider import KEY, QUIET_SECONDS
from scaler import Scaler

SKUS = [f"{APART}-item{number}" for number in range(4)]
RESTOCK = 10  # Units, for every 20 buyers of one each. So the last units are always being competed for.
Request = tuple[str, str, Json]


class Backup(NamedTuple):
    place: Path
    id: str
    began: float


def sku_of(cart: str) -> str:
    return SKUS[int(cart.removeprefix(f"{APART}-cart")) % len(SKUS)]


def line(cart: str, number: int = 0) -> Request:
    return "add", cart, {"id": f"a{number}", "sku": sku_of(cart), "qty": 1}


def checkout(cart: str, id: str, card: str = "pm_good") -> Request:
    return "checkout", cart, {"id": id, "payment_method": card}


class Restores(Cells):
    past_restores: tuple[Restore, ...] = ()

    def path(self, name: str) -> Path:
        return self.cluster.folder.with_name(name)

    def place(self) -> Path:
        self.path("places").mkdir(exist_ok=True)
        return self.path("places") / self.cluster.folder.name

    def attempts(self) -> list[Json]:
        return read_lines(self.path(f"{APART}.jsonl"))

    def new_cart(self) -> str:
        return f"{APART}-cart{next(self.numbers)}"

    def operate(self, *words: object) -> str:
        done = subprocess.run([self.cluster.becalm, *map(str, words)], capture_output=True, text=True)
        with open(self.path("operator.log"), "a") as log:
            print(f"{time.monotonic():.2f} becalm", *words, f"\n{done.stdout[-2000:]}{done.stderr}", file=log)
        self.expect(not done.returncode, f"`becalm {words[0]} {words[1]}` succeeds: {done.stderr[-300:]}")
        return done.stdout

    def with_client(self, work: Callable[[Callable[[Request], Any]], Any]) -> Any:
        """Gives `work` a function that sends a request once, to any gateway."""
        c, rng = self.cluster, random.Random(self.rng.random())
        doors = {name: c.nodes[name].door.netloc for name in c.gateways + c.fronts}
        with open(self.path(f"{APART}.jsonl"), "a") as out:
            client = Client(doors, out)
            return asyncio.run(work(lambda request: client.attempt(rng.choice(sorted(doors)), *request)))

    def insist(self, requests: Iterable[Request]) -> list[Json]:
        """The final answer to each."""
        queue, answers, deadline = iter(requests), [], time.monotonic() + 120

        async def drain(send: Callable[[Request], Any]) -> None:
            for request in queue:
                while (got := await send(request))["status"] in NOT_FINAL and time.monotonic() < deadline:
                    await asyncio.sleep(0.3)
                answers.append(got)

        async def work(send: Callable[[Request], Any]) -> None:
            await asyncio.gather(*(drain(send) for _ in range(64)))

        self.with_client(work)
        stuck = [it for it in answers if it["status"] in NOT_FINAL]
        self.expect(not stuck, f"every request is answered while nothing fails: {len(stuck)}, such as {stuck[:1]}")
        return answers

    def repeat(self, *ops: str) -> list[Json]:
        sent = {(it["op"], it["key"], json.dumps(it["body"])) for it in self.attempts() if it["op"] in ops}
        return self.insist((op, key, json.loads(body)) for op, key, body in sorted(sent))

    def under_load(self, harm: Callable[[], object]) -> None:
        """Buyers come and go. Writers add to one cart after another, so that only their client links those adds."""
        rng = random.Random(self.rng.random())

        async def work(send: Callable[[Request], Any]) -> None:
            async def write() -> None:
                while not harming.done():
                    for number, cart in itertools.product(range(20), [self.new_cart() for _ in range(5)]):
                        if not harming.done() and (await send(line(cart, number)))["status"] != 200:
                            await asyncio.sleep(0.02)

            async def buy(cart: str) -> None:
                await send(line(cart))
                for id in "first", "second":
                    if order_in(await send(checkout(cart, id, rng.choice(["pm_good", "pm_good", "pm_declined"])))):
                        break

            harming = asyncio.create_task(asyncio.to_thread(harm))
            tasks = [asyncio.create_task(write()) for _ in range(3)]
            while not harming.done():
                if len(tasks) % 21 == 3:
                    restock = "restock", rng.choice(SKUS), {"id": f"r{next(self.numbers)}", "qty": RESTOCK}
                    tasks.append(asyncio.create_task(send(restock)))
                tasks.append(asyncio.create_task(buy(self.new_cart())))
                await asyncio.sleep(0.02)
            await asyncio.gather(harming, *tasks)

        self.insist(("price", sku, {"price_cents": 100, "version": 0}) for sku in SKUS)
        self.with_client(work)

    def back_up_during(self, fault: Callable[[], object]) -> list[Backup]:
        """Takes one backup after another, until the fault has been healed."""
        c, has_ended, backups = self.cluster, threading.Event(), []

        def keep_backing_up() -> None:
            while not has_ended.wait(0.05):
                began = time.monotonic()
                if id := self.operate("backup", c.folder / "cluster.toml", "--to", self.place()).strip():
                    backups.append(Backup(self.place(), id, began))

        (thread := threading.Thread(target=keep_backing_up)).start()
        try:
            fault()
            self.heal(0)
        finally:
            has_ended.set()
            thread.join()
        print(f"{len(backups)} backups during {fault.__name__}", flush=True)
        return backups

    def calls_since(self, since: float) -> list[Json]:
        return [it for it in read_lines(self.path("ledger.jsonl")) if it["event"] == "called" and it["t"] > since]

    def end_workflows(self, folder: Path, answer: Callable[[str], tuple[int, Json]]) -> None:
        """Steps 1 to 3 of reconciling."""
        file, calls = folder / "cluster.toml", folder / "calls.csv"
        rows = list(csv.reader(io.StringIO(self.operate("reconcile", "calls", file, "--waive=old-cluster"))))
        for row in rows[1:]:
            status, body = answer(row[0])
            row[-2:] = str(status), json.dumps(body)
        self.write_sheet(calls, rows)
        self.operate("reconcile", "answers", file, calls)
        print(f"Calls: {len(rows) - 1}.", self.operate("reconcile", "abandon", file), end="", flush=True)

    def foundings(self, folder: Path) -> list[str]:
        said = self.operate("reconcile", "list", folder / "cluster.toml")
        return said.splitlines()[-1].split("cluster.toml")[-1].split()

    def judge_cut(self, backup: Backup, folder: Path) -> None:
        file, carts = folder / "cluster.toml", folder / "carts.jsonl"
        self.operate("export", file, "contents", "--program", folder / "program", "--to", carts, "--wait=20")
        if carts.exists():
            rules = broken_rules(self.attempts(), backup.began, read_lines(carts), self.past_restores)
            self.cluster.troubles += [f"the backup {backup.id}: {rule}" for rule in rules]

    def write_sheet(self, path: Path, rows: Iterable[Iterable[object]]) -> Path:
        with open(path, "w", newline="") as file:
            csv.writer(file).writerows(rows)
        return path

    def restore_folder(self, cluster: Cluster, backup: Backup, key: str, quiet_seconds: int) -> None:
        words = "--from", backup.place, "--backup", backup.id, "--dir", cluster.folder
        cluster.up_command = [cluster.becalm, *self.operate("restore", "folder", *words).splitlines()[-1].split()[1:]]
        if cluster is self.cluster:  # The backup's own copy of the program would start a drill.
            cluster.up_command[2] = str(shutil.copytree(cluster.folder / "program", f"{cluster.folder}-program"))
        cluster.up_command += ["--set-env=admin_token=ADMIN_TOKEN", f"--set-env=payments_key={key}"]
        cluster.up_command += [f"--quiet-seconds={quiet_seconds}"]
        cluster.run_up()

    def drill(self, backup: Backup) -> None:
        copy, since = Cluster(self.cluster.becalm, self.path("drills") / "drill"), time.monotonic()
        copy.folder.parent.mkdir(exist_ok=True)
        try:
            self.restore_folder(copy, backup, "ADMIN_TOKEN", 1)
            self.end_workflows(copy.folder, lambda _: DECLINED)
            self.operate("resume", copy.folder, *self.foundings(copy.folder))
            time.sleep(5)
            self.end_workflows(copy.folder, lambda _: DECLINED)
            self.judge_cut(backup, copy.folder)
        finally:
            copy.close()
        shutil.rmtree(copy.folder)
        self.expect(all(call["proper"] for call in self.calls_since(since)), "a drill calls no service")

    def recuts(self) -> None:
        for shards in 3, 2:
            with self.cluster.change("recut"):
                Scaler(self.cluster, self.rng).scale(shards, Scaler.one_paused, "copying")

    def killed_backup(self) -> None:
        """The command dies with the place's lock, and soon after its cut."""
        c, place = self.cluster, self.place()
        command = subprocess.Popen([c.becalm, "backup", c.folder, "--to", place, "--rate=1MiB", "--parallel=1"])
        files = len(list(place.glob("files/*/*")))
        while command.poll() is None and len(list(place.glob("files/*/*"))) == files:
            time.sleep(0.002)
        command.kill()
        self.expect(command.wait() < 0, "a backup is killed as it copies")

    def drills(self) -> None:
        """Of the backups that each fault meets, all but one are dropped. That is restored beside the cluster."""
        self.cluster.wanted.clear()
        place, rounds = self.place(), list[list[Backup]]()
        faults = [self.packet_loss, self.random_faults, self.relay_of_pauses, self.one_way, self.recuts]
        self.under_load(lambda: rounds.extend(map(self.back_up_during, faults)))
        self.killed_backup()
        listed = self.operate("backups", place)
        self.expect(all(it.id in listed for taken in rounds for it in taken), "every finished backup is listed")
        chosen = [self.rng.choice(taken) for taken in rounds if taken]
        for backup in (it for taken in rounds for it in taken if it not in chosen):
            self.operate("backups", place, "--drop", backup.id)
        for backup in chosen:
            self.operate("backups", place, "--verify", backup.id)
            self.drill(backup)
        files = [path for path in place.rglob("*") if path.is_file()]
        leaks = [path for path in files for secret in (KEY, ADMIN_TOKEN) if secret.encode() in path.read_bytes()]
        leaks += [path for path in (place, *files) if path.stat().st_mode & 0o077]
        self.expect(not leaks, f"a place has no secret, and only its owner can read it: {leaks[:3]}")

    def lose_the_cluster(self) -> None:
        c = self.cluster
        self.provider.withhold(0.5, 60)
        time.sleep(1)
        with c.change("the whole cluster lost", QUIET_SECONDS):
            c.kill(list(c.nodes))
            if c.up:
                c.up.kill()
                c.up.wait()
        self.provider.release()

    def end_the_rest(self, inherited: set[tuple[int, int]]) -> None:
        """Step 9 of reconciling."""
        c, deadline = self.cluster, time.monotonic() + 90

        def is_left(row: Json) -> bool:
            return (row["workflow"], row["partition"]) in inherited or row["waits_for"] == "operator"

        while (left := list(filter(is_left, c.workflows(tries=3)))) and time.monotonic() < deadline:
            self.end_workflows(c.folder, self.look_up)
        self.expect(not left, f"the manual's steps end every workflow of the backup: {left[:1]}")

    def restore(self, backup: Backup, machines: list[str], is_judged: bool) -> set[str]:
        """One old machine runs on. Clients come in at `resume`, unless the cut is first to be judged.

        Gives the carts that the operator is told to deliver by hand."""
        c, folder, since = self.cluster, self.path(f"restored{next(self.numbers)}"), time.monotonic()
        left = sorted({node.address for node in c.nodes.values() if node.data} - set(machines))
        survivors, old = [c.nodes[name] for name in self.nodes_at(left[0])], c.folder
        c.forget(list(c.nodes))
        try:
            with c.change("restored, reconciled and resumed"):
                for node in survivors:
                    node.start()
                if isinstance(c, OnMachines):
                    c.restore(folder, machines, backup.place, backup.id)
                else:
                    c.folder = folder
                    self.restore_folder(c, backup, "PAYMENTS_KEY", QUIET_SECONDS)
                c.shards = {role: c.find_shards(role) for role in ROLES}
                self.end_workflows(folder, self.look_up)
                by_hand, foundings = self.reconcile_sales(folder)
                self.past_restores += (Restore(backup.began, since, {it["cart"] for it in self.charges()}),)
                inherited = {(row["workflow"], row["partition"]) for row in c.workflows(tries=3)}
                if backup.place.name == old.name:
                    self.expect(not c.command("resume", *foundings), "`resume` refuses while an old node answers")
                self.operate("resume", folder / "cluster.toml", *foundings, "--waive=old-cluster")
                file = folder / "cluster.toml"
                file.write_text(re.sub(r"(?ms)^old_nodes = \[.*?\]\n", "", file.read_text(), count=1))
                if is_judged:
                    self.end_the_rest(inherited)
                    self.judge_cut(backup, folder)
                self.expect(not self.calls_since(since), "no workflow of the backup sends a call")
                with ThreadPoolExecutor() as operator:
                    ending = operator.submit(self.end_the_rest, inherited)
                    self.repeat("add", "checkout")
                    ending.result()
                c.wait_until_healthy()
        finally:
            for node in survivors:
                node.child.kill()
                node.child.wait()
            for data in [*old.glob("data"), *old.glob("127.*/data")]:
                shutil.rmtree(data)
        return by_hand

    def reconcile_sales(self, folder: Path) -> tuple[set[str], list[str]]:
        """Steps 4 to 7. Gives the carts that the operator is told to deliver by hand, and what `resume` needs."""
        file, program, paid = folder / "cluster.toml", ("--program", folder / "program"), self.charges()
        payments = self.write_sheet(folder / "payments.csv", [("cart", "id"), *((it["cart"], it["id"]) for it in paid)])
        results = self.operate("reconcile", "bar", file, "checkout", payments, *program).splitlines()[1:]
        self.operate("reconcile", "sealed", file, "contents", payments, *program)
        self.operate("reconcile", "takes", file)
        foundings = self.foundings(folder)
        added = [(it["key"], it["body"]["id"], it["body"]["qty"]) for it in self.repeat("restock")]
        restocks, sold = Counter(sku for sku, _, _ in added), Counter(sku_of(it["cart"]) for it in paid)
        increments = "--increments", self.write_sheet(folder / "restocks.csv", [("sku", "identity", "amount"), *added])
        items = self.write_sheet(folder / "items.csv", [[it] for it in ("sku", *SKUS)])
        columns, *rows = csv.reader(self.operate("reconcile", "counters", file, "units", items, *increments, *program).splitlines())
        counts = [columns, *((sku, seen, RESTOCK * restocks[sku] - sold[sku]) for sku, seen, _ in rows)]
        self.operate("reconcile", "lower", file, "units", self.write_sheet(folder / "counts.csv", counts), *program)
        lost = ("\tbarred\t" in it or "\tanswered\t" in it and '"confirmed"' not in it for it in results)
        return {it["cart"] for it in itertools.compress(paid, lost)}, foundings

    def sell_out(self, by_hand: set[str]) -> None:
        """Every paid cart is checked out anew, every checkout is repeated, and new buyers take the units that are left."""
        self.insist(("restock", sku, {"id": f"r{next(self.numbers)}", "qty": RESTOCK}) for sku in SKUS * 3)
        rival = f"rival{next(self.numbers)}"
        said = Counter(map(outcome, self.insist(checkout(it["cart"], rival) for it in self.charges())))
        self.expect(said.keys() == {"cart_sealed"}, f"a cart that was paid for cannot be checked out again: {said}")
        answers = self.repeat("checkout")
        for _ in range(8):
            if not (left := sum(it["reply"].get("available", 0) for it in self.insist(("item", s, {}) for s in SKUS))):
                break
            self.insist(map(line, carts := [self.new_cart() for _ in range(len(SKUS) * left)]))
            answers += self.insist(checkout(cart, "first") for cart in carts)
        paid, restocks = self.charges(), Counter(it["key"] for it in self.repeat("restock"))
        twice = [cart for cart, count in Counter(it["cart"] for it in paid).items() if count > 1]
        self.expect(not twice, f"no cart is charged twice after a restore: {twice}")
        sold, stock = Counter(sku_of(it["cart"]) for it in paid), {sku: RESTOCK * restocks[sku] for sku in SKUS}
        self.expect(sold == stock, f"just the units that were restocked are sold: {dict(sold)} of {stock}")
        charges = {it["cart"]: it["charge"] for it in paid}
        unpaid = [it for it in answers if (order := order_in(it)) and order["charge_id"] != charges.get(it["key"])]
        self.expect(not unpaid, f"each confirmed checkout has its own charge: {unpaid[:2]}")
        unordered = {it["key"] for it in self.insist(("view", cart, {}) for cart in charges) if not order_in(it)}
        self.expect(unordered, "the restore has forgotten some orders")
        untold = sorted(unordered - by_hand)
        self.expect(not untold, f"the operator is told of each payment whose order is lost: {len(untold)}, {untold[:3]}")

    def restores(self) -> None:
        """The cluster is lost three times. It is restored twice from one backup, and then from one of its own.

        On machines, it goes to six, to three and to seven. Most of their addresses are old ones."""
        self.cluster.wanted.clear()
        by_hand, chosen = set[str](), list[Backup]()
        for turn, (fault, count) in enumerate([(self.kills, 6), (None, 3), (self.minority, 7)], 1):

            def lose(fault: Callable[[], None] | None = fault) -> None:
                time.sleep(3)
                chosen.append(self.rng.choice(self.back_up_during(fault)) if fault else chosen[-1])
                self.lose_the_cluster()

            self.under_load(lose)
            by_hand |= self.restore(chosen[-1], [address_of(turn + number) for number in range(count)], bool(fault))
            self.sell_out(by_hand)

    def kills(self) -> None:
        (self.relay_of_kills if isinstance(self.cluster, OnMachines) else self.random_faults)()

    def backups_unnoticed(self) -> None:
        """The usual shoppers go on, and are held to every rule, while one backup follows another."""
        for fault in self.quiet, self.relay_of_kills, self.relay_of_pauses, self.minority:
            self.expect(self.back_up_during(fault), f"a backup is taken during {fault.__name__}")
            self.operate("backups", self.place(), "--keep", 1)

    ALL: list[Any] = [*Cells.ALL, drills, restores, backups_unnoticed]
