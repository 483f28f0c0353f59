"""A cell whose syncs are slow, always or on demand."""

import contextlib
import pathlib
import subprocess
import tempfile

from _cell import ENV, HERE


@contextlib.contextmanager
def slow_syncs(ms, on_demand=False):
    """Each sync of whatever is started within takes so much longer. If `on_demand`, that is only while the file that it gives exists."""
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", HERE / "_slow_syncs.c", "-o", f"{folder}/slow.so"], check=True)
        ENV.update(
            LD_PRELOAD=f"{folder}/slow.so",
            SYNC_MICROSECONDS=str(round(1000 * ms)),
            **{"SYNC_FLAG": f"{folder}/flag"} if on_demand else {},
        )
        yield pathlib.Path(folder, "flag")
