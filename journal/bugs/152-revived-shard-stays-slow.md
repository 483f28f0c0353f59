# 152. A shard with rules was still slow three seconds after it was dead

**Part of this is still open.** No answer is wrong.

## How it showed
The simulator found it. In overload seed 21 of the example `reach`, a shard is dead for 4 s, and every client is impatient. Three seconds after its return, 76 to 86% of all clients were answered promptly, where 90% is asked. No answer was wrong.

## Cause
We had suspected the other shard's rules, but counting messages showed that it was the revived shard's own. Its replicas run their rules again on all that has changed since their checkpoints, and each had as many credits as a gateway.
So three replicas, all writing the same facts, took three fifths of the shard from its two gateways for over 4 s. The same cause was behind the seeds of `limits.calm` in [92](92-surge-starves-some-requests.md).

## Fix
A node's rules have a window of their own at each shard. Its share of that window falls with the grant, until all the replicas of its shard together have what one caller has (`Window::share`). A share of less than one credit is one credit for part of the time.
Nothing changes at a shard that grants all its credits, except that rules and a node's other work no longer wait for each other's credits.

## What was tried
Rounding a share up to a whole credit cured this seed, but left `limits.calm` 59 with 69% of its capacity.

## Test
`a_shard_with_rules_serves_again_soon_after_it_was_dead`, in `sim-tests/tests/overload.rs`, was expected to fail, and now passes. So do two unit tests in `caller/window.rs`.

## What is left
The last search of fresh seeds found the same symptom in one of 66 overload seeds of `reach`, 246669: 205 of 230 clients were answered promptly, which is 89%.

The cause is the same rerun of the rules. Each revived replica lists 107 keys, nearly all of whose consequences were saved long before, and takes 4.5 s over them. Their merges and replies are two thirds of the messages that it handles meanwhile.
The fix above gives the rules what one caller has. This seed has only one gateway, whose calm traffic needs a little more than the rest. With the planted bug `RuleBacklogNotDurable`, which skips the rerun, 220 of 230 are prompt.

No further fix has been tried. A smaller share for rules would only move the bug. One cure is to log that a key's rules have finished, so that a restart runs only what is unfinished; a mistake there would lose derived facts.
Another is to let a rerun use only the credits that requests leave, which would hold up derived facts for as long as a shard is overloaded.

`a_shard_with_rules_always_serves_nine_in_ten_promptly_after_it_was_dead`, in the same file of tests, is expected to fail.

## Cost
While a shard is short of time, derived facts reach it more slowly: rules have a third of the credits that they had, or a fifth with five replicas. Their backlog is kept as before, and refuses nothing. That delay has not been measured on real nodes.
Requests gain what rules lose: in six simulated surges of `limits.calm`, the measured capacity rose by 8 to 43%. No format changes.

This fix and the watches' account of [91](91-busy-key-stays-in-debt.md), which was later undone, were run together on 285 fresh overload seeds of fifteen programs. Before them 44 failed, with 103 broken promises, and afterwards 45, with 102.
The one verdict that got worse is `oddments` 7003, where 89% are prompt and not 92%. That program fails most seeds because of [151](151-waiting-workflows-fill-a-shard.md), and this seed passed with a slightly different version of these fixes.

## Review
A tester ran four examples with rules or thresholds under faults, on real processes, and 35,000 writes into a shard that was throttled and then dead. No derived fact was missing, and they lagged as long as before.

## Its seeds no longer show it
The fix of [bug 2020](2020-vote-outlives-a-reverted-disk.md) moved the simulator's schedules. The test's four seeds now keep the target, and so did 77 more that were tried. Nothing was mended, so the bug stays listed, and the test must now pass.

## It is still there
A trial that only shortened each packet's header brought it back in seed 246669, where 202 of 234 clients were prompt. The same build kept the target in 127 fresh seeds with a dead shard. So the cause remains, and timing decides whether a seed shows it.
