"""A program with a `Bounded` counter, and the edits that retire it."""

from _edits import CONTROL, edited, need

V1 = """
role Shop by shop: Text, replicas 3
state units at Shop: Bounded
state sales at Shop: Ordered<Int> = 0
request sell(shop: Text, id: Int) = POST "/shops/{shop}/sales"
request sold(shop: Text) = GET "/shops/{shop}/sales"
sell |> once id at Shop[shop] |> fold sales[shop] from before to after = before + 1 ordered "in order of arrival" |> reply { sales: after }
sold |> read sales[shop] as now ordered "the count of the moment" |> reply { sales: now }
"""
RESTOCK = """request restock(shop: Text, id: Int, qty: Int(1..999)) = POST "/shops/{shop}/restocks"
restock |> merge qty into units[shop] by id |> reply {}
"""


def retire(it):
    """Stores units and sales, retires `units`, and builds four later edits, so that no build carries the first version.
    The control leaves `units` declared and unused. Gives the last program."""
    it.start(V1 + RESTOCK)
    for shop in range(20):
        need(it.ask("POST", f"/shops/s{shop}/restocks", {"id": 1, "qty": 100 + shop}) == {}, "a restock failed")
        need(it.ask("POST", f"/shops/s{shop}/sales", {"id": 1}) == {"sales": 1}, "a sale failed")
    program = V1 if CONTROL else edited(V1, "state units at Shop: Bounded", "retired state units")
    it.edit(program)
    for edit in range(4):
        program += f"// Edit {edit}.\n"
        it.start(program)
    need(it.ask("GET", "/shops/s0/sales") == {"sales": 1}, "the edited program does not serve")
    return program
