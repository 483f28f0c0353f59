"""Sends many requests quickly."""

import asyncio
import json
import resource

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def encoded(method, path, body):
    body = json.dumps(body)
    return f"{method} {path} HTTP/1.1\r\nhost: shop\r\nauthorization: Bearer the-admin_token\r\ncontent-type: application/json\r\ncontent-length: {len(body)}\r\n\r\n{body}".encode()


def send_all(address, requests, clients=100, hang_up_after=None):
    """Repeats each request until it is answered, or else hangs up after so long. Gives the statuses."""
    requests, statuses = iter(requests), []

    async def work():
        link = None
        for request in requests:
            while True:
                try:
                    reader, writer = link = link or await asyncio.open_connection(*address)
                    writer.write(encoded(*request))
                    if hang_up_after:
                        await asyncio.sleep(hang_up_after)
                        writer.close()
                        link = None
                        break
                    head = (await reader.readuntil(b"\r\n\r\n")).lower()
                    await reader.readexactly(int(head.split(b"content-length:")[1].split(b"\r")[0]))
                    if int(head[9:12]) not in (503, 504):
                        statuses.append(int(head[9:12]))
                        break
                except (OSError, asyncio.IncompleteReadError):
                    link = None
                await asyncio.sleep(0.05)
        if link:
            link[1].close()

    async def main():
        await asyncio.gather(*(work() for _ in range(clients)))

    asyncio.run(main())
    return statuses
