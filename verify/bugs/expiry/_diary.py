"""Diaries that can be erased. `Desk` decides that, and `Press` only reads them."""

WITHIN = 12
PROGRAM = f"""
setting printer_url: Text
role Diary by who: Text, replicas 3
role Desk by who: Text, replicas 3
role Press by job: Text, replicas 3
state entries at Diary: Set<Text> expires after 100 years at Desk ordered "only so that it can be erased"
state approved at Press: Flag

request write(who: Text, text: Text) = POST "/diaries/{{who}}"
request view(who: Text) = GET "/diaries/{{who}}"
request forget(who: Text, id: Text) = DELETE "/diaries/{{who}}/{{id}}"
request approve(job: Text) = PUT "/approvals/{{job}}"
request copy(who: Text, id: Text) = PUT "/diaries/{{who}}/copies/{{id}}"
request print(who: Text, id: Text) = PUT "/diaries/{{who}}/prints/{{id}}"
request order(who: Text, id: Text) = PUT "/diaries/{{who}}/orders/{{id}}"
request measure(who: Text, job: Text) = PUT "/diaries/{{who}}/measures/{{job}}"
request close_account(who: Text, id: Text) = PUT "/diaries/{{who}}/closings/{{id}}"

service printer(id: Text) = POST "{{printer_url}}/prints" {{
  json {{ id }}
  retry for 23 hours
  answer 200 printed: {{ id: Text }}
}}

write |> merge text into entries[who] |> reply {{}}
view |> read entries[who] as all |> reply so far {{ entries: all }}
approve |> merge true into approved[job] |> reply {{}}
forget |> once id at Desk[who] for 1 day |> erase Desk[who] within {WITHIN} seconds ordered "the end" |> reply {{ erased: true }}
close_account
  |> once id at Desk[who] for 1 day
  |> call printer(id) as receipt
  |> erase Desk[who] within {WITHIN} seconds ordered "the end"
  |> reply {{ receipt: receipt.id }}
copy
  |> once id at Desk[who] for 1 day
  |> read entries[who] as all ordered "the entries of the moment"
  |> read approved[id] as yes until yes
  |> reply {{ entries: all }}
print
  |> once id at Desk[who] for 1 day
  |> read entries[who] as all ordered "the entries of the moment"
  |> call printer(id) as receipt
  |> reply {{ entries: all }}
order
  |> once id at Desk[who] for 1 day
  |> read entries[who] as all ordered "the entries of the moment"
  |> early reply {{ entries: all }}
  |> call printer(id) as receipt
  |> done
measure
  |> once who at Press[job] for 1 day
  |> read entries[who] as all ordered "the entries of the moment"
  |> reply {{ entries: count(all) }}
"""
