"""Machines with agents that can also be backed up, lost and restored, by the steps of docs/operations/backups.md."""

import csv
import io
import json
import random
import re
import shutil
import subprocess
import time

from recoveries._fleet import BECALM, FIRST_PORT, HTTP_PORT, NET, Fleet, last, need, say

RESTART = f"""set -e
cd "../m${{BECALM_ADDRESS##*.}}"
for file in "$BECALM_BIN"/*; do cp "$file" bin/.new; mv bin/.new "bin/${{file##*/}}"; done
cp "$BECALM_CLUSTER" cluster.new; mv cluster.new cluster.toml
[ -n "$BECALM_NODES" ] || exit 0
"{BECALM}" stop --dir run
"""


class Site:
    def __init__(self, fleet: Fleet):
        self.f, self.serving, self.spares, self.restores, self.known = fleet, [1, 2, 3], [], 0, (0, [])

    def write(self, name, text):
        (self.f.op / name).parent.mkdir(exist_ok=True)
        (self.f.op / name).write_text(text)
        return name

    def hurry(self, m, seconds=1):
        """Shortens the quiet time of a cluster that is being founded."""
        for file in (self.f.op / "cluster.toml", self.f.home(m) / "cluster.toml"):
            if "quiet_seconds" not in (text := file.read_text()):
                file.write_text(f"quiet_seconds = {seconds}\n{text}")

    def sheet(self, name, columns, rows):
        out = io.StringIO()
        csv.writer(out).writerows([columns, *rows])
        return self.write(name, out.getvalue())

    def output(self, *words, must=True):
        """Only the command's standard output."""
        done = subprocess.run([BECALM, *map(str, words)], cwd=self.f.op, capture_output=True, text=True, timeout=200)
        if done.returncode:
            say(*words, "->", done.returncode, done.stderr[-400:].strip())
        need(done.returncode == 0 or not must, f"`{words}` failed: {done.stdout[-900:]} {done.stderr[-600:]}")
        return done.stdout

    def reconcile(self, step, *words, **options):
        return self.output("reconcile", step, "cluster.toml", *words, **options)

    def roll(self, *words):
        script = "sh " + self.write("restart.sh", RESTART)
        said = self.f.must(words[0], "cluster.toml", *words[1:], "--restart", script, "--wait", 90, limit=900)
        say(last(said))

    def gateways(self):
        """The machine and the port of each, by a machine's map."""
        if time.time() > self.known[0]:
            latest = max((self.f.map(m) for m in list(self.serving)), key=lambda it: it.get("version", 0))
            ports = {int(it.rpartition(":")[2]) for it in re.findall(r'"http": "([^"]+)"', json.dumps(latest))}
            self.known = time.time() + 1, [(m, port) for m in self.serving for port in ports | {HTTP_PORT}]
        return self.known[1]

    def once(self, method, path, body=None, token="the-admin_token"):
        m, port = random.choice(self.gateways())
        return self.f.once(m, method, path, body, port=port, headers={"authorization": f"Bearer {token}"})

    def ask(self, *request, patience=60, wanted=lambda: True, **options):
        end = time.time() + patience
        while (answer := self.once(*request, **options))[0] in (0, 503, 504) and time.time() < end and wanted():
            time.sleep(0.05 if answer[0] else 0.01)
        return answer

    def lose_all(self):
        self.f.kill(*self.f.machines)
        for m in self.f.machines:
            shutil.rmtree(self.f.home(m))
        self.f.machines.clear()

    def restore(self, place, machines=(1, 2, 3), *more):
        """ "Restoring on machines", with the binaries that the cluster ran last."""
        f, self.restores = self.f, self.restores + 1
        old, f.op = f.op, f.root / f"op{self.restores}"
        f.op.mkdir()
        ports = "--first-port", FIRST_PORT, "--http-port", HTTP_PORT
        f.must("restore", "plan", "--from", place, *f.listing(machines), *ports, *more)
        for name in f.secrets:
            shutil.copy(old / name, f.op)
        if "quiet_seconds" not in (text := (f.op / "cluster.toml").read_text()):
            self.write("cluster.toml", "quiet_seconds = 1\n" + text)
        self.serving, self.spares = list(machines), []
        for m in machines:
            self.set_up(m)
            words = "--from", place, "--machine", f"{NET}.{m}", "--dir", "run"
            f.must("restore", "data", "cluster.toml", *words, cwd=f.home(m))
            f.start(m)
        f.must("restore", "finish", "cluster.toml", "--wait", 90)

    def lose_disks(self, others, by_shard=False):
        """Steps 1 to 4 of recovery.md, for some roles or shards of these machines, which are down."""
        f = self.f

        def part(file):
            role, number = re.match(r"([a-z-]+)(\d+)", file.name).groups()
            return role, by_shard and (int(number) - 1) // 3

        files = [it for m in others for kind in ("data", "anchors") for it in f.dir(m).glob(f"{kind}/*")]
        parts = sorted({part(it) for it in files})
        say("lost:", lost := self.chance.sample(parts, self.chance.randint(1, len(parts))))
        for it in (it for it in files if part(it) in lost):
            shutil.rmtree(it) if it.is_dir() else it.unlink()
        for m in others:
            f.prepare(m)
        for m in set(self.serving) - set(f.agents):
            f.start(m)
        for _ in range(12):
            for node in set(re.findall(r"of which (\S+) has the most", f.status()[1])):
                say(last(f.run("force-recover", "cluster.toml", node, "--accept-loss")[1])[:100])
            if f.ready(5):
                break

    def set_up(self, m):
        self.f.set_up(m)
        if (self.f.op / "cluster.map").exists():
            shutil.copy(self.f.op / "cluster.map", self.f.home(m))

    def recount(self, state, column, unsold):
        """Steps 5 to 7 of "Reconciling". Gives the words that resume the cluster, and the units that each counter had."""
        self.reconcile("takes")
        resume = re.search(r"becalm (resume.*)", self.reconcile("list"))[1].split()
        listed = self.reconcile("counters", state, self.sheet("items.csv", [column], [[key] for key in unsold]))
        seen = {row[column]: int(row["seen"]) for row in csv.DictReader(io.StringIO(listed))}
        rows = [[key, seen[key], unsold[key]] for key in unsold]
        self.lowered = self.reconcile(
            "lower", state, self.sheet("counts.csv", [column, "seen", "unsold"], rows), must=False
        )
        # The counts are of requests that have all been answered.
        return [*resume, f"--waive=increments:{state}"], seen

    def workflows(self):
        return [json.loads(line) for line in self.output("workflows", "cluster.toml", "--json").splitlines()]

    def abandon(self, it, *more, verdict="--release"):
        """Step 14 of recovery.md: its takes are released."""
        words = ["--abandon", it["effects_digest"]] if it.get("effects_digest") else []
        words += [word for n in range(len(it.get("takes", [])) * bool(words)) for word in (verdict, n + 1)]
        words += more
        return self.output(
            "cancel", "cluster.toml", it["node"], it["workflow"], "--partition", it["partition"], *words, must=False
        )
