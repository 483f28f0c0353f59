# 86. `status --ready` passed with a cut link or a stuck checkpoint

## How it showed
By asking what else makes a shard depend on all of its replicas, after [28](28-ready-when-it-is-not-safe.md).

- A gateway was cut off from one Cart replica, or a Checkout node from one Stock replica. `--ready` passed, although that node would have had no majority once another replica was stopped.
- A follower's checkpoint was stuck, so that it refused writes. Every replica was ready and none lagged. After a peer was stopped, the shard gave 503.

## Cause
A replica watches only its peers, and other links are not watched while they are idle. And only a full disk counted as refusing writes.

## Fix
When all else is ready, `--ready` calls the roll (`operate/src/status/readiness.rs`). Each replica asks every node, as it does when it begins to serve, and the command passes once all have answered, or names the pairs that have not.
A replica that could not be told counts as down. A replica also says when a lasting backlog makes it refuse writes, which counts as a full disk does.

A link that carries short messages and loses long ones still passes, and so does a stuck checkpoint that has no backlog behind it yet.

## Test
The audit's `ready_with_a_cut_link` fails without the fix, on real processes. `a_roll_call_finds_a_link_that_is_cut_either_way_even_if_it_is_idle` and `a_follower_whose_checkpoint_is_stuck_says_…` test the node's part,
and two tests named `a_cluster_is_not_ready_while_…` in `operate/src/status/tests.rs` the command's. These four need what the fix added, so they could not be run without it.

## Cost
By reasoning: each `--ready` that gets so far makes every replica exchange a message with every node, and without hubs connect to it. A rolling restart through hubs passed, but this was not run on hundreds of nodes.
With a cut link it takes `--timeout` to fail. Any cut fails it, even one that a shard of five could bear, or one between roles that never talk. No format changes.

## Review
An attack on paper asked that a lost command must not pass for an answered roll call, and that polling must not begin it again and again. The code does neither.

A second reader found no flaw in the code, and tried no new test.
