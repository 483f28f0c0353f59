"""`_calls.py SEED [SECONDS]` pays under load through a provider that speaks HTTP/2, and fails in each way that this allows.

The provider resets streams, sends `GOAWAY`, hangs, cuts bodies short and changes its limit on streams, before and after it charges.
Its `GOAWAY` disowns calls that it has charged, so it has an error: an orderly one would be believed.
It also refuses attempts without looking their keys up. Nodes are killed and paused meanwhile. Each payment must end, with its own
charge or with none. It needs openssl and the package `h2`. Exits with 1 for a broken promise, and 2 if a step fails."""

import asyncio
import collections
import contextlib
import functools
import json
import multiprocessing
import os
import random
import ssl
import subprocess
import sys
import threading
import time
from multiprocessing.connection import Connection

import h2.config
import h2.connection
import h2.events
import h2.exceptions
from _rows import LAYOUTS, Depot
from _site import Site
from _streams import CANCEL, MAX_STREAMS, REFUSED_STREAM, Pool
from recoveries._fleet import NET, PORT, Fleet, bug, main, need, ok, say

RATE, PROVIDER_PORT, GOAWAY_FOR_ALL = 400, PORT + 90, b"\0\0\x08\x07" + bytes(12) + b"\2"
PROGRAM = """
setting pay_url: Text
role Desk by name: Text, replicas 3
service charge(name: Text, padding: Text) = POST "{pay_url}/charges" {
  json { name, padding }
  retry for 23 hours
  answer 200 paid: { id: Text, name: Text }
  answer 400 refused: {} when in doubt needs "Idempotent-Replayed: true"
}
request pay(name: Text, padding: Text) = POST "/payments/{name}/{padding}"
pay
  |> once name at Desk[name] ordered "the first padding counts"
  |> call charge(name, padding) as payment else refused => error 402 "declined" "Nothing was charged."
  |> reply payment
"""
# What the provider does with an attempt, and how often.
CONDUCT = {"answer": 800, "refuse": 60, "reset": 60, "cut_short": 30, "long": 10, "hang": 2, "go_away": 2, "close": 2}


class Provider(asyncio.Protocol):
    """One connection. `charges` has the keys under which each name was charged."""

    def __init__(self, charges: dict[str, set[str]], counts: collections.Counter) -> None:
        self.charges, self.counts, self.requests, self.unsent = charges, counts, {}, {}
        self.h2 = h2.connection.H2Connection(h2.config.H2Configuration(client_side=False, header_encoding="utf-8"))

    def connection_made(self, transport: asyncio.Transport) -> None:
        self.transport = transport
        self.counts[str(transport.get_extra_info("ssl_object").selected_alpn_protocol())] += 1
        self.h2.initiate_connection()
        self.flush()

    def flush(self) -> None:
        for stream, body in list(self.unsent.items()):
            with contextlib.suppress(h2.exceptions.H2Error):
                del self.unsent[stream]
                while body and (room := min(self.h2.local_flow_control_window(stream), 16384)) > 0:
                    self.h2.send_data(stream, body[:room], end_stream=len(body) <= room)
                    body = body[room:]
                if body:
                    self.unsent[stream] = body
        if not self.transport.is_closing():
            self.transport.write(self.h2.data_to_send())

    def data_received(self, data: bytes) -> None:
        try:
            events = self.h2.receive_data(data)
        except h2.exceptions.H2Error as error:
            self.counts[type(error).__name__] += 1
            return self.transport.abort()
        for event in events:
            if isinstance(event, h2.events.RequestReceived):
                self.requests[event.stream_id] = [dict(event.headers)["idempotency-key"], b""]
            elif isinstance(event, h2.events.DataReceived):
                self.requests[event.stream_id][1] += event.data
                self.h2.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
            elif isinstance(event, h2.events.StreamEnded):
                self.take(event.stream_id, *self.requests.pop(event.stream_id))
        self.flush()

    def take(self, stream: int, key: str, body: bytes) -> None:
        name, conduct = json.loads(body)["name"], random.choices(list(CONDUCT), list(CONDUCT.values()))[0]
        self.counts[conduct] += 1
        self.counts["refusals of what was charged"] += conduct == "refuse" and name in self.charges
        if conduct != "refuse" and (conduct in ("answer", "long") or random.random() < 0.7):
            self.charges.setdefault(name, set()).add(key)
        answer = json.dumps({"id": key, "name": name, "more": "x" * 150_000 * (conduct == "long")}).encode()
        asyncio.get_running_loop().call_later(random.random() * 0.3, self.respond, stream, conduct, answer)

    def respond(self, stream: int, conduct: str, answer: bytes) -> None:
        with contextlib.suppress(h2.exceptions.H2Error):
            if random.random() < 0.002:
                # The library would close the connection at a stream beyond its limit, so it is not told.
                limit = MAX_STREAMS.to_bytes(2) + random.choice((0, 1, 5, 100)).to_bytes(4)
                self.transport.write(self.h2.data_to_send() + b"\0\0\6\4" + bytes(5) + limit)
            if conduct in ("answer", "long", "refuse"):
                self.h2.send_headers(stream, [(":status", "400" if conduct == "refuse" else "200")])
                self.unsent[stream] = b"{}" if conduct == "refuse" else answer
            elif conduct == "cut_short":
                self.h2.send_headers(stream, [(":status", "400")])
                self.h2.send_data(stream, b"{}")
                self.h2.reset_stream(stream, 0)
            elif conduct == "reset":
                self.h2.reset_stream(stream, random.choice((0, REFUSED_STREAM, CANCEL)))
            elif conduct == "go_away":
                self.transport.write(self.h2.data_to_send() + GOAWAY_FOR_ALL)
            elif conduct == "close":
                self.transport.abort()
        self.flush()


def provide(folder: str, pipe: Connection) -> None:
    """Serves until it is asked for its ledger."""
    charges, counts, tls = {}, collections.Counter(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(f"{folder}/provider.pem", f"{folder}/provider.key")
    tls.set_alpn_protocols(["h2"])
    loop = asyncio.new_event_loop()
    factory = functools.partial(Provider, charges, counts)
    loop.run_until_complete(loop.create_server(factory, "127.0.0.1", PROVIDER_PORT, ssl=tls, backlog=4096))
    loop.run_until_complete(loop.run_in_executor(None, pipe.recv))
    pipe.send((charges, counts))


class Till(Depot):
    def __init__(self, fleet: Fleet, seed: int) -> None:
        Site.__init__(self, fleet)
        self.is_troubled = True
        options = *LAYOUTS[1 + seed % 2].split(), "--set", f"pay_url=https://127.0.0.1:{PROVIDER_PORT}"
        fleet.found(PROGRAM, options=options, before=self.hurry, memory="64MiB")

    def trouble(self) -> None:
        while self.is_troubled:
            time.sleep(random.uniform(3, 10))
            random.choice([self.kill, self.pause, self.stutter])()


def case(fleet: Fleet) -> None:
    seed, seconds = int(sys.argv[1]), int(*sys.argv[2:] or [60])
    certify = "openssl req -x509 -nodes -days 2 -subj /CN=provider -keyout provider.key -out provider.pem"
    certify += " -newkey ec -pkeyopt ec_paramgen_curve:P-256 -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(certify.split(), cwd=fleet.root, check=True, capture_output=True)
    os.environ["SSL_CERT_FILE"] = str(fleet.root / "provider.pem")
    ours, theirs = multiprocessing.Pipe()
    multiprocessing.Process(target=provide, args=(fleet.root, theirs), daemon=True).start()
    till = Till(fleet, seed)
    pool = Pool(lambda: [(f"{NET}.{m}", port) for m, port in till.gateways()], 12)
    answers, again, sent = collections.defaultdict(set), collections.deque(), 0

    def pay(name: str) -> None:
        def note(status: int, body: bytes) -> None:
            again.append(name) if status in (503, 504) else answers[name].add((status, body))

        pool.request("POST", f"/payments/{name}/{'x' * random.choice((1, 1, 1, 9000))}", note)

    (troubler := threading.Thread(target=till.trouble, daemon=True)).start()
    began = time.monotonic()
    while (now := time.monotonic() - began) < seconds or (again or pool.open_streams()) and now < seconds + 150:
        till.is_troubled = now < seconds
        while sent < min(now, seconds) * RATE:
            pay(f"p{(sent := sent + 1)}")
            again.extend([f"p{random.randint(1, sent)}"] * (sent % 5 == 0))
        for _ in range(min(len(again), 5)):
            pay(again.popleft())
        pool.poll()
    troubler.join()
    say(f"{len(answers)} of {sent} payments have ended")
    time.sleep(3)
    ours.send(None)
    (charges, counts), wrong = ours.recv(), collections.Counter()
    need(counts["refusals of what was charged"] and counts["h2"], f"the provider was not put to use: {counts}")
    for name in (f"p{n}" for n in range(1, sent + 1)):
        keys, told = charges.get(name, set()), [(status, json.loads(body)) for status, body in answers[name]]
        wrong["a payment has two keys"] += len(keys) > 1
        wrong["a payment has two answers"] += len(told) > 1
        wrong["a payment never ends"] += not told
        for status, answer in told:
            wrong["a charge is declined"] += status == 402 and bool(keys)
            wrong["a wrong answer"] += status != 402 and answer not in [{"id": key, "name": name} for key in keys]
    if +wrong:
        bug(f"{dict(+wrong)} {dict(counts)} {fleet.status()[1][-1500:]}")
    ok(f"{sent} payments, {len(charges)} charges, {dict(counts)}")


if __name__ == "__main__":
    main(case)
