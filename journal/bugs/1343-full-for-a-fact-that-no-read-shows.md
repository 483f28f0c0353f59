# 1343: a merge into several keys was told `full` for a fact that no read showed

**Found by** reading [310](310-frozen-full-key-takes-a-workflows-facts.md), which had left it, and then by a scripted test.

**How it showed.** A frozen key had two facts under a limit of three, and one replica had a third that was never acknowledged. A workflow's merge into it and another key said `full`. After that replica died, the key still read as two facts.

**Cause.** A check of several keys does not wait for a frozen one, and so cannot write back what it counts. After the thaw, the workflow only asked whether the key was sealed.

**Fix.** Once the key is open it is checked again in the usual way, which makes a majority hold what it counts. If it has room, the workflow journals that and reserves its places. A key that has refused a reservation is not checked again, so each key goes round at most once.

**Test.** `a_merge_into_several_keys_is_not_told_full_…` in `protocols/checks_for_room.rs` gave `Full` and `open ab` without the fix.

**Cost.** One more commit in that case, and sometimes one more read of a key that is nearly full.
