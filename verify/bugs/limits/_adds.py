"""Adds to new carts at a steady rate, each sent once."""

import concurrent.futures
import http.client
import json
import time
import uuid


def add(door, cart=None, line="a"):
    """Gives when it was sent, how long it took, its status, and its cart."""
    cart, (host, port), began = cart or uuid.uuid4().hex, door.rsplit(":", 1), time.monotonic()
    try:
        link = http.client.HTTPConnection(host, int(port), timeout=5, source_address=("127.0.0.1", 0))
        link.request(
            "POST",
            f"/carts/{cart}/lines",
            json.dumps({"id": line, "sku": "pen", "qty": 1}),
            {"content-type": "application/json"},
        )
        status = link.getresponse().status
        link.close()
    except (OSError, http.client.HTTPException):
        status = 0
    return began, time.monotonic() - began, status, cart


def steadily(door, rate, seconds, script=lambda at: None):
    """Gives each add, with its time counted from the start. `script` runs meanwhile, and is given a way to wait for a second."""
    began = time.monotonic()

    def at(second):
        return time.sleep(max(0, began + second - time.monotonic()))

    with concurrent.futures.ThreadPoolExecutor(int(3 * rate) + 9) as pool:
        played, sent = pool.submit(script, at), []
        for number in range(int(rate * seconds)):
            at(number / rate)
            sent.append(pool.submit(add, door))
        played.result()
    return [(when - began, *rest) for when, *rest in (it.result() for it in sent)]


def lines_of(door, cart):
    host, port = door.rsplit(":", 1)
    link = http.client.HTTPConnection(host, int(port), timeout=5)
    link.request("GET", f"/carts/{cart}")
    return {line["id"] for line in json.loads(link.getresponse().read())["lines"]}


def by_second(adds):
    for second in sorted({int(it[0]) for it in adds}):
        these = [it for it in adds if int(it[0]) == second]
        took = sorted(it[1] for it in these)
        print(
            f"second {second:2}: {len(these):3} adds, {sum(it[2] != 200 for it in these):3} failed, median {1000 * took[len(took) // 2]:4.0f} ms, longest {1000 * took[-1]:4.0f} ms"
        )
