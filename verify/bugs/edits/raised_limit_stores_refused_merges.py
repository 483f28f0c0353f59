"""After a limit is raised, facts appear whose workflows were told `full`.

Steps: a set has `limit 4`. While one of its replicas is paused for half a second, and the workflows' own shard is slow, workflows race
with a plain merge that fills the key. They get 413, but the paused replica keeps their reservations. Raise the limit to 8, and add more facts.
Expected: "A refused attempt leaves nothing, ever" (guarantees.md); "`full` says that this attempt stored nothing" (language.md).
Control: the same races and the same later adds, with an edit that leaves the limit alone."""

import concurrent.futures
import os
import signal
import time

from _edits import CONTROL, HARMLESS, Up, bug, edited, main, need, ok

V1 = """
role Room by room: Text, replicas 3
role Desk by room: Text, replicas 3
state guests at Room: Set<Text> limit 4 ordered "the last places go to whoever comes first"
request book(room: Text, guest: Text) = PUT "/rooms/{room}/bookings/{guest}"
request admit(room: Text, names: Set<Text>) = POST "/rooms/{room}"
request show(room: Text) = GET "/rooms/{room}"
book |> once guest at Desk[room] |> merge guest into guests[room] else full => error 413 "full" "No room." |> reply {}
admit |> merge name into guests[room] for name in names else full => error 413 "full" "No room." |> reply {}
show |> read guests[room] as all |> reply so far { all }
"""


def test():
    with Up() as it, concurrent.futures.ThreadPoolExecutor(64) as pool:
        it.start(V1, "--nodes", "room=3", "--nodes", "desk=3", "--groups", "1")
        rooms, desks = (
            [node["pid"] for node in it.nodes() if node["role"].lower() == role] for role in ("room", "desk")
        )
        refused = {}
        for turn in range(27):
            keys, paused = (
                [f"r{turn}-{n}" for n in range(6)],
                [rooms[turn // 3 % 3], desks[turn % 3], desks[(turn + 1) % 3]],
            )
            try:
                for pid in paused:
                    os.kill(pid, signal.SIGSTOP)
                bookings = {
                    (key, guest): pool.submit(it.once, "PUT", f"/rooms/{key}/bookings/{guest}", {})
                    for key in keys
                    for guest in ("x", "y", "z")
                }
                time.sleep(0.1)
                fills = [pool.submit(it.once, "POST", f"/rooms/{key}", {"names": list("abcd")}) for key in keys]
                time.sleep(0.15)
                for pid in paused[1:]:
                    os.kill(pid, signal.SIGCONT)
                time.sleep(0.2)
            finally:
                for pid in paused:
                    os.kill(pid, signal.SIGCONT)
            for (key, guest), answer in bookings.items():
                if answer.result()[0] == 413:
                    refused.setdefault(key, set()).add(guest)
            [fill.result() for fill in fills]
            time.sleep(0.7)
        need(len(refused) >= 10, f"only {len(refused)} keys refused a booking")
        time.sleep(3)

        def stored():
            shown = {key: it.ask("GET", f"/rooms/{key}") for key in refused}
            need(all(isinstance(each, dict) for each in shown.values()), "a read failed")
            return [(key, guest) for key in refused for guest in sorted(refused[key]) if guest in shown[key]["all"]]

        if early := stored():
            bug(f"even before the edit, refused bookings are stored: {early[:3]}")
        it.edit(V1 + HARMLESS if CONTROL else edited(V1, "limit 4", "limit 8"))
        for name in "efg":
            list(pool.map(lambda key: it.once("POST", f"/rooms/{key}", {"names": [name]}), refused))  # noqa: B023
            time.sleep(2)
        if found := stored():
            again = it.ask("PUT", "/rooms/{}/bookings/{}".format(*found[0]), {})
            bug(
                f"{len(found)} of {sum(map(len, refused.values()))} bookings that got 413 are in their sets after the edit, such as {found[0]}, whose repeat gets {again}"
            )
        ok(f"none of {sum(map(len, refused.values()))} refused bookings is stored")


main(test)
