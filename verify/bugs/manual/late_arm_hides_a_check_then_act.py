"""The checker accepts a merge into the state that was read, if it is in the read's `late` arm. That is check-then-act.

1. `claim` waits a second for a name to have an owner. If it is `late`, it merges its own user into that very state, and replies "yours".
   (With --control it tests a marked read with `if`, which means the same.)
2. If `becalm check` accepts it, it is run as a cluster, and five users claim one name at once.

Expected: the program is rejected as check-then-act.
The promise (docs/language.md, `read`): "Whatever depends on a racy read, by its value, by the path taken or by a wait in `until` or
`close`, may be merged only after `once`, and never into the state that was read, directly or through rules: that is check-then-act".
"""

import concurrent.futures

from _user import CONTROL, Server, becalm, conclude, write


def run():
    test = (
        'ordered "a claim may be on its way"\n  |> if count(so_far) == 0'
        if CONTROL
        else 'until count(so_far) >= 1 within 1 seconds ordered "a claim may be on its way"\n       else late'
    )
    write(
        "names/names.calm",
        f"""role Name by name: Text, replicas 3
state owners at Name: Set<Text>
request claim(name: Text, user: Text) = POST "/names/{{name}}"
claim
  |> once user at Name[name]
  |> read owners[name] as so_far {test} => merge user into owners[name] |> reply "yours"
  |> reply "taken"
""",
    )
    r = becalm("check names")
    print(r.stdout, r.stderr)
    if r.returncode:
        assert "check-then-act" in r.stderr, r.stderr
        return
    server = Server("up names --memory 128MiB")
    answers = list(
        concurrent.futures.ThreadPoolExecutor(5).map(
            lambda n: server.ok("POST", "/names/ada", {"user": f"u{n}"}), range(5)
        )
    )
    return f"a check-then-act is accepted, and {answers.count('yours')} of 5 users were told that one name is theirs"


conclude(run, "the program is rejected as check-then-act")
