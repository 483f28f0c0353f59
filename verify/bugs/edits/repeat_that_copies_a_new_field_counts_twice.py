"""A request that counts the records that it has read counts one with a new `?` field twice: once under each version.

Steps: `settle` reads a set of pledges, and adds each to a counter, `by` that pledge. `becalm upgrade` gives pledges `note?`, with no option.
Pledge 100 with a note, and settle. `becalm rollback`, and send the same `settle` again. (So would a gateway that the second pass has yet to reach.)
Expected: the total stays 100 (P124), or the edit is refused, as it is if a rule does the same counting.
Control: the pledge has no note."""

from _edits import CONTROL, Live, bug, edited, main, need, ok

V1 = """
role Fund by fund: Text, replicas 3
type Pledge = { id: Int, cents: Int(1..999) }
state pledges at Fund: Set<Pledge>
state total at Fund: Counter
request promise(fund: Text, pledge: Pledge) = POST "/funds/{fund}/pledges"
request settle(fund: Text) = PUT "/funds/{fund}/settled"
request show(fund: Text) = GET "/funds/{fund}"
promise |> merge pledge into pledges[fund] |> reply {}
settle |> read pledges[fund] as all |> merge one.cents into total[fund] by one for one in all |> reply {}
show |> read total[fund] as cents |> reply so far { cents }
"""


def test():
    with Live() as it:
        it.start(V1)
        it.edit(edited(V1, "999) }", "999), note?: Text }"), *["--accept-repeats"] * CONTROL)
        need(
            it.ask(
                "POST",
                "/funds/a/pledges",
                {"pledge": {"id": 1, "cents": 100} | ({} if CONTROL else {"note": "good luck"})},
            )
            == {},
            "the pledge failed",
        )
        need(
            it.ask("PUT", "/funds/a/settled") == {} and it.ask("GET", "/funds/a") == {"cents": 100},
            "the first try failed",
        )
        it.go_back()
        it.ask("PUT", "/funds/a/settled", patience=10)
        got = it.ask("GET", "/funds/a")
        need(isinstance(got, dict), f"the read got {got}")
        if got != {"cents": 100}:
            bug(f"the edit is accepted; one pledge of 100 and a repeated `settle` make {got['cents']}")
        ok("the pledge counts once")


main(test)
