"""A client that routes by key, as docs/operations/balancer.md says, by a map that it never reads again."""

import ctypes
import ctypes.util
import json
import random
from pathlib import Path
from typing import Any, TextIO

from client import ROUTES, Client

MISROUTED = 0.25  # The share of attempts that go to any gateway.


class RoutingMap:
    def __init__(self, path: Path) -> None:
        self.map = json.loads(path.read_text())
        self.hash = ctypes.CDLL(ctypes.util.find_library("xxhash")).XXH3_64bits_withSeed
        self.hash.restype, self.hash.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]

    def find(self, op: str, key: str) -> tuple[int, list[str]]:
        """A request's partition, and the gateways of its cell. Quillmart's keys need no escapes."""
        method, path = ROUTES[op].format(key, id="any").split(" ", 1)
        segments = path.split("/")[1:]
        (route,) = (
            it
            for it in self.map["routes"]
            if it["method"] == method and len(it["path"]) == len(segments)
            if all(part in (None, segment) for part, segment in zip(it["path"], segments, strict=True))
        )
        joined = b"".join(bytes(it["bytes"]) if "bytes" in it else segments[it["text"]].encode() for it in route["key"])
        partition = (self.hash(joined, len(joined), int(self.map["hash_seed"])) & 0xFFFFFFFF) >> 18
        (cell,) = (it for it in self.map["tiers"][route["tier"]] if it["first"] <= partition <= it["last"])
        return partition, [self.map["gateways"][index]["name"] for index in cell["gateways"]]


class RoutedClient(Client):
    def __init__(self, gateways: dict[str, str], out: TextIO, routes: Path) -> None:
        super().__init__(gateways, out)
        self.routes, self.rng = RoutingMap(routes), random.Random(0)

    async def attempt(self, gateway: str, op: str, key: str, *rest: Any, **options: Any) -> Any:
        if self.rng.random() > MISROUTED:
            gateway = self.rng.choice(self.routes.find(op, key)[1])
        return await super().attempt(gateway, op, key, *rest, **options)
