"""A counter of pledges, and a set of notes."""

BASE = """
role Fund by fund: Text, replicas 3
state total at Fund: Counter
state notes at Fund: Set<{ id: Int, text: Text }>
state unused at Fund: Ordered<Int> = 0
request show(fund: Text) = GET "/funds/{fund}"
show |> read total[fund] as cents |> read notes[fund] as all |> reply so far { cents, all }
"""
PLEDGE = """
request pledge(fund: Text, id: Int, cents: Int(1..999)) = POST "/funds/{fund}/pledges"
pledge |> merge cents into total[fund] by id |> reply {}
"""
LOOK, REQUEST = ("GET", "/funds/a"), ("POST", "/funds/a/pledges", {"id": 7, "cents": 100})
