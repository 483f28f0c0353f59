"""Money moves exactly once, no balance goes below zero, and each refusal is true."""

from collections import Counter, defaultdict

from chat import ISSUER
from program import EXAMPLES, Program
from record import Workflow, maybe, sure, table, total

PAGES = 4  # Of the large account. The last is empty.


def entry_of(entry):
    return entry["id"], entry.get("from"), entry["to"], entry["amount"]


def largest(transfer):
    return max(body["amount"] for body in transfer.bodies)


def values_during(changes, field, transfer):
    """Those that a control can have had."""
    changes = [Workflow(t0=-2, t1=-1, reply={}), *changes]
    newest = max(change.t0 for change in changes if change.t1 < transfer.t0)
    return [change.reply.get(field) for change in changes if change.t0 < transfer.t1 and change.t1 > newest]


class Ledger(Program):
    source = EXAMPLES / "ledger/ledger.calm"
    routes = {"deposit": ("POST /accounts/{account}/deposits", 201), "transfer": ("POST /accounts/{account}/transfers", 201, 402, 403, 409),
              "freeze": ("PUT /accounts/{account}/frozen", 200), "cap": ("PUT /accounts/{account}/cap", 200),
              "statement": ("GET /accounts/{account}", 200), "page": ("GET /accounts/{account}?page={page}", 200)}
    writes = ("deposit", "transfer", "freeze", "cap")
    lies = {"statement": "cents", "transfer": "amount"}
    secrets = {"holder_keys": ISSUER["key_set"](b"audit" * 7)}

    def token(self, op: str, args: dict) -> str | None:
        is_holders = op in ("transfer", "statement", "page")
        return ISSUER["token"](self.secrets["holder_keys"], args["account"]) if is_holders else None

    def account(self):
        return self.recent("a", 1, 10, 0.01)

    def request(self):
        op = self.kind(deposit=12, transfer=60, freeze=3, cap=3, statement=22)
        return self.other_body(op, {"account": self.account(), "id": self.fresh(2000)})

    def other_body(self, op, args):
        while (to := self.account()) == args["account"]:
            pass
        return op, {**args, **{
            "deposit": {"amount": self.rng.randint(1, 150)}, "transfer": {"to": to, "amount": self.rng.randint(1, 100)},
            "freeze": {"frozen": self.chance(0.15)}, "cap": {"largest": self.rng.choice([None, 80])}}.get(op, {})}

    def notice(self, a):
        if a.op in ("statement", "page") and a.succeeded:
            a.reply["entries"] = list(map(entry_of, a.reply["entries"]))

    def large_key(self):
        payers = [f"payer{n}" for n in range(40)]
        return [[("deposit", {"account": payer, "id": "opening", "amount": 400}) for payer in payers],
                [("transfer", {"account": payer, "id": f"{n:032}", "to": "large", "amount": 1}) for n in range(300) for payer in payers]]

    def last_requests(self, record):
        accounts = record.values_of("account", "to")
        yield from (("statement", {"account": account}) for account in accounts if account != "large")
        yield from (("page", {"account": "large", "page": page}) for page in range(PAGES) if "large" in accounts)

    def check(self, record):
        came, gone, entries, failed = table(), table(), table(), defaultdict(list)
        transfers = record.workflows("transfer", "account", "id")
        for (account, id), move in [*record.workflows("deposit", "account", "id").items(), *transfers.items()]:
            if move.status == 409:
                failed[account].append(move)
            if move.status != 201:
                continue
            _, payer, payee, _ = entry = entry_of(move.reply)
            asked = [(id, account if "to" in body else None, body.get("to", account), body["amount"]) for body in move.bodies]
            record.need(entry in asked, "an entry that nobody asked for", move)
            came[payee][entry] = entries[payee][entry] = entries[account][entry] = move.times
            if payer:
                gone[account][entry] = move.times

        def least(account, during):
            return total(sure(came[account], during.t0)) - total(maybe(gone[account], during.t1))

        for (account, _), transfer in transfers.items():
            if transfer.reply.get("code") == "short":
                record.need(least(account, transfer) < largest(transfer), "short while there was money", transfer)
        for a in record.successes("statement") + record.successes("page"):
            account = a.args["account"]
            held = sum(largest(move) for move in failed[account] if move.t0 < a.t1 and move.t1 > a.t0)
            most = total(maybe(came[account], a.t1)) - total(sure(gone[account], a.t0))
            record.need(max(least(account, a) - held, 0) <= a.reply["cents"] <= most, "money is not conserved", a)
        record.grows("statement", "account", lambda reply: set(reply["entries"]), entries, set)
        paged = [entry for a in record.successes("page")[-PAGES:] for entry in a.reply["entries"]]
        record.need(Counter(paged) == Counter(list(entries["large"])), "the pages do not have each entry once", len(paged))
        self.check_controls(record, transfers)

    def check_controls(self, record, transfers):
        changes = defaultdict(list)
        for op, field in ("freeze", "frozen"), ("cap", "largest"):
            for (account, _), change in record.workflows(op, "account", "id").items():
                record.need(any(body[field] == change.reply.get(field) for body in change.bodies), "a control that nobody set", change)
                changes[account, field].append(change)
        for (account, _), transfer in transfers.items():
            code = transfer.reply.get("code")
            frozen, caps = (values_during(changes[account, field], field, transfer) for field in ("frozen", "largest"))
            record.need(any(bool(value) == (code == "frozen") for value in frozen), "a freeze was misread", transfer)
            if code == "capped":
                record.need(any(cap and largest(transfer) > cap for cap in caps), "a cap was misread", transfer)
            if code is None:
                record.need(any(not cap or transfer.reply["amount"] <= cap for cap in caps), "a cap was passed", transfer)
