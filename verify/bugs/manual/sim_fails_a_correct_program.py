"""`becalm sim`, a step of the tutorial, says that a correct program breaks a promise if one request has many steps and no `once`.

1. A request merges into eight fields of a state that has a `limit`, one after another. (With --control, into two.)
2. `becalm sim` runs 100 seeds of it.

Expected: every seed passes.
The promise (the command's own words): "A program that passes `becalm check` should break no promise".
"""

import re

from _user import CONTROL, becalm, conclude, must, write


def run():
    fields = range(2 if CONTROL else 8)
    write(
        "cards/cards.calm",
        "role Card by card: Text, replicas 3\nstate log at Card: { "
        + ", ".join(f"f{n}: Set<Text>" for n in fields)
        + ' } limit 40 ordered "the first facts get in"\nrequest add(card: Text, text: Text) = POST "/cards/{card}"\nadd\n'
        + "".join(
            f'  |> merge text into log[card].f{n} else full => error 413 "full" "This card is full."\n' for n in fields
        )
        + "  |> reply {}\n",
    )
    must("check cards")
    r = becalm("sim cards --seeds 100")
    if r.returncode == 0:
        return
    found = re.search(r"seed \d+: broken promise.*", r.stdout + r.stderr)
    assert found, r.stderr[-600:]
    return f'`becalm sim` says "{found[0]}", and tells the user not to rely on the request'


conclude(run, "every seed passes")
