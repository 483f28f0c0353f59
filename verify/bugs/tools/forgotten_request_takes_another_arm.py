"""After a forced recovery, a repeat takes a read's `sealed` arm, and stores the opposite of its first run. `resume` asks for no bar.

1. `desk-1` is down while a claim is acknowledged as "in time", which the other tier stores.
2. The book is then sealed, by a role that loses nothing. The disks of `desk-2` and `desk-3` are lost, and the shard is recovered.
3. `resume` names no `bar:claim`. The client repeats its request, and the log has the claim both "in time" and "late".

Promise: recovery.md, "A `once` whose repeat could store something else: it merges what follows from ... a read"; journal 2624, "which
of several merges run". With --control the same decision is written as an `if` on the read's value, and a bar is asked for.
"""

import os
import shutil

from _desk import CONTROL, NET, Machines, conclude, must, path, resume_command, run, say, until, write

ARM = '|> read entries[account] as all else sealed => merge "late" into log[account] |> reply "late"'
TEST = '|> read shut[account] as is_shut ordered "a race"\n  |> if is_shut => merge "late" into log[account] |> reply "late"'
PROGRAM = """role Book by account: Text, replicas 3
role Desk by account: Text, replicas 3
role Office by account: Text, replicas 3
state log at Book: Set<Text>
state entries at Book: Set<Text> sealed with Int
state shut at Book: Flag
request claim(account: Text, id: Text) = PUT "/accounts/{account}/{id}"
request end(account: Text) = DELETE "/accounts/{account}"
request history(account: Text) = GET "/accounts/{account}"
claim
  |> once id at Desk[account]
  DECISION
  |> merge "in time" into log[account]
  |> reply "in time"
end
  |> once account at Office[account]
  |> seal entries[account] as all ordered "a race" else sealed, busy, unavailable => reply "no"
  |> commit all with 1
  |> merge true into shut[account]
  |> reply "sealed"
history |> read log[account] as all |> reply so far all
""".replace(
    "DECISION",
    TEST if CONTROL else ARM.replace("sealed =>", 'ordered "a race" else sealed(note) =>').replace("all else ", "all "),
)


def case():
    write("books/books.calm", PROGRAM)
    site = Machines("books", "--separate")
    must("stop --dir site/m1 --node desk-1 --kill")
    assert site.ok("PUT", "/accounts/ada/c1") == "in time" and site.ok("DELETE", "/accounts/ada") == "sealed"
    for m in "23":
        must(f"stop --dir site/m{m} --node desk-{m} --kill")
        shutil.rmtree(path(f"site/m{m}/data/desk-{m}"))
        os.remove(path(f"site/m{m}/anchors/desk-{m}"))
        must(f"prepare {site.file} --machine {NET}.{m} --dir site/m{m}")
    for m in "123":
        must(f"start {site.file} --node desk-{m} --bin {site.bin} --dir site/m{m}")
    assert until(lambda: run(f"force-recover {site.file} desk-1 --accept-loss").returncode == 0, 60, 2), "no recovery"
    site.ready()
    for step in ("takes", "calls"):
        must(f"reconcile {step} {site.file}")
    listed, resume = resume_command(site.file)
    if "CLUSTER claim" in listed:
        write("claims.csv", "account,id\nada,c1\n")
        must(f"reconcile bar {site.file} claim claims.csv")
    must(resume)
    say(answer := site.ask("PUT", "/accounts/ada/c1"))
    if len(log := site.ok("GET", "/accounts/ada")) != 1:
        return f"`resume` asked for no bar, the repeat got {answer}, and one claim is now {log}"


conclude(case, "the claim is in the log once")
