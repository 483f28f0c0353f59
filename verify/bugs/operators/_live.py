"""`_live.py SEED [STEP...]` follows live reads, and pages through growing sets, amid the steps and faults of `_rows.py`.

No event may show less than the one before, or lack what was acknowledged before its stream began. An open stream must show each add
and each erasure within some seconds of calm. Pages must have all that the first one's read had, once.
It needs root and nftables, in a network namespace of its own. Exits with 1 for a broken promise, and 2 if a step fails."""

import collections
import contextlib
import dataclasses
import http.client
import itertools
import json
import random
import sys
import threading
import time

from _orders import Shop
from _rows import LAYOUTS, Depot
from _site import Site
from recoveries._fleet import NET, Fleet, bug, main, need, ok, say

STEPS = "split upgrade blank power_cut merge rollback".split()
ROOMS, WATCHERS, LONGEST_DELAY = 30, 120, 8


def program(edition: int) -> str:
    return f"""
role Room by room: Text, replicas 3
role Desk by room: Text, replicas 3
state lines at Room: Set<Text> expires after 100 years at Desk ordered "it is only erased"
request write(room: Text, line: Text) = POST "/rooms/{{room}}/{{line}}"
write |> merge line into lines[room] |> reply {{}}
request view(room: Text) = GET "/rooms/{{room}}" live
view |> read lines[room] as all |> reply so far {{ all, edition: {edition} }}
request browse(room: Text, cursor: Option<Text>) = GET "/pages/{{room}}"
browse |> read lines[room] as all ordered "later lines may be missed" |> reply page(all, cursor, 3)
request forget(room: Text) = POST "/erasures/{{room}}"
forget |> once room at Desk[room] for 1 hour |> erase Desk[room] within 1 day ordered "races end too" |> reply {{}}
"""


@dataclasses.dataclass
class Room:
    name: str
    known: set[str] = dataclasses.field(default_factory=set)
    is_erasing: bool = False
    is_erased: bool = False


class Hall(Depot):
    expect = Shop.expect

    def __init__(self, fleet: Fleet, seed: int) -> None:
        Site.__init__(self, fleet)
        self.chance, self.wrong, self.numbers = random.Random(seed), [], itertools.count()
        self.is_troubled, self.is_writing, self.faults = True, True, collections.Counter()
        self.rooms, self.streams, self.counts = [self.new_room() for _ in range(ROOMS)], {}, collections.Counter()
        fleet.found(program(1), options=LAYOUTS[1 + seed % 2].split(), before=self.hurry, memory="64MiB")

    def new_room(self) -> Room:
        return Room(f"r{next(self.numbers)}")

    def upgrade(self) -> None:
        self.roll("upgrade", self.write("v2/pads.calm", program(2)))

    def surge(self) -> None:
        self.stutter()

    def writer(self) -> None:
        while self.is_writing:
            room = self.rooms[at := random.randrange(ROOMS)]
            line = f"{room.name}-{random.randrange(10 ** random.randint(1, 9))}"
            if random.random() < 0.02:
                room.is_erasing, self.rooms[at] = True, self.new_room()
                room.is_erased |= self.ask("POST", f"/erasures/{room.name}")[0] == 200
            elif self.ask("POST", f"/rooms/{room.name}/{line}")[0] == 200:
                room.known.add(line)
            time.sleep(0.03)

    def browser(self) -> None:
        while self.is_writing:
            room, items, query = random.choice(self.rooms), [], ""
            had = set(room.known)
            while (answer := self.ask("GET", f"/pages/{room.name}{query}"))[0] == 200:
                items += answer[1]["items"]
                if "next" not in answer[1]:
                    self.counts["sets paged through"] += 1
                    is_right = items == sorted(set(items), reverse=True) and had <= set(items)
                    self.expect(is_right, "pages miss or repeat a line", items, had)
                    break
                query = f"?cursor={answer[1]['next']}"
            self.expect(answer[0] == 200 or answer[0] == 410 and room.is_erasing, "a page fails", answer)
            time.sleep(0.05)

    def follow(self, number: int, room: Room, connection: http.client.HTTPConnection) -> None:
        shown, was_erased, name = set(room.known), room.is_erased, b""
        connection.request("GET", f"/rooms/{room.name}", headers={"accept": "text/event-stream"})
        response = connection.getresponse()
        self.counts[f"streams that began with {response.status}"] += 1
        while response.status == 200 and (line := response.readline()).endswith(b"\n"):
            field, _, value = line.partition(b":")
            name = value.strip() if field == b"event" else name
            if field == b"data" and name == b"problem":
                status = json.loads(value)["status"]
                self.counts[f"streams that ended with {status}"] += 1
                self.expect(status in (503, 504) or status == 410 and room.is_erasing, "a strange end", value)
            elif field == b"data":
                lines = set(json.loads(value)["all"])
                self.counts["events"] += 1
                self.expect(lines >= shown and not was_erased, "an event is stale", room.name, shown - lines)
                self.expect(all(it.startswith(f"{room.name}-") for it in lines), "another room's line", room.name)
                self.streams[number] = room, (shown := lines)
                room.known |= lines

    def watcher(self, number: int) -> None:
        while True:
            m, port = random.choice(self.gateways())
            connection = http.client.HTTPConnection(f"{NET}.{m}", port)
            with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
                self.follow(number, random.choice(self.rooms), connection)
            self.streams.pop(number, None)
            time.sleep(0.2)

    def judge_streams(self) -> None:
        """Open streams must catch up with what is known now."""
        due = {n: (room, set(room.known), room.is_erased) for n, (room, _) in list(self.streams.items())}
        time.sleep(LONGEST_DELAY)
        for number, (room, known, is_erased) in due.items():
            still, shown = self.streams.get(number, (None, None))
            self.counts["streams judged"] += still is room
            self.expect(still is not room or shown >= known and not is_erased, "a stream is stuck", room, shown)


def case(fleet: Fleet) -> None:
    hall = Hall(fleet, int(sys.argv[1]))
    for number in range(WATCHERS):
        threading.Thread(target=hall.watcher, args=(number,), daemon=True).start()
    for step in sys.argv[2:] or STEPS:
        hall.is_troubled = hall.is_writing = True
        work = [hall.trouble, hall.browser, *[hall.writer] * 3]
        threads = [threading.Thread(target=it, daemon=True) for it in work]
        for thread in threads:
            thread.start()
        time.sleep(8)
        say("----", step)
        getattr(hall, step)()
        hall.is_troubled = hall.is_writing = False
        for thread in threads:
            thread.join()
        need(fleet.ready(), f"not ready after `{step}`: {fleet.status()[1][-1500:]}")
        hall.judge_streams()
    need(hall.counts["streams judged"], "no stream was judged")
    if hall.wrong:
        bug(f"{dict(collections.Counter(hall.wrong))} {dict(hall.counts)}")
    ok(f"{dict(hall.counts)}")


if __name__ == "__main__":
    main(case)
