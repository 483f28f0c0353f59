"""Wrong clocks for one process, by way of _clock.c. The machine's own clock is never touched."""

import mmap
import struct
import subprocess
import time
from pathlib import Path

SETTING = struct.Struct("qqqd")


def compile_preload(folder):
    library = folder / "clock.so"
    subprocess.run(
        ["cc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("_clock.c"), "-ldl"], check=True
    )
    return library


class Clock:
    def __init__(self, library, path):
        path.write_bytes(bytes(16 + 2 * SETTING.size))
        with open(path, "r+b") as file:
            self.control = mmap.mmap(file.fileno(), 0)
        self.environment = {"LD_PRELOAD": str(library), "AUDIT_CLOCK": str(path)}
        self.current, self.since, self.wall, self.steady, self.rate = 0, 0, 0, 0, 1
        self.set()

    def set(self, rate=1, wall=None, leap=0):
        """From now both clocks run at `rate`. The time of day is out by `wall` seconds, and the monotonic clock leaps."""
        now = time.monotonic_ns()
        drift = int((now - self.since) * (self.rate - 1))
        self.wall = self.wall + drift if wall is None else int(wall * 1e9)
        self.steady += drift + int(leap * 1e9)
        self.since, self.rate, self.current = now, rate, 1 - self.current
        SETTING.pack_into(self.control, 16 + self.current * SETTING.size, now, self.wall, self.steady, rate)
        self.control[0] = self.current

    def readings(self):
        """How often the process has been told the time."""
        return struct.unpack_from("q", self.control, 8)[0]
