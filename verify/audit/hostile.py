"""Clients that leave at the worst moment, or mean harm. Each fault is dealt only when named, and needs the package `hpack`."""

import asyncio
import multiprocessing
import signal
import socket
import struct
import time

import attacks
from attacks import CANCEL, DATA, END_HEADERS, HEADERS, RST_STREAM, WHOLE
from client import NOT_FINAL, Client
from large_carts import LargeCarts, filled_carts, outcomes, send_through

SLACK = 32 << 20  # Bytes that a process may take beyond twice its budget, which is not a hard limit.


def http2_client(doors, out):
    from http2 import Http2Client
    return Http2Client(doors, out)


def address(node):
    return node.door.hostname, node.door.port


def come_and_go(door, count):
    """So many connections, each for one request. They end with a reset, which frees their ports at once."""
    for done in range(0, count, 256):
        connections = [socket.create_connection(door, timeout=15) for _ in range(min(256, count - done))]
        for connection in connections:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connection.sendall(b"GET / HTTP/1.1\r\nHost: audit\r\n\r\n")
        for connection in connections:
            connection.recv(999)
            connection.close()


def bad_streams(connection, path):
    """What a balancer may pass on from one of its clients. Each sends a stream about `path`, and says what it was."""
    def begin(flags, method="DELETE", suffix="", *more):
        connection.last_stream += 2
        headers = [(":method", method), (":scheme", "http"), (":authority", "audit"), (":path", path + suffix), *more]
        connection.send(HEADERS, flags, connection.last_stream, connection.encoder.encode(headers, huffman=False))
        return connection.last_stream

    begin(WHOLE, "DELETE", "#/../../logo.png")
    yield "a fragment in a target"
    stream = begin(END_HEADERS, "POST")
    connection.send(RST_STREAM, 0, stream, CANCEL)
    for _ in range(200):
        connection.send(DATA, 0, stream, b"x")
    yield "data on a stream that was reset"
    begin(WHOLE, "GET", "", ("x-odd", "a\x01b"))
    yield "a control byte in a header"
    stream = begin(END_HEADERS, "POST")
    connection.send(HEADERS, WHOLE, stream, connection.encoder.encode([("x-odd", "a\x01b")], huffman=False))
    yield "a control byte in a trailer"


class Hostile(LargeCarts):
    def expect_within_budget(self, names, when):
        c = self.cluster
        most, name = max((c.nodes[name].resident_bytes(), name) for name in names)
        self.expect(most <= 2 * c.budget() + SLACK, f"{when}, {name} is near its budget of {c.budget() >> 20} MiB, with {most >> 20}")

    def hang_ups_in_a_throng(self):
        """Clients of HTTP/2 hang up on their checkouts, each just as a newcomer connects and sends a request of its own.

        Each newcomer is the 65,536th connection after the one that it replaces, as far as 16 bits can count."""
        c, spare = self.cluster, self.cluster.nodes[self.cluster.spare]

        async def come(shop, *request):
            client = Client(shop.client.gateways, shop.client.out)
            for _ in range(3):
                if (got := await send_through(shop, spare.name, *request, client))["status"] not in NOT_FINAL:
                    break
            return got

        async def replace(shop, leaver, cart, newcomer):
            """The gateway is paused for a moment, so that it learns of both at once."""
            order = shop.order(self.noise, declines=0)
            left = asyncio.create_task(send_through(shop, spare.name, "checkout", cart, order, leaver, patience=13))
            await asyncio.sleep(0.03)
            spare.signal(signal.SIGSTOP)
            leaver.shared[spare.name].writer.transport.abort()
            await left
            came = asyncio.create_task(come(shop, *newcomer))
            await asyncio.sleep(0.01)
            spare.signal(signal.SIGCONT)
            return came

        async def work(shop, rng):
            carts, others = await filled_carts(shop, rng, 32), await filled_carts(shop, rng, 32)
            shop.client.idle[spare.name].clear()
            await asyncio.to_thread(self.restart, "the spare gateway", [spare.name], lambda node: None)
            leavers = [http2_client(shop.client.gateways, shop.client.out) for _ in carts]
            for leaver, cart in zip(leavers, carts):
                await leaver.attempt(spare.name, "view", cart, {})
            await asyncio.to_thread(come_and_go, address(spare), 65536 - len(leavers))
            with c.change("clients replaced as they pay"):
                self.provider.delay.value = 1
            newcomers = [await replace(shop, leaver, cart, ("checkout", other, shop.order(rng, declines=0)))
                         for leaver, cart, other in zip(leavers, carts, others)]
            self.provider.delay.value = 0
            said = outcomes(await asyncio.gather(*newcomers))
            self.expect(said.get("confirmed"), f"the newcomers are answered: {said}")
            await asyncio.to_thread(self.heal, 0)

        self.visit(work)

    def hostile_clients(self):
        """Each attack in turn, on one gateway. Nothing is failing, so the shoppers are held to every rule."""
        c = self.cluster
        if c.budget() > 128 << 20:
            raise SystemExit("hostile_clients needs a --memory of 128MiB or less")
        c.wanted.append("attempts beside an attack")
        for attack in self.rng.sample(attacks.ALL, len(attacks.ALL)):
            victim = self.rng.choice(c.gateways or c.fronts)
            self.restart("a gateway that has had no attack", [victim], lambda node: None)
            attacker = multiprocessing.get_context("spawn").Process(
                target=attack, args=(address(c.nodes[victim]), time.monotonic() + 12), daemon=True)
            with c.change("calm", attack=attack.__name__):
                attacker.start()
            attacker.join(20)
            attacker.kill()
            self.expect(attacker.exitcode == 0, f"{attack.__name__} ran to its end")
            self.expect_within_budget([victim], f"after {attack.__name__}")

    def bad_neighbours(self):
        """Honest checkouts share a connection with bad requests, as behind a balancer. The bad ones stay out of the record,
        so that any trace of them is a finding."""
        c = self.cluster
        c.wanted.append("attempts beside an attack")

        async def work(shop, rng):
            gateway, (target,) = rng.choice(shop.gateways), await filled_carts(shop, rng, 1)
            for count in range(1, 5):
                carts = await filled_carts(shop, rng, 20)
                self.provider.delay.value = 1
                paying = asyncio.gather(*(send_through(shop, gateway, "checkout", cart, shop.order(rng)) for cart in carts))
                await asyncio.sleep(0.3)
                sent = [what for _, what in zip(range(count), bad_streams(shop.client.shared[gateway], f"/carts/{target}/lines/a0"))]
                with c.change("calm", attack=sent[-1]):
                    self.provider.delay.value = 0
                await paying
                with c.change("calm"):
                    pass

        self.visit(work, http2_client)

    ALL = [*LargeCarts.ALL, hang_ups_in_a_throng, hostile_clients, bad_neighbours]
