"""A cluster of real processes, in a network namespace of its own, with its own /dev/shm. It needs root.

Carts are on the machines 1 to 3, the gateways on 4 to 6, and checkout and stock on 7 to 9."""

import concurrent.futures
import contextlib
import http.client
import http.server
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import urllib.parse

if "OWN_NETWORK" not in os.environ:
    os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], os.environ | {"OWN_NETWORK": "1"})
subprocess.run("ip link set lo up && mount -t tmpfs -o size=64m own /dev/shm", shell=True, check=True)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
NET, PORT, CONTROL, now, sleep = (
    os.environ.get("NET", "127.211.8"),
    int(os.environ.get("PORT", 24000)),
    "--control" in sys.argv,
    time.monotonic,
    time.sleep,
)


def verdict(code, words):
    print(("ok: ", "BUG: ", "unknown: ")[code] + words)
    sys.exit(code)


def each(work, things, threads=32):
    with concurrent.futures.ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, things))


class Provider(http.server.ThreadingHTTPServer):
    """`respond(form, attempt)` gives a status and a body, or None to hang up."""

    daemon_threads, request_queue_size = True, 1024

    def __init__(self):
        self.calls, outer = [], self
        self.respond = lambda form, attempt: (200, {"id": "pi_1", "status": "succeeded"})

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(*_):
                pass

            def do_POST(self):
                form = dict(urllib.parse.parse_qsl(self.rfile.read(int(self.headers["content-length"])).decode()))
                outer.calls.append((now(), form))
                if not (answer := outer.respond(form, sum(it[1] == form for it in outer.calls))):
                    self.close_connection = True
                    return
                body = json.dumps(answer[1]).encode()
                self.send_response(answer[0])
                self.send_header("content-length", len(body))
                self.end_headers()
                self.wfile.write(body)

        super().__init__(("127.0.0.1", PORT + 399), Handler)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(*_):
        pass


class Shop:
    def __init__(self, options="", program=None):
        self.options, self.program, self.running = (
            options,
            program or open("examples/quillmart/quillmart.calm").read(),
            {},
        )

    def becalm(self, *words):
        done = subprocess.run(
            [os.environ["BECALM"], *(words[0].split() + list(words[1:]))],
            cwd=self.dir,
            capture_output=True,
            text=True,
            env=os.environ | {"NO_COLOR": "1"},
        )
        return done.returncode, done.stdout + done.stderr

    def must(self, words):
        code, said = self.becalm(words)
        if code:
            print(said)
            verdict(2, f"`becalm {words}` failed")

    def __enter__(self):
        os.umask(0o077)
        self.dir, self.provider = pathlib.Path(tempfile.mkdtemp(prefix="becalm")), Provider()
        try:
            self.begin()
        except BaseException:
            self.__exit__()
            raise
        return self

    def begin(self):
        (self.dir / "shop.calm").write_text(self.program)
        self.must("build shop.calm --dir built")
        (self.dir / "machines").write_text("".join(f"{NET}.{n} zone-{n}\n" for n in (1, 2, 3)))
        (self.dir / "secret").write_text("secret")
        settings = "".join(
            f" --set-file {it}=secret" for it in re.findall(r"setting (\w+): Secret", self.program)
        ) + "".join(
            f" --set {it}=http://127.0.0.1:{PORT + 399}" for it in re.findall(r"setting (\w+_url)", self.program)
        )
        self.must(
            f"cluster shop.calm --machines machines --nodes gateway=3 --memory 256MiB --trust-network --first-port {PORT} --http-port {PORT + 300}{settings} {self.options}"
        )
        text, name = (self.dir / "cluster.toml").read_text(), lambda n: f"{NET}.{n}".replace(".", "-")
        for n in 1, 2, 3:
            text = text.replace(
                f'role = "gateway"\nmachine = "{name(n)}"', f'role = "gateway"\nmachine = "{name(n + 3)}"'
            ).replace(f'http = "{NET}.{n}:', f'http = "{NET}.{n + 3}:')
            text = text.replace(
                f'role = "checkout+stock"\nmachine = "{name(n)}"', f'role = "checkout+stock"\nmachine = "{name(n + 6)}"'
            )
            for far in n + 3, n + 6:
                if f'machine = "{name(far)}"' in text:
                    text = text.replace(
                        "[[node]]",
                        f'[[machine]]\nname = "{name(far)}"\naddress = "{NET}.{far}"\nzone = "zone-{n}"\n\n[[node]]',
                        1,
                    )
        (self.dir / "cluster.toml").write_text(text)
        self.nodes = {it["name"]: it for it in tomllib.loads(text)["node"]}
        for node in self.on(1, 2, 3, 7, 8, 9):
            self.must(f"prepare --data data/{node} --anchor anchors/{node}")
        self.start(*self.nodes)
        self.must("init cluster.toml")
        self.must("status cluster.toml --ready --wait 60")

    def __exit__(self, *_):
        self.kill(*self.running)
        print("kept", self.dir) if "KEEP" in os.environ else shutil.rmtree(self.dir)

    def on(self, *machines):
        return [name for name, it in self.nodes.items() if int(it["machine"].rsplit("-")[-1]) in machines]

    def start(self, *names):
        for name in names:
            role = self.nodes[name]["role"]
            disks = ["--data", f"data/{name}", "--anchor", f"anchors/{name}"] * (role != "gateway")
            self.running[name] = subprocess.Popen(
                [
                    f"built/bin/{'all-roles' if '+' in role else role}",
                    "--cluster",
                    "cluster.toml",
                    "--name",
                    name,
                    *disks,
                ],
                cwd=self.dir,
                stderr=open(self.dir / f"{name}.log", "a"),
                env=os.environ | {"NO_COLOR": "1"},
            )

    def signal(self, number, *names):
        [self.running[it].send_signal(number) for it in names]

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)
        [self.running.pop(it).wait() for it in names]

    def forget_memory(self, *names):
        """What a boot does to /dev/shm."""
        for file in pathlib.Path("/dev/shm").glob("becalm-anchor-*"):
            if file.read_bytes().endswith(tuple(f"/anchors/{it}".encode() for it in names)):
                file.unlink()

    def link(self, gateway):
        return http.client.HTTPConnection(
            f"{NET}.{gateway + 3}", PORT + 300, timeout=15, source_address=("127.0.0.1", 0)
        )

    def once(self, method, path, body=None, gateway=1):
        """The status, which is 0 for a broken connection, and the body."""
        with contextlib.closing(self.link(gateway)) as link:
            try:
                link.request(
                    method, path, None if body is None else json.dumps(body), {"authorization": "Bearer secret"}
                )
                answer = link.getresponse()
                return answer.status, json.loads(answer.read())
            except (OSError, http.client.HTTPException):
                return 0, None

    def ask(self, *request, patience=20, **more):
        end = now() + patience
        while (answer := self.once(*request, **more))[0] in (0, 503, 504) and now() < end:
            sleep(0.1)
        return answer

    def add(self, cart, id, sku="pen", gateway=1):
        return self.once("POST", f"/carts/{cart}/lines", {"id": id, "sku": sku, "qty": 1}, gateway)[0]

    def stock(self, sku="pen", units=10**6):
        self.ask("PUT", f"/items/{sku}", {"price_cents": 100, "version": 0})
        self.ask("POST", f"/items/{sku}/restocks", {"id": "first", "qty": units})
