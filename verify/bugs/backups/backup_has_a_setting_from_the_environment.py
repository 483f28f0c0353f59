"""`becalm up` is given a `Text` setting with --set-env, as one would for a URL with a password in it. A backup is taken.

Expected: "It has no value of a `Secret` setting, or of any setting that comes from a file or the environment" (docs/operations/backups.md).
With --control the value is given, in the same way, to a cluster on machines."""

import os

from _ops import CONTROL, NOTES, WORK, Machines, conclude, must, up, write


def run():
    os.environ["PRIVATE"] = value = "north-hunter2-5c1f0e7a"
    if CONTROL:
        cluster, name = Machines(change=lambda text: text + '\n[settings.region]\nenv = "PRIVATE"\n'), "cluster.toml"
    else:
        write("v1/notes.calm", NOTES)
        cluster, name = up("v1 --dir dir --set-env region=PRIVATE"), "dir"
    assert cluster.ask("GET", "/pages/a")["region"] == value
    must(f"backup {name} --to place")
    files = [f"{folder}/{name}" for folder, _, names in os.walk(f"{WORK}/place") for name in names]
    found = [os.path.relpath(path, WORK) for path in files if value.encode() in open(path, "rb").read()]
    if found:
        return f"the value from the environment is in the backup, in clear text: {found}"


conclude(run, "the value is not in the backup")
