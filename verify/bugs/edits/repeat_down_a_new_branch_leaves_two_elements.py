"""The tests on the way to a merge into a set are not compared, so a repeat can leave a second element.

Steps: a request stores a note, or "(too long)" in its place if it has over 20 bytes. Store one of 15. An edit lowers 20 to 10. Send the same bytes again.
Expected: one element (edits.md, Repeats: "changing what a request merges into a set"; P124), or the edit is refused.
Control: an edit that only adds a request."""

from _edits import edited, main, repeat_across
from _fund import BASE, LOOK

V1 = (
    BASE
    + """
request note(fund: Text, id: Int, text: Text) = POST "/funds/{fund}/notes"
note
  |> if count(text) > 20 => merge { id, text: "(too long)" } into notes[fund] |> reply {}
  |> merge { id, text } into notes[fund]
  |> reply {}
"""
)
main(
    lambda: repeat_across(
        [V1, edited(V1, "> 20", "> 10")], ("POST", "/funds/a/notes", {"id": 7, "text": "with our thanks"}), LOOK
    )
)
