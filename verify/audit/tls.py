"""TLS for a run: a certificate for the gateways, and mutual TLS between the nodes."""

import subprocess

CERTIFICATE = "site.pem"


def serve_clients(folder):
    """Makes a certificate for the name `audit`, and gives the options with which `becalm up` uses it."""
    certificate, key = folder / CERTIFICATE, folder / "site.key"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", "2",
                    "-subj", "/CN=audit", "-addext", "subjectAltName=DNS:audit", "-keyout", key, "-out", certificate],
                   check=True, capture_output=True)
    return ["--https-certificate", certificate, "--https-key", key]


def between_nodes(cluster):
    """`becalm up` has no option for it, so every node is restarted with another cluster file, before the load begins."""
    file = cluster.folder / "cluster.toml"
    cluster.kill(list(cluster.nodes))
    file.write_text('tls = "certificates"\n' + file.read_text())
    subprocess.run([cluster.becalm, "certs", file], check=True, capture_output=True)
    cluster.revive(list(cluster.nodes))
    cluster.wait_until_healthy()
    cluster.states[:] = [cluster.state("calm")]
    cluster.wanted.append("attempts over TLS")
