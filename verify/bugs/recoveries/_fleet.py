"""Machines with agents, on loopback, set up as docs/operations/scaling.md says. Machine N has the address NET.N and the folder
`mN`, with its own cluster file, binaries and `--dir` (`mN/run`). The operator works in `op`. KEEP=1 keeps the files."""

import concurrent.futures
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

NET, PORT = os.environ.get("NET", "127.212.4"), int(os.environ.get("PORT", 11600))
BECALM, CONTROL = os.path.abspath(os.environ.get("BECALM", "target/release/becalm")), "--control" in sys.argv
AGENT_PORT, FIRST_PORT, HTTP_PORT = PORT, PORT + 1, PORT + 300

PADS = """
setting idle_seconds: Int(1..100_000_000) = 1_000_000
role Pad by pad: Text, replicas 3
state notes at Pad: Set<Text>
  expires after idle_seconds seconds at Pad ordered "a note at the last moment saves the pad, or gets 410"
request write(pad: Text, note: Text) = POST "/pads/{pad}"
request show(pad: Text) = GET "/pads/{pad}"
request forget(pad: Text) = POST "/pads/{pad}/erasure"
write |> merge note into notes[pad] |> reply {}
show |> read notes[pad] as all ordered "others are writing" |> reply all
forget
  |> once pad at Pad[pad] for 1 hour
  |> erase Pad[pad] within 10 seconds ordered "a note that races with it is erased too"
  |> reply {}
"""
OPEN = """
setting admin_token: Secret
role Pad by pad: Text, replicas 3
state notes at Pad: Set<Text>
request write(pad: Text, note: Text) = POST "/pads/{pad}"
request audit(pad: Text) = GET "/audits/{pad}" bearer admin_token
request show(pad: Text) = GET "/pads/{pad}"
write |> merge note into notes[pad] |> reply {}
audit |> read notes[pad] as all ordered "others are writing" |> reply count(all)
show |> read notes[pad] as all ordered "others are writing" |> reply all
"""
PROTECTED = OPEN.replace('GET "/pads/{pad}"', 'GET "/pads/{pad}" bearer admin_token')


class Verdict(BaseException):
    pass


def bug(text):
    raise Verdict(1, f"BUG: {text}")


def ok(text):
    raise Verdict(0, f"ok: {text}")


def unknown(text):
    raise Verdict(2, f"unknown: {text}")


def need(condition, text):
    return condition or unknown(text)


BEGAN = time.time()


def say(*words):
    print(f"[{time.time() - BEGAN:5.1f}]", *words, flush=True)


def last(text):
    return (text.strip().splitlines() or [""])[-1]


def until(look, seconds, pause=0.2):
    end = time.time() + seconds
    while not (found := look()) and time.time() < end:
        time.sleep(pause)
    return found


def main(case):
    """Runs `case(fleet)`, which ends with `bug`, `ok` or `unknown`."""
    signal.signal(signal.SIGTERM, lambda *_: unknown("stopped"))
    os.umask(0o077)
    fleet = Fleet()
    try:
        case(fleet)
        unknown("no verdict")
    except Verdict as verdict:
        code, line = verdict.args
    except Exception as error:
        traceback.print_exc()
        code, line = 2, f"unknown: {error!r}"
    finally:
        fleet.close()
    print(" ".join(line.split()))
    sys.exit(code)


class Fleet:
    def __init__(self):
        self.root = pathlib.Path(tempfile.mkdtemp(prefix="becalm"))
        self.op = self.root / "op"
        self.op.mkdir()
        self.agents, self.commands, self.machines, self.zones = {}, [], set(), 3

    def home(self, m):
        return self.root / f"m{m}"

    def dir(self, m):
        return self.home(m) / "run"

    # ---- Commands
    def begin(self, *words, cwd=None):
        """Starts a `becalm` command, and does not wait for it."""
        log = self.root / f"command-{len(self.commands)}.log"
        with open(log, "w") as out:
            process = subprocess.Popen(
                [BECALM, *map(str, words)], cwd=cwd or self.op, stdout=out, stderr=out, stdin=subprocess.DEVNULL
            )
        process.said = lambda: log.read_text(errors="replace").strip()
        self.commands.append(process)
        return process

    def end(self, process, limit):
        """Its exit code, or None if it had to be killed after `limit` seconds; and what it said."""
        try:
            code = process.wait(limit)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
            code = None
        return code, process.said()

    def run(self, *words, cwd=None, limit=120):
        return self.end(self.begin(*words, cwd=cwd), limit)

    def must(self, *words, **options):
        code, said = self.run(*words, **options)
        need(code == 0, f"`becalm {words[0]}` gave {code}: {said[-600:]}")
        return said

    def scale(self, *words, limit=90):
        code, said = self.run("scale", "cluster.toml", *words, limit=limit)
        say("scale", *words, "->", "still waiting" if code is None else code, "|", last(said))
        return code, said

    def must_scale(self, *words):
        code, said = self.scale(*words)
        need(code == 0, f"`scale` gave {code}: {last(said)}")
        return said

    def ready(self, wait=60):
        return self.run("status", "cluster.toml", "--ready", "--wait", wait, limit=wait + 30)[0] == 0

    def status(self):
        return self.run("status", "cluster.toml")

    def listing(self, serving, spares=()):
        """Machines N and N+3 share a zone. Gives the words for `scale`."""

        def line(m):
            return f"{NET}.{m} zone-{(m - 1) % self.zones + 1}" + " spare" * (m in spares) + "\n"

        (self.op / "machines").write_text("".join(map(line, [*serving, *spares])))
        return "--machines", "machines"

    # ---- Machines
    def found(
        self,
        program=PADS,
        machines=(1, 2, 3),
        options=("--nodes", "gateway=3"),
        secrets=(),
        agent_port=AGENT_PORT,
        before=None,
        memory="128MiB",
    ):
        (self.op / "v1").mkdir()
        (self.op / "v1/pads.calm").write_text(program)
        self.secrets = list(secrets)
        self.must("build", "v1/pads.calm", "--dir", "v1/built", limit=900)
        self.bin = self.op / "v1/built/bin"
        for name in secrets:
            (self.op / name).write_text(f"the-{name}")
            options = (*options, "--set-file", f"{name}={name}")
        self.must(
            "cluster",
            "v1/pads.calm",
            *self.listing(machines),
            "--separate",
            "--memory",
            memory,
            "--trust-network",
            "--first-port",
            FIRST_PORT,
            "--http-port",
            HTTP_PORT,
            *options,
        )
        file = self.op / "cluster.toml"
        file.write_text(f"agent_port = {agent_port}\n" + file.read_text())
        for m in machines:
            self.set_up(m)
            if before:
                before(m)
            self.prepare(m)
            self.start(m)
        self.must("init", "cluster.toml", "--wait", 60)
        need(self.ready(), "the new cluster is not ready")
        say("the cluster is up")

    def set_up(self, m):
        self.machines.add(m)
        self.dir(m).mkdir(parents=True, exist_ok=True)
        for name in ("cluster.toml", "cluster.secrets", *self.secrets):
            shutil.copy(self.op / name, self.home(m))
        shutil.copytree(self.bin, self.home(m) / "bin", copy_function=os.link)

    def add(self, *machines):
        for m in machines:
            self.set_up(m)
            self.start(m)

    def prepare(self, m, *more):
        return self.must("prepare", "cluster.toml", "--machine", f"{NET}.{m}", "--dir", "run", *more, cwd=self.home(m))

    def start(self, m, *more, must=True):
        """Starts the machine's agent, which starts its nodes."""

        def starts():
            return self.log(m).count("has started")

        before = starts()
        with open(self.home(m) / "agent.log", "a") as log:
            words = [
                BECALM,
                "agent",
                "cluster.toml",
                "--bin",
                "bin",
                "--dir",
                "run",
                *(more or ("--machine", f"{NET}.{m}")),
            ]
            self.agents[m] = subprocess.Popen(
                words, cwd=self.home(m), stdout=log, stderr=log, env={**os.environ, "NO_COLOR": "1"}
            )
        until(lambda: starts() > before or self.agents[m].poll() is not None, 20, 0.05)
        need(starts() > before or not must, f"the agent of machine {m} does not start: {last(self.log(m))}")

    def log(self, m):
        path = self.home(m) / "agent.log"
        return path.read_text(errors="replace") if path.exists() else ""

    def node_log(self, m, name):
        path = self.dir(m) / f"logs/{name}.log"
        return path.read_text(errors="replace") if path.exists() else ""

    def kill_agent(self, *machines):
        agents = [self.agents.pop(m) for m in machines if m in self.agents]
        for agent in agents:
            agent.kill()
        for agent in agents:
            agent.wait()

    def stop_nodes(self, m, *more):
        return self.run("stop", "--dir", "run", *more, cwd=self.home(m))

    def kill(self, *machines):
        """As a power cut."""
        self.kill_agent(*machines)
        for m in machines:
            self.stop_nodes(m, "--kill")

    def close(self):
        for process in self.commands:
            process.kill()
            process.wait()
        self.kill(*self.machines)
        print("kept", self.root) if "KEEP" in os.environ else shutil.rmtree(self.root, ignore_errors=True)

    # ---- The map
    def map(self, m):
        try:
            return json.loads((self.dir(m) / "machine.map").read_text())
        except OSError:
            return {"moves": [], "recut": None, "recuts": [], "nodes": [], "members": [], "goal": None}

    def name(self, m):
        return re.search(
            rf'name = "([^"]+)"\naddress = "{re.escape(NET)}\.{m}"', (self.op / "cluster.toml").read_text()
        )[1]

    def member(self, m, asking):
        return next((it for it in self.map(asking)["members"] if it["machine"]["address"] == f"{NET}.{m}"), {})

    def duty(self, m, asking):
        return self.member(m, asking).get("duty")

    def upgrade(self, program, *more):
        """`becalm upgrade`, with the script of upgrades.md for machines that have agents."""
        (self.op / "v2").mkdir(exist_ok=True)
        (self.op / "v2/pads.calm").write_text(program)
        (self.op / "restart.sh").write_text(f'''set -e
cd "../m${{BECALM_ADDRESS##*.}}"
for file in "$BECALM_BIN"/*; do cp "$file" bin/.new; mv bin/.new "bin/${{file##*/}}"; done
cp "$BECALM_CLUSTER" cluster.new; mv cluster.new cluster.toml
if [ -d run/pids ]; then "{BECALM}" stop --dir run; fi
''')
        code, said = self.run(
            "upgrade", "cluster.toml", "v2/pads.calm", "--restart", "sh restart.sh", "--wait", 40, *more, limit=900
        )
        say("upgrade ->", code, "|", last(said))
        return code, said

    # ---- Clients
    def once(self, m, method, path, body=None, port=HTTP_PORT, headers=None):
        if headers is None:
            headers = {}
        connection = http.client.HTTPConnection(f"{NET}.{m}", port, timeout=15)
        try:
            connection.request(
                method,
                path,
                body=None if body is None else json.dumps(body),
                headers={"content-type": "application/json", **headers},
            )
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException, ValueError):
            return 0, None
        finally:
            connection.close()

    def ask(self, *request, patience=20, **options):
        end = time.time() + patience
        while (answer := self.once(*request, **options))[0] in (0, 503, 504) and time.time() < end:
            time.sleep(0.1)
        return answer

    def each(self, work, items):
        with concurrent.futures.ThreadPoolExecutor(20) as pool:
            return list(pool.map(work, items))

    def fill(self, count=40, padding=0, m=1):
        """Writes a note into each of so many pads, and sees that all are acknowledged."""
        self.notes = {f"p{n}": f"note-{os.urandom(8 + padding // 2).hex()}" for n in range(count)}
        answers = self.each(lambda pad: self.ask(m, "POST", f"/pads/{pad}", {"note": self.notes[pad]}), self.notes)
        need(
            all(status == 200 for status, _ in answers), f"a write failed: {[it for it in answers if it[0] != 200][:1]}"
        )

    def survey(self, m=1, patience=10):
        """Counts the pads that read as `right`, as `empty`, and with each other status."""

        def read(pad):
            status, body = self.ask(m, "GET", f"/pads/{pad}", patience=patience)
            return status if status != 200 else "right" if self.notes[pad] in body else "empty"

        found = self.each(read, self.notes)
        return {kind: found.count(kind) for kind in set(found)}

    def all_right(self, m=1):
        return set(self.survey(m)) == {"right"}

    def files_with(self, folder, *texts):
        found = []
        for path in pathlib.Path(folder).rglob("*"):
            try:
                content = path.read_bytes()
            except OSError:
                continue
            if any(text.encode() in content for text in texts):
                found.append(str(path.relative_to(self.root)))
        return found

    def recover_as_status_says(self):
        """Runs each `force-recover` or `init` that `status` asks for. Gives the commands."""
        said = self.status()[1]
        say(said[-900:])
        commands = [
            ("force-recover", "cluster.toml", node, "--accept-loss")
            for node in sorted(set(re.findall(r"of which (pad-\d+) has the most", said)))
        ]
        if not commands and "becalm init" in said:
            commands = [("init", "cluster.toml", "--wait", 20)]
        for words in commands:
            say(*words, "->", last(self.run(*words)[1]))
        return [words[0] for words in commands]
