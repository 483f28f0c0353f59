"""Behind the configuration that `becalm balancer` writes, HAProxy's own 503 lacks `Cache-Control: no-store`, and its 400 and 408 are pages of HTML.

Steps: send a malformed request; open a connection, and send nothing for 11 s, as a client with a warm pool does; stop the cluster, and send a read.
Expected: each answer is a problem document with `no-store`, and has one of the contract's statuses.
Promise: P103, "Every answer has `Cache-Control: no-store`"; P44, "Only the contract's statuses are given, errors are problem documents".
--control: the first two go straight to the gateway."""

import socket
import subprocess
import time

from _clients import CONTROL, Up, bug, main, need, ok
from _rig import NET, PORT

PROGRAM = 'role Page by page: Text, replicas 3\nstate fans at Page: Set<Text>\nrequest likes(page: Text) = GET "/pages/{page}"\nlikes |> read fans[page] as all |> reply so far { all }\n'


def head(port, request):
    with socket.create_connection((f"{NET}.1", port), timeout=12) as link:
        link.sendall(request)
        try:
            return link.recv(9999).decode().lower()
        except TimeoutError:
            return ""


def test():
    with Up() as it:
        it.start(PROGRAM)
        it.must("balancer", "d", "--listen", f"{NET}.1:{PORT + 95}")
        haproxy, port = (
            subprocess.Popen(["haproxy", "-db", "-f", "haproxy.cfg"], cwd=it.dir),
            PORT + (80 if CONTROL else 95),
        )
        try:
            time.sleep(2)
            read = b"GET /pages/a HTTP/1.1\r\nHost: a\r\n\r\n"
            need(head(port, read).startswith("http/1.1 200"), "a plain read failed")
            heads = [head(port, b"POST /pages/a HTTP/1.1\r\nHost: a\r\nContent-Length: x\r\n\r\n"), head(port, b"")]
            if not CONTROL:
                it.stop()
                heads.append(head(port, read))
        finally:
            haproxy.kill()
            haproxy.wait()
        wrong = [
            f"{it[9:12]} lacks {' and '.join(lacks)}"
            for it in heads
            if it and (lacks := [word for word in ("no-store", "problem+json") if word not in it])
        ]
        if wrong:
            bug("; ".join(wrong))
        ok("each error is a problem document with `no-store`")


main(test)
