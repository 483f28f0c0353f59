"""A booking takes all of its seats or none, a cancellation returns them once, and no seat is made or lost."""

from collections import defaultdict

from program import EXAMPLES, Program
from record import maybe, sure, table, total


def rank(reply):
    return {"unbooked": 0, "cancelled": 2}.get(str(reply["status"]), 1)


def most_wanted(booking, section):
    return max(body["seats"].get(section, 0) for body in booking.bodies)


class Seats(Program):
    source = EXAMPLES / "seats/seats.calm"
    routes = {"open": ("POST /sections/{section}/seats", 200), "vacancies": ("GET /sections/{section}", 200),
              "book": ("PUT /bookings/{booking}", 200), "cancel": ("DELETE /bookings/{booking}", 200),
              "look_up": ("GET /bookings/{booking}", 200)}
    writes = ("open", "book", "cancel")
    lies = {"vacancies": "free", "cancel": "returned"}

    def __init__(self, rng):
        super().__init__(rng)
        self.bookings = ["b0"]

    def request(self):
        op, section = self.kind(open=10, book=42, cancel=18, look_up=15, vacancies=15), self.recent("s", 4, 6)
        if op in ("open", "vacancies"):
            return op, {"section": section, "id": self.fresh(), "seats": self.rng.randint(1, 24)}
        if self.chance({"book": 0.9, "cancel": 0.15, "look_up": 0}[op]):
            self.bookings.append(self.fresh())
            return self.other_body(op, {"booking": self.bookings[-1]})
        return self.other_body(op, {"booking": self.rng.choice(self.bookings[-40:])})

    def other_body(self, op, args):
        seats = {self.recent("s", 4, 6): self.rng.randint(1, 4) for _ in range(self.rng.randint(1, 3))}
        return op, {**args, "seats": seats} if op == "book" else args

    def large_key(self):
        """One section with very many openings, and a booking of very many sections."""
        wide = [f"wide{n}" for n in range(1000)]
        return [[("open", {"section": section, "id": f"{n:064}", "seats": 1}) for n, section in enumerate(["large"] * 10000 + wide)],
                [("book", {"booking": "wide", "seats": dict.fromkeys(wide, 1)})], [("cancel", {"booking": "wide"})]]

    def last_requests(self, record):
        yield from (("vacancies", {"section": section}) for section in record.values_of("section"))
        yield from (("look_up", {"booking": booking}) for booking in record.values_of("booking")[::5])

    def check(self, record):
        books, cancels = record.workflows("book", "booking"), record.workflows("cancel", "booking")
        came, gone, ranks, failed = record.facts("open", "section", "id", "seats"), table(), table(), defaultdict(list)
        for (name,), book in books.items():
            cancel, status = cancels.get((name,)), book.reply["status"]
            record.need(status != "cancelled" or cancel and cancel.t0 < book.t1, "cancelled by nobody", book)
            if status != "booked":
                for section in {section for body in book.bodies for section in body["seats"]}:
                    failed[section].append(book)
                continue
            record.need(any(body["seats"] == book.reply["seats"] for body in book.bodies), "booked what nobody asked for", book)
            record.need(not cancel or book.t0 < cancel.t1, "booked after its cancellation", book)
            ranks[name][1] = book.times
            for section, seats in book.reply["seats"].items():
                gone[section][name, seats] = book.times
                if cancel:
                    came[section]["back", name, seats] = max(cancel.t0, book.t0), cancel.t1
        for (name,), cancel in cancels.items():
            ranks[name][2] = cancel.times
            booked = books[name,].reply.get("seats", {}) if (name,) in books else {}
            record.need(cancel.reply["returned"] == sum(booked.values()), "returned another number than was booked", name, cancel)
        record.grows("look_up", "booking", rank, ranks, lambda some: max(some, default=0))
        self.check_counts(record, books.values(), came, gone, failed)

    def check_counts(self, record, books, came, gone, failed):
        def least(section, during):
            return total(sure(came[section], during.t0)) - total(maybe(gone[section], during.t1))

        for book in books:
            for section in book.reply.get("sections", []):
                record.need(least(section, book) < most_wanted(book, section), "sold out while there were seats", section, book)
        for a in record.successes("vacancies"):
            section = a.args["section"]
            held = sum(most_wanted(book, section) for book in failed[section] if book.t0 < a.t1 and book.t1 > a.t0)
            most = total(maybe(came[section], a.t1)) - total(sure(gone[section], a.t0))
            record.need(max(least(section, a) - held, 0) <= a.reply["free"] <= most, "seats are not conserved", a)
