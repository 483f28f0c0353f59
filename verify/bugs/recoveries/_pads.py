"""A program with an `erase`, after the one in docs/language.md."""

PADS = """role Pad by pad: Text, replicas 3
role Desk by pad: Text, replicas 3
state notes at Pad: Set<Text> limit 100 ordered "the last places go to the first notes"
  expires after 100 years at Desk ordered "a note at the last moment saves the pad, or gets 410"
state addresses at Pad: Set<Text> limit 100 ordered "the last places go to the first addresses"

request write(pad: Text, note: Text(1..100)) = POST "/pads/{pad}/notes"
request notes_of(pad: Text) = GET "/pads/{pad}/notes"
request live(pad: Text, address: Text(1..100)) = POST "/pads/{pad}/addresses"
request addresses_of(pad: Text) = GET "/pads/{pad}/addresses"
request forget(pad: Text, id: Text) = POST "/pads/{pad}/erasures"

write |> merge note into notes[pad] else full => error 413 "full" "The pad is full." |> reply {}
notes_of |> read notes[pad] as all |> reply so far all
live |> merge address into addresses[pad] else full => error 413 "full" "The pad is full." |> reply {}
addresses_of |> read addresses[pad] as all |> reply so far all
forget
  |> once id at Desk[pad] for 1 day
  |> erase Desk[pad] within 20 seconds ordered "a note that races with the erasure is erased too"
  |> reply "erased"
"""
