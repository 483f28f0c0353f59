"""Hostile clients for attack_benchmark.py. Each prepares, attacks repeatedly, and checks that it gained nothing."""

import asyncio
import ctypes
import json
import os
import random
import socket
import struct
import time
import tomllib
from collections import Counter

from services import ADMIN_TOKEN

# What Quillmart lacks for some of the attacks. It is on the checkouts' role, so that it shares their leader.
ROUTES = """
state marks at Checkout: Set<Id>
state posted at Checkout: Flag

request sums(cart: Id, id: Id, xs: List<Int(0..9)>) = POST "/sums/{cart}"
request rank(cart: Id, id: Id, xs: List<Int(0..9)>) = POST "/rank/{cart}"
request ship(cart: Id, note: Text) = POST "/ship/{cart}"
request post(cart: Id) = POST "/post/{cart}"

sums |> once id at Checkout[cart] ordered "the first body counts" |> merge id into marks[cart]
  |> reply set([a + b for a in xs for b in xs])
rank |> once id at Checkout[cart] ordered "the first body counts" |> merge id into marks[cart]
  |> reply max([get(sorted(xs), i) for i in xs])
ship |> once 0 at Checkout[cart] ordered "one shipment" |> read posted[cart] as done until done |> reply note
post |> once 0 at Checkout[cart] ordered "one posting" |> merge true into posted[cart] |> reply {}
"""
STOCK = 1_000_000


class Attack:
    """Up to `clients` attacks are in flight at once, and up to `rate` begin in a second."""

    rate = clients = None

    def __init__(self, shop):
        self.shop, self.idle = shop, []
        self.gateways = [address(shop.nodes[name]["http"]) for name in shop.public()]
        self.delivered, self.wrong = Counter(), Counter()
        self.over = asyncio.Event()

    async def prepare(self):
        pass

    async def check(self):
        pass

    def expect(self, holds, otherwise):
        if not holds:
            self.wrong[otherwise] += 1

    def any_gateway(self):
        return random.choice(self.gateways)

    async def until_over(self, waiting):
        """Gives up a long wait once the shoppers have finished."""
        tasks = [asyncio.create_task(it) for it in (waiting, self.over.wait())]
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in tasks:
            task.result() if task in done else task.cancel()

    async def call(self, method, path, timeout=20, **fields):
        return await self.exchange(request(method, path, **fields), timeout)

    async def exchange(self, sent, timeout=20):
        """The status and the body; or "waits", after hanging up; or "cut"."""
        link = answer = None
        try:
            link = self.idle.pop() if self.idle else await connect(self.any_gateway())
            link[1].write(sent)
            answer = await asyncio.wait_for(response(link[0]), timeout)
            self.idle.insert(0, link)
            return answer
        except (OSError, EOFError) as error:
            return "waits" if isinstance(error, TimeoutError) else "cut", None
        finally:
            if link and not answer:
                link[1].close()

    async def insist(self, method, path, **fields):
        for _ in range(20):
            status, body = await self.call(method, path, **fields)
            if status not in (503, 504, "waits", "cut"):
                break
            await asyncio.sleep(0.5)
        return status, body

    async def stock(self, sku):
        await self.insist("PUT", f"/items/{sku}", price_cents=900, version=0)
        await self.insist("POST", f"/items/{sku}/restocks", id="r", qty=STOCK)

    async def item(self, sku):
        return (await self.insist("GET", f"/items/{sku}"))[1]

    async def pipeline(self, requests):
        reader, writer = await connect(self.any_gateway())
        writer.write(b"".join(requests))
        for _ in requests:
            self.delivered[f"write {(await response(reader))[0]}"] += 1
        writer.close()

    async def checkout(self, cart, checkout, method, timeout=20):
        status, body = await self.call("POST", f"/carts/{cart}/checkouts", timeout, id=checkout, payment_method=method)
        self.delivered[f"checkout {body.get('reason', body['status']) if status == 200 else status}"] += 1
        return body


class Nothing(Attack):
    """The control."""

    rate, clients = 1, 0


class Costly(Attack):
    """Valid bodies of 64 KB that ask for a billion sums, or for 32,000 sorts."""

    rate, clients = 20, 16

    async def prepare(self):
        self.digits = random.choices(range(10), k=32_000)

    async def send_attack(self, number):
        status, _ = await self.call("POST", f"/{('sums', 'rank')[number % 2]}/c{number}", id="e", xs=self.digits)
        self.delivered[status] += 1


class Unpaid(Attack):
    """Full carts, paid first with a card that needs authentication, then with one that the provider never settles."""

    rate, clients = 5, 30

    async def prepare(self):
        await self.stock("pen")

    async def send_attack(self, number):
        lines = f"/carts/unpaid{number}/lines"
        writes = [request("POST", lines, id="a", sku="pen", qty=1)]
        for line in (os.urandom(32).hex() for _ in range(511)):
            writes += [request("POST", lines, id=line, sku=line, qty=1), request("DELETE", f"{lines}/{line}")]
        await self.pipeline(writes)
        await self.checkout(f"unpaid{number}", "siege1", "pm_card_authenticationRequired")
        await self.checkout(f"unpaid{number}", "siege2", "pm_card_stuck", timeout=1)

    async def check(self):
        await asyncio.sleep(5)
        held = self.delivered["units held"] = STOCK - (await self.item("pen"))["available"]
        self.expect(held <= self.delivered["checkout waits"], "a declined card holds stock")


class Waiters(Attack):
    """Workflows of 65 KB that wait at a threshold. In the end each is woken."""

    rate, clients = 20, 40
    NOTE = "n" * 65_000

    async def send_attack(self, number):
        self.delivered[(await self.call("POST", f"/ship/w{number}", timeout=1, note=self.NOTE))[0]] += 1

    async def check(self):
        async def wake(number):
            self.expect((await self.call("POST", f"/post/w{number}"))[0] == 200, "what would wake one was refused")
            # Had the first request been lost, this other note would be the answer.
            answer = await self.insist("POST", f"/ship/w{number}", note="")
            self.delivered["woken"] += answer == (200, self.NOTE)

        await each(range(self.delivered.total() - self.delivered["seconds"]), 16, wake)
        self.expect(self.delivered["woken"] == self.delivered["waits"], "not all were woken")


class Amplify(Attack):
    """Small checkouts of carts of 1,024 unknown items, each of whose answers is kept permanently."""

    rate, clients = 400, 8

    async def prepare(self):
        for cart in range(self.clients):
            lines = [{"id": str(line), "sku": os.urandom(32).hex(), "qty": 1} for line in range(1024)]
            await self.pipeline([request("POST", f"/carts/unknown{cart}/lines", **line) for line in lines])
        self.free = list(range(self.clients))

    async def send_attack(self, number):
        cart = self.free.pop()
        body = await self.checkout(f"unknown{cart}", f"siege{number}", "x")
        self.expect(len(json.dumps(body)) < 256, "a large answer")
        self.free.append(cart)


class Impostor(Attack):
    """In turn: a web page settles a payment, a local user sets a price as a peer, and a head ends in a bare LF."""

    rate, clients = 600, 32

    async def prepare(self):
        self.xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
        self.xxh3.restype = ctypes.c_uint64
        cluster = tomllib.loads((self.shop.folder / "cluster.toml").read_text())
        self.peer_ports = {node["name"]: node["peer_port"] for node in cluster["node"]}
        await self.stock("pad")
        await self.insist("POST", "/carts/forged/lines", id="a", sku="pad", qty=1)
        await self.checkout("forged", "siege", "pm_card_stuck", timeout=1)
        self.leader = self.shop.leader("checkout")
        self.workflow = max(self.workflows())

    def workflows(self):
        with self.shop.ask(self.shop.leader("checkout"), "/workflows?from=0") as page:
            return [it["workflow"] for it in json.load(page)["workflows"]]

    async def send_attack(self, number):
        await (self.resolve, self.set_price, self.smuggle)[number % 3](number // 3)

    async def resolve(self, number):
        paid = json.dumps({"id": "pi_forged", "status": "succeeded"})
        command = request("POST", "/resolve", workflow=self.workflow, status=200, body=paid)
        page = b"\r\nHost: evil.example\r\nOrigin: http://evil.example\r\nContent-Type: text/plain\r\n"
        command = command.replace(b"\r\n", page, number % 2)
        self.delivered[f"resolve {await ask_once(address(self.shop.nodes[self.leader]['admin']), command)}"] += 1

    async def smuggle(self, _number):
        status = await ask_once(self.any_gateway(), b"GET /items/pad HTTP/1.1\nHost: a\r\n\r\n")
        self.delivered[f"bare LF {status}"] += 1
        self.expect(status != 200, "a bare LF was accepted")

    async def set_price(self, number):
        """Echoes the node's hello under a gateway's name, and then its proof."""
        name, target = self.shop.public()[0], self.shop.named("stock")[number % 3]
        reader, writer = await connect((self.shop.nodes[target]["address"], self.peer_ports[target]))

        async def receive():
            return await reader.readexactly(struct.unpack("<IQ", await reader.readexactly(12))[0])

        def send(frame):
            writer.write(struct.pack("<IQ", len(frame), self.xxh3(frame, ctypes.c_size_t(len(frame)))) + frame)

        hello, me = json.loads(await receive()), list(self.shop.nodes).index(name)
        send(json.dumps({**hello, "id": me, "name": name, "process": 1}).encode())
        send(await receive())
        one_cent = b"\x02\x01\x00\x01\x04pad\0\x00\x04\x01\x02\xd0\x09\x00" + bytes(9) + b"\x09"
        send(bytes([0, me, hello["id"], len(one_cent)]) + one_cent)
        try:
            self.expect(not await reader.read(1), "a stranger was taken for a peer")
        except ConnectionError:
            pass
        self.delivered["peer hung up"] += 1
        writer.close()

    async def check(self):
        self.expect((await self.item("pad"))["price_cents"] == 900, "a price was set")
        self.expect(self.workflow in self.workflows(), "a payment was settled")


class Hogs(Attack):
    """Bursts of 4,600 uploads that stall, which is more than one gateway's buffers hold. It closes each after 10 s."""

    rate, clients = 1 / 8, 2

    async def send_attack(self, _number):
        async def stall(size):
            reader, writer = await connect(self.gateways[0])
            writer.write(b"POST /carts/c/lines HTTP/1.1\r\nHost: a\r\nContent-Length: 65536\r\n\r\n" + b" " * size)
            ends.append(asyncio.create_task(wait(reader, writer)))

        async def wait(reader, writer):
            began = time.time()
            await asyncio.gather(reader.read(), return_exceptions=True)
            self.delivered["cut for room" if time.time() < began + 9.5 else "timed out"] += 1
            writer.close()

        ends = []
        await each([65_000] * 4200 + [8000, 1000, 100, 0] * 100, 8, stall)
        await each(range(10), 10, self.add_in_two_packets)
        await asyncio.gather(*ends)

    async def add_in_two_packets(self, _number):
        """The generator's requests come in one packet, and so need no buffer. This honest client does."""
        add = request("POST", "/carts/slow/lines", id="a", sku="b", qty=1)
        status = await ask_once(self.gateways[0], add[:-10], add[-10:])
        self.delivered[f"honest {status}"] += 1
        self.expect(status == 200, "an honest client was turned away")


ATTACKS = {kind.__name__.lower(): kind for kind in (Nothing, Costly, Unpaid, Waiters, Amplify, Impostor, Hogs)}


async def each(things, clients, act):
    async def client():
        for thing in remaining:
            await act(thing)

    remaining = iter(things)
    await asyncio.gather(*(client() for _ in range(clients)))


def address(url):
    host, _, port = url.removeprefix("http://").rpartition(":")
    return host, int(port)


async def connect(to):
    reader, writer = await asyncio.open_connection(*to)
    # Closing then sends a reset, and leaves no port in TIME_WAIT that the generator might need.
    writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    return reader, writer


def request(method, path, **fields):
    body = json.dumps(fields, separators=(",", ":")) if method in ("POST", "PUT") else ""
    token = f"Authorization: Bearer {ADMIN_TOKEN}\r\n" if path.startswith("/items") else ""
    return f"{method} {path} HTTP/1.1\r\nHost: a\r\n{token}Content-Length: {len(body)}\r\n\r\n{body}".encode()


async def response(reader):
    head = (await reader.readuntil(b"\r\n\r\n")).lower()
    length = int(head.partition(b"content-length:")[2].split()[0])
    return int(head[9:12]), json.loads(await reader.readexactly(length))


async def ask_once(to, first, second=None):
    """The status of one request on a connection of its own."""
    reader, writer = await connect(to)
    try:
        writer.write(first)
        if second:
            await asyncio.sleep(0.02)
            writer.write(second)
        return (await response(reader))[0]
    except (OSError, EOFError):
        return "cut"
    finally:
        writer.close()
