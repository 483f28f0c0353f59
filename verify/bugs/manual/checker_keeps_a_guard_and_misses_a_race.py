"""What the `if` of a merge into a counter implies outlasts its step. So the checker accepts two programs with an unmarked race.

1. `give` merges `… for id in ids if cents > 0`, and then replies `so far` with `count(invited) * cents`, for any `cents`.
2. `ask` has such a merge in the `sealed` arm of a read. Its main line then gives `n == 0` as a final answer, although `n` still grows.
   That is the second example of docs/language.md, which is said to be rejected.
   (With --control, neither merge has its `if`.)
3. Each program that `becalm check` accepts is run as a cluster, and is asked the same thing before and after one more fact.

Expected: both programs are rejected.
The promise (docs/language.md, The guarantee): "What is not marked does not depend on order. An unmarked reply is final, or says
`so far` and is a lower bound, which no later fact contradicts."
"""

import json
import re

from _user import CONTROL, Server, becalm, conclude, write

GIFTS = """role Card by card: Text, replicas 3
state guests at Card: Set<Text>
state gifts at Card: Counter sealed with Int
request invite(card: Text, id: Text) = POST "/{card}/facts"
request give(card: Text, ids: Set<Text>, cents: Int) = POST "/{card}/questions"
invite |> merge id into guests[card] |> reply {}
give
  |> read guests[card] as invited
  |> merge cents into gifts[card] by id for id in ids if cents > 0
       else sealed => error 409 "closed" "This card is closed."
  |> reply so far count(invited) * cents
"""
VOTES = """role Poll by poll: Text, replicas 3
state votes at Poll: Counter sealed with Int
state totals at Poll: Counter sealed with Int
request vote(poll: Text, id: Text) = POST "/{poll}/facts"
request ask(poll: Text, ids: Set<Text>) = POST "/{poll}/questions"
vote |> merge 1 into votes[poll] by id else sealed => error 409 "closed" "This poll is closed." |> reply {}
ask
  |> read votes[poll] as n
       else sealed =>
         merge n into totals[poll] by id for id in ids if n > 0
           else sealed => error 409 "closed" "The totals are closed."
         |> reply { name: poll, nobody: n == 0 }
  |> let name = poll
  |> reply { name, nobody: n == 0 }
"""


def run():
    wrong = []
    for host, (name, program, kind) in enumerate(
        [("gifts", GIFTS, "a lower bound"), ("votes", VOTES, "a final answer")], 1
    ):
        write(f"{name}/{name}.calm", re.sub(r" if \w+ > 0", "", program) if CONTROL else program)
        r = becalm(f"check {name}")
        print(r.stdout, r.stderr)
        if r.returncode:
            assert "still growing" in r.stderr, r.stderr
            continue
        server = Server(f"up {name} --memory 128MiB", host)

        def ask():
            return server.ok("POST", "/a/questions", {"ids": ["x"], "cents": -500})  # noqa: B023

        first, _, second = ask(), server.ok("POST", "/a/facts", {"id": "y"}), ask()
        assert first != second, first
        wrong.append(f"{kind} went from {json.dumps(first)} to {json.dumps(second)}")
    return wrong and "programs with no mark are accepted, and " + ", and ".join(wrong)


conclude(run, "both programs are rejected")
