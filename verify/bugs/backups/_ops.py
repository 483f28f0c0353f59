"""What the scripts in this folder share: a work folder, `becalm up`, nodes on three machines, and the verdict."""

import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

BECALM, NET, PORT = (
    os.path.abspath(os.environ["BECALM"]),
    os.environ.get("NET", "127.212.10"),
    int(os.environ.get("PORT", 14000)),
)
CONTROL = "--control" in sys.argv
SEATS, QUILLMART = open("examples/seats/seats.calm").read(), open("examples/quillmart/quillmart.calm").read()
NOTES = """setting admin_token: Secret
setting region: Text = "nowhere"
role Page by page: Text, replicas 3
state notes at Page: Set<Text>
state units at Page: Bounded
request note(page: Text, text: Text) = POST "/pages/{page}"
request view(page: Text) = GET "/pages/{page}"
request stock(page: Text, id: Text, qty: Int(1..100)) = POST "/units/{page}" bearer admin_token
note |> merge text into notes[page] |> reply {}
view |> read notes[page] as seen |> reply so far { notes: seen, region }
stock |> merge qty into units[page] by id |> reply {}
"""
WORK, ENDINGS = tempfile.mkdtemp(prefix="becalm"), []
os.environ.update(TOKEN="the-token", NO_COLOR="1")
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def write(name, text):
    os.makedirs(os.path.dirname(f"{WORK}/{name}"), 0o700, exist_ok=True)
    with open(os.open(f"{WORK}/{name}", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as file:
        file.write(text)


def read(name):
    return open(f"{WORK}/{name}", errors="replace").read()


def becalm(words):
    return subprocess.run([BECALM, *words.split()], cwd=WORK, capture_output=True, text=True)


def must(words):
    r = becalm(words)
    assert r.returncode == 0, f"`becalm {words}` failed: {r.stdout[-600:]} {r.stderr[-600:]}"
    return r.stdout


def last(text):
    return (text.strip().splitlines() or [""])[-1]


class Client:
    def ask(self, method, path, body=None, patience=30):
        """Repeats the request as a client should. The body of a success, or else the last status."""
        end = time.time() + patience
        while True:
            try:
                c = http.client.HTTPConnection(self.host, PORT, timeout=20)
                c.request(
                    method,
                    path,
                    None if body is None else json.dumps(body),
                    {"content-type": "application/json", "authorization": "Bearer the-token"},
                )
                r = c.getresponse()
                status, answer = r.status, r.read()
                c.close()
            except (OSError, http.client.HTTPException):
                status = 504
            if status < 300:
                return json.loads(answer)
            if status not in (503, 504) or time.time() > end:
                return status
            time.sleep(0.05)


class Up(Client):
    """Runs `becalm up`, until it is up or has failed."""

    def __init__(self, words, host=1):
        self.host, self.log = f"{NET}.{host}", f"up-{len(ENDINGS)}.log"
        words = f"up {words} --host {self.host} --listen {self.host}:{PORT} --first-port {PORT + 1} --memory 128MiB --nodes gateway=1 --set-env admin_token=TOKEN"
        out = open(f"{WORK}/{self.log}", "w")
        self.process = subprocess.Popen([BECALM, *words.split()], cwd=WORK, stdout=out, stderr=out)
        ENDINGS.append(self.stop)
        while self.process.poll() is None and "Ctrl-C stops it" not in self.said():
            time.sleep(0.1)
        self.is_up = self.process.poll() is None

    def said(self):
        return read(self.log)

    def stop(self):
        self.process.terminate()
        self.process.wait()


def up(words, host=1):
    it = Up(words, host)
    assert it.is_up, it.said()[-800:]
    return it


class Machines(Client):
    """Three machines, whose nodes `becalm start` starts. With `edited`, the build has both versions, and the older is served."""

    host = f"{NET}.1"

    def __init__(self, edited=None, name="edited", options="--trust-network", change=lambda text: text):
        write("v1/notes.calm", NOTES)
        write("machines", "".join(f"{NET}.{m} zone-{m}\n" for m in "123"))
        if edited:
            write(f"v2/{name}.calm", edited)
        built = becalm("build v2 --keep v1/notes.calm --dir built" if edited else "build v1 --dir built")
        assert built.returncode == 0, built.stderr[-800:]
        must(
            f"cluster v1 --machines machines --nodes gateway=1 --memory 128MiB {options} --first-port {PORT + 1} --http-port {PORT} --set-env admin_token=TOKEN"
        )
        write("cluster.toml", change(read("cluster.toml").replace("0.0.0.0", self.host)))
        if "--trust-network" not in options:
            must("certs cluster.toml")
        if edited:
            self.new, self.old = re.findall(r"version ([0-9a-f]{16})", built.stderr)
            self.serve(self.old)
        ENDINGS.append(lambda: [becalm(f"stop --dir m{m} --kill") for m in "123"])
        for m in "123":
            must(f"prepare cluster.toml --machine {NET}.{m} --dir m{m}")
            self.start(m)
        must("init cluster.toml")
        self.ready()

    def start(self, m):
        must(f"start cluster.toml --machine {NET}.{m} --bin built/bin --dir m{m}")

    def ready(self):
        must("status cluster.toml --ready --wait 60")

    def serve(self, version):
        write("cluster.toml", f'serve = "{version}"\n' + re.sub(r"(?m)^serve = .*\n", "", read("cluster.toml")))

    def rolling_restart(self):
        for m in "123":
            must(f"stop --dir m{m}")
            self.start(m)
            self.ready()


def in_parallel(items, work, threads=16):
    import concurrent.futures

    with concurrent.futures.ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))


def conclude(run, fine):
    """`run` gives what went wrong, or nothing."""
    try:
        wrong = run()
        verdict = (f"BUG: {wrong}", 1) if wrong else (f"ok: {fine}", 0)
    except Exception as error:
        traceback.print_exc()
        verdict = ("unknown: " + " ".join(repr(error).split())[:400], 2)
    finally:
        for end in reversed(ENDINGS):
            end()
        shutil.rmtree(WORK, ignore_errors=True)
    print(verdict[0], flush=True)
    os._exit(verdict[1])
