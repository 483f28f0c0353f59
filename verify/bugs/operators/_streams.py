"""A client of HTTP/2 that is fast enough to overload a small cluster, and tells its caller what became of each request."""

import collections
import contextlib
import random
import selectors
import socket
import time
from collections.abc import Callable

DATA, HEADERS, RST_STREAM, SETTINGS, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 7, 8
END_STREAM, END_HEADERS, MAX_STREAMS, REFUSED_STREAM, CANCEL = 1, 4, 3, 7, 8
STATIC_STATUSES = {0x88: 200, 0x89: 204, 0x8C: 400, 0x8D: 404, 0x8E: 500}
METHODS = {"GET": b"\x82", "POST": b"\x83"}
PATIENCE = 15  # Seconds.

# It is given a status and a body. A stream that was never run gets 503, and one whose fate is unknown 504.
Listener = Callable[[int, bytes], None]
Address = tuple[str, int]


def frame(kind: int, flags: int, stream: int, payload: bytes = b"") -> bytes:
    return len(payload).to_bytes(3) + bytes((kind, flags)) + stream.to_bytes(4) + payload


def literal(text: bytes) -> bytes:
    if len(text) < 127:
        return bytes([len(text)]) + text
    prefix, rest = bytearray([127]), len(text) - 127
    while rest >= 128:
        prefix.append(rest % 128 + 128)
        rest //= 128
    return bytes(prefix) + bytes([rest]) + text


class Connection:
    def __init__(self, address: Address) -> None:
        self.address, self.socket = address, socket.create_connection(address, timeout=0.05)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.setblocking(False)
        self.unread, self.unsent = b"", bytearray(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.unsent += frame(SETTINGS, 0, 0, b"\0\4" + (1 << 30).to_bytes(4))
        self.unsent += frame(WINDOW_UPDATE, 0, 0, (1 << 30).to_bytes(4))
        self.next_stream, self.limit, self.is_closing = 1, 100, False
        # Each open stream's listener, start, status and body.
        self.streams: dict[int, list] = {}

    def request(self, method: str, path: str, listener: Listener) -> int:
        stream, self.next_stream = self.next_stream, self.next_stream + 2
        head = METHODS[method] + b"\x86\x01\x04test\x04" + literal(path.encode())
        self.unsent += frame(HEADERS, END_HEADERS | END_STREAM, stream, head)
        self.streams[stream] = [listener, time.monotonic(), 0, b""]
        return stream

    def end(self, stream: int, status: int, body: bytes = b"") -> None:
        if stream in self.streams:
            self.streams.pop(stream)[0](status, body)

    def hang_up(self, stream: int) -> None:
        if stream in self.streams:
            self.unsent += frame(RST_STREAM, 0, stream, CANCEL.to_bytes(4))
            self.end(stream, 504)

    def read(self) -> None:
        if not (more := self.socket.recv(1 << 20)):
            raise ConnectionResetError
        data, at, used = self.unread + more, 0, 0
        while at + 9 <= len(data) and (end := at + 9 + int.from_bytes(data[at : at + 3])) <= len(data):
            kind, payload = data[at + 3], data[at + 9 : end]
            self.take(kind, data[at + 4], int.from_bytes(data[at + 5 : at + 9]), payload)
            at, used = end, used + len(payload) * (kind == DATA)
        self.unread = data[at:]
        if used:
            self.unsent += frame(WINDOW_UPDATE, 0, 0, used.to_bytes(4))

    def take(self, kind: int, flags: int, stream: int, payload: bytes) -> None:
        if kind in (HEADERS, DATA) and (entry := self.streams.get(stream)):
            if kind == DATA:
                entry[3] += payload
            else:
                block = payload.lstrip(b"\x20")
                entry[2] = STATIC_STATUSES.get(block[0]) or int(block[2:5])
            if flags & END_STREAM:
                self.end(stream, entry[2], entry[3])
        elif kind == RST_STREAM:
            self.end(stream, 503 if int.from_bytes(payload) == REFUSED_STREAM else 504)
        elif kind == GOAWAY:
            self.is_closing = True
            for later in [it for it in self.streams if it > int.from_bytes(payload[:4])]:
                self.end(later, 503)
        elif kind == SETTINGS and not flags:
            self.unsent += frame(SETTINGS, 1, 0)
            for at in range(0, len(payload), 6):
                if int.from_bytes(payload[at : at + 2]) == MAX_STREAMS:
                    self.limit = int.from_bytes(payload[at + 2 : at + 6])


class Pool:
    """Keeps so many connections, each to any of the addresses that `doors` gives."""

    def __init__(self, doors: Callable[[], list[Address]], size: int) -> None:
        self.doors, self.size, self.selector, self.dial_at = doors, size, selectors.DefaultSelector(), 0.0
        self.connections: list[Connection] = []
        self.hang_ups: collections.deque[tuple[float, Connection, int]] = collections.deque()
        self.heeds_limits = True

    def open_streams(self) -> int:
        return sum(len(it.streams) for it in self.connections)

    def request(self, method: str, path: str, listener: Listener, hangs_up: bool = False) -> None:
        """The listener gets 503 at once if no connection has room."""
        for connection in random.choices(self.connections, k=3) if self.connections else ():
            limit = connection.limit if self.heeds_limits else 1000
            if len(connection.streams) < limit and not connection.is_closing:
                stream = connection.request(method, path, listener)
                if hangs_up:
                    self.hang_ups.append((time.monotonic() + random.random() * 0.004, connection, stream))
                return
        listener(503, b"unsent")

    def close(self, connection: Connection) -> None:
        self.connections.remove(connection)
        self.selector.unregister(connection.socket)
        connection.socket.close()
        for stream in list(connection.streams):
            connection.end(stream, 504)

    def poll(self) -> None:
        now = time.monotonic()
        if len(self.connections) < self.size and now > self.dial_at:
            self.dial_at = now + 0.02
            taken = collections.Counter(it.address for it in self.connections)
            door = random.choice(self.doors())
            if taken[door] <= self.size / 2:
                with contextlib.suppress(OSError):
                    connection = Connection(door)
                    self.selector.register(connection.socket, selectors.EVENT_READ, connection)
                    self.connections.append(connection)
        while self.hang_ups and self.hang_ups[0][0] < now:
            _, connection, stream = self.hang_ups.popleft()
            connection.hang_up(stream)
        for connection in list(self.connections):
            oldest = next(iter(connection.streams.values()), None)
            try:
                if oldest and now > oldest[1] + PATIENCE or connection.is_closing and not oldest:
                    raise TimeoutError
                if connection.unsent:
                    with contextlib.suppress(BlockingIOError):
                        del connection.unsent[: connection.socket.send(connection.unsent)]
            except OSError:
                self.close(connection)
        time.sleep(0.001)
        for key, _ in self.selector.select(0):
            try:
                key.data.read()
            except OSError:
                self.close(key.data)
