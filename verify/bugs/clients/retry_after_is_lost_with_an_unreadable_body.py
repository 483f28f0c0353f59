"""`Retry-After` is ignored if the response's body cannot be read, so a service that asks for a pause is called again within milliseconds.

Steps: a service answers 429 with `Retry-After: 60`, in three ways: with no length and a text that ends in a digit, with Brotli, and with a page of 300 kB.
Expected: one attempt for each call in the first 10 s.
Promise: docs/language.md and P143, "After a response with `Retry-After` that is no answer, the next attempt waits that long".
--control: each has a short body with a length."""

import collections
import concurrent.futures
import json

from _common import CONTROL, Cluster, main, need, send

PROGRAM = """setting mail_url: Text
role Job by id: Text, replicas 3
service mail(id: Text) = POST "{mail_url}/send" {
  json { id }
  retry for 23 hours
  answer 200 sent: { id: Text }
}
request go(id: Text) = POST "/go/{id}"
go |> once id at Job[id] |> call mail(id) as it |> reply it
"""
ENDS = {
    "digit": b"\r\nerror code: 1015",
    "brotli": b"Content-Encoding: br\r\nContent-Length: 1\r\n\r\n;",
    "long": b"Content-Length: 300000\r\n\r\n" + b"x" * 300000,
}


def test():
    with Cluster(PROGRAM) as rig:
        attempts = []

        def do_POST(self):
            id = json.loads(self.rfile.read(int(self.headers["content-length"])))["id"]
            attempts.append(id)
            self.close_connection = True
            self.wfile.write(
                b"HTTP/1.1 429 Too Many Requests\r\nRetry-After: 60\r\nConnection: close\r\n"
                + (b"Content-Length: 2\r\n\r\n{}" if CONTROL else ENDS[id])
            )

        rig.provider.RequestHandlerClass.do_POST = do_POST
        list(concurrent.futures.ThreadPoolExecutor().map(lambda id: send("POST", f"/go/{id}", patience=0), ENDS))
        counts = dict(collections.Counter(attempts))
        need(len(counts) == len(ENDS), f"only these calls were made: {counts}")
        # A change of leader may bring one more.
        return max(counts.values()) > 2, f"attempts in 10 s, after `Retry-After: 60`: {counts}"


main(test)
