"""Checkouts through real nginx over HTTP/2, while it is reloaded and every node is restarted in turn. Needs nginx and openssl.

The argument is the number of checkouts, by default 100,000. The provider is 40 ms of round trip away, and takes 20 ms. It saves
each charge under its key. A tenth of the payment methods are bad, and get a 400 that it never saves, so one such call that is
put in doubt waits for an operator.

Rules: every checkout ends. A cart is charged once if it is confirmed, and otherwise never. The stock is exact, and `status` passes."""

import asyncio
import collections
import contextlib
import json
import os
import pathlib
import re
import signal
import socket
import subprocess
import sys
import time
import urllib.parse
from typing import Any

from rig import NET, PORT, Rig

COUNT = int(sys.argv[1]) if len(sys.argv) > 1 else 100_000
SHOPPERS, ITEMS, GATEWAYS, STOCK, PATIENCE, ONE_WAY = 200, 50, 3, 10**6, 60, 0.02
HOST, RELAY, NGINX, PROVIDER = f"{NET}.1", PORT + 91, PORT + 92, PORT + 93
CONFIGURATION = f"""daemon off; pid nginx.pid; error_log nginx.log; user root; events {{ worker_connections 4096; }}
http {{ log_format short '$server_protocol $connection $status'; access_log access.log short;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  upstream provider {{ server {HOST}:{PROVIDER}; keepalive 512; }}
  server {{ listen {HOST}:{NGINX} ssl http2; ssl_certificate site.pem; ssl_certificate_key site.key;
    location / {{ proxy_pass http://provider; proxy_http_version 1.1; proxy_set_header connection ""; }} }} }}"""

charges: dict[str, str] = {}
"""The cart that was charged under each key."""
counts: collections.Counter[str] = collections.Counter()


async def read_message(reader: asyncio.StreamReader) -> tuple[str, bytes]:
    head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
    length = re.search(r"content-length: (\d+)", head)
    return head, await reader.readexactly(int(length[1]) if length else 0)


async def provide(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError, EOFError, asyncio.CancelledError), contextlib.closing(writer):
        while True:
            head, body = await read_message(reader)
            key, form = re.findall(r"idempotency-key: (.*)\r", head)[0], dict(urllib.parse.parse_qsl(body.decode()))
            replayed = "idempotent-replayed: true\r\n" * (key in charges)
            counts["attempts at the provider"] += 1
            if form["payment_method"] == "pm_gone":
                status, answer = 400, '{"error": {"type": "invalid_request_error", "code": "resource_missing"}}'
            else:
                charges[key] = form["description"].partition("/")[0]
                status, answer = 200, json.dumps({"id": key, "status": "succeeded"})
            await asyncio.sleep(0.02)
            writer.write(f"HTTP/1.1 {status} \r\n{replayed}content-length: {len(answer)}\r\n\r\n{answer}".encode())


async def carry(source: socket.socket, target: socket.socket) -> None:
    """Delays one direction of a connection. As on a network, a failure of the other direction loses none of its bytes."""
    loop = asyncio.get_running_loop()
    queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    async def deliver() -> None:
        with contextlib.suppress(OSError):
            while True:
                due, data = await queue.get()
                await asyncio.sleep(due - time.monotonic())
                if not data:
                    return target.shutdown(socket.SHUT_WR)
                await loop.sock_sendall(target, data)

    delivery = asyncio.create_task(deliver())
    with contextlib.suppress(OSError):
        while data := await loop.sock_recv(source, 1 << 16):
            queue.put_nowait((time.monotonic() + ONE_WAY, data))
    queue.put_nowait((time.monotonic() + ONE_WAY, b""))
    await delivery


async def relay() -> None:
    loop, links = asyncio.get_running_loop(), set()

    async def link(near: socket.socket) -> None:
        with near, socket.create_connection((HOST, NGINX)) as far:
            for end in (near, far):
                end.setblocking(False)
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await asyncio.gather(carry(near, far), carry(far, near))

    with socket.create_server((HOST, RELAY), backlog=4096) as listener:
        listener.setblocking(False)
        while True:
            links.add(asyncio.create_task(link((await loop.sock_accept(listener))[0])))


class Shopper:
    def __init__(self, gateway: int) -> None:
        self.gateway = gateway
        self.link: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def post(self, path: str, fields: dict[str, Any]) -> Any:
        """Repeats the request as a client should, and gives its answer, or `None` if it has had none in time."""
        body, end = json.dumps(fields), time.monotonic() + PATIENCE
        while time.monotonic() < end:
            try:
                self.link = self.link or await asyncio.open_connection(f"{NET}.{1 + self.gateway % GATEWAYS}", PORT + 80)
                self.link[1].write(f"POST {path} HTTP/1.1\r\nhost: shop\r\ncontent-length: {len(body)}\r\n\r\n{body}".encode())
                head, answer = await read_message(self.link[0])
                if head[9:12] not in ("503", "504"):
                    assert head[9] == "2", (path, head, answer)
                    return json.loads(answer)
            except (OSError, EOFError):
                if self.link:
                    self.link[1].close()
                self.link, self.gateway = None, self.gateway + 1
            await asyncio.sleep(0.05)
        return None

    async def buy(self, number: int) -> Any:
        cart, method = f"/carts/c{number}", "pm_card_visa" if number % 10 else "pm_gone"
        assert await self.post(f"{cart}/lines", {"id": "line", "sku": f"pen{number % ITEMS}", "qty": 1}) is not None
        for attempt in range(20):
            answer = await self.post(f"{cart}/checkouts", {"id": f"try{attempt}", "payment_method": method})
            if not answer or answer.get("reason") not in ("unavailable", "contended"):
                break
            counts["checkouts begun again"] += 1
        return answer


async def restart_in_turn(rig: Rig, is_over: asyncio.Event) -> None:
    """Goes on until the shoppers are done, and every node has had its turn."""
    while not is_over.is_set():
        for node in rig.nodes:
            process = rig.procs.pop(node)
            process.terminate()
            await asyncio.to_thread(process.wait)
            rig.start(node)
            await asyncio.to_thread(rig.must, "status cluster.toml --ready --wait 60")
            counts["restarts after the load" if is_over.is_set() else "restarts"] += 1
            await asyncio.sleep(1)


async def reload(nginx: subprocess.Popen[bytes]) -> None:
    while True:
        await asyncio.sleep(3)
        nginx.send_signal(signal.SIGHUP)
        counts["reloads"] += 1


async def shop(rig: Rig, nginx: subprocess.Popen[bytes]) -> dict[int, Any]:
    answers: dict[int, Any] = {}
    numbers, is_over, began = iter(range(COUNT)), asyncio.Event(), time.monotonic()

    async def work(shopper: Shopper) -> None:
        for number in numbers:
            answers[number] = await shopper.buy(number)

    await asyncio.start_server(provide, HOST, PROVIDER, backlog=4096)
    background = [asyncio.create_task(it) for it in (restart_in_turn(rig, is_over), relay(), reload(nginx))]
    await asyncio.gather(*(work(Shopper(number)) for number in range(SHOPPERS)))
    counts["seconds"] = round(time.monotonic() - began)
    is_over.set()
    await background[0]
    return answers


def broken_rules(rig: Rig, answers: dict[int, Any]) -> list[str]:
    charged, faults = collections.Counter(charges.values()), []
    for number, answer in answers.items():
        cart, is_good = f"c{number}", number % 10 > 0
        if answer is None:
            faults.append(f"{cart} has no answer")
        elif charged[cart] != is_good:
            faults.append(f"{cart} was charged {charged[cart]} times")
        elif charges.get(answer.get("charge_id")) != cart if is_good else answer.get("reason") != "payment_declined":
            faults.append(f"{cart} was told {answer}")
    if not rig.healthy(20):
        faults.append(rig.status()[:2000])
    sold = sum(STOCK - rig.ask("GET", f"/items/pen{item}")["available"] for item in range(ITEMS))
    if sold != len(charges):
        faults.append(f"{sold} units have gone for {len(charges)} charges")
    return faults


def main() -> int:
    program = pathlib.Path("examples/quillmart/quillmart.calm").read_text()
    rig = Rig(program, "512MiB", re.findall(r"setting (\w+): Secret", program), GATEWAYS, options="--groups 3")
    rig.write("cluster.toml", rig.read("cluster.toml").replace(f"http://127.0.0.1:{PORT + 90}", f"https://{HOST}:{RELAY}"))
    rig.write("nginx.conf", CONFIGURATION)
    certify = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=site -addext subjectAltName=IP:{HOST} -keyout site.key -out site.pem"
    subprocess.run(certify.split(), cwd=rig.dir, check=True, capture_output=True)
    os.environ["SSL_CERT_FILE"] = f"{rig.dir}/site.pem"
    with rig, subprocess.Popen(["nginx", "-p", rig.dir, "-e", "nginx.log", "-c", "nginx.conf"], cwd=rig.dir) as nginx:
        try:
            for item in range(ITEMS):
                rig.ask("PUT", f"/items/pen{item}", {"price_cents": 500, "version": 1})
                rig.ask("POST", f"/items/pen{item}/restocks", {"id": "first", "qty": STOCK})
            faults = broken_rules(rig, asyncio.run(shop(rig, nginx)))
        finally:
            nginx.terminate()
        requests = [line.split() for line in rig.read("access.log").splitlines()]
        assert {it[0] for it in requests} == {"HTTP/2.0"}, "some calls did not use HTTP/2"
        counts["connections"] = len({it[1] for it in requests})
        counts["elections"] = sum(rig.read(f"{node}.log").count(" in term ") for node in rig.nodes)
    print(f"{COUNT} checkouts, {len(charges)} charges, {dict(counts)}", *faults[:20], sep="\n")
    print(f"BUG: {len(faults)} faults" if faults else "ok: every checkout has ended, and none was charged twice")
    return int(bool(faults))


sys.exit(main())
