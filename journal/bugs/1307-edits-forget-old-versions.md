# 1307: a chain of edits did what no single edit may

**Found** by reading: it is what the fixes of bugs [1003](1003-variant-in-flight-becomes-another.md), [1004](1004-stored-numbers-go-to-others.md) and [1044](1044-edits-judged-by-one-version.md) left open.

| Seen | Cause | Fix |
| --- | --- | --- |
| One edit removed a counter's last type of identity, and a later one gave its number to another | Identities were compared with the served version's alone | Each is compared with the last version that stored one in its way |
| A build dropped the program of a workflow of 0.4.0, and ran that with a reordered enum | The new program had the same former version, so the old one seemed needless | A version is needed unless a carried one also has its variants |
| `upgrade` did not judge a request that had been away for over three edits | It knew only what the nodes carried | It keeps those sources in `builds/versions`, as `up` does in its folder |

**Test.** The last three in `cli/src/versions/tests.rs`. The first two failed before. The third uses the new folder.

**The rest.** An upgrade from a folder that lacked `builds/versions` knew only what the nodes carried. So `upgrade` now puts the other sources into the binaries, and fetches them from the nodes. That costs their length in each binary.
A build by hand now remembers each version that `--keep` has named in its folder. The tests are `an_upgrade_from_another_folder_judges_…`, on real processes, and `a_build_by_hand_judges_each_version_…`. Both fail with the fix taken out.

A build by hand also puts the older sources of its folder into its binaries. `a_build_by_hand_keeps_the_texts_…` failed before that.

**Still open.** A build by hand in a new folder is given no cluster and no history, so it cannot know more than it is told.
To have `upgrade` ask for `--accept-repeats` whenever a source is missing was dropped: that would waive the check of the edit itself, at every upgrade. `so_does_a_build_by_hand_in_a_new_folder` is expected to fail.

## Closed in 0.6.0
By [one rule](../served-once.md), which replaces the mechanisms above. Nodes serve no build that was not judged against every version that they list. The tests are `a_build_by_hand_in_a_new_folder_goes_out_only_…` and `a_build_that_knows_nothing_of_a_served_version_…`.
