"""What follows an early answer is done once. No wait is late too soon, or despite a payment. Only a valid token counts."""

import asyncio
import base64
import hmac
import json
import random
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from math import inf
from pathlib import Path
from typing import Any

from pads import Request
from program import Program
from record import NOT_FINAL, Attempt, Record

DEADLINE = 8  # The program's `within`, in seconds.
LATENESS = 10  # What is allowed beyond it with nothing failing. The manual says about 5 s.
KEY = b"parcels" * 5
ITEMS, UNITS = [f"item{n}" for n in range(8)], 1_000_000
LETTERS, LETTER_BYTES = 20_000, 8000  # Each shard's share is more than a node may have in memory.
WRONG_CLAIMS: dict[str, dict[str, Any]] = {
    "issuer": {"iss": "https://other.example"},
    "audience": {"aud": "other"},
    "no issuer": {"iss": None},
    "no audience": {"aud": None},
    "no expiry": {"exp": None},
    "no user": {"sub": None},
    "not yet": {"nbf": 2**33},
}
FLAWS = [*WRONG_CLAIMS, "expired", "other key", "unsigned", "borrowed signature", "no token"]


def encoded(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def signed(user: str, flaw: str = "") -> str:
    """Its expiry moves with the clock, so a retry has a newer token."""
    expiry = int(time.time()) + (-1 if flaw == "expired" else 600)
    claims = {"iss": "https://id.example", "aud": "parcels", "sub": user, "exp": expiry} | WRONG_CLAIMS.get(flaw, {})
    parts = {"alg": "none" if flaw == "unsigned" else "HS256"}, {name: it for name, it in claims.items() if it}
    message = ".".join(encoded(json.dumps(part).encode()) for part in parts)
    signature = encoded(hmac.digest(KEY[::-1] if flaw == "other key" else KEY, message.encode(), "sha256"))
    if flaw == "borrowed signature":
        signature = signed("stranger").split(".")[2]
    return {"no token": " ", "unsigned": f"{message}."}.get(flaw, f"{message}.{signature}")


class Parcels(Program):
    source = Path(__file__).with_suffix(".calm")
    routes = {
        "order": ("POST /lots/{lot}/orders", 202, 401, 409),
        "pay": ("POST /lots/{lot}/payments", 200, 401),
        "mail": ("POST /lots/{lot}/letters", 202, 401),
        "supply": ("POST /items/{item}", 200),
        "count": ("GET /items/{item}", 200),
        "view": ("GET /lots/{lot}", 200),
        "bill": ("GET /lots/{lot}/payments", 200),
    }
    writes = ("order", "pay", "mail")
    lies = {"count": "left", "view": "ends", "bill": "payers", "order": "user", "mail": "user"}
    secrets = {"user_keys": json.dumps({"keys": [{"kty": "oct", "alg": "HS256", "k": encoded(KEY)}]})}

    def request(self) -> Request:
        """A lot is in use for 16 s, so payments fall on both sides of a deadline."""
        op, lot = self.kind(order=30, pay=25, mail=5, view=30, bill=10), self.recent("l", DEADLINE, 400, hot=0)
        if op not in self.writes:
            return op, {"lot": lot}
        flaw = self.rng.choice(FLAWS) if self.chance(0.15) else ""
        return self.other_body(op, {"lot": lot, "sub": f"user{self.rng.randrange(5)}", "flaw": flaw})

    def other_body(self, op: str, args: dict[str, Any]) -> Request:
        return op, args | {"item": self.rng.choice(ITEMS), "note": self.fresh(), "user": "impostor"}

    def token(self, op: str, args: dict[str, Any]) -> str | None:
        return signed(args["sub"], args["flaw"]) if "sub" in args else None

    def notice(self, attempt: Attempt) -> None:
        if len(attempt.args.get("note", "")) == LETTER_BYTES:
            attempt.args = attempt.args | {"note": attempt.args["note"][:32]}

    async def trial(self, cluster: Any, clients: Any) -> None:
        """The warehouse refuses connections. What piles up meanwhile is still waiting when the faults begin."""
        await clients.insist(("supply", {"item": item, "units": UNITS}) for item in ITEMS)
        (port,) = (str(it).rsplit(":", 1)[1] for it in cluster.up_command if "warehouse_url" in str(it))
        cluster.filter([f"ip daddr 127.0.0.1 tcp dport {port} reject with tcp reset"])
        sender, note = {"sub": "user0", "flaw": ""}, random.Random(0).randbytes(LETTER_BYTES // 2).hex()
        lots = [f"unpaid{n}" for n in range(100)]
        await clients.insist(self.other_body("order", sender | {"lot": lot}) for lot in lots)
        await asyncio.sleep(DEADLINE + LATENESS)
        await clients.insist(("view", {"lot": lot}) for lot in lots)
        record = Record(clients.attempts, {})
        held, ended = len(record.successes("order")), sum(len(a.reply["ends"]) for a in record.successes("view"))
        if not held or ended != held:
            cluster.troubles.append(f"{ended} of {held} waits had ended {LATENESS} s after their deadline")
        await clients.insist(("mail", sender | {"lot": f"m{n}", "note": note}) for n in range(LETTERS))
        most = max(node.resident_bytes() for node in cluster.nodes.values())
        print(f"with {LETTERS} calls waiting, the largest node has {most >> 20} MiB", flush=True)
        if most > 2 * cluster.budget() + (32 << 20):
            cluster.troubles.append(f"calls that wait have taken a node to {most >> 20} MiB")
        cluster.filter([])

    def last_requests(self, record: Record) -> Iterator[Request]:
        yield from (("count", {"item": item}) for item in ITEMS)
        yield from ((op, {"lot": lot}) for op in ("view", "bill") for lot in record.values_of("lot") if lot[0] != "m")
        yield from ((op, a.args) for op in ("order", "mail") for a in record.successes(op)[::16])

    def check(self, record: Record) -> None:
        for a in record.attempts:
            if a.status not in NOT_FINAL:
                record.need((a.status == 401) == bool(a.args.get("flaw")), "a token was judged wrongly", a)
            if a.status == 202:
                record.need(a.reply["user"] == a.args["sub"], "one user got another's answer", a)
        valid = Record([a for a in record.attempts if not a.args.get("flaw")], record.charges)
        self.check_valid(valid)
        record.findings += valid.findings

    def check_valid(self, record: Record) -> None:
        calls: dict[tuple[str, str, str], list[Any]] = defaultdict(list)
        for bodies in record.charges.values():
            record.need(len(bodies) == 1, "one idempotency key had two bodies", bodies)
            calls["mail" if bodies[0]["card"] == "mail" else "order", bodies[0]["lot"], bodies[0]["user"]] += bodies[:1]
        payers = record.facts("pay", "lot", "sub")
        ends: dict[str, dict[tuple[str, bool], tuple[float, float]]] = defaultdict(dict)
        sales: Counter[str] = Counter()
        settled = max(a.t1 for a in record.attempts if not a.is_last)
        for op in "mail", "order":
            for (lot, user), flow in record.workflows(op, "lot", "sub").items():
                told = calls.pop((op, lot, user), [])
                record.need(len(told) == (flow.status == 202), "not one call for each early answer", lot, flow, told)
                if not told or flow.status != 202:
                    continue
                note = told[0]["note"][:32]
                is_own = note == flow.reply.get("note", note) and any(it["note"] == note for it in flow.bodies)
                record.need(is_own, "a call has another body than the one that counted", lot, flow, told)
                if op == "order":
                    is_sold, (sent, paid) = told[0]["card"] == "sold", payers[lot].get((user,), (inf, inf))
                    record.need(is_sold or paid > flow.t0 + DEADLINE, "late despite a payment in time", lot, flow, paid)
                    record.need(not is_sold or sent < inf, "sold with no payment", lot, flow)
                    ends[lot][user, is_sold] = max(flow.t0, sent) if is_sold else flow.t0 + DEADLINE, settled
                    sales[flow.reply["item"]] += is_sold
        record.need(not calls, "a call for a request that was refused or never sent", list(calls)[:3])
        record.grows("bill", "lot", lambda reply: {(user,) for user in reply["payers"]}, payers, set)
        record.grows("view", "lot", lambda reply: {(it["user"], it["is_sold"]) for it in reply["ends"]}, ends, set)
        for a in record.successes("count"):
            record.need(a.reply["left"] == UNITS - sales[a.args["item"]], "a take was not settled exactly once", a)
        record.need(100 < sales.total() < sum(map(len, ends.values())) - 200, "too few waits ended in each way", sales)
