"""A response that fits only a `later answer` with a wider range is logged, and then cannot be read. The paid workflow panics, and nothing can end it.

Steps: the service has `answer 200 paid: { id: Text(1..8) }`, and the provider begins to give longer ids, so a call is stuck.
As docs/edits.md says, add `later answer 200 paid: { id: Text(1..64) }` and run `becalm upgrade`.
Expected: the call ends as paid, or the edit is refused.
Promise: docs/edits.md, "each call in flight takes that arm at its next retry"; P126, "A `later answer` ends the calls in flight that it fits".
--control: the call is stuck on a 201 with a short id, and the `later answer` for that has the same range."""

from _common import CONTROL, Cluster, check, main, need, send

OLD = """setting pay_url: Text
role Till by id: Text, replicas 3
service charge(cents: Int) = POST "{pay_url}/charges" {
  json { cents }
  retry for 23 hours
  answer 200 paid: { id: Text(1..8) }
}
request pay(id: Text) = PUT "/payments/{id}"
pay |> once id at Till[id] |> call charge(500) as receipt |> reply receipt
"""
STATUS, LONGEST, ID = (201, 8, "pi_1") if CONTROL else (200, 64, "pi_0123456789abcdef")
NEW = OLD.replace("8) }\n", f"8) }}\n  later answer {STATUS} paid: {{ id: Text(1..{LONGEST}) }}\n")


def test():
    need(*check(OLD))
    is_accepted, said = check(NEW, OLD)
    if not is_accepted:
        need(not CONTROL, said)
        return False, f"the edit is refused: {said.splitlines()[0]}"
    with Cluster(OLD) as rig:
        rig.provider.respond = lambda *_: (STATUS, {"id": ID})
        need(send("PUT", "/payments/a", patience=0)[0] == 504 and rig.provider.attempts, "the call is not stuck")
        need(*rig.upgrade(NEW))
        answers = [send("PUT", f"/payments/{id}", patience=25) for id in "ab"]
        print(rig.status(), rig.workflows(), sep="\n")
        panics = sum(rig.read(f"{node}.log").count("panicked") for node in rig.nodes)
        return (
            answers != [(200, {"id": ID})] * 2,
            f"the payment from before the edit gets {answers[0][0]}, and a new one {answers[1][0]}; the nodes have logged {panics} panics",
        )


main(test)
