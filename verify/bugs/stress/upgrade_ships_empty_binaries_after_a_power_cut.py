"""Three machines serve a program. The operator's folder is on a real ext4 volume.

1. Run `becalm upgrade`, with the restart script of docs/operations/upgrades.md.
2. When it has built, and before it has changed any machine, the operator's machine loses its power. (The control syncs first.)
3. Run the same command again.

Expected: the upgrade succeeds, or is refused with every node still up. P125: "`upgrade` and `rollback` work while the cluster
serves, and an upgrade that is interrupted can be run again"."""

import os
import pathlib
import shutil
import signal
import subprocess
import time

from _common import BECALM, CONTROL, ENDINGS, WORK, becalm, conclude, must, say, until, write
from _disk import Volume, own_mounts
from rig import NET, PORT

own_mounts()
NOTES = """role Page by page: Text, replicas 3
state notes at Page: Set<Text>
request note(page: Text, text: Text) = POST "/pages/{page}"
note |> merge text into notes[page] |> reply {}
"""
VIEW = """request view(page: Text) = GET "/pages/{page}"
view |> read notes[page] as seen |> reply so far { notes: seen }
"""
RESTART = f"""set -e
cd {WORK}; touch begun
while [ ! -e connected ]; do sleep 0.1; done
cd m${{BECALM_ADDRESS##*.}}
for file in "$BECALM_BIN"/*; do cp "$file" bin/.new; mv bin/.new "bin/${{file##*/}}"; done
cp "$BECALM_CLUSTER" cluster.toml
{BECALM} stop --dir run
{BECALM} start cluster.toml --machine $BECALM_ADDRESS --bin bin --dir run
"""
UPGRADE = ["upgrade", "cluster.toml", "v2/notes.calm", "--wait", "20", "--restart", f"sh {WORK}/restart.sh"]


def run():
    volume = Volume(f"{WORK}/op")
    ENDINGS.append(volume.unmount)
    write("op/v1/notes.calm", NOTES)
    write("op/v2/notes.calm", NOTES + VIEW)
    write("restart.sh", RESTART)
    write("op/machines", "".join(f"{NET}.{m} zone-{m}\n" for m in "123"))
    must("build op/v1 --dir built")
    must(
        f"cluster v1 --machines machines --nodes gateway=3 --memory 64MiB --trust-network --first-port {PORT + 1} --http-port {PORT}",
        cwd="op",
    )
    for m in "123":
        shutil.copytree(f"{WORK}/built/bin", f"{WORK}/m{m}/bin")
        [shutil.copy(f"{WORK}/op/cluster.{it}", f"{WORK}/m{m}") for it in ("toml", "secrets")]
        ENDINGS.append(lambda m=m: becalm(f"stop --dir m{m}/run --kill"))
        for words in "prepare", "start --bin bin":
            must(f"{words} cluster.toml --machine {NET}.{m} --dir run", cwd=f"m{m}")
    must("init op/cluster.toml")
    must("status op/cluster.toml --ready --wait 60")
    volume.sync()

    first = subprocess.Popen([BECALM, *UPGRADE], cwd=f"{WORK}/op", start_new_session=True)
    try:
        assert until(lambda: os.path.exists(f"{WORK}/begun") or first.poll() is not None, 280) and first.poll() is None
        volume.sync() if CONTROL else time.sleep(2)
        os.killpg(first.pid, signal.SIGSTOP)
        volume.cut()
    finally:
        os.killpg(first.pid, signal.SIGKILL)
        first.wait()
    volume.boot()
    write("connected", "")
    say(
        "after the cut:",
        {
            path.name: path.stat().st_size
            for pattern in ("*/built", "*/bin/*")
            for path in pathlib.Path(f"{WORK}/op/builds").glob(pattern)
        },
    )

    again = becalm("", *UPGRADE, cwd="op")
    say(again.returncode, again.stdout)
    if becalm("status op/cluster.toml --ready --wait 10").returncode == 0:
        return
    third = becalm("", *UPGRADE, cwd="op")
    say(third.returncode, third.stdout)
    empty = [str(path.relative_to(WORK)) for path in pathlib.Path(WORK).glob("m*/bin/*") if path.stat().st_size == 0]
    return f"the repeated upgrade installed empty binaries ({', '.join(empty)}), and left that machine down. A third run exits with {third.returncode}"


conclude(run, "every node is up after the repeated upgrade")
