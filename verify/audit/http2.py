"""The client again, over HTTP/2. It needs the package `hpack`. All requests to a gateway share one connection, as a balancer's do."""

import asyncio
import struct

import hpack

from client import NO_ANSWER, Client, NeverTaken, has_ended, parse_body

DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
END_STREAM = ACK = 1
END_HEADERS, INITIAL_WINDOW_SIZE, REFUSED_STREAM, CANCEL = 4, 4, 7, 8
LARGE = 2**30  # Our windows, which no run uses up.


class Connection:
    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer
        self.encoder, self.decoder = hpack.Encoder(), hpack.Decoder()
        self.streams, self.last_stream = {}, -1
        self.window, self.is_open = 65535, True
        writer.write(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.send(SETTINGS, 0, 0, struct.pack("!HI", INITIAL_WINDOW_SIZE, LARGE))
        self.send(WINDOW_UPDATE, 0, 0, struct.pack("!I", LARGE))
        self.listener = asyncio.create_task(self.listen())

    def send(self, kind, flags, stream, payload=b""):
        if not self.writer.is_closing():
            self.writer.write(len(payload).to_bytes(3) + struct.pack("!BBI", kind, flags, stream) + payload)

    def fail(self, numbers, error):
        for number in numbers:
            if (stream := self.streams.pop(number, None)) and not stream["answer"].done():
                stream["answer"].set_exception(error())

    async def listen(self):
        try:
            while True:
                head = await self.reader.readexactly(9)
                self.take(*struct.unpack("!BBI", head[3:]), await self.reader.readexactly(int.from_bytes(head[:3])))
        except (OSError, asyncio.IncompleteReadError):
            self.is_open = False
            self.fail(list(self.streams), ConnectionResetError)
            self.writer.close()

    def take(self, kind, flags, number, payload):
        if kind in (HEADERS, DATA):
            # Headers are decoded even for a stream that we have reset, since they change the decoder's table.
            headers, body = (self.decoder.decode(payload), b"") if kind == HEADERS else ((), payload)
            if stream := self.streams.get(number):
                stream["headers"].update(headers)
                stream["body"] += body
                if flags & END_STREAM and not self.streams.pop(number)["answer"].done():
                    stream["answer"].set_result((int(stream["headers"][":status"]), stream["headers"], parse_body(stream["body"])))
        elif kind == RST_STREAM:
            self.fail([number], NeverTaken if int.from_bytes(payload) == REFUSED_STREAM else ConnectionResetError)
        elif kind == GOAWAY:
            self.is_open = False
            self.fail([n for n in self.streams if n > int.from_bytes(payload[:4])], NeverTaken)
        elif kind == WINDOW_UPDATE and number == 0:
            self.window += int.from_bytes(payload)
        elif kind in (SETTINGS, PING) and not flags & ACK:
            self.send(kind, ACK, 0, payload * (kind == PING))

    def has_room(self, size):
        return self.is_open and self.window >= size and not self.writer.is_closing() and not has_ended(self.writer)

    async def request(self, request):
        """Takes a request in the form of HTTP/1.1. If it is cancelled, it resets its stream."""
        head, body = request.split(b"\r\n\r\n")
        line, _host, *fields = head.decode().split("\r\n")
        method, path, _ = line.split()
        headers = [(":method", method), (":scheme", "http"), (":authority", "audit"), (":path", path),
                   *((name.lower(), value.strip()) for name, value in (field.split(":", 1) for field in fields))]
        number = self.last_stream = self.last_stream + 2
        stream = self.streams[number] = {"answer": asyncio.Future(), "headers": {}, "body": b""}
        self.send(HEADERS, END_HEADERS | (0 if body else END_STREAM), number, self.encoder.encode(headers, huffman=False))
        if body:
            self.window -= len(body)
            self.send(DATA, END_STREAM, number, body)
        try:
            return await stream["answer"]
        finally:
            if self.streams.pop(number, None):
                self.send(RST_STREAM, 0, number, struct.pack("!I", CANCEL))


class Http2Client(Client):
    PROTOCOL = "h2"

    def __init__(self, gateways, out, authority=None):
        super().__init__(gateways, out, authority)
        self.plain = Client(gateways, out, authority)
        self.shared, self.dialling = {}, {name: asyncio.Lock() for name in gateways}

    async def exchange(self, gateway, entry, request):
        if len(request) > 16384:  # It would not fit in a frame.
            return await self.plain.exchange(gateway, entry, request)
        async with self.dialling[gateway]:
            if not (gateway in self.shared and self.shared[gateway].has_room(len(request))):
                self.shared[gateway] = Connection(*await self.dial(gateway))
        entry.update(status=NO_ANSWER, http2=True)
        return await self.shared[gateway].request(request)
