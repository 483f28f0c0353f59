"""`becalm run` takes a time that grows with the square of a step's keys, so it answers 504 for ever where a cluster answers at once.

1. One request issues gift cards with the numbers 0 to 11,999, by one merge. Its body is under 64 KiB, and it is well within the budget.
   (With --control there are 200.)
2. It is sent to a cluster, and then to `becalm run`, where it is repeated for 20 s.

Expected: both answer 200.
The promise (docs/language.md, The guarantee): "A program has a meaning on one machine, which `becalm run` executes".
"""

from _user import CONTROL, Server, conclude, write


def run():
    write(
        "cards/cards.calm",
        """role Card by card: Int, replicas 3
state issued at Card: Flag
request issue(cards: Set<Int>) = POST "/cards"
issue |> merge true into issued[card] for card in cards |> reply count(cards)
""",
    )
    body = {"cards": list(range(200 if CONTROL else 12000))}
    assert Server("up cards --memory 256MiB").ok("POST", "/cards", body) == len(body["cards"])
    status, answer = Server("run cards", 2).ask("POST", "/cards", body, patience=20)
    return status != 200 and f"a cluster answers 200, and `becalm run` still {status} after 20 s of repeats"


conclude(run, "both answer 200")
