"""A recorder that stalls must not blame a gateway for a connection that died with the gateway's last process."""

import asyncio
import io
import select
import socket
import threading
import time
import unittest
from math import inf

import timing
from client import NO_ANSWER, Client
from history import History

CARTS = ["cart-1", "cart-2", "cart-3"]


class Gateway:
    """Answers one request on each connection, and keeps the connection open."""

    def __init__(self):
        self.listener, self.connections, self.answers = socket.create_server(("127.0.0.1", 0)), [], True
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            connection, _ = self.listener.accept()
            connection.recv(4096)
            if self.answers:
                self.connections.append(connection)
                connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")
            else:
                connection.close()


def state(name, start, end, down):
    return {"name": name, "from": start, "to": end, "down": down, "unsure": [], "cuts": [], "one_way": False}


class Recorder(unittest.IsolatedAsyncioTestCase):
    async def add(self):
        return await self.client.attempt("gateway", "add", "cart", {"id": "a", "sku": "s", "qty": 1})

    async def asyncSetUp(self):
        asyncio.get_running_loop().set_debug(False)  # It would warn of the stalls that these tests make.
        self.gateway = Gateway()
        self.client = Client({"gateway": "%s:%d" % self.gateway.listener.getsockname()}, io.StringIO())
        await self.add()

    def close_unseen(self):
        """Closes the idle connection at the gateway. The event loop does not turn meanwhile, so it does not hear."""
        self.gateway.connections.pop().close()
        select.select([self.client.idle["gateway"][0][1].get_extra_info("socket")], [], [])

    async def add_after_a_restart(self):
        """Gives the attempt and the faults. *adds-go-on* applies from a second after the gateway is back."""
        killed = time.monotonic()
        self.close_unseen()
        back = time.monotonic()
        time.sleep(1.05)
        states = [state("calm", -inf, killed, []), state("killed", killed, back, ["gateway"]), state("calm", back, inf, [])]
        return await self.add(), states

    def broken_rules(self, attempt, states):
        history = History([attempt], [], {"roles": {}, "shards": {"cart": [CARTS]}, "states": states})
        return [finding.rule for finding in timing.progress(history, history.carts["cart"])]

    async def asyncTearDown(self):
        for connection in self.gateway.connections + [idle[1] for idle in self.client.idle["gateway"]]:
            connection.close()

    async def test_a_connection_that_died_in_a_restart_is_not_used(self):
        attempt, states = await self.add_after_a_restart()
        self.assertEqual((attempt["status"], self.broken_rules(attempt, states)), (200, []))

    async def test_a_restarted_gateway_that_hangs_up_is_blamed(self):
        self.gateway.answers = False
        attempt, states = await self.add_after_a_restart()
        self.assertEqual((attempt["status"], self.broken_rules(attempt, states)), (NO_ANSWER, ["adds-go-on"]))

    async def test_a_gateway_that_was_only_paused_is_blamed_for_closing_the_connection(self):
        attempt, states = await self.add_after_a_restart()
        states[1]["paused"] = ["gateway"]
        self.assertEqual(self.broken_rules(attempt, states), ["adds-go-on"])

    async def test_a_running_gateway_that_closes_the_connection_is_blamed(self):
        self.close_unseen()
        self.assertEqual(self.broken_rules(await self.add(), [state("calm", -inf, inf, [])]), ["adds-go-on"])


if __name__ == "__main__":
    unittest.main()
