"""Unchanged Quillmart, and no fault in the cluster: a checkout is told `payment_declined`, and is charged.

Steps: 3,000 shoppers check out carts of 60 lines, and repeat their requests after 503 and 504. The provider is slow for some seconds,
so the leaders suspend workflows whose first attempts are in flight. Then the provider refuses all that it holds, with a 400
`invalid_request_error` that does not follow from the fields. From then on it works, and charges once for each key.
This is a race, so it is tried for about three minutes. Nodes have 256 MiB, but it also shows with MEMORY=1GiB.
The provider keeps the contract: "A 400 comes before the key is looked up, and is not saved", and "The provider may take seconds".
Expected: a leader that has accepted a refusal sends no further attempt. No declined checkout has a charge.
Promise: the contract's 3, "There is no other charge", and "rejected …: no money and no stock was taken"; P96.
--control: the refusal is a 402 `card_error`, which the provider saves and replays, so a further attempt does no harm."""

import asyncio
import collections
import json
import os
import random
import re
import resource
import time
import urllib.parse

from _common import CONTROL, main, need, send
from rig import NET, PORT, Rig

CARTS, LINES, SLOW, ROUNDS = int(os.environ.get("CARTS", 3000)), int(os.environ.get("CART_LINES", 60)), 3, 28
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


async def message(reader):
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
    return first, headers, await reader.readexactly(int(headers.get("content-length", 0)))


class Provider:
    def __init__(self):
        self.saved, self.charges, self.log, self.recovered = {}, {}, collections.defaultdict(list), asyncio.Event()

    async def serve(self, reader, writer):
        try:
            while True:
                _, headers, body = await message(reader)
                key, form, more = headers["idempotency-key"], dict(urllib.parse.parse_qsl(body.decode())), ""
                checkout, came = form["description"], time.time()
                was_held = not self.recovered.is_set()
                await self.recovered.wait()
                if was_held:
                    await asyncio.sleep(random.randrange(4) / 4)
                if was_held and not CONTROL:
                    status, out = (
                        400,
                        {
                            "error": {
                                "type": "invalid_request_error",
                                "code": "resource_missing",
                                "param": "payment_method",
                            }
                        },
                    )
                elif key in self.saved:
                    (status, out), more = self.saved[key], "Idempotent-Replayed: true\r\n"
                elif was_held:
                    status, out = self.saved[key] = 402, {"error": {"type": "card_error"}}
                else:
                    status, out = self.saved[key] = (
                        200,
                        {"id": f"pi_{key[:12]}", "status": "succeeded", "amount": int(form["amount"])},
                    )
                    self.charges[checkout] = out
                self.log[checkout].append((came, time.time(), status))
                out = json.dumps(out)
                writer.write(
                    f"HTTP/1.1 {status} X\r\n{more}Content-Type: application/json\r\nContent-Length: {len(out)}\r\n\r\n{out}".encode()
                )
        except (OSError, asyncio.IncompleteReadError, asyncio.CancelledError):
            writer.close()


class Shopper:
    def __init__(self, cart):
        self.cart, self.link = cart, None

    async def post(self, what, body):
        body, end = json.dumps(body), time.time() + 50
        while time.time() < end:
            try:
                self.link = self.link or await asyncio.open_connection(f"{NET}.1", PORT + 80)
                self.link[1].write(
                    f"POST /carts/{self.cart}/{what} HTTP/1.1\r\nHost: shop\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
                )
                first, _, out = await message(self.link[0])
                if first.split()[1] not in ("503", "504"):
                    return json.loads(out)
            except (OSError, asyncio.IncompleteReadError):
                self.link = None
            await asyncio.sleep(1)
        return {}

    async def fill(self):
        for n in range(LINES):
            await self.post("lines", {"id": f"{n:036}", "sku": f"item-{n}", "qty": 1})


def suspended(rig):
    ports = re.findall(
        r'(?s)name = "checkout-\d+".*?machine = "[\d-]+-(\d+)".*?admin_port = (\d+)', rig.read("cluster.toml")
    )
    pages = "\n".join(
        str(send("GET", "/metrics", machine=machine, port=int(port), patience=0)[1]) for machine, port in ports
    )
    return max(map(int, re.findall(r"(?m)^becalm_workflows_suspended\S* (\d+)", pages)), default=0)


async def shop(rig):
    provider, began = Provider(), time.time()
    await asyncio.start_server(provider.serve, f"{NET}.1", PORT + 91, backlog=4096)
    declined, total, shoppers = [], 0, [Shopper(f"cart-{n}") for n in range(CARTS)]
    for at in range(0, CARTS, 250):
        await asyncio.gather(*(it.fill() for it in shoppers[at : at + 250]))
    waiting = []

    def recover():
        waiting.append(suspended(rig))
        provider.recovered.set()

    for turn in range(ROUNDS):
        provider.recovered.clear()
        asyncio.get_running_loop().call_later(SLOW + CARTS / 900 * (1 + random.random()), recover)
        answers = await asyncio.gather(
            *(it.post("checkouts", {"id": f"k{turn}", "payment_method": "pm_card_visa"}) for it in shoppers)
        )
        await asyncio.sleep(1)
        declined += [
            f"{it.cart}/k{turn}"
            for it, answer in zip(shoppers, answers, strict=False)
            if answer.get("reason") == "payment_declined"
        ]
        total += CARTS
        wrong = [it for it in declined if it in provider.charges]
        print(
            dict(collections.Counter(it.get("reason") or it.get("status") for it in answers)),
            "| declined, with a further attempt:",
            sum(len(provider.log[it]) > 1 for it in declined),
            "| declined and charged:",
            len(wrong),
        )
        if wrong:
            (_, refused, first), (came, _, second) = provider.log[wrong[0]][:2]
            return True, (
                f"{len(wrong)} of {total} checkouts were told payment_declined, and were charged. {wrong[0]}: the provider answered {first}, "
                f"and {1000 * (came - refused):.0f} ms later got another attempt, which it answered {second}"
            )
        if time.time() > began + 170:
            break
    need(len(declined) > total / 10, f"only {len(declined)} of {total} checkouts met the refusal")
    need(sum(waiting) > CARTS, f"too few workflows were suspended when their refusals came: {waiting}")
    return False, f"none of {len(declined)} declined checkouts was charged, though {sum(waiting)} had been suspended"


def test():
    need(resource.getrlimit(resource.RLIMIT_NOFILE)[0] > 2.5 * CARTS, "the limit on open files is too low")
    rig = Rig(
        open("examples/quillmart/quillmart.calm").read(),
        memory=os.environ.get("MEMORY", "256MiB"),
        secrets=["admin_token", "payments_key"],
    )
    rig.write("cluster.toml", rig.read("cluster.toml").replace(f"127.0.0.1:{PORT + 90}", f"{NET}.1:{PORT + 91}"))
    with rig:
        for n in range(LINES):
            need(rig.ask("PUT", f"/items/item-{n}", {"price_cents": 100, "version": 1}) == {}, "no price was set")
            need(rig.ask("POST", f"/items/item-{n}/restocks", {"id": "r", "qty": 10**6}) == {}, "no stock was added")
        return asyncio.run(shop(rig))


main(test)
