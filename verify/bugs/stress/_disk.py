"""A real ext4 volume in a sparse file, whose power can be cut. It needs root, `unshare`, `mkfs.ext4` and a loop device.
The script runs in a mount namespace of its own, so no mount outlasts it."""

import fcntl
import os
import pathlib
import struct
import subprocess
import sys
import time


def own_mounts():
    if "OWN_MOUNTS" in os.environ:
        return
    if subprocess.run("unshare -m true && which mkfs.ext4 losetup", shell=True, capture_output=True).returncode:
        print("unknown: this needs root, `unshare -m`, mkfs.ext4 and loop devices")
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})


class Volume:
    def __init__(self, path, megabytes=2000):
        self.path, self.image = pathlib.Path(path), f"{path}.img"
        self.path.mkdir(parents=True, exist_ok=True)
        with open(self.image, "w") as file:
            file.truncate(megabytes << 20)
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-b4096", "-E", "lazy_journal_init=1", self.image], check=True)
        self.mount()
        self.path.chmod(0o700)
        self.sync()

    def mount(self):
        subprocess.run(["mount", "-o", "loop", self.image, self.path], check=True)

    def unmount(self):
        for _ in range(100):
            if (
                not os.path.ismount(self.path)
                or subprocess.run(["umount", self.path], capture_output=True).returncode == 0
            ):
                return
            time.sleep(0.1)
        raise Exception("the volume is still in use")

    def open(self):
        """Only ever this volume, and never the file system beneath it."""
        fd = os.open(self.path, os.O_RDONLY)
        device = os.fstat(fd).st_dev
        backing = (
            pathlib.Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file").read_text().strip()
        )
        if os.path.realpath(backing) != os.path.realpath(self.image):
            raise Exception("the volume is not mounted")
        return fd

    def sync(self):
        subprocess.run(["sync", "-f", self.path], check=True)

    def cut(self):
        """Nothing more reaches the disk: FS_IOC_SHUTDOWN with NOLOGFLUSH, as in xfstests. Stop the processes first."""
        fd = self.open()
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))
        os.close(fd)

    def boot(self):
        self.unmount()
        self.mount()

    def fill(self, leave=0):
        folder = self.open()
        fd = os.open("filler", os.O_WRONLY | os.O_CREAT, 0o600, dir_fd=folder)
        os.close(folder)
        size, step = os.fstat(fd).st_size, 1 << 30
        while step >= 4096:
            try:
                os.posix_fallocate(fd, size, step)
                size += step
            except OSError:
                step //= 2
        if leave:
            os.ftruncate(fd, max(0, size - leave))
        os.fsync(fd)
        os.close(fd)

    def free(self):
        (self.path / "filler").unlink(missing_ok=True)
