"""`resume` of a restore tells the operator to serve a version whose upgrade failed, and was rolled back, before the backup.

1. An upgrade that adds a state fails in its first pass. Run `rollback`, and then take a backup.
2. Lose the cluster, restore it with the binaries that it ran, and run `resume`.

Promise (bug 1802): "A version that was rolled back before the backup ... needs nothing."
With --control the upgrade ends before it is rolled back."""

from _restore import lose_and_restore
from recoveries._fleet import CONTROL, OPEN, bug, main, need, ok


def case(f):
    f.found(OPEN, secrets=["admin_token"])
    need(f.upgrade(OPEN)[0] == 0, "the restart script was not written")
    (f.op / "v2/pads.calm").write_text(OPEN + "state unused at Pad: Flag\n")
    script = "sh restart.sh" if CONTROL else '[ "${BECALM_ADDRESS##*.}" != 2 ] && sh restart.sh'
    code, said = f.run("upgrade", "cluster.toml", "v2/pads.calm", "--restart", script, limit=900)
    need((code == 0) == CONTROL, said)
    f.must("rollback", "cluster.toml", "--restart", "sh restart.sh", limit=900)
    f.must("backup", "cluster.toml", "--to", f.root / "place")
    code, said = f.run(*lose_and_restore(f, f.root / "place"))
    if "later-version" in said:
        bug(f"no upgrade came after the backup, but: {said}")
    need(code == 0, said)
    ok("the restore is resumed")


main(case)
