"""Only a signed event counts, and only once. No trial lapses early, or despite a payment. Pages and events skip nothing."""

import asyncio
import hmac
import json
import random
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from math import inf
from typing import Any

from client import ADMIN_TOKEN
from pads import Request
from program import EXAMPLES, Program
from record import NEVER_SENT, NOT_FINAL, REFUSED, Attempt, Record

SECRET = "whsec_of_the_audit"
PAGE = 20
WATCHERS = 40
FLAWS = ["other secret", "other body", "stale", "unsigned"]

Entry = tuple[int, str, str]


def entry_of(item: dict[str, Any]) -> Entry:
    return item["at"], item["id"], item["what"]


class Trials(Program):
    source = EXAMPLES / "trials/trials.calm"
    routes = {
        "note": ("POST /accounts/{account}/log", 201),
        "start": ("PUT /accounts/{account}/trial", 200),
        "stripe": ("POST /stripe", 201, 401),
        "history": ("GET /accounts/{account}/log?cursor={cursor}", 200),
    }
    writes = ("note", "start", "stripe")
    lies = {"history": "items", "note": "at", "stripe": "at"}
    secrets = {"stripe_secret": SECRET}

    def __init__(self, rng: random.Random) -> None:
        super().__init__(rng)
        self.next_pages: list[dict[str, Any]] = []
        self.watchers: list[asyncio.Task[None]] = []

    async def trial(self, cluster: Any, clients: Any) -> None:
        self.watchers = [asyncio.create_task(self.watch(clients)) for _ in range(WATCHERS)]

    def releases(self, record: Record) -> list[Request]:
        for watcher in self.watchers:
            watcher.cancel()
        return []

    async def watch(self, clients: Any) -> None:
        """Records each event as a read that began when its stream did, and that must show all that the event before it did."""
        while True:
            args: dict[str, Any] = {"account": self.recent("a", 6, 60), "cursor": "", "before": []}
            began, writer = time.monotonic(), None
            with suppress(OSError, asyncio.IncompleteReadError):
                async with asyncio.timeout(8):
                    reader, writer = await asyncio.open_connection(*self.rng.choice(clients.doors))
                    head = f"Host: audit\r\nAuthorization: Bearer {ADMIN_TOKEN}\r\nAccept: text/event-stream\r\nConnection: close"
                    writer.write(f"GET /accounts/{args['account']}/log HTTP/1.1\r\n{head}\r\n\r\n".encode())
                    is_a_stream = b"chunked" in await reader.readuntil(b"\r\n\r\n")
                    while is_a_stream and (size := int(await reader.readuntil(b"\r\n"), 16)):
                        event = await reader.readexactly(size + 2)
                        if event.startswith(b"data: "):
                            reply = json.loads(event.removeprefix(b"data: "))
                            clients.attempts.append(Attempt("history", args, began, time.monotonic(), 200, reply))
                            args = args | {"before": reply["items"]}
            if writer:
                writer.close()
            await asyncio.sleep(0.1)

    def request(self) -> Request:
        """An account is in use for 12 s, so payments fall on both sides of a trial's end."""
        op, account = self.kind(note=50, start=8, stripe=3, history=39), self.recent("a", 6, 60)
        if op == "history":
            return op, self.next_pages.pop() if self.next_pages and self.chance(0.7) else {"account": account, "cursor": ""}
        args: dict[str, Any] = {"account": account, "id": self.fresh(), "what": "signed in"}
        if op == "stripe":
            args |= {"type": "checkout.session.completed", "flaw": self.rng.choice(FLAWS) if self.chance(0.5) else ""}
            args |= {"data": {"object": {"client_reference_id": account, "payment_status": "paid"}}, "what": "paid"}
        return self.other_body(op, args)

    def other_body(self, op: str, args: dict[str, Any]) -> Request:
        return op, args | ({"length": self.rng.randint(3, 6)} if op == "start" else {})

    def headers(self, op: str, args: dict[str, Any], body: str) -> str:
        if op != "stripe" or args["flaw"] == "unsigned":
            return ""
        signed_at = int(time.time()) - (400 if args["flaw"] == "stale" else 0)
        secret = SECRET.upper() if args["flaw"] == "other secret" else SECRET
        message = f"{signed_at}.{body}" + (" " if args["flaw"] == "other body" else "")
        return f"Stripe-Signature: t={signed_at},v1={hmac.digest(secret.encode(), message.encode(), 'sha256').hex()}\r\n"

    def notice(self, attempt: Attempt) -> None:
        if attempt.op == "history" and attempt.succeeded and "next" in attempt.reply:
            after = {"cursor": attempt.reply["next"], "below": attempt.reply["items"][-1], "since": attempt.t0}
            self.next_pages = [*self.next_pages[-100:], attempt.args | after]

    def last_requests(self, record: Record) -> Iterator[Request]:
        yield from (("history", {"account": account, "cursor": ""}) for account in record.values_of("account"))
        yield from ((op, a.args) for op in self.writes for a in record.successes(op)[::8])

    def check(self, record: Record) -> None:
        for a in record.by_op["stripe"]:
            record.need(a.status in NOT_FINAL or (a.status == 401) == bool(a.args["flaw"]), "a signature was judged wrongly", a)
        valid = Record([a for a in record.attempts if not a.args.get("flaw")], record.charges)
        self.check_pages(valid)
        self.check_trials(valid)
        record.findings += valid.findings

    def check_pages(self, record: Record) -> None:
        logged: dict[str, dict[Entry, Any]] = defaultdict(dict)
        for op in "note", "stripe":
            for (account, _), flow in record.workflows(op, "account", "id").items():
                logged[account][entry_of(flow.reply)] = flow
        last_pages: dict[str, Any] = {}
        for a in record.successes("history"):
            known, page = logged[a.args["account"]], [entry_of(item) for item in a.reply["items"]]
            top = entry_of(a.args["below"]) if "below" in a.args else (2**63, "", "")
            bottom = page[-1] if "next" in a.reply else (0, "", "")
            record.need(all(one > other for one, other in zip([top, *page], page, strict=False)), "a page is out of order", a)
            record.need(len(page) == PAGE if "next" in a.reply else len(page) <= PAGE, "a page has the wrong length", a)
            due = [it for it, flow in known.items() if bottom <= it < top and flow.t1 < a.args.get("since", a.t0)]
            record.need(set(due) <= set(page), "a page skips what was acknowledged", a)
            shown_before = {it for it in map(entry_of, a.args.get("before", [])) if bottom <= it}
            record.need(shown_before <= set(page), "an event lacks what the one before it showed", a)
            for it in page:
                is_sent = it[2] in ("started", "lapsed") or (it in known and known[it].t0 < a.t1)
                record.need(is_sent, "a page has what was forged, refused or never sent", it, a)
            if a.is_last:
                record.need(last_pages.setdefault(a.args["account"], a.reply) == a.reply, "a restart changed a page", a)
        record.need(sum("below" in a.args for a in record.successes("history")) > 100, "too few cursors were followed")
        record.need(sum(bool(a.args.get("before")) for a in record.successes("history")) > 100, "too few events came")

    def check_trials(self, record: Record) -> None:
        trials, sent = record.workflows("start", "account"), set()
        paid: dict[str, float] = defaultdict(lambda: inf)
        for a in record.by_op["stripe"]:
            sent |= set() if a.status in (NEVER_SENT, REFUSED) else {a.args["account"]}
            paid[a.args["account"]] = min(paid[a.args["account"]], a.t1 if a.succeeded else inf)
        ends = {True: set[str](), False: set[str]()}
        for a in record.successes("history"):
            account = a.args["account"]
            own = [it for it in a.reply["items"] if it["what"] in ("started", "lapsed")]
            trial, shown = trials.get((account,)), [it["what"] for it in own]
            if not trial:
                record.need(not own, "a trial that nobody started", a)
                continue
            record.need(all(it["id"] == trial.reply["trial"] for it in own), "a trial has two ids", a)
            record.need(len(set(shown)) == len(shown), "a trial started or lapsed twice", a)
            earliest = trial.t0 + min(body["length"] for body in trial.bodies)
            record.need("lapsed" not in shown or earliest < min(a.t1, paid[account]), "lapsed early, or though paid for", a)
            if a.is_last and "next" not in a.reply:
                record.need("started" in shown and ("lapsed" in shown or account in sent), "a trial never lapsed", a)
                ends["lapsed" in shown].add(account)
        record.need(min(map(len, ends.values())) > 5, "too few trials ended in each way", ends)
