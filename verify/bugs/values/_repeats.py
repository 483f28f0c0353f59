"""A program, and one accepted edit that changes each of its requests."""

from _edits import CONTROL, HARMLESS, edited

V1 = """
setting pay_url: Text
role Fund by fund: Text, replicas 3
state total at Fund: Counter
state donors at Fund: Set<Text> limit 1 ordered "the first stays"
service charge(cents: Int) = POST "{pay_url}/charge" { json { cents } retry for 23 hours answer 200 paid: {} }
request pay(fund: Text, id: Text, cents: Int(1..999), parts: Int(0..12)) = POST "/pay/{fund}"
pay |> once id at Fund[fund] ordered "the first counts" |> call charge(cents) as receipt |> reply { cents }
request give(fund: Text, id: Text, cents: Int(1..999)) = POST "/give/{fund}"
give |> merge cents into total[fund] by id |> reply {}
request show(fund: Text) = GET "/show/{fund}"
show |> read total[fund] as cents |> reply so far { cents }
"""
V2 = (
    V1 + HARMLESS
    if CONTROL
    else edited(
        V1,
        "pay |> once",
        "pay |> let part = cents / parts |> once",
        "receipt |> reply { cents }",
        "receipt |> reply { cents, part }",
        "give |> merge",
        'give |> merge id into donors[fund] else full => error 413 "full" "Nothing was stored."\n  |> merge',
    )
)
