"""A restored cluster serves a key that was erased, refuses to erase it while it is held, and no command says a word of erasures.

Steps: take a backup, erase a pad, and lose the cluster. Restore the backup. Read the pad, send the erasure again, and run the `resume` that
`reconcile list` prints. Read the pad again.
Expected: the pad's contents are never served. The erasure is kept outside the backup, or else erasable states give 503 until the operator
has given the erasures since the backup, or said that there were none.
Promise: docs/language.md, `erase`: "gone for good"; P150.
--control: the backup is taken after the erasure."""

from _common import CONTROL, Cluster, main, need
from _pads import PADS


def test():
    with Cluster(PADS) as old:
        read, erase = (
            lambda rig: rig.send("GET", "/pads/ada/notes", patience=5),
            lambda rig, wait: rig.send("POST", "/pads/ada/erasures", {"id": "e"}, patience=wait),
        )

        def backup():
            return need(old.run(f"backup cluster.toml --to {old.dir}/place")[0], "no backup was taken")

        need(old.send("POST", "/pads/ada/notes", {"note": "Ada's diagnosis"})[0] == 200, "the note was not saved")
        if not CONTROL:
            backup()
        need(erase(old, 20) == (200, "erased") and read(old)[0] == 410, "the pad was not erased")
        if CONTROL:
            backup()
        old.stop(*old.procs)
        with old.restored(f"{old.dir}/place") as new:
            if new.refusal:
                need("eras" in new.refusal, new.refusal)
                return False, f"the restore was refused: {new.refusal}"
            held, again = read(new), erase(new, 3)[0]
            is_resumed = new.resume()
            after = read(new)
            return "diagnosis" in str([held, after]), (
                f"while held the erased pad gets {held[0]} {held[1] if held[0] == 200 else ''}, and its erasure {again}; "
                f"resumed: {is_resumed}; it then gets {after[0]}; `status` passes: {new.healthy(10)}"
            )


main(test)
