"""A repeat never reaches its kept answer if a step before its `once` meets a key that has expired.

1. A request closes a set of parts, comes to a `once` that keeps its answer for 90 days, and pays. The checker accepts it with no warning.
2. The parts expire after 5 seconds. (Control: after 5 days.)
3. The client repeats its request.

Expected: the first answer, or the program is rejected. verify/promises.md, P111: "Until then it gets that answer, even if its key has gone."
"""

import os
import subprocess
import tempfile

from _common import CONTROL, Rig, need, until, verdict

PROGRAM = """
setting pay_url: Text
role File by file: Text, replicas 3
state parts at File: Set<Int> expires after 5 %s at File ordered "a part at the last moment saves the file, or gets 410"
request send(file: Text, number: Int) = PUT "/files/{file}/{number}"
request view(file: Text) = GET "/files/{file}"
request finish(file: Text, numbers: Set<Int>) = POST "/files/{file}"
service charge(cents: Int) = POST "{pay_url}/charges" {
  json { cents }
  retry for 23 hours
  answer 200 paid: { id: Text }
}
send |> merge number into parts[file] |> reply {}
view |> read parts[file] as all |> reply so far { parts: count(all) }
finish
  |> close parts[file] by n => n expecting numbers as all
  |> once file at File[file] for 90 days ordered "the first manifest counts"
  |> call charge(count(all)) as receipt
  |> reply { receipt: receipt.id }
""" % ("days" if CONTROL else "seconds")


def case():
    with tempfile.NamedTemporaryFile("w", suffix=".calm") as file:
        file.write(PROGRAM)
        file.flush()
        checked = subprocess.run([os.environ["BECALM"], "check", file.name], capture_output=True, text=True)
        print(checked.stdout + checked.stderr)
    if checked.returncode:
        need("expir" in checked.stderr and "once" in checked.stderr, "the program is wrong")
        return False, "the program is rejected"
    with Rig(PROGRAM) as r:
        need(r.ask("PUT", "/files/f/1", {}) == {}, "the write failed")
        first = r.ask("POST", "/files/f", {"numbers": [1]})
        need(isinstance(first, dict) and r.provider.charges, "the payment failed")
        need(until(lambda: r.ask("GET", "/files/f") == 410, 20 if CONTROL else 90) != CONTROL, "the key did not expire")
        again = r.ask("POST", "/files/f", {"numbers": [1]})
        return again != first, f"the paid request got {first}, and its repeat, within the answer's 90 days, got {again}"


verdict(case)
