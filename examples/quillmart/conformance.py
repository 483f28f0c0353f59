#!/usr/bin/env python3
"""Checks a running service against contract.md, as far as that can be done without faults.

    conformance.py --url http://127.0.0.1:8080 --admin-token T --provider-port 9090

It is also the payment provider: start the service with http://127.0.0.1:9090 as the provider's URL. Every id is
fresh, so it can be run again on the same data. It prints a line for each failed case, then `N passed, M failed`.

Whatever the contract allows is accepted: 503, 504 and dropped connections are retried, `contended` is retried with
a new id, a Session-Token is sent back, and unknown fields are ignored. Besides what each case says, every answer is
checked for its form and its time limit, every read for not shrinking, and every checkout for being final. Stock
levels and the provider's ledger are checked 5 s after the last case has ended.
"""

import argparse
import http.client
import http.server
import json
import secrets
import select
import sys
import threading
import time
import urllib.parse
from collections import defaultdict, namedtuple
from concurrent.futures import ThreadPoolExecutor
from functools import partial

PATIENCE_S = 30  # how long a request is retried
SLACK_S = 1  # allowed on top of the contract's time limits, for a busy machine
CODES = {400: "invalid", 401: "unauthorized", 404: "not_found", 409: "cart_sealed", 413: "too_large",
         503: "refused", 504: "unknown"}
TRY_AGAIN = ("contended", "unavailable")
REASONS = ("empty_cart", "cart_changed", "out_of_stock", "payment_declined", *TRY_AGAIN)
VISA, DECLINED, NO_SUCH_CARD = "pm_card_visa", "pm_card_chargeDeclined", "pm_no_such_card"
# Cards for which the provider answers 400, and the code that it gives. Only the second follows from the fields alone.
BLANK = " "
INVALID = {NO_SUCH_CARD: "resource_missing", BLANK: "parameter_invalid_string_blank"}
# Cards for which the provider answers 200 without charging, and the status that it gives.
UNFINISHED = {"pm_card_authenticationRequired": "requires_action", "pm_card_unusable": "requires_payment_method"}
BAD_IDS = ["", "x" * 65, "a b", "a/b", "a.b", "a\n", "é", 7, None, ["a"]]
BAD_BODIES = [b"", b"{", b"not json", b"null", b"[]", b"{}", b'{"id": "\xff"}']


class Failure(Exception):
    pass


def check(condition, message):
    if not condition:
        raise Failure(message)


def same(got, wanted, what):
    check(got == wanted, f"{what}: got {repr(got)[:300]}, wanted {repr(wanted)[:300]}")


def fresh():
    return "t" + secrets.token_hex(8)


def together(calls):
    calls = list(calls)
    line = threading.Barrier(len(calls))
    with ThreadPoolExecutor(len(calls)) as pool:
        return list(pool.map(lambda call: (line.wait(), call())[1], calls))


def background(call, *args, **options):
    pool = ThreadPoolExecutor(1)
    future = pool.submit(call, *args, **options)
    pool.shutdown(wait=False)
    return future


def attempts(what):
    """Yields until the caller stops asking, with a pause between, and fails once patience has run out."""
    deadline, pause = time.monotonic() + PATIENCE_S, 0.02
    while time.monotonic() < deadline:
        yield
        time.sleep(pause)
        pause = min(2 * pause, 0.5)
    raise Failure(f"{what} after {PATIENCE_S} s")


def spoiled(good, **bad_values):
    """Bodies that must get 400: not the right JSON, a field missing, or one bad value."""
    yield from BAD_BODIES
    yield json.dumps(list(good.values())).encode()
    yield from ({k: v for k, v in good.items() if k != missing} for missing in good)
    yield from ({**good, field: value} for field, values in bad_values.items() for value in values)


# ---- The payment provider

class Account:
    """What the provider does for one cart, and what it has seen."""

    def __init__(self):
        # One is used up by each request: ("before" or "after" deciding, status or None to hang up), or ("refused", a 400's code).
        self.mishaps = []
        self.asked, self.may_answer = threading.Event(), threading.Event()
        self.may_answer.set()
        self.charges, self.declines, self.complaints = [], set(), []


class Provider(http.server.ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, port, secret):
        super().__init__(("127.0.0.1", port), ProviderHandler)
        self.secret, self.lock, self.keys, self.accounts = secret, threading.Lock(), {}, defaultdict(Account)

    def handle_error(self, request, client_address):
        if not isinstance(sys.exc_info()[1], OSError):  # the service may hang up whenever it likes
            super().handle_error(request, client_address)

    def pay(self, path, headers, form):
        cart, _, checkout = form.get("description", "").partition("/")
        key, bearer = headers.get("Idempotency-Key"), headers.get("Authorization", "")
        with self.lock:
            account, earlier = self.accounts[cart], self.keys.get(key)
            wrong = [name for name, right in {
                "path": path == "/v1/payment_intents",
                "Authorization": bearer == f"Bearer {self.secret}" if self.secret else bearer.startswith("Bearer "),
                "Content-Type": headers.get_content_type() == "application/x-www-form-urlencoded",
                "Idempotency-Key": key and (not earlier or earlier["form"] == form),
                "amount": form.get("amount", "").isdigit(),
                "currency": form.get("currency") == "usd",
                "payment_method": form.get("payment_method"),
                "confirm": form.get("confirm") == "true",
                "description": checkout,
                "payment_method_types": any(name.startswith("payment_method_types[") and value == "card" for name, value in form.items())
                or form.get("automatic_payment_methods[allow_redirects]") == "never",
            }.items() if not right]
            if wrong:
                account.complaints.append(f"the provider was sent a wrong {', '.join(wrong)} with {form}")
                return 400, {"error": {"type": "invalid_request_error"}}, False
            if earlier and not earlier["answer"]:
                return 409, {"error": {"type": "idempotency_error"}}, False
            when, status = account.mishaps.pop(0) if account.mishaps else (None, None)
            if when == "refused":
                return 400, {"error": {"type": "invalid_request_error", "code": status}}, False
            if when == "before":
                return status, {"error": {"type": "api_error"}}, False
            intent = self.keys.setdefault(key, {"form": form, "answer": None})
        if not earlier:
            account.asked.set()
            account.may_answer.wait(PATIENCE_S)
            method, amount = form["payment_method"], int(form["amount"])
            if method == DECLINED:
                account.declines.add(checkout)
                intent["answer"] = 402, {"error": {"type": "card_error"}}
            elif method in INVALID:
                account.declines.add(checkout)
                intent["answer"] = 400, {"error": {"type": "invalid_request_error", "code": INVALID[method]}}
            elif method in UNFINISHED:
                account.declines.add(checkout)
                intent["answer"] = 200, {"id": "pi_" + fresh(), "status": UNFINISHED[method], "amount": amount}
            else:
                charge = "pi_" + fresh()
                account.charges.append((checkout, amount, charge, method))
                intent["answer"] = 200, {"id": charge, "status": "succeeded", "amount": amount}
        if when == "after":
            return status, {"error": {"type": "api_error"}}, False
        return *intent["answer"], earlier and intent["answer"][0] != 400  # a 400 is not saved, so it is never a replay


class ProviderHandler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        while self.headers.get("Transfer-Encoding") == "chunked":
            chunk = self.rfile.read(int(self.rfile.readline().split(b";")[0], 16) + 2)[:-2]
            body += chunk
            if not chunk:
                break
        status, answer, is_replay = self.server.pay(self.path, self.headers, dict(urllib.parse.parse_qsl(body.decode())))
        if status is None:
            self.close_connection = True
            return
        data = json.dumps(answer).encode()
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(data)))
        if is_replay:
            self.send_header("Idempotent-Replayed", "true")
        self.end_headers()
        self.wfile.write(data)

    def log_message(self, *_):
        pass


# ---- The storefront

Reply = namedtuple("Reply", "status body")


class Client:
    """One keep-alive connection, which sends back the last Session-Token that it got."""

    def __init__(self):
        self.url, self.token = urllib.parse.urlsplit(ARGS.url), None
        self.connection = http.client.HTTPConnection(self.url.hostname, self.url.port, timeout=12 + SLACK_S)

    def send(self, method, path, body=None, auth=None):
        headers = {"Content-Type": body is not None and "application/json", "Authorization": auth,
                   "Session-Token": self.token}
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        self.connection.request(method, self.url.path.rstrip("/") + path, data, {k: v for k, v in headers.items() if v})

    def once(self, method, path, body=None, auth=None):
        """One attempt. A dropped connection is a 504."""
        what, started = f"{method} {path[:120]}", time.monotonic()
        try:
            try:
                self.send(method, path, body, auth)
            except (BrokenPipeError, ConnectionResetError):
                pass  # there may be an early answer to read
            response = self.connection.getresponse()
            data = response.read()
        except ConnectionRefusedError:
            self.connection.close()
            raise Failure(f"{what}: connection refused") from None
        except (OSError, http.client.HTTPException):
            self.connection.close()
            response = None
        took, limit = time.monotonic() - started, 10 if path.endswith("/checkouts") else 2
        check(took <= limit + SLACK_S, f"{what}: took {took:.1f} s, and the limit is {limit} s")
        if response is None:
            return Reply(504, None)
        status, self.token = response.status, response.getheader("Session-Token", self.token)
        if path == "/healthz":
            return Reply(status, None)
        check(status == 200 or status in CODES, f"{what}: status {status} is not in the contract: {data[:200]}")
        same(response.headers.get_content_type(), "application/json" if status == 200 else "application/problem+json",
             f"{what}: Content-Type of a {status}")
        answer = json.loads(data)
        check(isinstance(answer, dict), f"{what}: the body is not a JSON object")
        if status != 200:
            same((answer.get("status"), answer.get("code")), (status, CODES[status]), f"{what}: status and code")
            check(isinstance(answer.get("detail"), str) and answer["detail"], f"{what}: a {status} without a detail")
            check(status != 503 or response.getheader("Retry-After"), f"{what}: a 503 without Retry-After")
        return Reply(status, answer)

    def call(self, method, path, body=None, auth=None, expect=(200,)):
        """Sends a request until it has a definite answer, whose status must be one of `expect`."""
        for _ in attempts(f"{method} {path[:120]}: still 503 or 504"):
            reply = self.once(method, path, body, auth)
            if reply.status not in (503, 504):
                check(reply.status in expect, f"{method} {path[:120]} with {repr(body)[:120]}: got {reply.status} "
                                              f"{repr(reply.body)[:200]}, wanted {' or '.join(map(str, expect))}")
                return reply


def lines_of(body):
    """The lines of a cart or an order, as sorted (id, sku, qty, removed)."""
    lines = sorted((line["id"], line["sku"], line["qty"], line["removed"]) for line in body["lines"])
    check(all(type(qty) is int and type(removed) is bool for _, _, qty, removed in lines), f"bad lines {lines[:5]}")
    check(len({line[:3] for line in lines}) == len(lines), f"a line appears twice in {lines[:10]}")
    return lines


def essence(answer):
    """What must never change in a checkout's answer; lines and skus may come in any order."""
    if answer["status"] == "confirmed":
        prices = sorted((line["id"], line["sku"], line["price_cents"]) for line in answer["lines"] if not line["removed"])
        return "confirmed", answer["id"], answer["total_cents"], answer["charge_id"], lines_of(answer), prices
    return "rejected", answer["id"], answer["reason"], sorted(answer.get("skus") or [])


def outcome(answer):
    return answer.get("reason") if answer["status"] == "rejected" else answer["status"]


class Cart(Client):
    """One session with a cart."""

    def __init__(self, cart_id, answers, methods):
        super().__init__()
        self.id, self.path, self.account = cart_id, f"/carts/{cart_id}", PROVIDER.accounts[cart_id]
        self.answers, self.methods = answers, methods  # by checkout id, shared by the cart's sessions
        self.known, self.removed, self.sealed = set(), set(), False

    def session(self):
        return Cart(self.id, self.answers, self.methods)

    def add(self, line_id, sku, qty=1, expect=(200,)):
        status = self.call("POST", self.path + "/lines", {"id": line_id, "sku": sku, "qty": qty}, expect=expect).status
        if status == 200:
            self.known.add((line_id, sku, qty))
        return status

    def remove(self, line_id, expect=(200,)):
        status = self.call("DELETE", f"{self.path}/lines/{line_id}", expect=expect).status
        if status == 200:
            self.removed.add(line_id)
        return status

    def view(self):
        body = self.call("GET", self.path).body
        lines = lines_of(body)
        check(body["state"] in ("open", "sealed"), f"state {body['state']!r}")
        check(body["state"] == "sealed" or not self.sealed, "a session saw its sealed cart open")
        same(sorted(self.known - {line[:3] for line in lines}), [], "lines that the session lost")
        same([line for line in lines if line[0] in self.removed and not line[3]], [], "removals that the session lost")
        self.known.update(line[:3] for line in lines)
        self.removed.update(line[0] for line in lines if line[3])
        self.sealed = body["state"] == "sealed"
        if self.sealed:
            same(lines, lines_of(body["order"]), "a sealed cart's lines against its order's")
            self.record(body["order"])
        return body

    def holds(self, state, *lines):
        """Checks the whole cart, as this session sees it and as a new one does."""
        for reader in (self.session(), self):
            body = reader.view()
            same((body["state"], lines_of(body)), (state, sorted(lines)), "the cart")

    def record(self, answer):
        check(outcome(answer) in REASONS + ("confirmed",), f"a checkout answered {answer}")
        same(essence(answer), essence(self.answers.setdefault(answer["id"], answer)), "a checkout's answer changed")
        if answer["status"] == "confirmed":
            total = sum(line["qty"] * line["price_cents"] for line in answer["lines"] if not line["removed"])
            same((answer["total_cents"], type(answer["total_cents"])), (total, int), "total_cents against the lines")
            self.sealed = True

    def checkout(self, checkout_id=None, method=VISA, expect=(200,), **more):
        """The final answer for one id; a 409 comes back as {"status": "cart_sealed"}."""
        body = {"id": checkout_id or fresh(), "payment_method": method, **more}
        self.methods[body["id"]].add(method)
        reply = self.call("POST", self.path + "/checkouts", body, expect=expect)
        if reply.status == 409:
            check(body["id"] not in self.answers, "a checkout that had been answered later got 409")
            return {"status": "cart_sealed", "id": body["id"]}
        same(reply.body["id"], body["id"], "the id in a checkout's answer")
        self.record(reply.body)
        return reply.body

    def buy(self, *wanted, **options):
        """Checks out, with a new id for as long as it is contended. The outcome must be one of `wanted`."""
        for _ in attempts("still contended"):
            answer = self.checkout(**options)
            if outcome(answer) not in TRY_AGAIN:
                check(outcome(answer) in wanted, f"checkout: got {repr(answer)[:300]}, wanted {' or '.join(wanted)}")
                return answer

    def stall(self, method=VISA):
        """Begins a checkout in another session and leaves it waiting at the provider until `resume`."""
        self.account.may_answer.clear()
        self.stalled = background(self.session().checkout, method=method)
        for _ in attempts("the provider was not asked"):
            if self.account.asked.is_set():
                return
            check(not self.stalled.done(), f"answered without the provider: {self.stalled.done() and self.stalled.result()}")

    def resume(self, after_s, wanted):
        time.sleep(after_s)
        self.account.may_answer.set()
        same(outcome(self.stalled.result()), wanted, "the checkout that waited for the provider")

    def audit(self):
        same(self.account.complaints, [], "requests to the provider")
        orders = [(a["id"], a["total_cents"], a["charge_id"]) for a in self.answers.values() if a["status"] == "confirmed"]
        check(len(orders) <= 1, f"one cart has {len(orders)} confirmed checkouts")
        same([charge[:3] for charge in self.account.charges], orders, "charges against confirmed checkouts")
        check(all(method in self.methods[i] for i, _, _, method in self.account.charges), "charged to another card")
        declined = {i for i, answer in self.answers.items() if outcome(answer) == "payment_declined"}
        same(declined - self.account.declines, set(), "payment_declined that the provider did not decline")


class Shop(Client):
    """What a case is given: the admin's routes, new carts and items, and checks to be made at the end."""

    def __init__(self):
        super().__init__()
        self.admin, self.at_end = f"Bearer {ARGS.admin_token}", []

    def price(self, sku, price_cents, version=1):
        self.call("PUT", f"/items/{sku}", {"price_cents": price_cents, "version": version}, self.admin)

    def restock(self, sku, qty, delivery=None):
        self.call("POST", f"/items/{sku}/restocks", {"id": delivery or fresh(), "qty": qty}, self.admin)

    def item(self, price_cents=100, qty=10):
        sku = fresh()
        self.price(sku, price_cents)
        if qty:
            self.restock(sku, qty)
        return sku

    def cart(self, *lines, cart_id=None):
        cart = Cart(cart_id or fresh(), {}, defaultdict(set))
        self.at_end.append(cart.audit)
        for line in lines:
            cart.add(*line)
        return cart

    def ends_with(self, sku, available, price_cents=100):
        def compare():
            item = Client().call("GET", f"/items/{sku}").body
            same((item["available"], item["price_cents"]), (available, price_cents), "available and price at the end")
        self.at_end.append(compare)


CASES = []


def case(function):
    CASES.append(function)
    return function


# ---- Slow ones first, so that they overlap with the rest

@case
def checkout_answers_in_time_while_the_provider_is_slow(shop):
    sku = shop.item()
    cart = shop.cart(("a", sku))
    cart.stall()
    cart.resume(10.5 + SLACK_S, "confirmed")
    shop.ends_with(sku, 9)


# ---- Any route

@case
def healthz_and_keep_alive(shop):
    for _ in attempts("no connection served two requests"):
        shop.call("GET", "/healthz")
        first = shop.connection.sock
        shop.call("GET", f"/carts/{fresh()}")
        if first is not None and shop.connection.sock is first:
            return


@case
def unknown_routes_are_404(shop):
    for path in (f"/{fresh()}", f"/carts/{fresh()}/{fresh()}", f"/items/{fresh()}/{fresh()}"):
        shop.call("GET", path, auth=shop.admin, expect=[404])
        shop.call("POST", path, {}, shop.admin, expect=[404])


@case
def bad_ids_in_paths_are_refused(shop):
    for bad in ("x" * 65, "a.b", "a%20b"):
        for request in [("GET", f"/carts/{bad}"), ("DELETE", f"/carts/{fresh()}/lines/{bad}"), ("GET", f"/items/{bad}"),
                        ("POST", f"/carts/{bad}/lines", {"id": "a", "sku": "s", "qty": 1}),
                        ("POST", f"/carts/{bad}/checkouts", {"id": "a", "payment_method": VISA}),
                        ("PUT", f"/items/{bad}", {"price_cents": 1, "version": 1}),
                        ("POST", f"/items/{bad}/restocks", {"id": "a", "qty": 1})]:
            shop.call(*request, auth=shop.admin, expect=[400, 404])


@case
def a_body_may_be_64_kib_and_no_more(shop):
    cart = shop.cart()
    for line_id, size, status in (("over", 65537, 413), ("fits", 65536, 200)):
        body = json.dumps({"id": line_id, "sku": "s", "qty": 1}).encode().ljust(size)
        cart.call("POST", cart.path + "/lines", body, expect=[status])
    cart.holds("open", ("fits", "s", 1, False))


# ---- Carts

@case
def an_unwritten_cart_is_open_and_empty(shop):
    shop.cart().holds("open")


@case
def adds_are_read_back_at_the_limits_of_their_values(shop):
    longest, other = (fresh() + "AZaz09_-").ljust(64, "x"), shop.cart(("a", "other"))
    cart = shop.cart(("a", "s", 1), ("A", "s", 1), (longest, longest, 999), ("NULL", "-", 2), cart_id=longest)
    cart.holds("open", ("a", "s", 1, False), ("A", "s", 1, False), (longest, longest, 999, False), ("NULL", "-", 2, False))
    other.holds("open", ("a", "other", 1, False))


@case
def a_repeated_add_is_one_line(shop):
    cart = shop.cart()
    together(partial(cart.session().add, "a", "s", 2) for _ in range(10))
    cart.add("a", "s", 2)
    cart.holds("open", ("a", "s", 2, False))


@case
def a_reused_id_is_a_second_line_and_one_removal_marks_them_all(shop):
    lines = [("a", "s", 1), ("a", "s", 2), ("a", "t", 1), ("ab", "s", 1)]
    cart = shop.cart(*lines)
    cart.holds("open", *(line + (False,) for line in lines))
    cart.remove("a")
    cart.holds("open", *(line + (line[0] == "a",) for line in lines))


@case
def a_removal_is_for_good_even_before_its_add(shop):
    cart = shop.cart()
    cart.remove("early")
    cart.holds("open")
    cart.add("early", "s")
    cart.add("late", "s")
    for _ in range(2):
        cart.remove("late")
        cart.add("late", "s")
    cart.holds("open", ("early", "s", 1, True), ("late", "s", 1, True))


@case
def bad_adds_are_400_and_store_nothing(shop):
    cart = shop.cart()
    for body in spoiled({"id": "a", "sku": "s", "qty": 1}, id=BAD_IDS, sku=BAD_IDS,
                        qty=[0, -1, 1000, 1.5, "1", True, None, 2**32 + 1, 2**64 + 1]):
        cart.call("POST", cart.path + "/lines", body, expect=[400])
    cart.holds("open")


@case
def five_hundred_lines_fit_and_a_full_cart_still_works(shop):
    sku = fresh().ljust(64, "x")
    shop.price(sku, 100)
    shop.restock(sku, 2000)
    cart, ids = shop.cart(), [f"{n}".ljust(64, "x") for n in range(1100)]

    def fill(session, some, expect):
        return [i for i in some if session.add(i, sku, expect=expect) == 200]
    kept = []
    for some, expect in ((ids[:500], [200]), (ids[500:], [200, 413])):
        kept += sum(together(partial(fill, cart.session(), some[n::10], expect) for n in range(10)), [])
    cart.add(ids[0], sku)
    gone = cart.remove(ids[1], expect=[200, 413]) == 200
    same(lines_of(cart.buy("confirmed")), sorted((i, sku, 1, gone and i == ids[1]) for i in kept), "the order")
    shop.ends_with(sku, 2000 - len(kept) + gone)


@case
def reads_never_shrink_while_others_write(shop):
    cart = shop.cart()

    def write(session, name):
        for n in range(12):
            session.add(f"{name}{n}", "s")
            if n % 3 == 0:
                session.remove(f"{name}{n}")
            session.view()
    together(partial(write, cart.session(), name) for name in "abcd")
    cart.holds("open", *((f"{name}{n}", "s", 1, n % 3 == 0) for name in "abcd" for n in range(12)))


@case
def a_read_without_a_token_is_current_and_one_with_lags_1_s_at_most(shop):
    reader = shop.cart(("mine", "s"))
    reader.view()
    writer = reader.session()
    for n in range(10):
        writer.add(f"a{n}", "s")
        check((f"a{n}", "s", 1, False) in lines_of(reader.session().view()), "an acknowledged add is missing")
        writer.remove(f"a{n}")
        check((f"a{n}", "s", 1, True) in lines_of(reader.session().view()), "an acknowledged removal is missing")
    time.sleep(1 + SLACK_S)
    same(lines_of(reader.view()), lines_of(reader.session().view()), "a read with an old token")


# ---- Stock

@case
def admin_routes_need_the_token(shop):
    sku = shop.item()
    for auth in (None, "Bearer " + fresh(), shop.admin + "x", shop.admin[:-1], ARGS.admin_token):
        shop.call("PUT", f"/items/{sku}", {"price_cents": 5, "version": 9}, auth, expect=[401])
        shop.call("POST", f"/items/{sku}/restocks", {"id": fresh(), "qty": 5}, auth, expect=[401])
    shop.ends_with(sku, 10)


@case
def bad_prices_and_restocks_are_400_and_store_nothing(shop):
    sku, amounts = shop.item(), [0, -1, 10**9 + 1, 2**32 + 1, 1.5, "1", True, None]
    for body in spoiled({"price_cents": 5, "version": 9}, price_cents=amounts, version=[[9], None]):
        shop.call("PUT", f"/items/{sku}", body, shop.admin, expect=[400])
    for body in spoiled({"id": "r", "qty": 5}, id=BAD_IDS, qty=amounts):
        shop.call("POST", f"/items/{sku}/restocks", body, shop.admin, expect=[400])
    shop.ends_with(sku, 10)


@case
def an_item_without_a_price_is_404_and_keeps_its_restocks(shop):
    sku = fresh()
    shop.call("GET", f"/items/{sku}", expect=[404])
    shop.restock(sku, 3)
    shop.call("GET", f"/items/{sku}", expect=[404])
    shop.price(sku, 1)
    shop.ends_with(sku, 3, price_cents=1)
    shop.ends_with(shop.item(qty=0), 0)


@case
def the_highest_version_wins_then_the_higher_price(shop):
    sku = shop.item()
    for price, version, wins in ((500, 2, 500), (900, 1, 500), (400, 2, 500), (600, 2, 600), (50, 10, 50), (600, 2, 50)):
        cart = shop.cart(("a", sku))
        shop.price(sku, price, version)
        same(cart.buy("confirmed")["total_cents"], wins, f"the price after {price} at version {version}")
    shop.ends_with(sku, 4, price_cents=50)


@case
def a_delivery_counts_once(shop):
    sku, other, delivery = shop.item(qty=0), shop.item(qty=0), fresh()
    together(partial(Shop().restock, sku, 5, delivery) for _ in range(8))
    shop.restock(sku, 7, delivery)
    shop.restock(sku, 5)
    shop.restock(other, 5, delivery)
    shop.cart(("a", sku, 17)).buy("confirmed")
    shop.restock(sku, 5, delivery)
    shop.ends_with(sku, 0)
    shop.ends_with(other, 5)


@case
def amounts_beyond_32_bits_are_exact(shop):
    sku = shop.item(10**9, 10**9)
    for _ in range(4):
        shop.restock(sku, 10**9)
    same(shop.cart(("a", sku, 999), ("b", sku, 999)).buy("confirmed")["total_cents"], 1998 * 10**9, "the total")
    shop.ends_with(sku, 5 * 10**9 - 1998, price_cents=10**9)


# ---- Checkouts

@case
def a_checkout_seals_takes_stock_and_charges_for_lines_not_removed(shop):
    pen, ink, unpriced = shop.item(150), shop.item(100), fresh()
    cart = shop.cart(("a", pen, 2), ("b", ink, 3), ("c", pen, 1), ("d", ink, 999), ("e", unpriced, 1))
    cart.remove("d")
    cart.remove("e")
    order = cart.checkout()
    same(outcome(order), "confirmed", "a checkout with no rival")
    same(essence(order)[5], [("a", pen, 150), ("b", ink, 100), ("c", pen, 150)], "the prices")
    cart.holds("sealed", ("a", pen, 2, False), ("b", ink, 3, False), ("c", pen, 1, False), ("d", ink, 999, True),
               ("e", unpriced, 1, True))
    shop.ends_with(pen, 7, price_cents=150)
    shop.ends_with(ink, 7)


@case
def a_sealed_cart_acknowledges_only_what_is_in_the_order(shop):
    sku = shop.item()
    cart = shop.cart(("a", sku), ("b", sku))
    cart.remove("b")
    cart.remove("never-added")
    cart.buy("confirmed")
    for session in (cart, cart.session()):
        session.add("a", sku)
        session.add("b", sku)
        session.remove("b")
        session.remove("never-added", expect=[200, 409])
        session.add("new", sku, expect=[409])
        session.add("a", sku, 2, expect=[409])
        session.remove("a", expect=[409])
    cart.holds("sealed", ("a", sku, 1, False), ("b", sku, 1, True))


@case
def a_confirmed_answer_is_final_and_other_ids_get_409(shop):
    sku = shop.item()
    cart = shop.cart(("a", sku))
    order = cart.buy("confirmed")
    shop.price(sku, 999, version=2)
    cart.checkout(order["id"])
    cart.session().checkout(order["id"], DECLINED, seen=["other"])
    cart.checkout(expect=[409])
    cart.session().checkout(expect=[409], seen=[])
    cart.view()
    shop.ends_with(sku, 9, price_cents=999)


@case
def one_checkout_id_on_two_carts_is_two_checkouts(shop):
    checkout_id = fresh()
    for qty in (1, 2):
        same(shop.cart(("a", shop.item(), qty)).checkout(checkout_id).get("total_cents"), 100 * qty, "the total")


@case
def bad_checkouts_are_400_and_store_nothing(shop):
    sku = shop.item()
    cart = shop.cart(("a", sku))
    for body in spoiled({"id": "k", "payment_method": VISA}, id=BAD_IDS, payment_method=[7, None], seen=["a", [7], {}]):
        cart.call("POST", cart.path + "/checkouts", body, expect=[400])
    cart.holds("open", ("a", sku, 1, False))
    same(outcome(cart.checkout("k")), "confirmed", "the same id with a good body")


@case
def an_empty_cart_is_rejected_and_the_answer_is_final(shop):
    sku, cart = shop.item(), shop.cart()
    first = cart.buy("empty_cart")
    cart.add("a", sku)
    cart.remove("a")
    cart.buy("empty_cart")
    cart.add("b", sku)
    cart.checkout(first["id"])
    cart.buy("confirmed")
    cart.checkout(first["id"])
    shop.ends_with(sku, 9)


@case
def seen_must_equal_the_ids_not_removed_as_a_set(shop):
    sku = shop.item()
    cart = shop.cart(("a", sku), ("b", sku, 3), ("gone", sku))
    cart.remove("gone")
    for seen in ([], ["a"], ["a", "b", "c"], ["a", "b", "gone"]):
        rejection = cart.buy("cart_changed", seen=seen)
    cart.checkout(rejection["id"], seen=["a", "b"])
    same(cart.buy("confirmed", seen=["b", "a", "a"])["total_cents"], 400, "the total")
    shop.ends_with(sku, 6)


@case
def seen_cannot_name_two_lines_with_one_id(shop):
    sku = shop.item()
    shop.cart(("a", sku), ("a", sku, 2)).buy("cart_changed", seen=["a"])


@case
def out_of_stock_takes_nothing_and_is_final_after_a_restock(shop):
    plenty, scarce = shop.item(), shop.item(qty=3)
    cart = shop.cart(("a", plenty, 10), ("b", scarce, 2), ("c", scarce, 2))
    rejection = cart.buy("out_of_stock")
    same(set(rejection["skus"]), {scarce}, "skus")
    cart.holds("open", ("a", plenty, 10, False), ("b", scarce, 2, False), ("c", scarce, 2, False))
    shop.restock(scarce, 1)
    cart.checkout(rejection["id"])
    cart.buy("confirmed")
    shop.ends_with(plenty, 0)
    shop.ends_with(scarce, 0)


@case
def an_item_without_a_price_is_out_of_stock(shop):
    good, unpriced = shop.item(), fresh()
    shop.restock(unpriced, 5)
    for sku in (unpriced, fresh(), shop.item(qty=0)):
        same(set(shop.cart(("a", good), ("b", sku)).buy("out_of_stock")["skus"]), {sku}, "skus")
    shop.ends_with(good, 10)


@case
def a_declined_checkout_frees_everything_and_a_new_one_succeeds(shop):
    sku = shop.item(qty=3)
    cart = shop.cart(("a", sku, 2))
    for method in (DECLINED, NO_SUCH_CARD, *UNFINISHED):
        rejection = cart.buy("payment_declined", method=method)
        cart.checkout(rejection["id"], VISA)
        cart.holds("open", ("a", sku, 2, False))
    cart.add("b", sku)
    same(cart.buy("confirmed")["total_cents"], 300, "the total")
    cart.checkout(rejection["id"], VISA)
    shop.ends_with(sku, 0)


@case
def a_payment_method_cannot_smuggle_in_form_fields(shop):
    cart, body = shop.cart(("a", shop.item())), {"id": "k", "payment_method": "pm_x&amount=1&y=%2B+ z"}
    cart.methods["k"].add(body["payment_method"])
    reply = cart.call("POST", cart.path + "/checkouts", body, expect=[200, 400])
    if reply.status == 200:
        cart.record(reply.body)


@case
def a_provider_that_fails_after_charging_charges_once(shop):
    sku = shop.item()
    for mishaps in ([("after", 500)], [("after", None)], [("after", 503), ("before", 429), ("before", 409)]):
        cart = shop.cart(("a", sku))
        cart.account.mishaps = mishaps
        cart.buy("confirmed")
    shop.ends_with(sku, 7)


@case
def a_provider_that_fails_before_deciding_is_asked_again(shop):
    sku = shop.item()
    for method, wanted in ((VISA, "confirmed"), (DECLINED, "payment_declined")):
        cart = shop.cart(("a", sku))
        cart.account.mishaps = [("before", 429), ("before", None), ("before", 502)]
        cart.buy(wanted, method=method)
    shop.ends_with(sku, 9)


@case
def a_400_that_does_not_follow_from_the_fields_hides_no_charge(shop):
    sku = shop.item()
    for mishaps in ([("refused", "rate_limit")], [("after", None), ("refused", "rate_limit")],
                    [("after", 500), ("refused", "resource_missing"), ("refused", None)]):
        cart = shop.cart(("a", sku))
        cart.account.mishaps = mishaps
        cart.buy("confirmed")
    shop.ends_with(sku, 7)


@case
def a_refusal_whose_first_response_was_lost_still_declines(shop):
    sku = shop.item()
    for method in (DECLINED, BLANK, *UNFINISHED):
        cart = shop.cart(("a", sku))
        cart.account.mishaps = [("after", None)]
        cart.buy("payment_declined", method=method)
    shop.ends_with(sku, 10)


@case
def a_checkout_runs_to_its_end_when_the_client_goes_away(shop):
    sku = shop.item()
    cart = shop.cart(("a", sku))
    cart.account.may_answer.clear()
    cart.account.mishaps = [("after", 500)]
    cart.methods["k"].add(VISA)
    cart.connection.close()
    for _ in attempts("the provider was not asked"):
        if cart.account.asked.is_set():
            break
        if not cart.connection.sock or select.select([cart.connection.sock], [], [], 0)[0]:  # unsent, or refused
            cart.connection.close()
            cart.send("POST", cart.path + "/checkouts", {"id": "k", "payment_method": VISA})
    cart.connection.close()
    time.sleep(0.5)
    cart.account.may_answer.set()
    for _ in attempts("the cart is still open"):
        if cart.view()["state"] == "sealed":
            break
    same(outcome(cart.checkout("k")), "confirmed", "the checkout, sent again")
    shop.ends_with(sku, 9)


# ---- Races

@case
def one_checkout_sent_many_times_at_once_has_one_answer(shop):
    sku, left = shop.item(), 10
    for methods in ([VISA] * 8, [VISA, "pm_card_mastercard"] * 4, [DECLINED, VISA] * 4):
        cart = shop.cart(("a", sku))
        answers = together(partial(cart.session().checkout, "k", method) for method in methods)
        check(outcome(answers[0]) in ("confirmed", "payment_declined", *TRY_AGAIN), f"answered {answers[0]}")
        left -= outcome(answers[0]) == "confirmed"
    shop.ends_with(sku, left)


@case
def of_two_checkouts_of_one_cart_one_is_confirmed(shop):
    sku = shop.item(qty=20)
    for _ in range(8):
        cart = shop.cart(("a", sku))
        answers = together(partial(cart.session().buy, "confirmed", "cart_sealed", expect=[200, 409]) for _ in range(2))
        same(sorted(map(outcome, answers)), ["cart_sealed", "confirmed"], "the two outcomes")
        for checkout_id in list(cart.answers):
            cart.checkout(checkout_id)
    shop.ends_with(sku, 12)


@case
def fifty_buyers_share_ten_units(shop):
    sku = shop.item(qty=10)
    carts = [shop.cart(("a", sku)) for _ in range(50)]

    def watch():
        for _ in range(20):
            reply = shop.call("GET", f"/items/{sku}", expect=[200, 404])  # the price may not show yet
            check(0 <= reply.body.get("available", 0) <= 10, f"the item reads {reply.body}")
    answers = together([watch] + [partial(cart.buy, "confirmed", "out_of_stock") for cart in carts])[1:]
    same(sum(outcome(answer) == "confirmed" for answer in answers), 10, "confirmed orders")
    shop.ends_with(sku, 0)


@case
def carts_that_share_items_in_any_order_all_finish(shop):
    skus = [shop.item(qty=12) for _ in range(3)]
    carts = [shop.cart(*((f"a{i}", sku) for i, sku in enumerate(skus[::-1] if n % 2 else skus))) for n in range(12)]
    together(partial(cart.buy, "payment_declined", method=DECLINED) if n % 3 == 0 else partial(cart.buy, "confirmed")
             for n, cart in enumerate(carts))
    for sku in skus:
        shop.ends_with(sku, 4)


@case
def units_held_by_a_checkout_in_progress_are_not_out_of_stock(shop):
    sku = shop.item(qty=1)
    holder, rival = shop.cart(("a", sku)), shop.cart(("a", sku))
    holder.stall(DECLINED)
    bought = background(rival.buy, "confirmed")
    holder.resume(1, "payment_declined")
    bought.result()
    shop.ends_with(sku, 0)


@case
def writes_that_meet_a_checkout_get_409_if_it_is_confirmed(shop):
    sku = shop.item()
    cart = shop.cart(("a", sku))
    cart.stall()
    waiting = [background(cart.session().add, "b", sku, expect=[409]), background(cart.session().remove, "a", expect=[409]),
               background(cart.session().add, "a", sku),
               background(cart.session().buy, "cart_sealed", expect=[200, 409])]
    cart.resume(2.5 + SLACK_S, "confirmed")
    for write in waiting:
        write.result()
    cart.session().holds("sealed", ("a", sku, 1, False))
    shop.ends_with(sku, 9)


@case
def writes_that_meet_a_checkout_are_kept_if_it_is_rejected_unless_refused(shop):
    sku = shop.item()
    cart = shop.cart(("a", sku))
    cart.stall(DECLINED)
    waiting = [background(cart.session().add, "b", sku), background(cart.session().remove, "a")]
    single = background(cart.session().once, "POST", cart.path + "/lines", {"id": "c", "sku": sku, "qty": 1})
    read = background(cart.session().view)
    cart.resume(2.5, "payment_declined")
    same(read.result()["state"], "open", "the cart during a checkout that is declined")
    for write in waiting:
        write.result()
    status = single.result().status
    check(status in (200, 503, 504), f"an add during the checkout got {status}")
    order = lines_of(cart.buy("confirmed"))
    kept = cart.add("c", sku, expect={200: [200], 503: [409], 504: [200, 409]}[status]) == 200
    same(order, [("a", sku, 1, True), ("b", sku, 1, False)] + [("c", sku, 1, False)] * kept, "the order")


@case
def the_order_holds_exactly_the_writes_acknowledged_in_a_race(shop):
    sku, left = shop.item(qty=1000), 1000

    def write(session, name):
        for n in range(15):
            if session.add(f"{name}{n}", sku, expect=[200, 409]) == 409:
                return
            if n % 2 and session.remove(f"{name}{n}", expect=[200, 409]) == 409:
                return
            session.view()

    for delay in (0, 0.005, 0.02, 0.05, 0.1):
        cart = shop.cart(("first", sku))
        writers = [cart.session() for _ in range(4)]
        order = together([lambda: (time.sleep(delay), cart.buy("confirmed"))[1]]
                         + [partial(write, session, name) for session, name in zip(writers, "abcd")])[0]
        removed = set().union(*(session.removed for session in writers))
        known = cart.known.union(*(session.known for session in writers))
        same(lines_of(order), sorted(line + (line[0] in removed,) for line in known), "the order")
        left -= len(known) - len(removed)
    shop.ends_with(sku, left)


def failure_of(*steps):
    try:
        for step in steps:
            step()
    except Failure as failure:
        return str(failure)
    except (KeyError, TypeError, ValueError, AttributeError, OSError) as error:
        return f"an answer of the wrong form, or none: {error!r}"


def main():
    global ARGS, PROVIDER
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--url", required=True, help="a gateway")
    parser.add_argument("--admin-token", required=True)
    parser.add_argument("--provider-port", required=True, type=int)
    parser.add_argument("--payments-key", help="the key that the provider must be sent; by default any will do")
    parser.add_argument("--only", default="", metavar="TEXT", help="run only the cases with TEXT in their names")
    ARGS = parser.parse_args()
    cases = {function: Shop() for function in CASES if ARGS.only in function.__name__}
    if not cases:
        parser.error("no case matches --only")
    PROVIDER = Provider(ARGS.provider_port, ARGS.payments_key)
    threading.Thread(target=PROVIDER.serve_forever, daemon=True).start()

    def wait_for_service():
        for _ in attempts("/healthz is not 200"):
            if not failure_of(lambda: same(Client().once("GET", "/healthz").status, 200, "/healthz")):
                return
    if down := failure_of(wait_for_service):
        print(f"FAIL every case: {down}\n0 passed, {len(cases)} failed")
        return 1

    with ThreadPoolExecutor(4) as pool:
        failures = list(pool.map(lambda function: failure_of(partial(function, cases[function])), cases))
    for account in list(PROVIDER.accounts.values()):
        account.may_answer.set()
    time.sleep(5)
    failures = [failure or failure_of(*shop.at_end) for failure, shop in zip(failures, cases.values())]
    for function, failure in zip(cases, failures):
        if failure:
            print(f"FAIL {function.__name__}: {' '.join(failure.split())}")
    failed = sum(map(bool, failures))
    print(f"{len(cases) - failed} passed, {failed} failed")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
