"""Faults that slow a machine of a `Cell` down or cut it off, and kill nothing."""

import ctypes
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path

from cell import Cell
from trial import running

CLONE_NEWNET = 0x40000000
MEAN_STALL = 0.010


def own_network() -> None:
    """Moves this process into a network of its own, so that `cut` and `slow_links` change nobody else's."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        sys.exit(f"cutting or slowing links needs root: {os.strerror(ctypes.get_errno())}")
    ip("link set lo up")


def ip(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def send(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        os.kill(pid, number)


@contextmanager
def stutter(cell: Cell, host: str, share: float = 0.5) -> Iterator[None]:
    """Stops all of a machine's nodes for this share of the time, in stalls of random length."""
    pids, is_over = cell.pids(host), threading.Event()

    def stall() -> None:
        while not is_over.is_set():
            for number, mean in (signal.SIGSTOP, MEAN_STALL), (signal.SIGCONT, MEAN_STALL * (1 - share) / share):
                send(pids, number)
                time.sleep(min(random.expovariate(1 / mean), 5 * mean))

    thread = threading.Thread(target=stall)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


@contextmanager
def stutter_in_turn(cell: Cell, seconds: float) -> Iterator[None]:
    """Each machine stutters for this long, and then another does."""
    is_over = threading.Event()

    def take_turns() -> None:
        host = None
        while not is_over.is_set():
            host = random.choice([other for other in cell.hosts if other != host])
            with stutter(cell, host):
                is_over.wait(seconds)

    thread = threading.Thread(target=take_turns)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


@contextmanager
def stopped(cell: Cell) -> Iterator[None]:
    pids = cell.pids(*cell.hosts)
    send(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        send(pids, signal.SIGCONT)


@contextmanager
def busy_loops(cell: Cell, host: str) -> Iterator[None]:
    """One for each of the machine's cores. Linux may share a core out by session, so each has its own, as a node has."""
    with ExitStack() as stack:
        for core in cell.hosts[host]:
            stack.enter_context(running(["setsid", "sh", "-c", "while :; do :; done"], [core]))
        yield


@contextmanager
def slow_syncs(cell: Cell, host: str) -> Iterator[None]:
    """Each takes 50 ms more. The cell must have troubled disks."""
    flags = [cell.folder / f"late.{pid}" for pid in cell.pids(host)]
    for flag in flags:
        flag.touch()
    yield
    for flag in flags:
        flag.unlink()


@contextmanager
def slow_links(cell: Cell, host: str) -> Iterator[None]:
    """Adds 20 ms to every round trip between this machine and any other address, clients' included."""
    delay = cell.folder / "delay"
    subprocess.run(["cc", "-O2", Path(__file__).with_name("delay.c"), "-o", delay], check=True)
    with subprocess.Popen([delay, "slow", "10000"], stdout=subprocess.PIPE) as device:
        try:
            assert device.stdout and device.stdout.readline(), "there is no device"
            for name, value in {"route_localnet": 1, "accept_local": 1, "rp_filter": 0}.items():
                for place in "all", "slow":
                    Path(f"/proc/sys/net/ipv4/conf/{place}/{name}").write_text(str(value))
            ip("link set slow up mtu 65000 txqueuelen 10000", "route add default dev slow table 7")
            # The rules must come before that for local addresses, which is the first.
            ip("rule add pref 9 lookup local", "rule del pref 0", f"rule add pref 1 from {host} to {host} lookup local")
            ip(f"rule add pref 2 iif lo from {host} lookup 7", f"rule add pref 3 iif lo to {host} lookup 7")
            yield
            ip("rule add pref 0 lookup local", *(f"rule del pref {number}" for number in (1, 2, 3, 9)))
            time.sleep(0.1)
        finally:
            device.kill()


@contextmanager
def cut(host: str) -> Iterator[None]:
    """Drops all packets between this machine and any other address, clients' included."""
    rules = f"ip saddr {host} ip daddr != {host} drop; ip daddr {host} ip saddr != {host} drop;"
    table = f"table ip scorecard {{ chain cut {{ type filter hook input priority 0; {rules} }}; }}"
    subprocess.run(["nft", table], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table ip scorecard"], check=True)


@contextmanager
def both(first: AbstractContextManager[object], second: AbstractContextManager[object]) -> Iterator[None]:
    with first, second:
        yield
