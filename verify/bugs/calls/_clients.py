"""What the scripts in this folder share: a cluster under `becalm up`, one under `becalm upgrade`, and verdicts."""

import base64
import hashlib
import hmac
import http.client
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

from _rig import NET, PORT

CONTROL = "--control" in sys.argv


class Verdict(Exception):
    pass


def bug(text):
    raise Verdict(1, f"BUG: {text}")


def ok(text):
    raise Verdict(0, f"ok: {text}")


def need(fact, text):
    if not fact:
        raise Verdict(2, f"unknown: {text}")


def main(test):
    signal.signal(signal.SIGTERM, lambda *_: need(False, "terminated"))
    try:
        test()
        code, text = 2, "unknown: no verdict"
    except Verdict as verdict:
        code, text = verdict.args
    except Exception as error:
        traceback.print_exc()
        code, text = 2, f"unknown: {error!r}"
    sys.stderr.flush()
    print(" ".join(text.split()), flush=True)
    sys.exit(code)


def edited(program, *pairs):
    for old, new in zip(pairs[::2], pairs[1::2], strict=False):
        need(old in program, f"the program lacks {old!r}")
        program = program.replace(old, new)
    return program


def until(test, seconds):
    end = time.time() + seconds
    while not (result := test()) and time.time() < end:
        time.sleep(0.2)
    return result


def is_refused(old, new):
    """Whether `new` is a good program, which `becalm check --against` does not let follow `old`."""
    with tempfile.TemporaryDirectory() as folder:
        for name, text in ("old", old), ("new", new):
            pathlib.Path(folder, f"{name}.calm").write_text(text)

        def check(*more):
            return subprocess.run(
                [os.environ["BECALM"], "check", "new.calm", *more], cwd=folder, capture_output=True, text=True
            )

        alone = check()
        need(alone.returncode == 0, f"the program does not compile: {alone.stderr}")
        edit = check("--against", "old.calm")
        print(edit.stdout + edit.stderr)
        return edit.returncode != 0


def panics(folder):
    """The first panic in each log under a folder."""
    found = {
        log.stem: re.search(
            r"panicked at [^\n]*\n?[^\n]*|stored data does not decode[^\n]*", log.read_text(errors="replace")
        )
        for log in pathlib.Path(folder).glob("*.log")
    }
    return {
        node: re.sub(r"at \S*/(\w+\.rs)", r"at \1", " ".join(it[0].split()))[:160]
        for node, it in sorted(found.items())
        if it
    }


class Client:
    def once(self, method, path, body=None, gateway=1, timeout=20, token="the-admin_token", port=PORT + 80):
        try:
            c = http.client.HTTPConnection(f"{NET}.{gateway}", port, timeout=timeout)
            c.request(
                method,
                path,
                body=None if body is None else json.dumps(body),
                headers={"content-type": "application/json", "authorization": f"Bearer {token}"},
            )
            r = c.getresponse()
            text = r.read()
            c.close()
            try:
                return r.status, json.loads(text)
            except ValueError:
                return r.status, text
        except (OSError, http.client.HTTPException):
            return 504, None

    def ask(self, *request, patience=30, **more):
        """Repeats the request as a client should. The body of a 2xx, or else the last status."""
        end = time.time() + patience
        while True:
            status, body = self.once(*request, **more)
            if status not in (503, 504) or time.time() > end:
                break
            time.sleep(0.2)
        print(*request, "->", status, body, flush=True)
        return body if status < 300 else status

    def becalm(self, *words):
        r = subprocess.run(
            [os.environ["BECALM"], *words], cwd=self.dir, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        print("$ becalm", *words, f"-> {r.returncode}\n{r.stdout[-2500:]}", flush=True)
        return r

    def must(self, *words):
        r = self.becalm(*words)
        need(r.returncode == 0, f"becalm {words[0]} failed: {r.stdout[-300:]}")
        return r.stdout

    def panics(self):
        """If a node has panicked, its successor is given time to do so too."""
        if self.logged_panics():
            until(lambda: len(self.logged_panics()) > 1, 8)
        return self.logged_panics()

    def has_workflows(self):
        return '"version"' in self.becalm("workflows", self.cluster, "--json").stdout

    def write(self, name, text):
        os.makedirs(os.path.dirname(f"{self.dir}/{name}"), exist_ok=True)
        with open(os.open(f"{self.dir}/{name}", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as file:
            file.write(text)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop()
        print("kept", self.dir) if "KEEP" in os.environ else shutil.rmtree(self.dir, ignore_errors=True)


class Up(Client):
    """One folder, in which `becalm up` is run again and again."""

    cluster = "d/cluster.toml"

    def __init__(self):
        self.dir, self.process = tempfile.mkdtemp(prefix="becalm"), None

    def up(self, program, *more, patience=100):
        """Stops what runs, and runs this program on the same data. Whether it came up; `said` has the output."""
        self.stop()
        self.write("p.calm", program)
        for name in re.findall(r"setting (\w+_url)", program):
            more += "--set", f"{name}=http://{NET}.9:{PORT + 90}"
        return self.run("p.calm", "--dir", "d", *more, patience=patience)

    def run(self, *more, patience=100):
        words = [
            "up",
            "--listen",
            f"{NET}.1:{PORT + 80}",
            "--host",
            f"{NET}.2",
            "--first-port",
            str(PORT),
            "--nodes",
            "gateway=1",
            "--memory",
            "128MiB",
            *more,
        ]
        with open(f"{self.dir}/up.out", "w") as out:
            self.process = subprocess.Popen(
                [os.environ["BECALM"], *words],
                cwd=self.dir,
                stdout=out,
                stderr=out,
                env={**os.environ, "NO_COLOR": "1"},
            )

        def said():
            return pathlib.Path(self.dir, "up.out").read_text()

        def reaches(words, seconds):
            return until(lambda: self.process.poll() is not None or words in said(), seconds)

        need(reaches("Starting", 900), f"the build hangs: {said()[-300:]}")
        is_up = reaches(f"is up at http://{NET}.1:{PORT + 80}", patience)
        self.said = said()
        print("$ becalm up", *more, f"\n{self.said[:1500]}", flush=True)
        return is_up and self.process.poll() is None

    def start(self, program, *more):
        need(self.up(program, *more), f"`up` failed: {self.said[-400:]}")

    def edit(self, program, *more):
        """To refuse the edit is right too."""
        if self.up(program, *more):
            return
        need(
            self.becalm("check", "p.calm").returncode == 0 and "cannot run on the data" in self.said,
            f"`up` failed: {self.said[-400:]}",
        )
        need(not CONTROL, f"the control's edit is refused: {self.said[-400:]}")
        ok(f"the edit is refused: {self.said.strip().splitlines()[-1]}")

    def nodes(self):
        nodes = json.loads(pathlib.Path(self.dir, "d/cluster.json").read_text())
        return nodes["nodes"] if isinstance(nodes, dict) else nodes

    def logged_panics(self):
        return panics(f"{self.dir}/d/logs")

    def stop(self):
        if self.process and self.process.poll() is None:
            self.process.terminate()
            self.process.wait()


class Live(Client):
    """Three machines, each with a gateway, run by `becalm start`, and edited by `becalm upgrade` and `becalm rollback`."""

    cluster = "cluster.toml"
    RESTART = """set -e
if [ -e "fail-$BECALM_MACHINE" ]; then n=$(cat "fail-$BECALM_MACHINE"); [ "$n" -gt 0 ]; echo $((n - 1)) > "fail-$BECALM_MACHINE"; fi
"$BECALM" stop --dir "run-$BECALM_MACHINE"
echo "$BECALM_BIN" > "bin-$BECALM_MACHINE"
"$BECALM" start "$BECALM_CLUSTER" --machine "$BECALM_MACHINE" --bin "$BECALM_BIN" --dir "run-$BECALM_MACHINE"
"""

    def __init__(self):
        self.dir, self.machines = tempfile.mkdtemp(prefix="becalm"), []

    def start(self, program, *more, gateways=3):
        self.write("p.calm", program)
        self.write("restart.sh", self.RESTART)
        self.must("build", "p.calm", "--dir", "first")
        self.write("machines", "".join(f"{NET}.{m} zone-{m}\n" for m in (1, 2, 3)))
        words = [
            "cluster",
            "p.calm",
            "--machines",
            "machines",
            "--nodes",
            f"gateway={gateways}",
            "--memory",
            "128MiB",
            "--trust-network",
            "--first-port",
            str(PORT),
            "--http-port",
            str(PORT + 80),
            *more,
        ]
        for name in re.findall(r"setting (\w+_url)", program):
            words += ["--set", f"{name}=http://{NET}.9:{PORT + 90}"]
        self.must(*words)
        self.machines = re.findall(
            r'\[\[machine\]\]\nname = "([^"]+)"', pathlib.Path(self.dir, self.cluster).read_text()
        )
        for m in self.machines:
            self.write(f"bin-{m}", "first/bin")
            self.must("prepare", self.cluster, "--machine", m, "--dir", f"run-{m}")
            self.boot(m)
        self.must("init", self.cluster)
        self.must("status", self.cluster, "--wait", "60")

    def boot(self, m):
        return self.becalm(
            "start",
            self.cluster,
            "--machine",
            m,
            "--bin",
            pathlib.Path(self.dir, f"bin-{m}").read_text().strip(),
            "--dir",
            f"run-{m}",
        )

    def halt(self, m):
        self.becalm("stop", "--kill", "--dir", f"run-{m}")

    def upgrade(self, program, *more):
        self.write("p.calm", program)
        return self.becalm("upgrade", self.cluster, "p.calm", "--restart", "sh restart.sh", "--wait", "40", *more)

    def edit(self, program, *more):
        """To refuse the edit is right too."""
        r = self.upgrade(program, *more)
        if r.returncode == 0:
            return
        need(
            self.becalm("check", "p.calm").returncode == 0
            and "restarting" not in r.stdout
            and "Building" not in r.stdout
            and not CONTROL,
            f"`upgrade` failed: {r.stdout[-400:]}",
        )
        ok(f"the edit is refused: {r.stdout.strip().splitlines()[-1]}")

    def rollback(self):
        return self.becalm("rollback", self.cluster, "--restart", "sh restart.sh", "--wait", "40")

    def go_back(self):
        """To refuse the rollback is right too."""
        r = self.rollback()
        if r.returncode == 0:
            return
        need("restarting" not in r.stdout and not CONTROL, f"`rollback` failed: {r.stdout[-400:]}")
        ok(f"the rollback is refused: {r.stdout.strip().splitlines()[-1]}")

    def logged_panics(self):
        return {node: it for m in self.machines for node, it in panics(f"{self.dir}/run-{m}/logs").items()}

    def stop(self):
        for m in self.machines:
            self.halt(m)


HARMLESS = '\nrequest ping() = GET "/ping"\nping |> reply {}\n'


def b64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def key_set(secret="k" * 32):
    return json.dumps({"keys": [{"kty": "oct", "k": b64(secret.encode())}]})


def token(secret="k" * 32, **claims):
    claims = {"iss": "https://id.example", "aud": "app", "exp": int(time.time()) + 900, **claims}
    text = ".".join(b64(json.dumps(it).encode()) for it in ({"alg": "HS256", "typ": "JWT"}, claims))
    return f"{text}.{b64(hmac.new(secret.encode(), text.encode(), hashlib.sha256).digest())}"
