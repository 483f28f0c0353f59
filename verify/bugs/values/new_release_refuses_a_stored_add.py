"""After the new release, the repeat of an acknowledged merge is told `sealed` though it is in the order, or `full` though it is stored.

Steps: under 901701b5, merge a record with a `?` field after an enum's payload into a set, and seal it. Merge it also into a set with `limit 1`.
Go to the new release, with the same program, and repeat both merges.
Expected: 200 for both (P5, P12, P13, P220). Control: the variant has no payload."""

from _edits import Up, bug, main, need, ok
from _release import PAYMENT, PROGRAM, start_old


def test():
    with Up() as it:
        start_old(it)

        def both():
            return [it.ask("POST", f"/{verb}/a", {"payment": PAYMENT}) for verb in ("add", "keep")]

        need(
            both() == [{}, {}] and len(it.ask("POST", "/finish/a", {})["order"]) == 1 and both() == [{}, {}],
            "the old release failed",
        )
        it.start(PROGRAM)
        got = both()
        if got != [{}, {}]:
            bug(
                f"the repeat of an add that is in the sealed order got {got[0]}, and that of one stored in a full key got {got[1]}; both got 200 before the release"
            )
        ok("both repeats got 200")


main(test)
