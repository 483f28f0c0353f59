# 2543: a second `--keep` had a served edit judged again

**Found** by an independent test of the new judge.

**Seen.** `build v3 --keep v2 --keep v1` asked for `--accept-repeats`, though v3 only added a function. The edit from v1 to v2 had needed no consent when it went out.

**Cause.** `refusals_after` left out the harm to stored facts that a later version had done, but not its hazards for repeats.

**Fix.** It leaves out the hazards that the served version has too. It does not if the kept version may have been rolled back, and stores or understands more than the served one, since nobody has consented to that.

**Test.** `an_edit_between_two_kept_versions_is_not_judged_again`. It was not run without the fix; the tester's script was.

**Cost.** One or two more comparisons for each further `--keep`.
