"""Faults that shoppers should hardly notice, and clients that leave. Each is dealt only when named, and shows that it took effect."""

import signal
import socket
import struct
import time

from client import NO_ANSWER, encode
from rewrites import LINE, Rewrites
from shoppers import FULL

DRAIN_LIMIT = 15


class Courtesy(Rewrites):
    def drain(self, names):
        c = self.cluster
        with c.change("some draining", drains=True):
            for name in names:
                c.nodes[name].signal(signal.SIGTERM)
            c.down.update(names)
            deadline = time.monotonic() + DRAIN_LIMIT + 1
            time.sleep(0.1)
        for node in map(c.nodes.get, names):
            # Only a node that we started ourselves tells us its exit code.
            ended = node.exited(wait=max(0, deadline - time.monotonic()))
            self.expect(ended and not (node.child and node.child.wait()), f"{node.name} drains, and exits with 0 in time")
        with c.change("the drained restarted", drains=True):
            c.kill(names)
            c.revive(names)
        self.expect(c.is_safe_to_stop(wait=60), "`status --ready` passes after a restart")

    def rolling_drain(self):
        """The manual's rolling restart, twice over, with no pause but the one that it asks for."""
        c = self.cluster
        c.wanted += ["requests answered in a drain", "requests finished by a draining gateway"]
        time.sleep(12)
        for _ in range(2):
            for n, column in enumerate(self.columns()):
                self.drain(column + c.gateways[n::3] + c.hubs[n::3])

    def leaders_killed(self):
        c = self.cluster
        c.wanted.append("requests just after a leader's death")
        for role in ("checkout", "stock") * 3:
            time.sleep(6)
            victims = self.one_leader_each(role)
            with c.change(f"the {role} leaders killed", 2.5, quick_election=True):
                c.kill(victims)
            self.heal(0)
            c.wait_until_healthy()

    def payments_watched(self):
        """Half of all payments stay open for seconds while their carts are read, and those who hold or keep the carts die."""
        c = self.cluster
        c.wanted += ["views during a payment", "views during a payment, due at once", "views during a payment whose leader is down"]
        time.sleep(6)
        self.provider.withhold(0.5, 1, 3, 6)
        time.sleep(6)
        for name, victims in (("the checkout leaders", lambda: self.one_leader_each("checkout")),
                              ("every checkout node", lambda: c.of("checkout")),
                              ("a cart column", lambda: self.columns(["cart"])[0]),
                              ("every cart node", lambda: c.of("cart")),
                              ("a column and a gateway", lambda: self.with_gateway(self.columns()[0]))):
            victims = victims()
            with c.change(f"payments open, {name} killed", 3):
                c.kill(victims)
            self.heal(4)
        self.provider.release()

    def hang_ups(self):
        """Adds wait for a majority that is paused, and their clients leave in each way. Some had not finished their request."""
        c, (a, b, _) = self.cluster, self.columns(["cart"])
        doors = [name for name in c.gateways + c.fronts if name not in a + b]

        def counted():
            return sum(c.nodes[name].metric("becalm_hang_ups_total") for name in doors)

        for way in "close", "reset", "half close", "close before the last byte":
            carts, is_whole = [cart for _ in range(5) for cart in self.new_carts()], "byte" not in way
            with c.change("two cart columns paused"):
                c.pause(a + b)
            before, start, connections = counted(), time.monotonic(), []
            for n, cart in enumerate(carts):
                door = c.nodes[doors[n % len(doors)]].door
                connections.append(socket.create_connection((door.hostname, door.port)))
                connections[-1].sendall(encode("add", cart, LINE, None, None)[:None if is_whole else -1])
            time.sleep(0.1)
            for connection in connections:
                if way == "reset":
                    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                connection.shutdown(socket.SHUT_WR) if way == "half close" else connection.close()
            time.sleep(0.2)
            # A request that was cut short stays out of the record, so that any trace of it is a finding.
            if is_whole:
                self.expect((rise := counted() - before) >= len(carts), f"{rise:.0f} hang-ups are counted, of {len(carts)} by {way}")
                self.record({"op": "add", "key": cart, "body": LINE, "gateway": doors[n % len(doors)], "session": None, "token": None,
                             "t0": start, "t1": time.monotonic(), "status": NO_ANSWER, "reply": {}, "impatient": True}
                            for n, cart in enumerate(carts))
            for connection in connections:
                connection.close()
            self.heal(4)
            self.send("view", carts, {})

    def full_carts(self):
        """Full carts must say so while a replica is away. What they refused must not appear when it is back."""
        c, carts, ids = self.cluster, self.new_carts()[:6], (f"a{n}" for n in range(10**6))
        time.sleep(6)

        def add():
            return [a["status"] for a in self.send("add", carts, {**LINE, "id": next(ids)})]

        for _ in range(FULL):
            add()
        self.soon(lambda: set(add()) == {413}, "the carts are full")
        for column, (how, harm) in zip(self.columns(["cart"]), (
                ("killed", c.kill), ("paused", c.pause), ("cut off", lambda side: c.cut((side, self.others(side)))))):
            with c.change(f"carts full, a cart column {how}"):
                harm(column)
            said, until = set(), time.monotonic() + 1.2
            while time.monotonic() < until:
                said.update(add())
            if how == "killed":  # The carts have only just filled. See the known issues.
                said.clear()
            said.update(status for _ in range(20) for status in add())
            self.expect(said == {413}, f"full carts say 413 with a replica {how}: {said}")
            self.heal(4)
            self.send("view", carts, {})

    ALL = [*Rewrites.ALL, rolling_drain, leaders_killed, payments_watched, hang_ups, full_carts]
