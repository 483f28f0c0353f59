# 970: a list of workflows failed while a lead moved

**Seen** in two tests on busy machines, in three of about eight runs of the suite. `becalm workflows` failed with "This node does not lead that Raft group", and a test
that wanted three leaders found two. No node had failed.

**Cause.** A leader whose sync takes half a second hands its group over, and the tests share their disk with builds. That is the likely reason for the moves; no log was kept.
The command asked who leads, then asked that node, and gave up if the answer had changed. `cancel`, `resolve` and `upgrade` did the same before they had changed anything.

**Fix.** These commands wait up to 5 s for a shard whose majority answers to have its leaders, and begin a list again if it fails. A decision that a move interrupts
is still the operator's to repeat. The test is `a_list_of_workflows_waits_five_seconds_for_a_lead_that_is_moving`.

`reconcile answers` was later seen to fail likewise, in one run of six. `reconcile abandon` and `resume` now begin again too. `reconcile answers` cannot, since a new leader has a new
quiet time, so its test repeats it as an operator would, if it says that a lead has moved. In another of those runs the backup's cut met no call in flight, so the test now keeps one open.

**Cost.** A shard that answers and cannot elect is reported 5 s later. A list is printed when it is whole, and not leader by leader.

**The test was wrong too.** `the_workflows_of_every_group_…` took it that no lead would move for half a minute. It now waits for a list that has three leaders, and
repeats a decision only if a group's term has risen. Every workflow must still end with the operator's answer.
