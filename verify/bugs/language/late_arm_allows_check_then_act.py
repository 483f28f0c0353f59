"""The checker accepts check-then-act if the check is a wait with a deadline, and one seat is then given to two clients.

Steps: a request waits for a seat to have an owner, and in its `late` arm merges its client as the owner. Two clients ask at once.
The same test written with `if` is rejected as "check-then-act on merged state".
Expected: `becalm check` rejects the program.
Promise (docs/language.md, `read`): "Whatever depends on a racy read, by its value, by the path taken or by a wait in `until` or `close`,
may be merged only after `once`, and never into the state that was read".
With --control the test is written with `if`."""

import concurrent.futures

from _twins import CONTROL, Twins, Unknown, verdict

TAKE_IT = 'merge user into owners[seat] |> reply "yours"'
TEST = (
    f'ordered "an owner may come at any time" |> if count(taken) < 1 => {TAKE_IT}'
    if CONTROL
    else f'until count(taken) >= 1 within 1 seconds ordered "an owner may come at any time" else late => {TAKE_IT}'
)
PROGRAM = (
    """
role Seat by seat: Text, replicas 3
state owners at Seat: Set<Text>

request claim(seat: Text, user: Text) = PUT "/seats/{seat}/{user}"

claim |> once user at Seat[seat] |> read owners[seat] as taken """
    + TEST
    + ' |> reply "taken"\n'
)
SEATS = 10


def main():
    with Twins(PROGRAM) as twins:
        if why := twins.refusal():
            if "check-then" not in why:
                raise Unknown(why)
            return f"ok: the program is rejected: {why}"
        cluster = twins.up()

        def claim(n):
            return cluster.ask("PUT", f"/seats/s{n // 2}/u{n % 2}", patience=60)[1]

        answers = list(concurrent.futures.ThreadPoolExecutor(2 * SEATS).map(claim, range(2 * SEATS)))
        twice = sum(answers[2 * n : 2 * n + 2] == ["yours", "yours"] for n in range(SEATS))
        return (
            f"BUG: check-then-act in a `late` arm is accepted, and {twice} of {SEATS} seats were given to both clients"
        )


verdict(main)
