"""A rig in the default layout, whose replicas can be watched and rebooted; and the verdict of a test."""

import concurrent.futures
import glob
import hmac
import http.client
import os
import re
import signal
import subprocess
import sys
import time
import traceback
import urllib.request

from rig import Rig

CONTROL = "--control" in sys.argv


class Unknown(Exception):
    pass


def need(condition, why):
    if not condition:
        raise Unknown(why)


def each(work, items, width=8):
    with concurrent.futures.ThreadPoolExecutor(width) as pool:
        return list(pool.map(work, items))


def own_mounts():
    """Gives the script a /dev/shm of its own, so that it can boot a machine without touching other clusters."""
    if "OWN_MOUNTS" not in os.environ:
        if subprocess.run(["unshare", "-rm", "true"], capture_output=True).returncode:
            print("unknown: this needs `unshare -rm`")
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
    subprocess.run("mount -t tmpfs shm /dev/shm".split(), check=True)


class Cluster(Rig):
    def __init__(self, *words, **options):
        super().__init__(*words, layout="", **options)
        blocks = self.read("cluster.toml").split("[[node]]")[1:]
        self.about = {it["name"]: it for it in (dict(re.findall(r'(\w+) = "?([^"\n]+)"?', block)) for block in blocks)}
        self.address = dict(
            re.findall(r'\[\[machine\]\]\nname = "([^"]+)"\naddress = "([^"]+)"', self.read("cluster.toml"))
        )
        self.replicas = [node for node in self.nodes if self.about[node]["role"] != "gateway"]

    def start(self, *nodes):
        for n in nodes:
            role = self.about[n]["role"]
            argv = [
                f"{self.version}/built/bin/{'all-roles' if '+' in role else role}",
                "--cluster",
                "cluster.toml",
                "--name",
                n,
            ]
            if role != "gateway":
                argv += ["--data", f"data/{n}", "--anchor", f"anchors/{n}"]
            self.procs[n] = subprocess.Popen(
                argv, cwd=self.dir, stderr=open(f"{self.dir}/{n}.log", "a"), env=os.environ | {"NO_COLOR": "1"}
            )

    def metric(self, node, name):
        """None if the node does not answer."""
        url = f"http://{self.address[self.about[node]['machine']]}:{self.about[node]['admin_port']}/metrics"
        try:
            page = (
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(urllib.request.Request(url, headers=self.token()), timeout=3)
                .read()
                .decode()
            )
        except (OSError, http.client.HTTPException):
            return None
        return float(re.search(rf"^becalm_{name}(?:_total)?(?:{{.*}})? (\S+)", page, re.M)[1])

    def token(self):
        key = re.search(r'admin_key = "(.*)"', self.read("cluster.secrets"))[1].encode()
        return {
            "authorization": "Bearer " + hmac.new(key, (7).to_bytes(8, "little") + b"metrics", "sha256").hexdigest()
        }

    def ready(self, wait=60):
        return self.becalm(f"status cluster.toml --ready --wait {wait}").returncode == 0

    def boot(self, *nodes):
        """What a boot does to stopped nodes: their anchors in memory go, and so do their pages in the system's cache."""
        for path in glob.glob("/dev/shm/becalm-anchor-*"):
            if any(open(path, "rb").read().endswith(f"anchors/{n}".encode()) for n in nodes):
                os.remove(path)
        self.forget_pages(*nodes)

    def forget_pages(self, *nodes):
        for path in (path for n in nodes for path in glob.glob(f"{self.dir}/data/{n}/store/tables/*")):
            try:
                fd = os.open(path, os.O_RDONLY)
            except FileNotFoundError:
                continue
            os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
            os.close(fd)

    def stored(self, node):
        try:
            return sum(map(os.path.getsize, glob.glob(f"{self.dir}/data/{node}/store/tables/*")))
        except FileNotFoundError:
            return self.stored(node)


def until(condition, seconds, every=0.1):
    end = time.time() + seconds
    while not (outcome := condition()) and time.time() < end:
        time.sleep(every)
    return outcome


def conclude(run):
    """`run` gives whether the promise held, and what was seen."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        held, seen = run()
    except Unknown as why:
        print(f"unknown: {why}")
        sys.exit(2)
    except Exception as error:
        traceback.print_exc()
        print(f"unknown: {error!r}"[:300])
        sys.exit(2)
    print(f"{'ok' if held else 'BUG'}: {' '.join(seen.split())}")
    sys.exit(0 if held else 1)
