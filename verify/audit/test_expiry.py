"""The rules of expiry find each lie in a short record."""

import unittest

from expiry import broken_rules
from programs import ANSWER_LIFETIME, IDLE_LIFETIME, SEALED_LIFETIME

GONE = 410, {"status": 410, "code": "expired"}
DECLINED = 200, {"status": "rejected", "reason": "payment_declined"}


def attempt(t, op, answer=(200, {}), id="a"):
    return {"op": op, "body": {"id": id, "sku": "s", "qty": 1}, "t0": t, "t1": t + 0.1, "status": answer[0], "reply": answer[1]}


def charge(t, id="a"):
    return {"t": t, "event": "charged", "form": {"description": f"cart/{id}"}}


class Rules(unittest.TestCase):
    def judge(self, *attempts, ledger=()):
        return list(broken_rules("cart", [attempt(0, "add"), *attempts], list(ledger)))

    def test_a_repeat_renews_nothing_and_an_answer_outlives_its_cart(self):
        record = [attempt(1, "checkout", DECLINED), attempt(IDLE_LIFETIME - 1, "add"), attempt(IDLE_LIFETIME, "view", GONE)]
        record += [attempt(ANSWER_LIFETIME, "checkout", DECLINED), attempt(ANSWER_LIFETIME + 1, "checkout", GONE)]
        self.assertEqual(self.judge(*record), [])

    def test_each_lie_is_found(self):
        for rule, found in [
            ("a 410 is malformed", self.judge(attempt(99, "view", (410, {})))),
            ("the cart expired early", self.judge(attempt(2, "add", id="b"), attempt(IDLE_LIFETIME, "view", GONE))),
            ("the cart expired early", self.judge(attempt(SEALED_LIFETIME, "view", GONE), ledger=[charge(2)])),
            ("the cart came back", self.judge(attempt(98, "view", GONE), attempt(99, "add"))),
            ("the cart was charged twice", self.judge(ledger=[charge(1), charge(99, "b")])),
            ("an answer expired early", self.judge(attempt(1, "checkout", DECLINED), attempt(ANSWER_LIFETIME, "checkout", GONE))),
            ("a checkout was answered after its end", self.judge(attempt(98, "view", GONE), attempt(99, "checkout", DECLINED))),
            ("a checkout got two answers", self.judge(attempt(1, "checkout", DECLINED), attempt(99, "checkout", (409, {})))),
            ("a checkout ran after its answer had expired",
             self.judge(attempt(1, "checkout", DECLINED), attempt(50, "checkout", GONE), ledger=[charge(99)])),
        ]:
            self.assertIn(rule, found)


if __name__ == "__main__":
    unittest.main()
