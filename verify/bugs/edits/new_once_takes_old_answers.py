"""A `once` that an edit puts before another in the same request takes over that one's stored answers.

Steps: `pay` has `once id at Till[till]`. Pay under id 7. An edit adds a branch for refunds, with a `once` of its own, and goes out with
`--accept-repeats`. No request is ever repeated. Ask for the refund of 7.
Expected: the refund runs, or the edit is refused. "Two of them never take each other's events for repeats, even if their role, key
and identity are the same: a payment and its refund can share an id" (language.md, `once`).
Control: the program has the branch from the start."""

from _edits import CONTROL, HARMLESS, Up, bug, edited, main, need, ok

V1 = """
role Till by till: Text, replicas 3
state book at Till: Set<Text>
request pay(till: Text, id: Int, cents: Int) = POST "/tills/{till}"
request show(till: Text) = GET "/tills/{till}"
show |> read book[till] as all |> reply so far { all }
pay
  |> once id at Till[till] ordered "the first body counts"
  |> merge "paid {id}" into book[till]
  |> reply { did: "payment" }
"""


def test():
    v2 = edited(
        V1,
        "cents: Int)",
        "cents: Int, refund: Option<Bool>)",
        "pay\n",
        """pay
  |> if refund == some(true) => once id at Till[till] ordered "the first body counts" |> merge "refunded {id}" into book[till] |> reply { did: "refund" }
""",
    )
    with Up() as it:
        it.start(v2 + HARMLESS if CONTROL else V1)
        need(it.ask("POST", "/tills/a", {"id": 7, "cents": 10}) == {"did": "payment"}, "the payment failed")
        it.edit(v2, "--accept-repeats")
        got, book = it.ask("POST", "/tills/a", {"id": 7, "cents": 10, "refund": True}), it.ask("GET", "/tills/a")
        need(isinstance(got, dict) and isinstance(book, dict), f"the refund got {got}, and the read {book}")
        if got != {"did": "refund"} or book != {"all": ["paid 7", "refunded 7"]}:
            bug(f"the first request for a refund got 200 {got}, and the book has {book['all']}")
        ok("the refund ran")


main(test)
