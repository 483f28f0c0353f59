"""Many live reads of one large key show its change seconds late, since each reads the whole key for itself.

Steps: a log has 20,000 entries of 50 bytes, and 400 clients watch its latest page. One entry is added.
Expected: all have seen it 3 s later.
Promise: P525, a live request shows a lattice's change at once.
--control: the log has 100 entries."""

import contextlib
import socket
import time

from _clients import CONTROL, Up, bug, main, need, ok
from _rig import NET, PORT

PROGRAM = """role Log by log: Text, replicas 3
state entries at Log: Set<Text>
request note(log: Text, texts: Set<Text>) = POST "/logs/{log}"
request history(log: Text, cursor: Option<Text>) = GET "/logs/{log}" live
note |> merge text into entries[log] for text in texts |> reply {}
history |> read entries[log] as all ordered "it is the log of one moment" |> reply page(all, cursor, 20)
"""


def watch():
    link = socket.create_connection((f"{NET}.1", PORT + 80))
    link.sendall(b"GET /logs/long HTTP/1.1\r\nHost: a\r\nAccept: text/event-stream\r\n\r\n")
    link.setblocking(False)
    time.sleep(0.03)
    return link


def received(link):
    with contextlib.suppress(BlockingIOError):
        return link.recv(1 << 20)
    return b""


def test():
    with Up() as it:
        it.start(PROGRAM)

        def note(texts):
            need(it.ask("POST", "/logs/long", {"texts": texts}) == {}, "a merge failed")

        for at in range(0, 100 if CONTROL else 20000, 100):
            note([f"{n:050}" for n in range(at, at + 100)])
        links = [watch() for _ in range(400)]
        note(["zzz"])
        time.sleep(3)
        seen = sum(b"zzz" in received(link) for link in links)
        if seen < len(links):
            bug(f"3 s after the write, {seen} of {len(links)} watchers had seen it")
        ok("every watcher saw the write")


main(test)
