# 2782. A folder that is kept within a mount point hides erased bytes

An independent test of the fixes found it, and **it is open.** It came with the fix of [2507](2507-split-deletes-what-was-set-aside.md).

**Seen.** After a forced recovery and a split, erased bytes stayed in `NODE.kept-ID` within a mount point, while `status` passed. `scale` does list that folder.

**Cause.** `look_for_other_copies` looks only beside the data folder.

**Direction.** Look one level down too.

**Test.** [`kept_within_a_mount…`](../../verify/bugs/agents/kept_within_a_mount_point_hides_erased_bytes.py) is expected to fail.
