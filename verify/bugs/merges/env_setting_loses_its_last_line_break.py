"""`up` is given a setting from a variable whose value ends in a line break, such as a letter's heading.

Expected, as at 901701b5 and in `becalm run`: the program sees the variable's value.
What happens: `up` keeps it in a file, and the nodes cut line breaks from the end of a file.
With --control the value ends in a colon."""

import os

from _user import CONTROL, Server, conclude, write

PROGRAM = """
setting region: Text
role Pad by pad: Text, replicas 3
state notes at Pad: Set<Text>
request write(pad: Text, note: Text) = POST "/pads/{pad}"
request show(pad: Text) = GET "/pads/{pad}"
write |> once note at Pad[pad] |> merge "{region}{note}" into notes[pad] |> reply {}
show |> read notes[pad] as all ordered "it grows" |> reply all
"""


def run():
    os.environ["REGION"] = "north:" if CONTROL else "north\n"
    write("p/p.calm", PROGRAM)
    seen = []
    for words in ("run p", "up p --memory 128MiB"):
        server = Server(f"{words} --set-env region=REGION")
        server.ok("POST", "/pads/a", {"note": "1"})
        seen.append(server.ok("GET", "/pads/a"))
        server.stop()
    if seen[0] != seen[1]:
        return f"with one command line, `run` stores {seen[0]}, and `up` stores {seen[1]}"


conclude(run, "`run` and `up` store the same")
