"""One program, served twice: by `becalm run`, which is its meaning, and by a cluster of `becalm up`."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

BECALM, NET, PORT = os.environ["BECALM"], os.environ.get("NET", "127.212.31"), int(os.environ.get("PORT", 22400))
CONTROL = "--control" in sys.argv


class Unknown(Exception):
    pass


def verdict(main):
    """`main` gives the last line."""
    try:
        line = main()
    except Unknown as why:
        line = f"unknown: {why}"
    print(" ".join(line.split()))
    sys.exit({"BUG": 1, "ok": 0}.get(line.split(":")[0], 2))


class Server:
    def __init__(self, folder, name, words, port):
        self.port, self.log_path = port, f"{folder}/{name}.log"
        self.process = subprocess.Popen(
            [BECALM, *words, "--listen", f"{NET}.1:{port}"],
            cwd=folder,
            stdin=subprocess.DEVNULL,
            stdout=open(self.log_path, "w"),
            stderr=subprocess.STDOUT,
            env={**os.environ, "NO_COLOR": "1"},
        )

    def log(self):
        return open(self.log_path, errors="replace").read()

    def wait(self, seconds=240):
        end = time.time() + seconds
        while self.once("GET", "/healthz")[0] != 200:
            if self.process.poll() is not None or time.time() > end:
                raise Unknown("it did not come up: " + self.log()[-600:])
            time.sleep(0.2)
        return self

    def once(self, method, path, body=None, headers=None):
        """The status and the body. The status is 0 if there was no answer."""
        if headers is None:
            headers = {}
        try:
            c = http.client.HTTPConnection(f"{NET}.1", self.port, timeout=20)
            c.request(method, path, body=None if body is None else json.dumps(body), headers=headers)
            r = c.getresponse()
            text = r.read()
            c.close()
        except (OSError, http.client.HTTPException):
            return 0, None
        try:
            return r.status, json.loads(text)
        except ValueError:
            return r.status, text.decode(errors="replace")

    def ask(self, *request, patience=25):
        """Repeats the request as a client should."""
        end = time.time() + patience
        while True:
            answer = self.once(*request)
            if answer[0] not in (0, 503, 504) or time.time() > end:
                return answer
            time.sleep(0.2)

    def stop(self):
        if self.process.poll() is None:
            self.process.send_signal(signal.SIGINT)
        try:
            self.process.wait(40)
        except subprocess.TimeoutExpired:
            self.process.kill()
            self.process.wait()


class Twins:
    def __init__(self, program):
        self.dir, self.servers = tempfile.mkdtemp(prefix="becalm"), []
        open(f"{self.dir}/p.calm", "w").write(program)

    def becalm(self, *words):
        r = subprocess.run(
            [BECALM, *words], cwd=self.dir, capture_output=True, text=True, env={**os.environ, "NO_COLOR": "1"}
        )
        return r.returncode, (r.stdout + r.stderr).strip()

    def refusal(self):
        """The first line of what `becalm check` says, if it rejects the program."""
        code, text = self.becalm("check", "p.calm")
        return text.splitlines()[0] if code else None

    def start(self, name, words, port):
        self.servers.append(Server(self.dir, name, words, port))
        return self.servers[-1].wait()

    def run(self, *words):
        return self.start("run", ["run", "p.calm", *words], PORT)

    def up(self, *words):
        return self.start(
            "up",
            [
                "up",
                "p.calm",
                "--dir",
                "up",
                "--host",
                f"{NET}.1",
                "--first-port",
                str(PORT + 100),
                "--memory",
                "128MiB",
                *words,
            ],
            PORT + 10,
        )

    def node_logs(self):
        found = [os.path.join(d, f) for d, _, fs in os.walk(f"{self.dir}/up/logs") for f in fs]
        return "".join(open(f, errors="replace").read() for f in sorted(found))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for server in self.servers:
            server.stop()
        print("kept", self.dir) if "KEEP" in os.environ else shutil.rmtree(self.dir, ignore_errors=True)
