"""A program that erases within a minute, and volumes in memory."""

import subprocess

SHELVES = """
role Shelf by key: Int, replicas 3
role Desk by key: Int, replicas 3
state notes at Shelf: Set<Text> expires after 100 years at Desk ordered "a note at the last moment may get 410"

request put(keys: List<Int>, text: Text) = POST "/notes"
request get(key: Int) = GET "/notes/{key}"
request forget(key: Int) = DELETE "/notes/{key}"

put |> merge text into notes[key] for key in keys |> reply {}
get |> read notes[key] as all |> reply so far count(all)
forget |> once key at Desk[key] for 1 day |> erase Desk[key] within 1 minutes ordered "a racing note goes too" |> reply {}
"""


def volume(path, megabytes):
    path.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m,mode=700", "none", path], check=True)
