"""A program that 0.4.0 served, and that the fix of bug 1204 rejects, can be neither started nor restored by the new release.

Needs BECALM_OLD_21, the compiler of 901701b5, and takes BECALM_OLD_21_CACHE for it.
Steps: the old `up` serves the program, and it is backed up. The new release runs `up` on that folder, and restores the backup,
first with the program as it was and then with the mark that the error asks for.
Expected: the data is served, with a warning, as for bugs 1122 and 1203.
Promise: docs/operations/upgrades.md, "build the same program that is running"; backups.md, "with the same release of Becalm or a later one".
--control: the program has the mark from the start, and an unmarked refusal, which is only warned of."""

import contextlib
import os

from _clients import CONTROL, Up, bug, edited, main, need, ok

PLAIN = """role Card by card: Text, replicas 3
state guests at Card: Set<Text>
state gifts at Card: Counter sealed with Int
request invite(card: Text, id: Text) = POST "/{card}/guests"
request give(card: Text, ids: Set<Text>, cents: Int) = POST "/{card}/gifts"
invite |> merge id into guests[card] |> reply {}
give
  |> read guests[card] as invited
  |> merge cents into gifts[card] by id for id in ids if cents > 0
       else sealed => error 409 "closed" "This card is closed."
  |> reply so far count(invited) * cents
"""
MARKED = edited(PLAIN, "as invited", 'as invited ordered "an estimate"', "so far ", "")
REFUSAL = 'service ask() = POST "http://127.0.0.1:1/" { retry for 1 day answer 200 ok: {} answer 400 no: {} }\n'


@contextlib.contextmanager
def old_release():
    before = dict(os.environ)
    need("BECALM_OLD_21" in before, "BECALM_OLD_21 is not set")
    os.environ.update({name[4:]: value for name, value in before.items() if name.startswith("BECALM_OLD_21")})
    try:
        yield
    finally:
        os.environ.clear()
        os.environ.update(before)


def test():
    program = MARKED + REFUSAL if CONTROL else PLAIN
    with Up() as it:
        with old_release():
            it.start(program)
            need(it.ask("POST", "/a/guests", {"id": "ada"}) == {}, "no merge")
            it.must("backup", "d", "--to", "place")
            it.stop()
        failed = {}

        def attempt(what, is_up):
            if not is_up:
                failed[what] = it.said.strip().splitlines()[-1]
            it.stop()

        attempt("`up` on its folder", it.up(program, "--moved"))
        if it.becalm("build", "p.calm", "--dir", "built").returncode:
            failed["`build`"] = "rejected"
        it.must("restore", "folder", "--from", "place", "--dir", "r")
        attempt("`up` on its restored backup", it.run("r/program", "--dir", "r"))
        if failed:
            it.write("p.calm", MARKED)
            it.must("check", "p.calm")
            attempt("the same with the mark", it.run("p.calm", "--dir", "r"))
            bug(f"the new release refuses: {failed}")
        ok("the new release starts the folder and the backup")


main(test)
