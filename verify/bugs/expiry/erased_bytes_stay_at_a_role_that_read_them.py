"""Erased contents stay in the files of a role whose workflow has only read them, long after that workflow has ended.

1. A request with a `once` at `Press` reads a diary, and answers only how many entries it has. It stores nothing of them. (Control: no such request.)
2. The diary is erased `within 12 seconds`. Every node is up.
3. After four times that long, every data folder and anchor is searched.

Expected: no file has the contents. docs/operations/expiry.md: "Within the program's `within`, its contents leave the store, the log and
the anchor of every replica." Its only exception for workflows is one "that has read the key and has not ended".
"""

import os

from _common import CONTROL, Rig, need, until, verdict
from _diary import PROGRAM, WITHIN


def case():
    with Rig(PROGRAM) as r:
        secret = "SECRET" + os.urandom(12).hex()
        need(r.ask("POST", "/diaries/ann", {"text": secret}) == {}, "the write failed")
        if not CONTROL:
            need(r.ask("PUT", "/diaries/ann/measures/j", {}) == {"entries": 1}, "the count failed")
        need(r.files_with(secret), "the search does not find contents that are stored")
        need(r.ask("DELETE", "/diaries/ann/x") == {"erased": True}, "the erasure failed")
        until(lambda: not r.files_with(secret), 4 * WITHIN, 3)
        files = r.files_with(secret)
        need(r.healthy(), "the cluster is not healthy")
        print(r.workflows())
        return files, f"{len(files)} files have the erased contents after four times `within`: {' '.join(files)}"


verdict(case)
