"""A program with no mark passes `becalm check`, and what it stores and answers depends on the order of two requests.

Steps: `join` reads a team, works out a fee that divides by the places left, and merges the new member. When the team is full, that divides by zero.
Ada and Bob each ask to join two teams of one, in opposite orders. Each then repeats the request.
Expected: the checker rejects the program, as it does such arithmetic in a rule. Or else both teams end the same.
Promise: the brief, "Anything order-sensitive must be marked explicitly, and the type checker should reject unmarked cases";
docs/language.md, "What is not marked does not depend on order" and "The marks are a program's complete list of races"; P70.
--control: the teams have three places, so nothing divides by zero."""

from _common import CONTROL, Cluster, check, main, need

PROGRAM = """role Team by team: Text, replicas 3
state members at Team: Set<Text>
request join(team: Text, user: Text, places: Int(1..99)) = POST "/teams/{team}"
request show(team: Text) = GET "/teams/{team}"
join
  |> read members[team] as so_far
  |> let fee = 1000 / (places - count(so_far))
  |> merge user into members[team]
  |> reply {}
show |> read members[team] as all |> reply so far all
"""


def test():
    is_accepted, said = check(PROGRAM)
    print(said)
    if not is_accepted:
        need("so_far" in said, said)
        return False, f"the program is rejected: {said}"
    with Cluster(PROGRAM) as rig:

        def join(team, user):
            return rig.send("POST", f"/teams/{team}", {"user": user, "places": 3 if CONTROL else 1})[0]

        answers = {
            team: [(user, join(team, user)) for user in users * 2]
            for team, users in (("x", ["ada", "bob"]), ("y", ["bob", "ada"]))
        }
        x, y = (rig.send("GET", f"/teams/{team}") for team in "xy")
        need(x[0] == y[0] == 200 and x[1], "nobody has joined")
        return (
            x != y,
            f"`check` {'warns' if 'warning' in said else 'gives no warning'}; the same requests leave {x[1]} in one order, and {y[1]} in the other; answers: {answers['x']}",
        )


main(test)
