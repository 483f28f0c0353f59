"""A response that fits a `later answer` never settles its call in a cluster, if it is outside the ranges of the first answer of that name.

Steps: a service has `answer 200 paid: { id: Text(1..8) }` and `later answer 201 paid: { id: Text(1..64) }`. A request takes a seat, and
calls it. The service charges, and says 201 with an id of 20 bytes. No edit, no fault.
Expected: the answer of `becalm run`: 200, with that id.
Promise (docs/language.md, `call`): "the call is then sent under one `Idempotency-Key` until a response fits an `answer`".
With --control the second answer is not `later`."""

import http.server
import json
import threading

from _twins import CONTROL, NET, PORT, Twins, Unknown, verdict

PROGRAM = """
setting pay_url: Text
role Show by show: Text, replicas 3
state free at Show: Bounded

service charge(buyer: Text) = POST "{pay_url}/charges" {
  json { buyer }
  retry for 23 hours
  answer 200 paid: { id: Text(1..8) }
  LATER answer 201 paid: { id: Text(1..64) }
}

request open(show: Text) = PUT "/shows/{show}"
request buy(show: Text, buyer: Text) = PUT "/shows/{show}/{buyer}"

open |> merge 1 into free[show] by show |> reply {}

buy
  |> once buyer at Show[show]
  |> take 1 from free[show] as seat ordered "the last seat goes to one buyer"
       else short => reply "sold out"
       else busy, unavailable => reply "busy"
  |> call charge(buyer) as receipt
  |> commit seat
  |> reply receipt
""".replace("LATER ", "" if CONTROL else "later ")
RECEIPT = {"id": "ch_0123456789abcdefg"}
attempts = []


class Provider(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(*_):
        pass

    def do_POST(self):
        attempts.append(self.rfile.read(int(self.headers["content-length"])))
        body = json.dumps(RECEIPT).encode()
        self.send_response(201)
        self.send_header("content-length", len(body))
        self.end_headers()
        self.wfile.write(body)


def buy(server):
    attempts.clear()
    server.ask("PUT", "/shows/a")
    answer = server.ask("PUT", "/shows/a/ann")
    if not attempts:
        raise Unknown(f"no call was made: {answer}")
    return answer


def main():
    provider = http.server.ThreadingHTTPServer((f"{NET}.1", PORT + 20), Provider)
    provider.handle_error = lambda *_: None
    threading.Thread(target=provider.serve_forever, daemon=True).start()
    setting = ["--set", f"pay_url=http://{NET}.1:{PORT + 20}"]
    with Twins(PROGRAM) as twins:
        if why := twins.refusal():
            return f"ok: the program is rejected: {why}"
        if (meant := buy(twins.run(*setting))) != (200, RECEIPT):
            raise Unknown(f"`run` gave {meant}")
        cluster = twins.up(*setting)
        if (answer := buy(cluster)) == meant:
            return "ok: the response settled the call, as under `run`"
        return (
            f"BUG: the service said `paid` {len(attempts)} times, but the buyer gets {answer[0]} where `run` gives 200, "
            f"and the next buyer gets {cluster.ask('PUT', '/shows/a/bob')}"
        )


verdict(main)
