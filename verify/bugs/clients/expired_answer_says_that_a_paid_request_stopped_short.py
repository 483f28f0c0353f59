"""A request merges before its `once`, pays, and ends. Once its answer has expired or been erased, its repeat gets 500 `partly_done` in place of 410.

Steps: two users pay. One answer expires after 3 s, and the other user is erased at once. Both repeat.
Expected: 410. `partly_done` says that "the rest is not done", which is the payment.
Promise: P111, "A repeat of a request whose answer has expired gets 410"; P150, "An erased key and its answers get 410 for good".
--control: the merge comes after the `once`."""

from _clients import CONTROL, Up, bug, main, need, ok, until
from _rig import Provider

MERGE, ONCE = "|> merge id into seen[shop]", '|> once id at Till[user] for 3 seconds ordered "the first counts"'
PROGRAM = """setting pay_url: Text
role Till by user: Text, replicas 3
state seen at Till: Set<Text>
service charge(id: Text) = POST "{pay_url}/charges" {
  json { id }
  retry for 23 hours
  answer 200 paid: { id: Text }
}
request pay(shop: Text, user: Text, id: Text) = PUT "/payments/{shop}/{user}/{id}"
request forget(user: Text) = DELETE "/users/{user}"
pay STEPS |> call charge(id) as receipt |> reply receipt
forget |> once user at Till[user] for 1 days |> erase Till[user] within 30 days ordered "a payment may come first" |> reply {}
""".replace("STEPS", f"{ONCE} {MERGE}" if CONTROL else f"{MERGE} {ONCE}")


def test():
    provider = Provider()
    with Up() as it:
        it.start(PROGRAM)

        def pay(user):
            return it.once("PUT", f"/payments/north/{user}/7")[0]

        need(
            all(isinstance(it.ask("PUT", f"/payments/north/{user}/7"), dict) for user in ("ada", "bob"))
            and it.ask("DELETE", "/users/bob") == {},
            "a first request failed",
        )
        erased = it.ask("PUT", "/payments/north/bob/7")
        need(until(lambda: pay("ada") != 200, 60), "the answer did not expire")
        expired = it.ask("PUT", "/payments/north/ada/7")
        need(len(provider.charges) == 2, f"{len(provider.charges)} charges")
        if (expired, erased) != (410, 410):
            bug(
                f"both requests had paid and ended; the repeat of the expired one got {expired}, and that of the erased one {erased}"
            )
        ok("both repeats got 410")


main(test)
