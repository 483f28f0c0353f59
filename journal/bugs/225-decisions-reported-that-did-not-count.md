# 225. `resolve` and `cancel` succeeded although they had not counted

## How it showed
It was found by review. An operator declines a payment, and the service answers an attempt that was still in flight. The service's answer counts, but `resolve` succeeded, with only a general warning in its last line.
So did the first of two commands that gave different answers, and a `cancel` whose workflow had just gone on by itself and paid. An operator, or a script, that then took the money by hand took it twice.

## Cause
The commands took a workflow's leaving the list for their own doing.

## Fix
A leader remembers a digest of each of the last 4,096 decisions that it has carried out (`leader/scheduler/decisions.rs`). A command succeeds only if the leader that it told confirms that very decision as committed (`POST /confirm`).
`cancel` works through a longer list in parts of that size. Keys in doubt and forgotten takes are not workflows, and `cancel` says of them only that they have ended.

## Test
`protocols/confirmed_decisions.rs` asks the node. `a_resolve_succeeds_only_if_its_own_answer_counted` runs two commands at once against real processes. It fails with the old commands.

## Cost
One more request for each decision. If the leader changes just after the commit, the command fails although it has counted, and says that it does not know.
