"""`becalm export` writes a client's control characters U+007F to U+009F to a terminal as they are.

1. A client stores a note that has U+009B (CSI), U+009D (OSC) and U+009C. (With --control it has ESC instead.)
2. `becalm export` runs with a terminal as its standard output.

Expected: they are written as `\\u009b` and so on, which is the same JSON. `status`, `workflows` and `reconcile` do that.
The promise (crates/tools/cli/src/terminal.rs): text that a client chose is printed "so that none is a command to a terminal".
"""

import json
import os
import pty
import subprocess
import unicodedata

from _user import BECALM, CONTROL, WORK, Server, conclude, write


def run():
    write(
        "pad/pad.calm",
        "role Pad by pad: Text, replicas 3\nstate notes at Pad: Set<Text>\n"
        'request note(pad: Text, text: Text) = POST "/pads/{pad}"\nnote |> merge text into notes[pad] |> reply {}\n',
    )
    text = "\x1b[2J\x1b]0;title\x07" if CONTROL else "\x9b2J\x9d0;title\x9c"
    Server("up pad --memory 128MiB").ok("POST", "/pads/a", {"text": text})
    ours, theirs = pty.openpty()
    subprocess.run([BECALM, "export", "pad", "notes"], cwd=WORK, stdout=theirs, check=True)
    shown = os.read(ours, 65536).decode().strip()
    print(ascii(shown))
    assert json.loads(shown) == {"key": "a", "value": [text]}, ascii(shown)
    raw = [f"U+{ord(it):04X}" for it in shown if unicodedata.category(it) == "Cc"]
    return raw and f"the terminal was sent a client's control characters {raw}"


conclude(run, "the terminal was sent no control character")
