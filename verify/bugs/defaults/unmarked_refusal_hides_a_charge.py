"""A program that `becalm check` passes without a warning says "Nothing was charged" of a card that was charged.

Steps: the service's refusal is declared in the plain way, as `answer 400 refused: {}`. The provider charges the first attempt, and a proxy turns
the response into a 502. The provider refuses the retry with a 400 for its rate limit, before it looks the key up, as Quillmart's provider may.
Expected: the client is not told of a refusal. Or `becalm check` rejects a refusal that does not say whether it counts for a call in doubt.
Promise: the brief, "the type checker should reject unmarked cases" and "charged exactly once"; docs/language.md, "Repeats do no harm"; P70, P96.
--control: the retry is not refused."""

from _common import CONTROL, Cluster, check, main, need

PROGRAM = """setting pay_url: Text
role Till by id: Text, replicas 3
service charge(cents: Int) = POST "{pay_url}/charges" {
  form { cents }
  retry for 23 hours
  answer 200 paid: { id: Text }
  answer 400 refused: {}
}
request pay(id: Text, cents: Int) = PUT "/payments/{id}"
pay
  |> once id at Till[id] ordered "the first amount under an id counts"
  |> call charge(cents) as receipt
       else refused => error 402 "refused" "Nothing was charged."
  |> reply receipt
"""


def test():
    is_accepted, said = check(PROGRAM)
    print(said)
    if not is_accepted:
        need("answer" in said, said)
        return False, f"the program is rejected: {said}"
    with Cluster(PROGRAM) as rig:
        provider = rig.provider

        def respond(*attempt):
            if len(provider.attempts) == 2 and not CONTROL:
                return 400, {"code": "rate_limit"}
            response = provider.charge(*attempt)
            return (502, {}) if len(provider.attempts) == 1 else response

        provider.respond = respond
        status, body = rig.send("PUT", "/payments/p", {"cents": 500}, patience=60)
        need(len(provider.attempts) >= 2 and provider.charges, "the call was not retried")
        return (
            status == 402,
            f"`check` {'warns' if 'warning' in said else 'gives no warning'}; the provider has {len(provider.charges)} charge; the client gets {status} {body}",
        )


main(test)
