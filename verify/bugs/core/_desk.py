"""The two examples of docs/language.md, "Deadlines" and "`early` and `done`", in one program."""

PROGRAM = """
setting warehouse_url: Text

role Desk by order: Text, replicas 3

state paid at Desk: Flag
state lapsed at Desk: Flag

service ship(order: Text) = POST "{warehouse_url}/orders" {
  json { order }
  retry for 365 days
  answer 200 accepted: {}
}

request place(order: Text) = PUT "/orders/{order}"
request offer(order: Text) = PUT "/offers/{order}"
request look(order: Text) = GET "/offers/{order}"
request pay(order: Text) = PUT "/offers/{order}/payment"

place
  |> once order at Desk[order]
  |> early reply 202 { order }
  |> call ship(order) as receipt
  |> done

offer
  |> once order at Desk[order]
  |> early reply 202 { order }
  |> read paid[order] as is_paid until is_paid within 10 seconds ordered "a later payment may or may not count"
       else late => merge true into lapsed[order] |> done
  |> done

pay |> merge true into paid[order] |> reply {}

look |> read lapsed[order] as has_lapsed |> reply so far { has_lapsed }
"""
