"""A store of small keys that fills quickly, and a steady load on it."""

import concurrent.futures
import itertools
import os
import threading
import time

from replicas import Cluster, Unknown, until

PROGRAM = """
role Shelf by key: Int, replicas 3
state notes at Shelf: Set<Text>

request put(keys: List<Int>, text: Text) = POST "/notes"
request get(key: Int) = GET "/notes/{key}"

put |> merge text into notes[key] for key in keys |> reply {}
get |> read notes[key] as all |> reply so far all
"""


class Stock(Cluster):
    def __init__(self, memory="128MiB"):
        super().__init__(PROGRAM, memory=memory)
        self.numbers = itertools.count()

    def put(self, keys, patience=20):
        """Gives so many new keys a note of 300 bytes each."""
        first = next(self.numbers) * 1000
        return self.ask(
            "POST",
            "/notes",
            {"keys": list(range(first, first + keys)), "text": os.urandom(150).hex()},
            patience=patience,
        )

    def fill(self, keys):
        with concurrent.futures.ThreadPoolExecutor(6) as pool:
            if any(answer != {} for answer in pool.map(lambda _: self.put(500, patience=60), range(keys // 500))):
                raise Unknown("the store could not be filled")

    def steady_load(self, rate, keys=100):
        """Writes `rate` keys a second. Gives a function that ends that, and gives each request's start, time and answer."""
        seen, going, pool = [], [True], concurrent.futures.ThreadPoolExecutor(200)

        def request():
            began = time.time()
            answer = self.put(keys, patience=0)
            seen.append((began, time.time() - began, answer))

        def pace():
            due = time.time()
            while going:
                pool.submit(request)
                due += keys / rate
                time.sleep(max(0, due - time.time()))

        thread = threading.Thread(target=pace, daemon=True)
        thread.start()

        def finish():
            going.clear()
            thread.join()
            pool.shutdown()
            return seen

        return finish

    def reboot(self, node, away=0, patience=120):
        """Gives the time from when the node had replayed its log until it counted, or None if it never did."""
        self.stop(node)
        self.boot(node)
        time.sleep(away)
        self.start(node)
        if not until(lambda: self.metric(node, "disk_unconfirmed") == 1, 60, 0.02):
            raise Unknown("the node was never seen to be unconfirmed")
        began = time.time()
        return time.time() - began if until(lambda: self.metric(node, "disk_unconfirmed") == 0, patience) else None
