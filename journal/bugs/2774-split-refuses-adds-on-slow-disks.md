# 2774. A split refuses adds if a sync takes 20 ms

An independent test found it, and **it is open.** No fix has been tried. It is probably why the run `recuts-stuck` of `verify/check` was late.

**Seen.** A split's pause is about 0.17 s and 110 syncs. With syncs of 20 ms, 74 to 150 adds got 503 or 504 at 50 a second, in eight recuts of eight.

**Cause.** Syncs follow each other while requests wait: about 38 in `Heir::finish`, 50 as the heir starts, and the rest in the vote. Nearly 40 are of `files::sync_parents`, which syncs every folder up to the root, five times over.

**Direction.** Make the heir's folders, identity, log and process before the vote, and sync each ancestor once.

**Test.** [`split_refuses_adds_if…`](../../verify/bugs/limits/split_refuses_adds_if_syncs_take_20_ms.py) is expected to fail.
