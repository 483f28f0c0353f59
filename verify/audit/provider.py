"""A payment provider that is slow, fails before and after charging, and writes every call to a ledger."""

import asyncio
import functools
import itertools
import json
import multiprocessing
import random
import time
from math import inf
from urllib.parse import parse_qsl

KEY, NEW_KEY = "sk_audit", "sk_audit_new"
QUIET_SECONDS = 5  # An attempt is decided within 3 s of its arrival.
REPLAYED = "Idempotent-Replayed: true"
UNRECORDED = "pm_rush"  # A card that is declined at once, and left out of the ledger.
UNKNOWN_CARD = "pm_unknown"  # Every attempt gets a 400 with no code.
NEVER_ANSWERED = "pm_silent"  # Every attempt gets a 502.


class Controls:
    """How the faults steer the provider, which is another process."""

    def __init__(self, listeners, remembers=inf, old_api=False):
        self.listeners, self.remembers = listeners, remembers
        self.old_api = old_api  # For the first release's Quillmart: no `payment_method_types` is needed, and no `rate_limit` given.
        self.urls = ["http://%s:%d" % listener.getsockname() for listener in listeners]
        self.share, self.released = multiprocessing.RawValue("d"), multiprocessing.RawValue("d")
        self.spans = multiprocessing.RawArray("d", 3)
        self.delay = multiprocessing.RawValue("d")  # Seconds that are added to every answer.
        self.refuses_retries = multiprocessing.RawValue("d")  # This share of them get a 400 or a 402 before their key is looked up.
        self.refusals_after_a_charge = multiprocessing.RawValue("i")
        self.keys_withheld = multiprocessing.RawValue("i")
        self.has_two_accounts = multiprocessing.RawValue("b")  # Whether each secret has keys of its own.

    def withhold(self, share, *spans):
        """This share of new keys get no outcome for one of these spans of seconds. Half are charged all the same."""
        self.spans[:] = (list(spans or [0]) * 3)[:3]
        self.share.value = share

    def release(self):
        self.share.value, self.released.value = 0, time.monotonic()


class Provider:
    def __init__(self, seed, ledger, controls):
        self.rng = random.Random(f"{seed}/provider")
        self.ledger = ledger
        self.controls, self.numbers = controls, itertools.count()
        self.by_key = {}  # For each address and key: the outcome, until it is forgotten.
        self.met = {}  # For each address and key: when it was first met, or first met again.
        self.withheld = {}  # For each key: from when, until when, and whether it is decided meanwhile.
        self.books = {}  # For each key: its fields and its outcome, for good.

    def note(self, event, key, form, **more):
        entry = {"event": event, "t": time.monotonic(), "key": key, "form": form, **more}
        self.ledger.write(json.dumps(entry) + "\n")

    def decide(self, door, key, form):
        """The outcome for this key. Only its first call to an address can move money, until that forgets it."""
        if (door, key) not in self.by_key:
            method = form.get("payment_method", "")
            intent = {"id": f"pi_{next(self.numbers)}", "status": "succeeded", "amount": int(form["amount"])}
            if method.startswith("pm_declined"):
                outcome = 402, {"error": {"type": "card_error"}}
            elif method.startswith("pm_invalid"):
                outcome = 400, {"error": {"type": "invalid_request_error", "code": "parameter_invalid_string_blank"}}
            elif method.startswith("pm_authenticate"):
                outcome = 200, {**intent, "status": self.rng.choice(["requires_action", "requires_payment_method"])}
            else:
                outcome = 200, intent
            if outcome[1] is intent:
                self.note("charged", key, form, charge=intent["id"])
            else:
                self.note("declined", key, form)
            self.by_key[door, key], self.books[key] = outcome, (form, outcome)
        return self.by_key[door, key]

    def look_up(self, key, listed):
        """What an operator is told. A payment that never went through is given as declined. One that never came is noted with the
        fields that the cluster has `listed` for it, if the operator gives those."""
        if key not in self.books:
            if listed:
                self.note("never_came", key, listed)
            return 200, (402, {"error": {"type": "card_error"}})
        form, outcome = self.books[key]
        if not outcome:
            self.note("declined", key, form)
        self.note("looked_up", key, form)
        return 200, outcome or (402, {"error": {"type": "card_error"}})

    def meet(self, door, key, form):
        now, controls = time.monotonic(), self.controls
        if key not in self.books:
            self.books[key] = form, None
            if controls.share.value and self.rng.random() < controls.share.value:
                self.withheld[key] = now, now + self.rng.choice(controls.spans), self.rng.random() < 0.5
                controls.keys_withheld.value += 1
        if now - self.met.setdefault((door, key), now) > controls.remembers:
            self.met[door, key] = now
            self.by_key.pop((door, key), None)

    async def answer(self, door, line, headers, form):
        """A status, a body and any further header lines, or None to hang up."""
        if line.startswith("GET /books/"):
            key, _, listed = line.split()[1].removeprefix("/books/").partition("?")
            return self.look_up(key, dict(parse_qsl(listed)))
        if form.get("payment_method") == UNRECORDED:
            return 402, {"error": {"type": "card_error"}}, REPLAYED  # Nothing is kept, so any attempt may be a repeat.
        key, secret = headers.get("idempotency-key"), headers.get("authorization")
        proper = line.startswith("POST /v1/payment_intents ") and secret in (f"Bearer {KEY}", f"Bearer {NEW_KEY}")
        proper &= self.controls.old_api or any(name.startswith("payment_method_types[") and value == "card" for name, value in form.items())
        self.note("called", key, form, proper=proper, door=door, new_secret=secret == f"Bearer {NEW_KEY}")
        if form.get("payment_method") in (UNKNOWN_CARD, NEVER_ANSWERED):
            return 400 if form["payment_method"] == UNKNOWN_CARD else 502, {"error": {"type": "invalid_request_error"}}
        if self.controls.has_two_accounts.value and secret == f"Bearer {NEW_KEY}":
            door = door, secret
        if key in self.books and (share := self.controls.refuses_retries.value) and self.rng.random() < share:
            self.controls.refusals_after_a_charge.value += (self.books[key][1] or (0, {}))[1].get("status") == "succeeded"
            if self.rng.random() < 1 / 3:
                return 402, {"error": {"type": "card_error"}}
            return 400, {"error": {"type": "invalid_request_error", **self.rng.choice([{}, {"code": "resource_missing"}])}}
        self.meet(door, key, form)
        luck = self.rng.random()
        await asyncio.sleep(min(self.rng.lognormvariate(-2.5, 1.1), 3) + self.controls.delay.value)
        since, until, decided = self.withheld.get(key, (0, 0, False))
        if since > self.controls.released.value and time.monotonic() < until:
            if decided:
                self.decide(door, key, form)
            return self.misleading()
        if luck < 0.04:
            return self.misleading()
        is_repeat, outcome = (door, key) in self.by_key, self.decide(door, key, form)
        if luck < 0.10:
            return self.misleading()
        if luck < 0.11:
            await asyncio.sleep(self.rng.uniform(3, 12))
        self.note("told", key, form)
        return (*outcome, REPLAYED) if is_repeat and outcome[0] != 400 else outcome  # A 400 is never a replay.

    def misleading(self):
        """Answers that settle nothing, several of which look as if they did."""
        return self.rng.choice([
            None,
            None,
            (500, {"error": {"type": "api_error"}}),
            (500, {"error": {"type": "card_error"}}),
            (429, {"error": {"type": "invalid_request_error"}}),
            (409, {"error": {"type": "idempotency_error"}}),
            (400, {"error": {"type": "idempotency_error"}}),
            *[(400, {"error": {"type": "invalid_request_error", "code": "rate_limit"}})] * (not self.controls.old_api),
            (202, {"id": "pi_pending", "status": "succeeded", "amount": 1}),
            (200, {"id": "pi_pending", "status": "processing", "amount": 1}),
        ])

    async def connection(self, door, reader, writer):
        try:
            while True:
                line, *fields = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                headers = {name.lower(): value.strip() for name, value in (f.split(":", 1) for f in fields)}
                body = await reader.readexactly(int(headers.get("content-length", 0)))
                answer = await self.answer(door, line, headers, dict(parse_qsl(body.decode())))
                if answer is None:
                    break
                text = json.dumps(answer[1])
                head = f"HTTP/1.1 {answer[0]} X\r\nContent-Type: application/json\r\nContent-Length: {len(text)}"
                writer.write("\r\n".join([head, *answer[2:], "", text]).encode())
        except (OSError, asyncio.IncompleteReadError):
            pass
        writer.close()


def serve(controls, seed, path):
    async def main():
        with open(path, "w", buffering=1) as ledger:
            provider = Provider(seed, ledger, controls)
            servers = [await asyncio.start_server(functools.partial(provider.connection, door), sock=listener, backlog=4096)
                       for door, listener in enumerate(controls.listeners)]
            await asyncio.gather(*(server.serve_forever() for server in servers))

    asyncio.run(main())
