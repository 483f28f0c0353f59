"""What these scripts share: verdicts, signed tokens, and a rig that can lose disks, revert them in place, and restore a backup."""

import base64
import copy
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

from rig import NET, PORT, Rig

CONTROL = "--control" in sys.argv


class Unknown(Exception):
    pass


def need(condition, why):
    if not condition:
        raise Unknown(why)


def main(test):
    """`test` gives whether the bug has shown, and what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    tempfile.tempdir = tempfile.mkdtemp(prefix="becalm")
    try:
        is_bug, seen = test()
    except Exception as error:
        if not isinstance(error, Unknown):
            traceback.print_exc()
        print("unknown:", " ".join(str(error).split())[:600])
        sys.exit(2)
    finally:
        if "KEEP" not in os.environ:
            shutil.rmtree(tempfile.tempdir, ignore_errors=True)
    print("BUG:" if is_bug else "ok:", " ".join(str(seen).split()))
    sys.exit(int(bool(is_bug)))


def until(condition, seconds):
    end = time.time() + seconds
    while not (result := condition()) and time.time() < end:
        time.sleep(0.2)
    return result


def b64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def key_set(*secrets):
    return json.dumps({"keys": [{"kty": "oct", "k": b64(it.encode())} for it in secrets]})


def token(secret, **claims):
    claims = {"iss": "https://id.example", "aud": "app", "exp": int(time.time()) + 900, **claims}
    text = ".".join(b64(json.dumps(it).encode()) for it in ({"alg": "HS256", "typ": "JWT"}, claims))
    return f"{text}.{b64(hmac.new(secret.encode(), text.encode(), hashlib.sha256).digest())}"


def check(program):
    """Whether `becalm check` accepts the program, and what it printed."""
    with tempfile.TemporaryDirectory() as folder:
        pathlib.Path(folder, "p.calm").write_text(program)
        done = subprocess.run([os.environ["BECALM"], "check", "p.calm"], cwd=folder, capture_output=True, text=True)
    return done.returncode == 0, (done.stdout + done.stderr).strip()


class Cluster(Rig):
    through = 1

    def send(self, method, path, body=None, bearer=None, patience=20):
        """Repeats the request after 503 and 504, as a client should. Gives the last status and body."""
        end = time.time() + patience
        while True:
            link = http.client.HTTPConnection(f"{NET}.{self.through}", PORT + 80, timeout=20)
            try:
                link.request(
                    method,
                    path,
                    None if body is None else json.dumps(body),
                    {"authorization": f"Bearer {bearer}"} if bearer else {},
                )
                reply = link.getresponse()
                status, text = reply.status, reply.read()
            except (OSError, http.client.HTTPException):
                status, text = 504, b"null"
            finally:
                link.close()
            if status not in (503, 504) or time.time() >= end:
                return status, json.loads(text)
            time.sleep(0.1)

    def run(self, words):
        """Whether the command succeeded, and what it printed."""
        done = self.becalm(words)
        said = (done.stdout + done.stderr).strip()
        print(f"$ becalm {words}\n{said[:1500]}")
        return done.returncode == 0, said

    def ready(self, wait=60):
        return self.becalm(f"status cluster.toml --ready --wait {wait}").returncode == 0

    def replicas(self, machine):
        return [n for n in self.zone(machine) if not n.startswith("gateway")]

    def signal(self, number, *nodes):
        for n in nodes:
            self.procs[n].send_signal(number)

    def exits(self):
        """The last words of each node that has exited by itself."""
        return {
            n: self.read(f"{n}.log").strip().splitlines()[-1:] for n, it in self.procs.items() if it.poll() is not None
        }

    def lose_disks(self, *nodes):
        self.stop(*nodes)
        for n in nodes:
            shutil.rmtree(f"{self.dir}/data/{n}")
            os.remove(f"{self.dir}/anchors/{n}")
        self.prepare(*nodes)

    def force_recover(self, node):
        """Steps 2 and 3 of "When two replicas are lost", for the shard of `node`."""

        def founder():
            shards = json.loads(self.becalm("status cluster.toml --json").stdout)["shards"]
            return next((it.get("recover_from") for it in shards if node in it["replicas"]), None)

        need(name := until(founder, 40), "`status` names no replica to recover from")
        need(self.run(f"force-recover cluster.toml {name} --accept-loss")[0], "the recovery was refused")

    def resume(self):
        """Runs the `resume` command that `reconcile list` prints. Whether there was one, and it succeeded."""
        command = until(lambda: re.search(r"becalm (resume .*)", self.becalm("reconcile list cluster.toml").stdout), 60)
        self.run("reconcile list cluster.toml")
        return bool(command) and self.run(command[1].strip())[0]

    def snapshot(self, *nodes):
        for n in nodes:
            shutil.copytree(f"{self.dir}/data/{n}", f"{self.dir}/snapshot/{n}")
            shutil.copy(f"{self.dir}/anchors/{n}", f"{self.dir}/snapshot/{n}.anchor")

    def revert(self, *nodes):
        """As a hypervisor, LVM or ZFS does: the anchor is the same file on the same disk, with its old bytes."""
        for n in nodes:
            shutil.rmtree(f"{self.dir}/data/{n}")
            shutil.copytree(f"{self.dir}/snapshot/{n}", f"{self.dir}/data/{n}")
            shutil.copyfile(f"{self.dir}/snapshot/{n}.anchor", f"{self.dir}/anchors/{n}")

    def restored(self, place, secrets=()):
        """Steps 2 to 5 of "Restoring on machines", on machines 4 to 6. Use it in a `with`. Its `refusal` is set if a step failed."""
        new = copy.copy(self)
        new.__class__ = type("Restored", (Restored, type(self)), {})
        new.dir, new.procs, new.through, new.place = tempfile.mkdtemp(), {}, 4, place
        os.symlink(f"{self.dir}/{self.version}", f"{new.dir}/{self.version}")
        for name in secrets:
            new.write(name, self.read(name))
        new.write("machines", "".join(f"{NET}.{m + 3} zone-{m}\n" for m in (1, 2, 3)))
        return new


class Restored:
    refusal = None

    def step(self, words):
        is_done, said = self.run(words)
        if not is_done:
            self.refusal = said
        return is_done

    def __enter__(self):
        try:
            if not self.step(
                f"restore plan --from {self.place} --machines machines --first-port {PORT} --http-port {PORT + 80}"
            ):
                return self
            self.nodes = re.findall(r'\[\[node\]\]\nname = "([^"]+)"', self.read("cluster.toml"))
            for n in self.nodes:
                if not n.startswith("gateway"):
                    self.must(
                        f"restore data cluster.toml --from {self.place} --node {n} --data data/{n} --anchor anchors/{n}"
                    )
            self.start(*self.nodes)
            self.step("restore finish cluster.toml --wait 90")
            return self
        except BaseException:
            self.__exit__()
            raise


class Shop(Cluster):
    """The shipped Quillmart, with 1,000 units of tea."""

    SECRETS = ("admin_token", "payments_key")

    def __init__(self, **options):
        super().__init__(open("examples/quillmart/quillmart.calm").read(), secrets=self.SECRETS, **options)

    def stock(self):
        need(
            self.send("PUT", "/items/tea", {"price_cents": 100, "version": 1}, "the-admin_token")[0] == 200,
            "no price was set",
        )
        need(
            self.send("POST", "/items/tea/restocks", {"id": "first", "qty": 1000}, "the-admin_token")[0] == 200,
            "no stock was added",
        )

    def add(self, cart, line, **more):
        return self.send("POST", f"/carts/{cart}/lines", {"id": line, "sku": "tea", "qty": 1}, **more)[0]

    def checkout(self, cart, id, **more):
        """The ids of the order's lines, or else the status or the reason."""
        status, body = self.send("POST", f"/carts/{cart}/checkouts", {"id": id, "payment_method": "card"}, **more)
        return status if status != 200 else body.get("reason") or [it["id"] for it in body["lines"]]

    def view(self, cart, **more):
        status, body = self.send("GET", f"/carts/{cart}", **more)
        return (body["state"], [it["id"] for it in body["lines"]]) if status == 200 else (status, [])
