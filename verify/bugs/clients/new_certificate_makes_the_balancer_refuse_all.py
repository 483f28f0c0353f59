"""A running cluster's gateways are given a certificate. `becalm balancer` says nothing, HAProxy goes on in clear text, and every client gets 400.

Steps: three machines behind HAProxy, in a network namespace of their own, since loopback needs no TLS. Add `[https]`, restart each machine, run `becalm balancer` again, and restart HAProxy. Needs root.
Expected: the command fails and asks for the line, or clients are served.
Promise: docs/operations/balancer.md, "If the gateways have a certificate, the command asks you to fill in one line"; the contract, by which 400 means a malformed request.
--control: the machines are restarted with no certificate."""

import os
import subprocess
import sys

if "IN_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "-n", sys.executable, *sys.argv],
        os.environ | {"IN_NAMESPACE": "1", "NET": "10.213.2", "CARGO_NET_OFFLINE": "true"},
    )
import pathlib
import time

from _clients import CONTROL, Live, bug, main, need, ok
from _rig import NET, PORT

PROGRAM = 'role Page by page: Text, replicas 3\nstate fans at Page: Set<Text>\nrequest likes(page: Text) = GET "/pages/{page}"\nlikes |> read fans[page] as all |> reply so far { all }\n'


def test():
    subprocess.run(f"ip link set lo up && ip address add {NET}.200/24 dev lo", shell=True, check=True)
    with Live() as it:

        def through_haproxy():
            haproxy = subprocess.Popen(["haproxy", "-db", "-f", "haproxy.cfg"], cwd=it.dir)
            try:
                time.sleep(2)
                return [it.ask("GET", f"/pages/{n}", gateway=200, port=PORT + 95, patience=5) for n in range(5)]
            finally:
                haproxy.kill()
                haproxy.wait()

        it.start(PROGRAM, gateways=1)
        it.must("balancer", it.cluster, "--listen", f"{NET}.200:{PORT + 95}")
        need(through_haproxy() == [{"all": []}] * 5, "HAProxy does not serve")
        subprocess.run(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=site -keyout site.key -out site.pem",
            shell=True,
            cwd=it.dir,
            check=True,
            capture_output=True,
        )
        if not CONTROL:
            it.write(
                it.cluster,
                pathlib.Path(it.dir, it.cluster).read_text()
                + '\n[https]\ncertificate = "site.pem"\nkey = "site.key"\n',
            )
        for machine in it.machines:
            it.must("stop", "--dir", f"run-{machine}")
            it.boot(machine)
            it.must("status", it.cluster, "--ready", "--wait", "60")
        written = it.becalm("balancer", it.cluster)
        if written.returncode:
            need("certificate" in written.stdout, written.stdout)
            ok("the command asks for the line")
        got = through_haproxy()
        if got != [{"all": []}] * 5:
            bug(f"`becalm balancer` said only {written.stdout.strip()!r}, and five valid reads got {got}")
        ok("clients are served")


main(test)
