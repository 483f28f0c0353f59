"""Each room has one order of messages, with no gaps, and its receipts only move forward."""

import runpy
import sys
import time

from program import EXAMPLES, Program
from record import table

KEPT = 12  # Characters of a text that stay in the record. They tell it from every other.
ISSUER = runpy.run_path(str(EXAMPLES / "chat/issuer.py"))


class Chat(Program):
    source = EXAMPLES / "chat/chat.calm"
    routes = {"post": ("POST /rooms/{room}/messages", 201), "messages": ("GET /rooms/{room}/messages", 200),
              "mark_read": ("PUT /rooms/{room}/receipts", 200, 409), "receipts": ("GET /rooms/{room}/receipts", 200)}
    writes = ("post", "mark_read")
    lies = {"messages": "total", "post": "number"}
    secrets = {"user_keys": ISSUER["key_set"](b"audit" * 7)}

    def token(self, op, args):
        return ISSUER["token"](self.secrets["user_keys"], args.get("author") or args.get("reader") or "viewer")

    def request(self):
        between, room = self.rng.randint, self.recent("r", 6, 8)
        op = self.kind(post=45, mark_read=25, messages=10, receipts=20)
        return self.other_body(op, {"room": room, **{
            "post": {"author": f"a{between(0, 3)}", "id": self.fresh(10**4)},
            "mark_read": {"reader": f"a{between(0, 400 if room == 'rhot' else 5)}",
                          "number": between(1, int(time.monotonic() - self.began + 1) * 100)}}.get(op, {})})

    def other_body(self, op, args):
        return op, {**args, "text": self.fresh().ljust(self.rng.choice([KEPT, 200, 1000]), ".")} if op == "post" else args

    def notice(self, a):
        if a.op == "messages" and a.succeeded:
            a.reply["recent"] = [(m["number"], m["author"], sys.intern(m["text"][:KEPT])) for m in a.reply["recent"]]

    def large_key(self):
        return [[("mark_read", {"room": "large", "reader": f"{n:064}", "number": 1}) for n in range(8000)]]

    def last_requests(self, record):
        return [(op, {"room": room}) for room in record.values_of("room") for op in ("messages", "receipts")]

    def check(self, record):
        self.check_messages(record)
        record.full_only_past(5000, "mark_read", "room")
        marks = record.facts("mark_read", "room", "reader", "number")
        record.grows("receipts", "room", lambda reply: sum(reply["receipts"].values()), marks, lambda some: sum(dict(sorted(some)).values()))
        for a in record.successes("receipts"):
            record.need(all(mark in marks[a.args["room"]] for mark in a.reply["receipts"].items()), "a receipt that nobody sent", a)

    def check_messages(self, record):
        numbers, posted, shown = table(), {}, {}
        for (room, author, _), post in record.workflows("post", "room", "author", "id").items():
            number = post.reply["number"]
            record.need(number not in numbers[room], "two messages have one number", room, number)
            numbers[room][number], posted[room, number] = post.times, {(author, body["text"][:KEPT]) for body in post.bodies}
        for room, times in numbers.items():
            record.need(sorted(times) == list(range(1, len(times) + 1)), "the numbers have a gap", room)
            latest = 0
            for number, (sent, answered) in sorted(times.items()):
                record.need((latest := max(latest, sent)) < answered, "a later message has an earlier number", room, number)
        record.grows("messages", "room", lambda reply: reply["total"], numbers, lambda some: max(some, default=0))
        for a in record.successes("messages"):
            room, last = a.args["room"], a.reply["total"]
            record.need([m[0] for m in a.reply["recent"]] == list(range(max(1, last - 99), last + 1)), "not the last 100 messages", a)
            for number, *message in a.reply["recent"]:
                is_posted = tuple(message) in posted.get((room, number), ())
                record.need(is_posted and shown.setdefault((room, number), message) == message, "a wrong message", room, number)
