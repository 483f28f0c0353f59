"""An edit may give a request a new parameter that is not optional, so a repeat gets 400 although its first try took effect.

Steps: pledge 100, behind a `once`. An edit adds the parameter `donor: Text`. Send the same bytes again.
Expected: "A repeat under another version comes to the same `once`, and is given the first answer" (edits.md; P124), or the edit
needs `--accept-repeats`. edits.md excepts only a narrower range.
Control: an edit that only adds a request."""

from _edits import edited, main, repeat_across
from _fund import BASE, LOOK, PLEDGE, REQUEST


def test():
    v1 = BASE + edited(PLEDGE, "pledge |>", 'pledge |> once id at Fund[fund] ordered "the first amount counts" |>')
    repeat_across(
        [
            v1,
            edited(
                v1, "id: Int, cents", "id: Int, donor: Text, cents", "by id |> reply {}", "by id |> reply { donor }"
            ),
        ],
        REQUEST,
        LOOK,
    )


main(test)
