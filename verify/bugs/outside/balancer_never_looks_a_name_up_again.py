"""If machines have names, and HAProxy is reloaded while those do not resolve, it refuses every request from then on.

1. Run Quillmart on machines that are listed by name, with HAProxy and `becalm balancer --reload`. A request gets 200.
2. For 4 s the balancer's machine cannot resolve the names, and HAProxy is reloaded just then. (--control: it can.)
3. The names resolve again. Wait up to 60 s for a 200.
Expected: a 200. The gateways serve all along.
Promise: P138, "a reload drops no request", and P307: a request gets 503 if "No gateway can be reached" (docs/operations/balancer.md).
It runs itself under `unshare`, with a network and an /etc/hosts of its own."""

import http.client
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time

from _s3 import CONTROL, judge
from rig import NET, PORT, Rig


def ask(address, port):
    try:
        c = http.client.HTTPConnection(address, port, timeout=20)
        c.request("GET", "/carts/c")
        return c.getresponse().status
    except (OSError, http.client.HTTPException):
        return None


def wait_for_200(seconds):
    end = time.time() + seconds
    while (status := ask(f"{NET}.8", PORT + 96)) != 200 and time.time() < end:
        time.sleep(0.5)
    return status


class Named(Rig):
    def write(self, name, text):
        super().write(name, text.replace(f"{NET}.", "machine-") if name == "machines" else text)


def case():
    if "HAS_OWN_HOSTS" not in os.environ:
        unshare = ["unshare", "-mn" if os.geteuid() == 0 else "-rmn"]
        assert subprocess.run([*unshare, "true"]).returncode == 0, "it needs unshare"
        os.execvpe(
            "unshare",
            [*unshare, sys.executable, *sys.argv],
            {**os.environ, "HAS_OWN_HOSTS": "1", "PATH": os.environ["PATH"] + ":/usr/sbin"},
        )
    assert shutil.which("haproxy"), "HAProxy is not installed"
    with tempfile.NamedTemporaryFile() as hosts:

        def resolve(works):
            pathlib.Path(hosts.name).write_text(
                "127.0.0.1 localhost\n" + "".join(f"{NET}.{m} machine-{m}\n" for m in (1, 2, 3) if works)
            )

        resolve(True)
        subprocess.run(f"ip link set lo up && mount --bind {hosts.name} /etc/hosts", shell=True, check=True)
        with Named(open("examples/quillmart/quillmart.calm").read(), secrets=("admin_token", "payments_key")) as rig:
            rig.must(f"balancer cluster.toml --listen {NET}.8:{PORT + 96}")
            haproxy = subprocess.Popen(
                ["haproxy", "-W", "-db", "-f", "haproxy.cfg"], cwd=rig.dir, start_new_session=True
            )
            try:
                assert wait_for_200(20) == 200, "HAProxy never served"
                rig.procs["balancer"] = subprocess.Popen(
                    [os.environ["BECALM"], "balancer", "cluster.toml", "--reload", f"kill -USR2 {haproxy.pid}"],
                    cwd=rig.dir,
                )
                time.sleep(3)
                resolve(CONTROL)
                haproxy.send_signal(signal.SIGUSR2)
                time.sleep(4)
                resolve(True)
                status = wait_for_200(60)
                assert ask("machine-1", PORT + 80) == 200, "the gateway itself does not serve"
            finally:
                os.killpg(haproxy.pid, signal.SIGKILL)
                haproxy.wait()
            return (
                status != 200,
                f"HAProxy answers {status}"
                + " 60 s after the names resolve again, and a gateway answers 200" * (status != 200),
            )


judge(case)
