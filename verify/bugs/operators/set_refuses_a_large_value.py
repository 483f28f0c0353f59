"""`reconcile set` cannot correct an `Ordered` value that is as large as a busy room of the example `chat`.

1. Restore a backup of a room that keeps its last 100 messages.
2. Give `reconcile set` 100 messages of 400 characters, between two short rooms.

Promise (recovery.md): "To correct `Ordered` values, run `becalm reconcile set`"; "The whole file is checked before anything is sent".
With --control the messages have 40 characters."""

import csv
import json

from _restore import lose_and_restore
from recoveries._fleet import CONTROL, bug, last, main, ok

PROGRAM = """
role Room by room: Text, replicas 3
state recent at Room: Ordered<List<Text>> = []
request post(room: Text, id: Text, text: Text(1..1000)) = POST "/rooms/{room}"
request show(room: Text) = GET "/rooms/{room}"
post
  |> once id at Room[room] ordered "the first text counts"
  |> fold recent[room] from before to after = tail(concat(before, [text]), 100) ordered "all see one order"
  |> reply {}
show |> read recent[room] as now ordered "others are writing" |> reply now
"""


def case(f):
    f.found(PROGRAM)
    f.must("backup", "cluster.toml", "--to", f.root / "place")
    resume = lose_and_restore(f, f.root / "place")
    rooms = {"a": ["hi"], "b": ["x" * (40 if CONTROL else 400)] * 100, "c": ["hi"]}
    with open(f.op / "values.csv", "w") as file:
        csv.writer(file).writerows([("room", "recent"), *((room, json.dumps(it)) for room, it in rooms.items())])
    said = f.run("reconcile", "set", "cluster.toml", "recent", "values.csv")[1]
    f.must(*resume)
    if wrong := [room for room, it in rooms.items() if f.ask(1, "GET", f"/rooms/{room}") != (200, it)]:
        bug(f"of three rooms, {wrong} are not corrected: {last(said)[-200:]}")
    ok("all three rooms are corrected")


main(case)
