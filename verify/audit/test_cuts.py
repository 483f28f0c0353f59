"""The rules of a restored cut find each kind of wrong one: python3 verify/audit/test_cuts.py"""

import unittest

from cuts import Restore, broken_rules

ORDER = {"status": "confirmed", "charge_id": "pi_1"}


def attempt(op, cart, t0, status=200, reply=None):
    return {"op": op, "key": cart, "body": {"id": "a"}, "t0": t0, "t1": t0 + 1, "status": status, "reply": reply or {}}


ATTEMPTS = [
    attempt("add", "bought", 0),
    attempt("checkout", "bought", 2, reply=ORDER),
    attempt("add", "early", 4),
    attempt("add", "refused", 6, 503),
    attempt("add", "unknown", 8, 504),
    attempt("add", "first", 12),
    attempt("add", "second", 14),
]


def rules(*carts, order=ORDER):
    exported = [{"key": cart, "value": {"lines": [{"id": "a"}]}} for cart in ("bought", *carts)]
    exported[0] |= {"sealed": order} if order else {}
    return " ".join(broken_rules(ATTEMPTS, 10, exported))


class Cuts(unittest.TestCase):
    def test_a_cut_may_fall_anywhere_after_the_backup_began(self):
        for later in [], ["unknown"], ["first"], ["first", "second"]:
            self.assertEqual(rules("early", *later), "")

    def test_a_lost_line_or_order_is_found(self):
        self.assertIn("lacks 1 lines", rules())
        self.assertIn("lacks 1 orders", rules("early", order=None))

    def test_an_earlier_restore_excuses_only_what_it_can_have_forgotten_of_a_marked_cart(self):
        def after(*restore):
            return " ".join(broken_rules([attempt("add", "marked", 2)], 10, [], [Restore(*restore)]))

        self.assertEqual(after(1, 5, {"marked"}), "")
        for restore in (1, 5, {"other"}), (4, 5, {"marked"}), (0, 1, {"marked"}), (1, 11, {"marked"}):
            self.assertIn("lacks 1 lines", after(*restore))

    def test_a_refused_line_is_found(self):
        self.assertIn("only refused", rules("early", "refused"))

    def test_a_second_write_without_the_first_is_found(self):
        self.assertIn("no power cut", rules("early", "second"))


if __name__ == "__main__":
    unittest.main()
