"""Only what is erased goes. It goes at once and for good, and in time its text is in no file of any node."""

import random
import re
import string
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from math import inf
from pathlib import Path
from typing import Any

from pads import GONE, Request, grouped
from program import Program
from record import NOT_FINAL, Record


def mark_of(diary: str) -> str:
    """Every text of a diary begins with this, and compression leaves it whole."""
    return "".join(random.Random(diary).choices(string.ascii_uppercase, k=12))


def marks_in(content: bytes) -> set[str]:
    runs = {run.decode() for run in re.findall(rb"[A-Z]{12,}", content.rstrip(b"\0"))}
    return {run[at : at + 12] for run in runs for at in range(len(run) - 11)}


class Diaries(Program):
    source = Path(__file__).with_suffix(".calm")
    routes = {
        "write": ("POST /diaries/{diary}/entries", 200, 409, GONE),
        "view": ("GET /diaries/{diary}", 200, 409, GONE),
        "file": ("POST /diaries/{diary}/filings", 200, 409, GONE),
        "rename": ("POST /diaries/{diary}/titles", 200, GONE),
        "forget": ("POST /diaries/{diary}/erasures", 200, GONE),
    }
    writes = ("write", "file", "rename", "forget")
    lies = {"view": "entries"}
    rests = 30  # The program's `within`.

    def request(self) -> Request:
        diary, op = self.recent("d", 1, 30, hot=0), self.kind(write=40, view=30, file=8, rename=19, forget=3)
        args: dict[str, Any] = {"diary": diary} | ({} if op in ("write", "view") else {"id": self.fresh()})
        args |= {} if op in ("view", "forget") else {"text": mark_of(diary) + self.fresh()}
        return op, args | ({"keep": self.chance(0.8)} if op == "file" else {})

    def last_requests(self, record: Record) -> Iterator[Request]:
        yield from (("view", {"diary": diary}) for diary in record.values_of("diary"))
        yield from ((op, a.args) for op in self.writes for a in record.successes(op)[::8])

    def inspect(self, cluster: Any, record: Record) -> None:
        erased = {mark_of(a.args["diary"]) for a in record.successes("forget")}
        words = [cluster.becalm, "export", cluster.folder, "entries", "--program", self.source]
        found = {"an export": marks_in(subprocess.run(words, capture_output=True, check=True).stdout)}
        for path in (it for part in ("data", "anchors", "logs") for it in (cluster.folder / part).rglob("*")):
            with suppress(FileNotFoundError, IsADirectoryError):
                found[str(path.relative_to(cluster.folder))] = marks_in(path.read_bytes())
        cluster.troubles += [f"{at} has the text of {len(left)} erased diaries" for at, it in found.items() if (left := it & erased)]
        kept = found.pop("an export")
        if not erased or 2 * len(kept & set().union(*found.values())) <= len(kept):
            cluster.troubles.append("nothing was erased, or the search of the files does not find the diaries that are kept")

    def check(self, record: Record) -> None:
        texts = record.facts("write", "diary", "text")
        record.grows("view", "diary", lambda reply: {(text,) for text in reply["entries"]}, texts, set)
        for attempts in grouped(record.attempts, "diary").values():
            erasures = [a for a in attempts if a.op == "forget"]
            asked = min((a.t0 for a in erasures), default=inf)
            erased = min((a.t1 for a in erasures if a.succeeded), default=inf)
            record.need(not erasures or erased < inf, "no erasure of a key succeeded", erasures)
            for a in attempts:
                record.need(a.status != GONE or asked < a.t1, "a key went that nobody had erased", a)
                if a.op != "forget" and a.t0 > erased:
                    record.need(a.status in (GONE, *NOT_FINAL), f"{a.op} was answered after an erasure", a, erased)
