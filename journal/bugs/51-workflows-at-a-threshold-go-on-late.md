# 51. Workflows at a threshold go on minutes late

**Part of this is still open.**

## How it showed
400 workflows with some data in hand waited for one flag, and their clients left. When it was set 70 s later, some had not gone on after another 75 s.

## Cause
Nothing woke a suspended workflow. The pause between looks at it grew with its wait and with its size, and had no ceiling (`leader/suspended.rs`).

## Fix
A leader keeps one watch for each key at which suspended workflows wait, however many do, and looks at them when it fires (`scheduler/watches.rs`). Those looks take turns with the others, and share their time.

That table is in memory, and so is bounded, and lost at an election. Reminders make up for it, and now no pause is longer than 30 s. A fixed ceiling would let many large workflows take all the time that looks may have, and delay the retries of calls. So the group keeps the total *weight* of its suspended workflows, which is what a look at each would cost,
and the ceiling rises only as far as keeps a round of them all to half of that time.

A new leader fills the table by a *survey*: one look at each suspended workflow that does not wait at a call, in the turns that reminders, clients and the woken leave (`scheduler/survey.rs`). At first it waited for their reminders.

A node watches at most 2,000 keys, since each watch is renewed every second, and the survey takes a second for every 2,000 of weight. So a workflow that leaves memory now also *subscribes* at its key's replicas (`crdt/subscriptions.rs`).
That is one message to each, with no answer and no renewal but the next look. A replica keeps a hash of the key and the workflow's number, and when the key changes it tells every replica of the workflow's shard.
So the leader keeps nothing for each key, and a new leader is woken before it has looked.

**What is left.** A replica keeps subscriptions in an eighth of its memory for work, and drops the oldest beyond that: by default it keeps at least the last 349,000. It loses them at a restart. A workflow with no watch, whose subscription or wake-up is lost at every replica,
is polled: within 30 s up to a weight of 30,000, which is as many small workflows, and in proportion beyond that. Very many workflows at keys that keep changing, and still fall short, also use up the turns of the woken, and so leave others to their reminders.
To wake any number, subscriptions would have to be on the replicas' disks, which would add a lookup to every merge, and they would have to outlast lost disks and be reclaimed. That is possible, and has not been built.
A feed of each shard's changed keys was rejected on paper, since its traffic is the rate of all writes times the number of leaders. So was a watch for each bucket of keys, since in a busy shard every bucket changes all the time.

## Test
In `protocols/thresholds.rs`, `suspended_workflows_go_on_within_a_minute_of_their_threshold` failed before the ceiling, and `they_are_woken_by_their_key` and one more before the watches.
`a_new_leader_wakes_them_too` and one more failed before the survey. `they_are_woken_however_many_keys_they_wait_at` and two more fail without the subscriptions.
`they_are_woken_however_little_memory_their_keys_replicas_have` shows what is left, and is expected to fail.

## Cost
Each watched key takes a message a second to each of its replicas, and each look that falls short takes one more. Subscriptions are outside the account of memory. Workflows that wait for long are looked at more often: up to about 1,300 ordinary looks a second, where it was about 100. After an election, the survey reads the group's first partition, within the time that looks may have. The format changes. These are reasoned, and not measured.

## Review
Someone who had not written the watches read them, and ran 1,200 of the random schedules of [bug 35's review](35-dead-shard-stops-all-checkouts.md#review) on them. No leader panicked, and every workflow went on. How soon was not checked.
A second reader followed the table's counts through firing, cancelling, a full table and the end of a term, and found no flaw.

A third attacked the survey with 1,200 large workflows, and found two faults in it. It took turns with the reminders, so 200 stuck calls were retried 200 times in 50 s, and not 1,650. And it used up the spare time in which clients of expensive
workflows are served, so four of eight got 504, and not one. It now makes way for both. The reviewer wrote that repair and the two tests named `a_new_leaders_survey_…`, which failed before it.

Someone who had not written the subscriptions read them, and found no fault. They were active in the random schedules of bug 131's review, but how soon a workflow was woken was not checked.
