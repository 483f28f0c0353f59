"""Power cuts that drop whatever was not synced. They need `mkfs.ext4` and loop devices."""

import fcntl
import os
import struct
import subprocess
from pathlib import Path
from typing import Any

from restores import Restores

# This stops a file system at once, and writes neither its page cache nor its journal.
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
VOLUME_BYTES = 4 << 30


class Volume:
    """An ext4 file system in a sparse file."""

    def __init__(self, folder: Path, image: Path) -> None:
        self.folder, self.image = folder, image
        folder.parent.mkdir(mode=0o700, exist_ok=True)
        folder.mkdir()
        image.touch()
        os.truncate(image, VOLUME_BYTES)
        subprocess.run(["mkfs.ext4", "-q", image], check=True)
        self.mount()
        (folder / "lost+found").rmdir()
        folder.chmod(0o700)

    def mount(self) -> None:
        # The journal is committed only by a sync, so that no timer hides the lack of one.
        subprocess.run(["mount", "-o", "loop,commit=3600,noauto_da_alloc", self.image, self.folder], check=True)

    def cut_power(self) -> None:
        folder = os.open(self.folder, os.O_RDONLY)
        device = os.fstat(folder).st_dev
        backing = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file").read_text().strip()
        if not self.image.samefile(backing):
            raise SystemExit(f"{self.folder} is on another file system, which must not be shut down")
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(folder)

    def remount(self) -> None:
        subprocess.run(["umount", self.folder], check=True)
        self.mount()

    def delete(self) -> None:
        subprocess.run(["umount", self.folder])
        self.image.unlink()


class PowerCuts(Restores):
    volumes: list[Volume]  # Between them, they have every node's data and anchor.

    def cut_all_power(self) -> None:
        c = self.cluster
        with c.change("a power cut"):
            c.kill(list(c.nodes))
            for volume in self.volumes:
                volume.cut_power()
            for volume in self.volumes:
                volume.remount()
            self.forget_memory_anchors(list(c.nodes))
            c.unsure.update(c.nodes)

    def power_cuts(self) -> None:
        """All machines lose their power at once: in calm, and when only a bare majority has the latest writes."""
        c = self.cluster
        for behind in [], *self.columns(), [], *self.columns():
            if behind:
                with c.change("a column cut off", self.rng.uniform(2, 4)):
                    c.cut((behind, self.others(behind)))
            self.cut_all_power()
            if not self.heal(self.rng.uniform(3, 12)):
                return
        damaged = [name for name, node in c.nodes.items() if node.data and Path(node.data, "damaged").exists()]
        self.expect(not damaged, f"no replica sets its data aside after a power cut: {damaged}")

    ALL: list[Any] = [*Restores.ALL, power_cuts]
