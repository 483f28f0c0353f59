# 251. After a change of leader, `status` said healthy although a call was stuck

## How it showed
A tester of the operator's tools found it on real processes. After a rolling restart, `status` passed for up to 15 s while `workflows` listed a stuck call.

## Cause
A leader reports troubled workflows from its memory, which begins empty. Its survey of the suspended workflows skipped those at a call, and nothing said that the survey was still under way.

## Fix
The survey replays a workflow that is at a call, without making an attempt, and notes whether it is stuck. The leader reports `workflows_unexamined` until it has replayed the workflows in memory, finished the survey, and had the results of the audits for forgotten takes that it has begun. Plain `status` fails meanwhile, and `--ready` does not.

## The second fix
A new leader still learnt of a key in doubt only when that key's replicas next reported it. It learnt that a counter's shard was recovered, and so might hold forgotten takes, only from that shard's next announcement, within 30 s.

The group now stores its leader's findings, as one value: the first 4 KiB of the keys in doubt, and the groups whose audits have not ended. A successor lists those keys at once, and begins those audits again.
Asking the other shards would have needed a new exchange, and a pass over all their frozen keys at each election. A key that was reopened just before its leader died is listed once more.
The first leader after a recovery still needs some seconds to find what there is.

## Test
`protocols/new_leaders_status.rs` and the last two tests of `forgotten_takes.rs`.

## Cost
A new leader replays each suspended call once more, in the time that looks have to spare, until it has found 1,000 that are stuck. While it has none to spare, plain `status` fails.
The findings cost a write when they change, and nothing in a cluster that has never been forced to recover.

## Review
A tester of the fix found that with 6,000 healthy suspended workflows, `status` still failed three minutes after a change of leader: reminders kept the calendar behind, and the survey had no turn. It now has one in eight.
In the tester's script `status` then passed after 25 s. Our scripted tests either passed without the change or took minutes. The unit test `the_survey_has_its_turns_…` fails if reminders always come first.
