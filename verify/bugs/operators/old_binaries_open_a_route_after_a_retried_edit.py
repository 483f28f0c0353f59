"""A gateway on old binaries serves a route without its secret, if the edit that gave it one had failed once.

1. Version 2 gives a route a `bearer` secret. Its upgrade fails in the first pass, so no gateway serves it, and is rolled back.
2. Version 3, which changes only a reply of version 1, goes out. Then version 2 does.
3. One machine is restarted with the binaries and the cluster file of version 3.

Promise (bug 1306): any gateway closes a request whose credential has changed in a descendant of its version.
With --control step 1 is left out."""

import shutil

from recoveries._fleet import CONTROL, OPEN, PROTECTED, bug, main, need, ok


def case(f):
    f.found(OPEN, secrets=["admin_token"])
    need(f.ask(1, "POST", "/pads/p", {"note": "private"})[0] == 200, "the write failed")
    if not CONTROL:
        need(f.upgrade(OPEN)[0] == 0, "the restart script was not written")
        (f.op / "v2/pads.calm").write_text(PROTECTED)
        script = '[ "${BECALM_ADDRESS##*.}" != 2 ] && sh restart.sh'
        need(f.run("upgrade", "cluster.toml", "v2/pads.calm", "--restart", script, limit=900)[0], "it did not fail")
        f.must("rollback", "cluster.toml", "--restart", "sh restart.sh", limit=900)
    need(f.upgrade(OPEN.replace("reply {}", "reply 3"))[0] == 0, "version 3 is refused")
    home, file = f.home(1), (f.op / "cluster.toml").read_text()
    old = shutil.copytree(home / "bin", f.root / "old-bin")
    need(f.upgrade(PROTECTED)[0] == 0 and f.ask(1, "GET", "/pads/p")[0] == 401, "the route is not protected")
    f.kill(1)
    shutil.rmtree(home / "bin")
    old.rename(home / "bin")
    (home / "cluster.toml").write_text(file)
    f.start(1)
    need(f.ask(1, "POST", "/pads/q", {"note": "a"}) == (200, 3), "the old gateway does not serve")
    if (answer := f.ask(1, "GET", "/pads/p", patience=5))[0] == 200:
        bug(f"a stranger reads {answer[1]} at the old gateway")
    ok(f"the old gateway gives {answer[0]}")


main(case)
