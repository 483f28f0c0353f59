"""What a boot does to a machine's memory anchors."""

import contextlib
import glob
import os


def boot(*prefixes):
    """Deletes the memory anchor of each anchor whose path begins with one of these. Their nodes must have stopped."""
    prefixes = tuple(os.path.realpath(it).encode() for it in prefixes)
    for path in glob.glob("/dev/shm/becalm-anchor-*"):
        with contextlib.suppress(OSError), open(path, "rb") as file:
            if file.read()[64:].startswith(prefixes):
                os.remove(path)


def cut_power(rig, *nodes):
    rig.stop(*[it for it in nodes if it in rig.procs])
    boot(*[f"{rig.dir}/anchors/{it}" for it in nodes])
