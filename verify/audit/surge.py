"""More requests at once than a cluster can answer in time, over HTTP/2. They change no cart of the shoppers, and are only counted."""

import contextlib
import itertools
import multiprocessing
import selectors
import time
from collections import Counter

from attacks import DATA, END_HEADERS, END_STREAM, HEADERS, RST_STREAM, connect, frame
from rush import WINDOW_UPDATE

STREAMS = 250  # On each connection.
OK = b"\x88", b"\x08\x03200"  # The status 200, in the two ways that HPACK has without its dynamic table.
REQUESTS = {
    "view": (b"\x82", "", b""),
    "add": (b"\x83", "/lines", b'{"id": "a0", "sku": "surge", "qty": 1}'),
    "checkout": (b"\x83", "/checkouts", b'{"id": "k", "payment_method": "pm_good"}'),
}


def template(op, prefix):
    """A request with gaps for its stream's number, its cart's twelve digits, and the stream's number again."""
    method, suffix, body = REQUESTS[op]
    path = f"/carts/{prefix}{'#' * 12}{suffix}".encode()
    head = method + b"\x86\x01\x05audit\x04" + bytes([len(path)]) + path
    frames = frame(HEADERS, END_HEADERS, int.from_bytes(b"????"), head) + frame(DATA, END_STREAM, int.from_bytes(b"????"), body)
    return frames.replace(b"%", b"%%").replace(b"????", b"%b").replace(b"#" * 12, b"%012d")


class Connection:
    """Begins a new request for each that ends."""

    def __init__(self, door):
        self.socket, self.streams, self.unanswered = connect(door), itertools.count(1, 2), 0
        self.socket.setblocking(False)
        self.unread, self.unsent = b"", frame(WINDOW_UPDATE, 0, 0, (1 << 30).to_bytes(4))

    def write(self, request, carts):
        streams = (number.to_bytes(4) for number in itertools.islice(self.streams, STREAMS - self.unanswered))
        self.unsent += b"".join(request % (stream, next(carts), stream) for stream in streams)
        self.unanswered = STREAMS
        with contextlib.suppress(BlockingIOError):
            self.unsent = self.unsent[self.socket.send(self.unsent):]

    def read(self, counts):
        if not (more := self.socket.recv(1 << 20)):
            raise ConnectionResetError
        data, at, ended, served = self.unread + more, 0, 0, 0
        while at + 9 <= len(data) and (end := at + 9 + int.from_bytes(data[at:at + 3])) <= len(data):
            ended += data[at + 3] in (HEADERS, RST_STREAM)
            served += data[at + 3] == HEADERS and data.startswith(OK, at + 9)
            at = end
        self.unread, self.unanswered = data[at:], max(0, self.unanswered - ended)
        counts.update(served=served, refused=ended - served)


def keep_busy(door, op, connections, first_cart, start, end):
    """Each request is about a new cart."""
    return count_answers(door, template(op, "surge-"), itertools.count(first_cart), connections, start, end)


def keep_viewing(door, prefix, carts, connections, end):
    """Views the same few carts, whose names are the prefix and twelve digits. Since views store nothing, those may be a shopper's."""
    return count_answers(door, template("view", prefix), itertools.cycle(range(carts)), connections, 0, end)


def count_answers(door, request, carts, connections, start, end):
    """Counts the answers that come between these times."""
    counts = Counter()
    with selectors.DefaultSelector() as selector:
        while (now := time.monotonic()) < end:
            with contextlib.suppress(OSError):
                for _ in range(min(20, connections - len(selector.get_map()))):
                    connection = Connection(door)
                    selector.register(connection.socket, selectors.EVENT_READ, connection)
            for key, _ in selector.select(0.01):
                try:
                    key.data.read(counts if now > start else Counter())
                    key.data.write(request, carts)
                except OSError:
                    selector.unregister(key.fileobj).fileobj.close()
            time.sleep(0.001)
    return counts


def rates(doors, op, connections, seconds):
    """How many requests a second are served, and how many are not, after 3 s in which the queues build up."""
    start, first_cart = time.monotonic() + 3, int(time.monotonic()) % 1000 * 10**9
    with multiprocessing.get_context("spawn").Pool(len(doors)) as pool:
        counts = sum(pool.starmap(keep_busy, [(door, op, connections, first_cart + n * 10**8, start, start + seconds)
                                              for n, door in enumerate(doors)]), Counter())
        pool.close()
        pool.join()
    return counts["served"] // seconds, counts["refused"] // seconds
