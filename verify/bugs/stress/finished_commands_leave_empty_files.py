"""The operator's folder is on a real ext4 volume.

1. Run `becalm cluster`, `becalm certs`, `becalm restore plan` and `becalm restore folder`. Each succeeds.
2. Cut the power 7 s later. (The control syncs the volume first.)
3. Run each again, and look at its files.

Expected: no file that a command has reported as written is empty. P131: "Each step can be run again". docs/operations/recovery.md,
for "A crash or a power cut, even of every machine": "Start the nodes"."""

import os
import time

from _common import CONTROL, ENDINGS, WORK, ask, becalm, conclude, last, must, say, up, write
from _disk import Volume, own_mounts
from rig import NET

own_mounts()
NOTES = """role Page by page: Text, replicas 3
state notes at Page: Set<Text>
request note(page: Text, text: Text) = POST "/pages/{page}"
note |> merge text into notes[page] |> reply {}
"""
COMMANDS = [
    "cluster notes --machines machines --out disk/new/cluster.toml",
    "certs disk/new/cluster.toml",
    "restore plan --from place --machines machines --out disk/plan/cluster.toml",
    "restore folder --from place --dir disk/folder",
]


def run():
    volume = Volume(f"{WORK}/disk")
    ENDINGS.append(volume.unmount)
    write("notes/notes.calm", NOTES)
    write("machines", "".join(f"{NET}.{m} zone-{m}\n" for m in "123"))
    cluster = up("notes", "dir")
    assert ask("POST", "/pages/p", {"text": "a"}) == {}
    must("backup dir --to place")
    cluster.stop()
    for name in "new", "plan":
        os.mkdir(f"{WORK}/disk/{name}")
    for words in COMMANDS:
        must(words)

    def whole():
        return {
            str(path.relative_to(volume.path))
            for path in volume.path.rglob("*")
            if path.is_file() and path.stat().st_size
        }

    written = whole()
    volume.sync() if CONTROL else time.sleep(7)
    volume.cut()
    volume.boot()
    for words in COMMANDS:
        r = becalm(words)
        say(words, "->", r.returncode, last(r.stdout))
    lost = sorted(written - whole())
    say(lost)
    return lost and f"{len(lost)} files are empty, and no repeat writes them again: " + ", ".join(
        it for it in lost if "/ca." in it or not it.endswith((".pem", ".key"))
    )


conclude(run, "every file has survived")
