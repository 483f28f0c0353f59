"""Clients that retry, repeat, reuse identities and give up; and a payment service for them."""

import asyncio
import hashlib
import json
import time

from client import ADMIN_TOKEN, read_response
from record import NOT_FINAL, UNKNOWN, Attempt

CLIENTS = 64


class Clients:
    def __init__(self, program, doors):
        self.program, self.doors, self.rng = program, doors, program.rng
        self.idle = {door: [] for door in doors}
        self.attempts, self.written, self.unanswered = [], [], []

    def encode(self, op, args):
        method, path = self.program.routes[op][0].split()
        body = "" if method in ("GET", "DELETE") else json.dumps(args)
        token = self.program.token(op, args) or ADMIN_TOKEN
        return (f"{method} {path.format(**args)} HTTP/1.1\r\nHost: audit\r\nAuthorization: Bearer {token}\r\n"
                f"{self.program.headers(op, args, body)}Content-Length: {len(body)}\r\n\r\n{body}").encode()

    async def attempt(self, op, args, patience=13, is_last=False):
        """Sends one request once, and says whether the answer was final."""
        a, door, writer = Attempt(op, args, time.monotonic(), is_last=is_last), self.rng.choice(self.doors), None
        try:
            async with asyncio.timeout(patience):
                reader, writer = self.idle[door].pop() if self.idle[door] else await asyncio.open_connection(*door)
                a.status = UNKNOWN
                writer.write(self.encode(op, args))
                a.status, _, a.reply = await read_response(reader)
            self.idle[door].append((reader, writer))
        except (OSError, asyncio.IncompleteReadError):
            if writer:
                writer.close()
        a.t1 = time.monotonic()
        self.program.notice(a)
        self.attempts.append(a)
        return a.status not in NOT_FINAL

    def next_request(self):
        program = self.program
        is_replay = self.written and program.chance(0.15)
        op, args = self.rng.choice(self.written[-200:] if program.chance(0.8) else self.written) if is_replay else program.request()
        if op in program.writes:
            op, args = program.other_body(op, args) if program.chance(0.05) else (op, args)
            self.written.append((op, args))
        return op, args

    async def go_on(self, rate, is_over):
        async def client():
            while not is_over():
                op, args = self.next_request()
                for _ in range(self.rng.choice([1, 1, 2, 6]) if op in self.program.writes else 1):
                    usual = 0.05 if op in self.program.waits else 3
                    if await self.attempt(op, args, self.rng.choice([0.002, 0.02, 0.3, 0.3, 0.3] + [usual] * 15)):
                        break
                    await asyncio.sleep(0.05)
                await asyncio.sleep(2 * CLIENTS / rate * self.rng.random())

        await asyncio.gather(*(client() for _ in range(CLIENTS)))

    async def insist(self, requests, is_last=False):
        """Only while nothing is failing, so each request must be answered."""
        queue = iter(list(requests))

        async def client():
            for request in queue:
                deadline = time.monotonic() + (2 if self.unanswered else 30)
                while not await self.attempt(*request, is_last=is_last):
                    if time.monotonic() > deadline:
                        self.unanswered.append(request)
                        break
                    await asyncio.sleep(0.1)

        await asyncio.gather(*(client() for _ in range(32)))

    def unsettled(self):
        """The writes that may have been stored, and have had no final answer."""
        writes = [((a.op, json.dumps(a.args)), a) for a in self.attempts if a.op in self.program.writes]
        answered = {request for request, a in writes if a.status not in NOT_FINAL}
        return {request: (a.op, a.args) for request, a in writes if a.status == UNKNOWN and request not in answered}.values()


class Payments:
    """It declines bad cards, is slow and fails. While `withholds` is set, a quarter of the payments get no outcome."""

    def __init__(self, rng):
        self.rng, self.charges, self.withholds = rng, {}, False

    def release(self):
        self.withholds = False

    async def answer(self, key, body):
        receipt = hashlib.sha256(key.encode()).hexdigest()[:16]
        if body not in (bodies := self.charges.setdefault(receipt, [])):
            bodies.append(body)
        await asyncio.sleep(self.rng.choice([0, 0, 0.05, 0.5]))
        if self.rng.random() < 0.1 or (self.withholds and receipt < "4"):
            return 500, {}
        return (402, {}) if body["card"].startswith("bad") else (200, {"id": receipt})

    async def connection(self, reader, writer):
        try:
            while True:
                _, *fields = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                headers = {name.lower(): value.strip() for name, value in (field.split(":", 1) for field in fields)}
                body = json.loads(await reader.readexactly(int(headers["content-length"])))
                status, reply = await self.answer(headers["idempotency-key"], body)
                writer.write(f"HTTP/1.1 {status} X\r\nContent-Length: {len(json.dumps(reply))}\r\n\r\n{json.dumps(reply)}".encode())
        except (OSError, asyncio.IncompleteReadError, asyncio.CancelledError):
            writer.close()
