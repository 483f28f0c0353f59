"""An HTTP client that writes down every attempt, and how late its own event loop ran."""

import asyncio
import json
import socket
import ssl
import time

ADMIN_TOKEN = "audit-admin"
NEVER_SENT = -1  # No connection was made.
NO_ANSWER = 0  # The connection dropped, or the client stopped waiting.
UNKNOWN = (NO_ANSWER, 504)
NOT_FINAL = (NEVER_SENT, NO_ANSWER, 503, 504)

ROUTES = {
    "add": "POST /carts/{}/lines",
    "remove": "DELETE /carts/{}/lines/{id}",
    "view": "GET /carts/{}",
    "checkout": "POST /carts/{}/checkouts",
    "price": "PUT /items/{}",
    "restock": "POST /items/{}/restocks",
    "item": "GET /items/{}",
}


class NeverTaken(Exception):
    """HTTP/2's word that nothing was done about a request."""


class Session:
    def __init__(self, name):
        self.name = name
        self.token = None


def encode(op, key, body, token, bearer):
    text = json.dumps(body) if op not in ("view", "item", "remove") else ""
    head = f"{ROUTES[op].format(key, **body)} HTTP/1.1\r\nHost: audit\r\n"
    if text:
        head += f"Content-Type: application/json\r\nContent-Length: {len(text)}\r\n"
    if op in ("price", "restock"):
        head += f"Authorization: Bearer {bearer}\r\n"
    if token:
        head += f"Session-Token: {token}\r\n"
    return f"{head}\r\n{text}".encode()


async def read_response(reader):
    line, *fields = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    headers = {name.lower(): value.strip() for name, value in (f.split(":", 1) for f in fields)}
    return int(line.split()[1]), headers, parse_body(await reader.readexactly(int(headers["content-length"])))


def parse_body(body):
    try:
        return json.loads(body)
    except ValueError:
        return {"not_json": body.decode(errors="replace")}


def has_ended(writer):
    """Asks the kernel whether the other side has closed this connection. A stalled event loop may not have heard."""
    with writer.get_extra_info("socket").dup() as connection:
        try:
            return connection.recv(1, socket.MSG_PEEK) == b""
        except OSError as error:
            return not isinstance(error, BlockingIOError)


class Client:
    PROTOCOL = "http/1.1"

    def __init__(self, gateways, out, authority=None):
        """With the file of an `authority`, it speaks TLS."""
        self.gateways = gateways
        self.tls = {}
        if authority:
            self.tls = {"ssl": ssl.create_default_context(cafile=authority), "server_hostname": "audit"}
            self.tls["ssl"].set_alpn_protocols([self.PROTOCOL])
        self.idle = {name: [] for name in gateways}
        self.out = out

    def note(self, entry):
        self.out.write(json.dumps(entry, separators=(",", ":")) + "\n")

    async def watch_own_delay(self):
        while True:
            due = time.monotonic() + 0.01
            await asyncio.sleep(0.01)
            if time.monotonic() - due > 0.01:
                self.note({"op": "stall", "t0": due, "t1": time.monotonic()})

    async def connect(self, gateway, entry):
        """Passes over a connection whose end only the kernel has seen. `found_closed` says when the last request on it
        was begun, so that the checker can still blame a gateway that has been running since."""
        while self.idle[gateway]:
            reader, writer, last = self.idle[gateway].pop()
            if not reader.at_eof() and not writer.is_closing() and time.monotonic() - last["t1"] < 4:
                if not has_ended(writer):
                    return reader, writer
                entry["found_closed"] = max(last["t0"], entry.get("found_closed", 0))
            writer.close()
        return await self.dial(gateway)

    async def dial(self, gateway):
        host, port = self.gateways[gateway].rsplit(":", 1)
        return await asyncio.open_connection(host, int(port), **self.tls)

    async def exchange(self, gateway, entry, request):
        reader, writer = await self.connect(gateway, entry)
        entry["status"] = NO_ANSWER
        try:
            writer.write(request)
            status, headers, reply = await read_response(reader)
            if headers.get("connection") != "close":
                self.idle[gateway].append((reader, writer, entry))
                writer = None
            return status, headers, reply
        finally:
            if writer:
                writer.close()

    async def attempt(self, gateway, op, key, body, session=None, patience=None, bearer=ADMIN_TOKEN, **notes):
        """Sends one request once. By default it waits for well over the time that the contract allows."""
        token = session.token if session else None
        entry = {"op": op, "key": key, "body": body, "gateway": gateway, "session": session and session.name,
                 "token": token, "t0": time.monotonic(), "status": NEVER_SENT, "reply": {},
                 "impatient": patience is not None, **({"tls": True} if self.tls else {}), **notes}
        try:
            async with asyncio.timeout(patience or (13 if op == "checkout" else 4)):
                entry["status"], headers, entry["reply"] = await self.exchange(gateway, entry, encode(op, key, body, token, bearer))
            if entry["status"] >= 400:
                entry["headers"] = {name: headers.get(name) for name in ("content-type", "retry-after")}
            if headers.get("cache-control") != "no-store":
                entry["may_be_cached"] = True
            if session:
                session.token = headers.get("session-token", token)
        except NeverTaken:
            entry["status"] = NEVER_SENT
        except (OSError, asyncio.IncompleteReadError):
            pass
        entry["t1"] = time.monotonic()
        self.note(entry)
        return entry
