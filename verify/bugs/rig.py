"""Machines on loopback, as real processes. BECALM is the binary's full path. All files go in a temporary folder, which is
deleted at the end unless KEEP is set. NET and PORT move the addresses and ports, so that scripts can run side by side."""

import http.client
import http.server
import json
import os
import random
import re
import shutil
import subprocess
import tempfile
import threading
import time
import urllib.parse

NET, PORT = os.environ.get("NET", "127.211.8"), int(os.environ.get("PORT", 24000))


class Provider(http.server.ThreadingHTTPServer):
    """`respond(path, key, bearer, body)` gives a status and a body. By default it charges once for each key."""

    daemon_threads, request_queue_size = True, 1024

    def __init__(self):
        self.charges, self.attempts, self.respond, outer = {}, [], self.charge, self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(*_):
                pass

            def do_POST(self):
                body = self.rfile.read(int(self.headers["content-length"])).decode()
                body = json.loads(body) if body.startswith("{") else dict(urllib.parse.parse_qsl(body))
                attempt = (self.path, self.headers["idempotency-key"], self.headers["authorization"], body)
                outer.attempts.append(attempt)
                status, out = outer.respond(*attempt)
                out = json.dumps(out).encode()
                self.send_response(status)
                self.send_header("content-length", len(out))
                self.end_headers()
                self.wfile.write(out)

        super().__init__(("127.0.0.1", PORT + 90), Handler)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def charge(self, path, key, bearer, body):
        self.charges.setdefault(key, body)
        return 200, {"id": key[:8], "status": "succeeded"}

    def handle_error(*_):
        pass


class Rig:
    def __init__(self, program, memory="128MiB", secrets=(), gateways=1, machines=3, options="", layout="--separate"):
        """`options` are more words for `becalm cluster`, such as "--groups 3" or "--nodes cart=12". `secrets` are names, or names with values."""
        self.dir, self.provider, self.procs, self.gateways = tempfile.mkdtemp(prefix="becalm"), Provider(), {}, gateways
        self.build("v1", program)
        self.version = "v1"
        self.write("machines", "".join(f"{NET}.{m} zone-{m}\n" for m in range(1, machines + 1)))
        flags = (
            f" {layout}".rstrip()
            + f" {options}".rstrip()
            + "".join(
                f" --set {name}=http://127.0.0.1:{PORT + 90}" for name in re.findall(r"setting (\w+_url)", program)
            )
        )
        for name in secrets:
            self.write(name, secrets[name] if isinstance(secrets, dict) else f"the-{name}")
            flags += f" --set-file {name}={name}"
        self.must(
            f"cluster v1/p.calm --machines machines --nodes gateway={gateways} --memory {memory} --trust-network --first-port {PORT} --http-port {PORT + 80}{flags}"
        )
        self.nodes = re.findall(r'\[\[node\]\]\nname = "([^"]+)"', self.read("cluster.toml"))

    def write(self, name, text):
        open(os.open(f"{self.dir}/{name}", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w").write(text)

    def read(self, name):
        return open(f"{self.dir}/{name}").read()

    def becalm(self, words):
        return subprocess.run([os.environ["BECALM"], *words.split(" ")], cwd=self.dir, capture_output=True, text=True)

    def must(self, words):
        r = self.becalm(words)
        assert r.returncode == 0, r.stderr
        return r.stdout

    def says(self, words):
        r = self.becalm(words)
        return (r.stdout + r.stderr).strip()

    def build(self, name, program, keep=None):
        """In a clean folder, so it has only the earlier version that `keep` names."""
        os.mkdir(f"{self.dir}/{name}")
        self.write(f"{name}/p.calm", program)
        self.must(f"build {name}/p.calm --dir {name}/built" + (f" --keep {keep}/p.calm" if keep else ""))

    def prepare(self, *nodes, restored=False):
        for n in nodes:
            if not n.startswith(("gateway", "hub")):
                self.must(f"prepare --data data/{n} --anchor anchors/{n}" + " --restored" * restored)

    def start(self, *nodes):
        for n in nodes:
            role = n.split("-")[0]
            argv = [f"{self.version}/built/bin/{role}", "--cluster", "cluster.toml", "--name", n]
            if role not in ("gateway", "hub"):
                argv += ["--data", f"data/{n}", "--anchor", f"anchors/{n}"]
            self.procs[n] = subprocess.Popen(
                argv, cwd=self.dir, stderr=open(f"{self.dir}/{n}.log", "a"), env={**os.environ, "NO_COLOR": "1"}
            )

    def stop(self, *nodes):
        for n in nodes:
            self.procs[n].kill()
        for n in nodes:
            self.procs.pop(n).wait()

    def healthy(self, wait=60):
        return self.becalm(f"status cluster.toml --wait {wait}").returncode == 0

    def status(self):
        return self.says("status cluster.toml")

    def workflows(self):
        return self.says("workflows cluster.toml")

    def zone(self, m):
        return [n for n in self.nodes if n.endswith(m)]

    def rolling_restart(self, version, wait=60, pause=0):
        """As the manual says: a zone at a time, going on when `status --ready` succeeds. Whether it always did."""
        self.version = version
        for m in "123":
            self.stop(*self.zone(m))
            self.start(*self.zone(m))
            if self.becalm(f"status cluster.toml --ready --wait {wait}").returncode:
                return False
            time.sleep(pause)
        return True

    def restart_all(self, version):
        self.version = version
        self.stop(*self.procs)
        self.start(*self.nodes)

    def once(self, method, path, body=None):
        try:
            c = http.client.HTTPConnection(f"{NET}.{random.randint(1, self.gateways)}", PORT + 80, timeout=20)
            c.request(
                method,
                path,
                body=None if body is None else json.dumps(body),
                headers={"content-type": "application/json", "authorization": "Bearer the-admin_token"},
            )
            r = c.getresponse()
            return r.status, json.loads(r.read())
        except (OSError, http.client.HTTPException):
            return 504, None

    def ask(self, *request, patience=20):
        """Repeats the request as a client should. The body of a 200, or else the last status."""
        end = time.time() + patience
        while True:
            status, body = self.once(*request)
            if status not in (503, 504) or time.time() > end:
                return body if status == 200 else status
            time.sleep(0.05)

    def load(self, clients, request):
        """Calls `request(id)` over and over, for at most two minutes. Gives a function that ends that, and gives the results."""
        results, end = {}, [time.time() + 120]

        def client(t):
            for i in range(10**6):
                if time.time() > end[0]:
                    return
                results[f"c{t}-{i}"] = request(f"c{t}-{i}")

        threads = [threading.Thread(target=client, args=(t,), daemon=True) for t in range(clients)]
        [t.start() for t in threads]

        def finish():
            end[0] = 0
            [t.join() for t in threads]
            return results

        return finish

    def __enter__(self):
        self.prepare(*self.nodes)
        self.start(*self.nodes)
        self.becalm("init cluster.toml")
        if not self.healthy():
            status = self.status()
            self.__exit__()
            raise Exception(status)
        return self

    def __exit__(self, *_):
        self.stop(*self.procs)
        print("kept", self.dir) if "KEEP" in os.environ else shutil.rmtree(self.dir)
