"""A program whose requests are single reads and merges, and clients that check each answer as it comes.

Every attempt to add has an item of its own. So an item that is shown although its attempt was refused is a broken promise."""

import collections
import functools
import json
import random
import time
from typing import Any

from _streams import Pool

LIFE, FIRST_LIMIT, REPLICAS = 6, 4, 3
REFUSALS, UNKNOWN = (409, 410, 413, 503), 504
# Each kind of box is one state, and has this share of the requests.
KINDS = {"small": 8, "plain": 5, "fading": 3, "private": 2, "cramped": 2}
LIMITED, ERASABLE = ("small", "cramped"), ("private", "cramped")


def program(edition: int) -> str:
    """Each edition raises the limits by one."""
    limit = f'limit {FIRST_LIMIT + edition - 1} ordered "the last places race"'
    full = 'else full => error 413 "full" "The box is full."'
    routes = "".join(
        f'request add_{kind}(box: Text, item: Text) = POST "/{kind}/{{box}}/{{item}}"\n'
        f'request view_{kind}(box: Text) = GET "/{kind}/{{box}}"\n'
        for kind in KINDS
    )
    return f"""
role Box by box: Text, replicas 3
role Desk by box: Text, replicas 3
role Timer by box: Text, replicas 3
role Clerk by box: Text, replicas 3
state small at Box: Set<Text> {limit} sealed with Int
state plain at Box: Set<Text>
state fading at Box: Set<Text> expires after {LIFE} seconds at Timer ordered "a late item saves the box, or gets 410"
state private at Box: Set<Text> expires after 100 years at Desk ordered "it is only erased"
state cramped at Box: Set<Text> {limit} expires after 100 years at Desk ordered "it is only erased"
{routes}
add_small |> merge item into small[box] {full} else sealed => error 409 "sealed" "The box is sealed." |> reply {{}}
add_cramped |> merge item into cramped[box] {full} |> reply {{}}
add_plain |> merge item into plain[box] |> reply {{}}
add_fading |> merge item into fading[box] |> reply {{}}
add_private |> merge item into private[box] |> reply {{}}
view_small
  |> read small[box] as items else sealed => reply {{ items, sealed: true }}
  |> reply so far {{ items, sealed: false }}
view_plain |> read plain[box] as items |> reply so far {{ items }}
view_fading |> read fading[box] as items |> reply so far {{ items }}
view_private |> read private[box] as items |> reply so far {{ items }}
view_cramped |> read cramped[box] as items |> reply so far {{ items }}

request shut(box: Text, id: Int) = POST "/shut/{{box}}/{{id}}"
shut
  |> once id at Clerk[box]
  |> seal small[box] as items ordered "an add lands on one side"
       else sealed, busy, unavailable => error 409 "not_now" "It was not sealed now."
  |> if id % 2 == 0 => release items |> error 409 "reopened" "It is open again."
  |> commit items with {edition}
  |> reply {{ items, sealed: true }}

request forget(box: Text) = POST "/forget/{{box}}"
forget |> once box at Desk[box] for 1 hour |> erase Desk[box] within 1 day ordered "races end too" |> reply {{}}
"""


def is_refused(status: int | None) -> bool:
    return status in REFUSALS


class Box:
    __slots__ = "kind", "name", "attempts", "known", "sealed", "renewed", "is_gone", "is_erasing"

    def __init__(self, kind: str, name: str) -> None:
        self.kind, self.name = kind, name
        # The status of each item's attempt, by the item's number. It is `None` while that is in flight.
        self.attempts: list[int | None] = []
        # When each item was first acknowledged or shown, in that order.
        self.known: dict[int, float] = {}
        self.sealed: set[int] | None = None
        # When the latest add was sent that has been acknowledged.
        self.renewed = 0.0
        self.is_gone = self.is_erasing = False

    def __repr__(self) -> str:
        return repr({name: getattr(self, name) for name in self.__slots__})


class Clients:
    def __init__(self, name: str, pool: Pool, most_editions: int) -> None:
        self.name, self.pool, self.greatest_limit = name, pool, FIRST_LIMIT + most_editions - 1
        self.boxes: list[Box] = []
        self.busy = [self.new_box() for _ in range(100)]
        self.counts: collections.Counter[str] = collections.Counter()
        self.wrong: collections.Counter[str] = collections.Counter()
        self.unread: list[Box] = []

    def new_box(self) -> Box:
        kind = random.choices(list(KINDS), list(KINDS.values()))[0]
        self.boxes.append(Box(kind, f"{self.name}-{len(self.boxes)}"))
        return self.boxes[-1]

    def expect(self, holds: Any, what: str, *evidence: Any) -> None:
        if not holds:
            self.wrong[what] += 1
            if self.wrong[what] <= 3:
                print(f"WRONG at {time.time():.3f}:", what, str(evidence)[:1500], flush=True)

    def visit(self) -> int:
        """Sends a few requests for one box at once, and gives their number. Old boxes have left the nodes' caches."""
        at = min(random.randrange(100), random.randrange(100))
        box = random.choice(self.boxes) if random.random() < 0.3 else self.busy[at]
        if len(self.busy[at].attempts) > 10:
            self.busy[at] = self.new_box()
        chance = random.random()
        if box.kind == "small" and chance < 0.1:
            self.pool.request("POST", f"/shut/{box.name}/{random.randrange(4)}", self.viewer(box, "shut"))
        elif box.kind in ERASABLE and chance < 0.08:
            box.is_erasing = True
            self.pool.request("POST", f"/forget/{box.name}", functools.partial(self.erased, box))
        steps = random.choices((self.add, self.view), (3, 2), k=random.randint(1, 5))
        for step in steps:
            step(box)
        return len(steps)

    def add(self, box: Box) -> None:
        number = len(box.attempts)
        box.attempts.append(None)
        padding = "x" * (random.choices((0, 150, 9000), (100, 100, 1))[0] if box.kind == "plain" else 0)
        listener = functools.partial(self.added, box, number, time.time(), len(box.known), box.is_gone)
        path = f"/{box.kind}/{box.name}/{box.name}.{number}.{padding}"
        self.pool.request("POST", path, listener, hangs_up=random.random() < 0.01)

    def added(self, box: Box, number: int, sent: float, had: int, was_gone: bool, status: int, body: bytes) -> None:
        self.counts["unsent" if body == b"unsent" else f"add {status}"] += 1
        box.attempts[number] = status
        self.expect(status in (200, UNKNOWN, *REFUSALS), "a strange status", status, body, box)
        self.expect(not is_refused(status) or number not in box.known, "a shown add is refused", number, box)
        if status == 200:
            box.known.setdefault(number, time.time())
            box.renewed = max(box.renewed, sent)
            self.expect(not was_gone, "a box that was gone takes an add", number, box)
            self.expect(box.sealed is None or number in box.sealed, "a seal lacks an add", number, box)
            self.expect(box.kind not in LIMITED or had < self.greatest_limit, "a full box takes an add", number, box)
        elif status == 413:
            stored = sum(not is_refused(it) for it in box.attempts)
            self.expect(stored >= FIRST_LIMIT, "a box with room is full", number, box)
            self.expect(not was_gone, "a box that was gone is full", number, box)
        elif status == 410:
            self.found_gone(box)

    def found_gone(self, box: Box) -> None:
        has_expired = box.kind == "fading" and box.attempts and time.time() > box.renewed + LIFE
        self.expect(box.is_erasing or has_expired, "a box goes early", time.time(), box)
        box.is_gone = True

    def erased(self, box: Box, status: int, _: bytes) -> None:
        self.counts[f"erase {status}"] += 1
        box.is_gone |= status == 200

    def view(self, box: Box) -> None:
        self.pool.request("GET", f"/{box.kind}/{box.name}", self.viewer(box, "view"))

    def viewer(self, box: Box, request: str) -> functools.partial:
        return functools.partial(self.viewed, box, request, len(box.known), box.is_gone, box.sealed is not None)

    def viewed(
        self, box: Box, request: str, had: int, was_gone: bool, was_sealed: bool, status: int, body: bytes
    ) -> None:
        self.counts["unsent" if body == b"unsent" else f"{request} {status}"] += 1
        if status == 410:
            return self.found_gone(box)
        if status != 200:
            self.expect(status in (503, UNKNOWN) or (request, status) == ("shut", 409), "a strange status", body, box)
            return self.unread.append(box)
        answer, now = json.loads(body), time.time()
        parts = [item.split(".") for item in answer["items"]]
        self.expect(all(it[0] == box.name for it in parts), "a box shows another's item", answer, box)
        shown = {int(it[1]) for it in parts if it[0] == box.name}
        self.expect(len(shown) == len(parts), "an item is shown twice", answer, box)
        self.expect(not was_gone, "a box that was gone is shown", shown, box)
        self.expect(shown.issuperset(list(box.known)[:had]), "an add is lost", shown, had, box)
        self.expect(not any(is_refused(box.attempts[it]) for it in shown), "a refused add appears", shown, box)
        self.expect(box.kind not in LIMITED or len(shown) <= REPLICAS * self.greatest_limit, "a box is overfull", box)
        for number in shown:
            box.known.setdefault(number, now)
        self.expect(answer.get("sealed") or not was_sealed, "a sealed box is open", shown, box)
        if answer.get("sealed"):
            self.expect(box.sealed in (None, shown), "a seal changes", shown, box)
            box.sealed = shown
        self.expect(box.sealed is None or box.sealed.issuperset(box.known), "a seal lacks an add", shown, box)

    def settle(self) -> None:
        while self.pool.open_streams():
            self.pool.poll()

    def view_all(self, boxes: list[Box]) -> None:
        self.unread, give_up = boxes, time.monotonic() + 90
        while self.unread and time.monotonic() < give_up:
            for _ in range(min(len(self.unread), 400 - self.pool.open_streams())):
                self.view(self.unread.pop())
            self.pool.poll()
            if not self.unread:
                self.settle()
        self.expect(not self.unread, "a box cannot be read", len(self.unread), self.unread[:2])

    def forget_since(self, moment: float) -> list[Box]:
        """Keeps only what a backup that began then must have. Gives the boxes that a held shard shows."""
        boxes = [box for box in self.boxes if box.kind == "plain"]
        for box in boxes:
            box.known = {number: at for number, at in box.known.items() if at < moment}
        return boxes
