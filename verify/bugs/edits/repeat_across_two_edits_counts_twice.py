"""Repeats are checked only against the version that is served. So a request that is taken out, and put back changed, counts twice.

Steps: pledge 100, counted `by id`. One edit removes the request. The next puts it back, counted `by "pledge/{id}"`. Send the same bytes again.
Expected: the total stays 100 (P124), or the second edit needs `--accept-repeats`, as it does if it follows the first version directly.
Control: an edit that only adds a request."""

from _edits import edited, main, repeat_across
from _fund import BASE, LOOK, PLEDGE, REQUEST

main(lambda: repeat_across([BASE + PLEDGE, BASE, BASE + edited(PLEDGE, "by id", 'by "pledge/{id}"')], REQUEST, LOOK))
