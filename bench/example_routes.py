"""The requests that examples.py sends to each example, and what must be in their answers.

An example's routes are loaded one after another, in this order, so each answer is known. Each function is given the
names of one request, and returns that request for every route.
"""

import runpy
from pathlib import Path
from typing import NamedTuple

# Each route gets this many requests for each key.
TURNS = 10
ISSUER = runpy.run_path(str(Path(__file__).resolve().parents[1] / "examples/chat/issuer.py"))
USER_KEYS = ISSUER["key_set"](b"bench" * 7)


class Names(NamedTuple):
    own: str  # No other request to this route has it.
    key: str
    next_key: str  # Each key is the next of one other.
    turn: int  # It counts this key's requests, from 0.


class Request(NamedTuple):
    line: str
    body: dict | None = None
    status: int = 200
    # The answer's fields that are checked, each against a value or a function.
    fields: dict = {}
    user: str | None = None  # It is sent with this user's signed token.


def count(wanted):
    return lambda found: len(found) == wanted


def auction(own, key, _next_key, _turn):
    return {
        "list": Request(f"PUT /lots/{own}", {"reserve": 100}, 201, {"lot": own}),
        "bid": Request(f"POST /lots/{own}/bids", {"bidder": key, "amount": 500, "card": "good"}, 201, user=key),
        "hammer": Request(f"POST /lots/{own}/close", {"attempt": "a"}, fields={"sold": lambda it: it["winner"] == key}),
        "wins": Request(f"GET /bidders/{key}/wins", fields={"lots": count(TURNS)}),
    }


def chat(own, key, _next_key, turn):
    message = {"author": "ada", "id": own, "text": "Shall we meet at the usual place, at about six?"}
    return {
        "post": Request(f"POST /rooms/{key}/messages", message, 201, {"number": lambda it: 1 <= it <= TURNS}, "ada"),
        "messages": Request(f"GET /rooms/{key}/messages", fields={"total": TURNS, "recent": count(TURNS)}, user="ada"),
        "mark_read": Request(f"PUT /rooms/{key}/receipts", {"number": TURNS}, user=f"reader-{turn}"),
    }


def ledger(own, key, next_key, _turn):
    return {
        "deposit": Request(f"POST /accounts/{key}/deposits", {"id": own, "amount": 100}, 201, {"to": key}),
        "transfer": Request(f"POST /accounts/{key}/transfers", {"id": own, "to": next_key, "amount": 10}, 201, user=key),
        "statement": Request(f"GET /accounts/{key}", fields={"cents": 100 * TURNS, "entries": count(3 * TURNS)}, user=key),
    }


def poll(own, key, _next_key, turn):
    roll = [f"voter-{voter}" for voter in range(TURNS)]
    return {
        "vote": Request(f"POST /polls/{key}/votes", {"voter": roll[turn], "choice": "yes" if turn else "no"}),
        "pledge": Request(f"POST /polls/{key}/pledges", {"id": own, "cents": 5}),
        "progress": Request(f"GET /polls/{key}", fields={"ballots": TURNS, "pledged_cents": 5 * TURNS}),
        "result": Request(f"POST /polls/{key}/result", {"roll": roll}, fields={"winners": ["yes"]}),
    }


def quillmart(own, key, _next_key, _turn):
    order = {"id": "a", "payment_method": "pm_card_visa"}
    return {
        "set_price": Request(f"PUT /items/{key}", {"price_cents": 150, "version": 0}),
        "restock": Request(f"POST /items/{key}/restocks", {"id": own, "qty": 5}),
        "add": Request(f"POST /carts/{own}/lines", {"id": "a", "sku": key, "qty": 2}),
        "checkout": Request(f"POST /carts/{own}/checkouts", order, fields={"status": "confirmed", "total_cents": 300}),
        "item": Request(f"GET /items/{key}", fields={"available": 3 * TURNS}),
    }


def reach(_own, key, _next_key, turn):
    """Each key has a chain of edges."""
    last = f"{key}-{TURNS}"
    return {
        "link": Request(f"PUT /nodes/{key}-{turn}/edges/{key}-{turn + 1}"),
        "path": Request(f"GET /nodes/{key}-{turn}/reaches/{last}", fields={"reaches": True}),
        "reachable": Request(f"GET /nodes/{key}-{turn}/reaches", fields={"reaches": lambda it: last in it}),
    }


def seats(own, key, next_key, _turn):
    return {
        "open": Request(f"POST /sections/{key}/seats", {"id": own, "seats": 4}),
        "book": Request(f"PUT /bookings/{own}", {"seats": {key: 2, next_key: 1}}, fields={"status": "booked"}),
        "cancel": Request(f"DELETE /bookings/{own}", fields={"returned": 3}),
        "vacancies": Request(f"GET /sections/{key}", fields={"free": 4 * TURNS}),
        "reserve": Request(f"PUT /reservations/{own}", {"seats": {key: 2, next_key: 1}}, 202, {"status": "held"}),
        "confirm": Request(f"PUT /reservations/{own}/confirmation", fields={"sold": True}),
    }


TOKEN = "bench"


class Example(NamedTuple):
    requests: object
    secrets: tuple = ()  # Those that end in _KEYS have the value USER_KEYS, and the others TOKEN.
    service_url: str | None = None  # The setting that names its external service.


EXAMPLES = {
    "auction": Example(auction, ("ADMIN_TOKEN", "PAY_KEY", "BIDDER_KEYS"), "pay_url"),
    "chat": Example(chat, ("USER_KEYS",)),
    "ledger": Example(ledger, ("TELLER_TOKEN", "HOLDER_KEYS")),
    "poll": Example(poll),
    "quillmart": Example(quillmart, ("ADMIN_TOKEN", "PAYMENTS_KEY"), "payments_url"),
    "reach": Example(reach),
    "seats": Example(seats, ("ADMIN_TOKEN",)),
}
