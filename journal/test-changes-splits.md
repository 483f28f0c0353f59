# Changes to tests, for shorter switches

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `so_does_one_behind_a_default`, in `edits/refused_repeats.rs` | It was expected to fail, for [bug 1843](bugs/1843-an-absent-option-needs-consent.md). It is now `an_absent_option_behind_a_default_or_in_a_comparison_needs_no_consent`. | It makes the same edit of the same steps, and must pass. It adds comparisons, and four edits that must still be refused. |
| The fixture `recut`, in the agent's `leftovers/tests.rs` | It commits every open recut, not only the first. | One step may now open several. No assertion changed. |
| `verify/bugs/operators/scale_upgrade_and_resume_wait_for_each_other.py` | It is deleted, as the script of each fixed bug is. | `a_change_whose_steps_are_done_ends_although_shards_are_held` tests [the rule](bugs/1903-held-shard-keeps-a-dead-machine.md), though not on real processes. |
