# 1307: a chain of edits did what no single edit may

**Found** by reading: it is what the fixes of bugs [1003](1003-variant-in-flight-becomes-another.md), [1004](1004-stored-numbers-go-to-others.md) and [1044](1044-edits-judged-by-one-version.md) left open.

| Seen | Cause | Fix |
| --- | --- | --- |
| One edit removed a counter's last type of identity, and a later one gave its number to another | Identities were compared with the served version's alone | Each is compared with the last version that stored one in its way |
| A build dropped the program of a workflow of 0.4.0, and ran that with a reordered enum | The new program had the same former version, so the old one seemed needless | A version is needed unless a carried one also has its variants |
| `upgrade` did not judge a request that had been away for over three edits | It knew only what the nodes carried | It keeps those sources in `builds/versions`, as `up` does in its folder |

**Test.** The last three in `cli/src/versions/tests.rs`. The first two failed before. The third uses the new folder.

**Still open.** An upgrade from a folder that has lost `builds/versions` knows only what the nodes carry. A build by hand knows only what it is told to keep.
