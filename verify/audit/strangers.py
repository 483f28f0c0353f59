"""Those who lack the cluster's secrets, and the places where secrets must not be. Each is dealt only when named."""

import contextlib
import hashlib
import hmac
import os
import re
import shutil
import socket
import ssl
import subprocess
import tomllib
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

from client import ADMIN_TOKEN
from commands import Commands
from provider import KEY

NOBODY = 65534
PRIVATE = [*(("GET", target) for target in ("/status", "/workflows?from=0", "/findings?of=1")),
           *(("POST", target) for target in ("/cancel", "/halt", "/resolve", "/confirm", "/found", "/resume", "/corrections",
                                             "/commit-takes", "/roll-call", "/acknowledge-rollback"))]


def ask(node, method, target, **headers):
    """The status and the body of an answer from this node's admin port, to a socket of another user."""
    with contextlib.closing(HTTPConnection(urlsplit(node.admin).netloc, timeout=5)) as connection:
        connection.sock = socket.socket()
        os.fchown(connection.sock.fileno(), NOBODY, -1)
        connection.sock.settimeout(5)
        connection.sock.connect((connection.host, connection.port))
        connection.request(method, target, b"{}" if method == "POST" else b"", headers)
        answer = connection.getresponse()
        return answer.status, answer.read()


def signed(key, node, method, target):
    """As docs/operations/security.md describes it."""
    parts = node.name.encode(), ask(node, "GET", "/challenge")[1], method.encode(), target.encode(), b"{}" * (method == "POST")
    message = b"".join(len(part).to_bytes(8, "little") + part for part in parts)
    return {"Authorization": f"Bearer {hmac.new(key.encode(), message, hashlib.sha256).hexdigest()}"}


class Strangers(Commands):
    def secrets(self):
        return tomllib.loads((self.cluster.folder / "cluster.secrets").read_text())

    def forged_commands(self):
        """Requests to every admin port: unsigned, signed wrongly, signed for another, sent again, and from a web page."""
        c, key = self.cluster, self.secrets()["admin_key"]
        nodes, admitted = list(c.nodes.values()), []
        for node, other in zip(nodes, nodes[1:] + nodes):
            for method, target in PRIVATE:
                tries = {"unsigned": {}, "with the key itself": {"Authorization": f"Bearer {key}"},
                         "with another key": signed("0" * len(key), node, method, target),
                         "signed for another node": signed(key, other, method, target),
                         "signed for another target": signed(key, node, method, "/other")}
                admitted += [f"{node.name} {target} {how}" for how, headers in tries.items()
                             if ask(node, method, target, **headers)[0] != 401]
            admitted += [f"{node.name} with {header}" for header in ({"Origin": "http://a.example"}, {"Host": "a.example"})
                         if ask(node, "GET", "/metrics", **header, **node.scraper_headers())[0] < 400]
            self.expect(ask(node, "GET", "/metrics")[0] == 401, f"{node.name} shows its metrics only for the token")
            command = signed(key, node, "POST", "/cancel")  # Its body names no workflow.
            first, second = (ask(node, "POST", "/cancel", **command)[0] for _ in range(2))
            self.expect(first != 401 and second == 401, f"{node.name} takes a signed command once: {first}, and then {second}")
        self.expect(not admitted, f"no forged request is admitted: {admitted[:5]}")

    def metrics_over_tls(self) -> None:
        """Each admin port has its node's certificate, and over TLS shows its metrics to nobody who lacks the token."""
        c, said = self.cluster, set()
        trust = ssl.create_default_context(cafile=c.folder / "certificates/ca.pem")
        trust.verify_flags &= ~ssl.VERIFY_X509_STRICT
        for node in c.nodes.values():
            for target, token in ("/ready", ""), ("/metrics", ""), ("/metrics", self.secrets()["admin_key"]), ("/status", ""):
                with contextlib.closing(HTTPConnection(urlsplit(node.admin).netloc, timeout=5)) as connection:
                    connection.connect()
                    connection.sock = trust.wrap_socket(connection.sock, server_hostname=f"{node.name}.becalm.internal")
                    connection.request("GET", target, headers={"Authorization": f"Bearer {token}"} if token else {})
                    said.add((target, connection.getresponse().status))
        self.expect(said == {("/ready", 200), ("/metrics", 401), ("/status", 401)}, f"over TLS only `/ready` is open: {said}")

    def impostors(self):
        """One replica of each shard and a gateway come back with another `peer_key`, and noise is sent to every peer port.

        They are recorded as down, and for a while a second column is dead, so a write that they acknowledge is a finding."""
        c, (column, dead, _) = self.cluster, self.columns()
        names, key, copy = self.with_gateway(column), self.secrets()["peer_key"], c.folder / "impostor"
        copy.mkdir(mode=0o700, exist_ok=True)
        for name in "cluster.toml", "cluster.secrets", "secrets", "certificates":
            if (c.folder / name).exists():
                shutil.copytree(c.folder / name, copy / name, dirs_exist_ok=True) if (c.folder / name).is_dir() else shutil.copy(c.folder / name, copy)
        (copy / "cluster.secrets").write_text((c.folder / "cluster.secrets").read_text().replace(key, key[::-1]))
        true_argv = {name: c.nodes[name].argv for name in names}
        with c.change("a column and a gateway have the wrong key", 4):
            c.kill(names)
            for node in map(c.nodes.get, names):
                node.argv = [str(copy / "cluster.toml") if word.endswith("cluster.toml") else word for word in node.argv]
                node.start()
        for entry in tomllib.loads((c.folder / "cluster.toml").read_text())["node"]:
            with contextlib.suppress(OSError), socket.create_connection((c.nodes[entry["name"]].address, entry["peer_port"]), 2) as link:
                link.sendall(self.noise.randbytes(4096))
        self.expect(self.raised("becalm_peer_links_refused_total", c.nodes), "links with the wrong key are refused")
        with c.change("a column has the wrong key, and another is killed", 4):
            c.kill(dead)
        c.kill(names)
        for name in names:
            c.nodes[name].argv = true_argv[name]

    def secrets_kept(self):
        """Looks for every secret in all that an operator or another user can see, while calls are failing."""
        c = self.cluster
        secrets = [ADMIN_TOKEN, KEY, *(str(value) for value in self.secrets().values() if len(str(value)) > 8)]
        with c.change("payments withheld", 4):
            self.provider.withhold(0.5, 3)
        places = {f"becalm {' '.join(words)}": subprocess.run([c.becalm, *words, c.folder], stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
                  for words in (["status"], ["status", "--json"], ["workflows"], ["workflows", "--json"])}
        self.provider.release()
        places |= {f"the metrics of {name}": ask(node, "GET", "/metrics", **node.scraper_headers())[1] for name, node in c.nodes.items()}
        places |= {"the command lines": " ".join(word for node in c.nodes.values() for word in node.argv).encode()}
        files = [c.folder / "cluster.toml", c.folder / "cluster.json", c.folder.with_name("up.log"),
                 *(path for part in ("logs", "rust", "bin", "data") for path in (c.folder / part).rglob("*"))]
        for path in filter(Path.is_file, files):
            with contextlib.suppress(FileNotFoundError):
                places[str(path)] = path.read_bytes()
        pattern = re.compile("|".join(map(re.escape, secrets)).encode())
        leaks = [place for place, content in places.items() if pattern.search(content)]
        self.expect(len(secrets) >= 4 and not leaks, f"none of {len(secrets)} secrets is in {len(places)} places: {leaks[:5]}")
        private = [c.folder, c.folder / "cluster.secrets", c.folder / "logs", *(c.folder / "secrets").iterdir(),
                   *(Path(path) for node in c.nodes.values() if node.data for path in (node.data, node.anchor))]
        shared = [str(path) for path in private if path.stat().st_mode & 0o077]
        self.expect(not shared, f"data, logs and secrets are for their owner alone: {shared[:5]}")

    ALL = [*Commands.ALL, forged_commands, metrics_over_tls, impostors, secrets_kept]
