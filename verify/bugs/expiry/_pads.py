"""Pads whose open keys, sealed keys and answers have one lifetime."""

from _common import need


def program(lifetime, more=""):
    return f"""{more}
role Pad by pad: Text, replicas 3
state notes at Pad: Set<Text>
  sealed with Int for {lifetime}
  expires after {lifetime} at Pad ordered "a note at the last moment saves the pad, or gets 410"
request write(pad: Text, note: Text) = POST "/pads/{{pad}}/notes"
request view(pad: Text) = GET "/pads/{{pad}}"
request file(pad: Text) = POST "/pads/{{pad}}"
write |> merge note into notes[pad] else sealed => error 409 "filed" "This pad has been filed." |> reply {{}}
view |> read notes[pad] as all else sealed(n) => reply {{ notes: n }} |> reply so far {{ notes: count(all) }}
file
  |> once pad at Pad[pad] for {lifetime}
  |> seal notes[pad] as all ordered "a note that races with filing lands on one side of it"
       else sealed, busy, unavailable => reply false
  |> commit all with count(all)
  |> reply true
"""


def fill(r):
    for i in range(20):
        need(r.ask("POST", f"/pads/p{i}/notes", {"note": "n"}) == {}, "a write failed")
    for i in range(10):
        need(r.ask("POST", f"/pads/p{i}", {}) is True, "a filing failed")


def gone(r):
    """How many of the 10 open pads, 10 filed pads and 10 answers get 410."""
    return sum(r.ask("GET", f"/pads/p{i}") == 410 for i in range(20)) + sum(
        r.ask("POST", f"/pads/p{i}", {}) == 410 for i in range(10)
    )
