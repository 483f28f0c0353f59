"""A replica that stutters for 2 s gives its group away for 25 s, to a peer that cannot carry two. Checkouts collapse beside an idle replica.

1. Start the default layout on three machines of two cores. It needs ten idle cores.
2. Send 24,000 requests a second, half of them checkouts. That was three quarters of the peak; RATE sets it for another machine.
3. For 2 s, stop one replica of the checkouts' shard for 60 ms in every 70. (--control leaves this out.)
4. Judge the checkouts of 12 s, from 8 s after that.

The promise (P49): "An overload leaves most of the capacity, gives no wrong answer, and ends with its cause." """

import os
import signal
import time

from _cell import finish
from _stutter import play


def stutter(cell, node, seconds):
    pid, end = cell.pids()[node["name"]], time.monotonic() + seconds
    while time.monotonic() < end:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.06)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.01)


finish(lambda: play(stutter))
