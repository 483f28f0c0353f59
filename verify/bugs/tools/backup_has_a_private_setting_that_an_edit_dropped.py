"""`backup` refuses a setting from the environment that a workflow has used, until an edit drops that setting. It then copies it, with no word.

The edit is the manual's own cure: the address becomes plain, and the token a `Secret` that is sent as `bearer`.
Promise: backups.md, a backup "has no value of ... any setting that comes from a file or the environment unless you allow that".
With --control no request calls the service before the edit.
"""

import http.client
import os
import threading

from _desk import CONTROL, NET, PORT, Up, conclude, must, path, run, write

TOKEN = "t0ken-of-the-chat-hook"
PROGRAM = """setting hook_url: Text
role Desk by order: Text, replicas 3
service announce(order: Text) = POST "{hook_url}" { json { order } retry for 1 day answer 200 sent: {} }
request place(order: Text) = PUT "/orders/{order}"
place |> once order at Desk[order] |> call announce(order) as sent |> reply {}
"""
os.environ["HOOK"] = f"http://{NET}.9:{PORT + 390}/hook?token={TOKEN}"


class Hook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["content-length"]))
        self.send_response(200)
        self.send_header("content-length", "2")
        self.end_headers()
        self.wfile.write(b"{}")

    def log_message(self, *_):
        pass


EDITED = (
    PROGRAM.replace("setting hook_url: Text", "setting chat_url: Text\nsetting chat_key: Secret")
    .replace("service announce", "service tell")
    .replace("call announce", "call tell")
)
EDITED = EDITED.replace('"{hook_url}" {', '"{chat_url}" { bearer chat_key')
os.environ["KEY"] = TOKEN


def case():
    threading.Thread(
        target=http.server.ThreadingHTTPServer((f"{NET}.9", PORT + 390), Hook).serve_forever, daemon=True
    ).start()
    write("shop/shop.calm", PROGRAM)
    up = Up("shop --dir live --set-env hook_url=HOOK")
    if not CONTROL:
        up.ok("PUT", "/orders/a")
    assert "--with-settings hook_url" in run("backup live --to place").text
    up.stop()
    write("shop/shop.calm", EDITED)
    Up(f"shop --dir live --set chat_url=http://{NET}.9:{PORT + 390}/hook --set-env chat_key=KEY --accept-repeats")
    must("status live --ready --wait 60", quiet=True)
    if run("backup live --to place").returncode:
        return
    files = [os.path.join(folder, name) for folder, _, names in os.walk(path("place")) for name in names]
    if found := [it for it in files if TOKEN.encode() in open(it, "rb").read()]:
        return f"`backup` asked for nothing, and {len(found)} of its {len(files)} files have the token, which came from the environment both times"


conclude(case, "no file of the backup has the token")
