# 2713. The watchers of a large key hear of its change late

It is what [2708](2708-passing-failure-ends-a-live-read.md) has left, and **it is open.** None of 400 watchers of a key of 1 MB is ended by a write any more. But on a busy host, only 191 had seen it 8 s later, in one run.

**Cause.** Each watcher reads the whole key, even for a page, and runs are paced by their number and not by their cost.

**Direction.** Let the resting watchers that have one target and one token join a run as it begins. Only the one that runs has a watch, so the others must be woken when it is, or when it leaves. Watchers with different tokens would need a read that is shared within the node.

**Test.** [`watchers_of_a_large_key_hear_late.py`](../../verify/bugs/clients/watchers_of_a_large_key_hear_late.py) is expected to fail.
