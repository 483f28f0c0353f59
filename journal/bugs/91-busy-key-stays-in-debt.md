# 91. A busy key stays in debt after its burst is over

**This is still open.** No answer is wrong, and other keys are not held up.

## How it showed
Random program 900073, at overload seed 900073, has three keys that most requests use. A greedy client kept its gateway busy for 4 s, without using any key. Four seconds later a quarter of all requests were still late,
while every shard granted all its credits. With debts turned off (`--plant NoDebts`), all are prompt.

## Cause
A key runs up a debt whenever one of its requests queues, and a key that is deep in debt may use only an eighth of the credits. If its usual traffic needs more than that, it queues because of its debt, and so stays in debt.
On a real node that takes over 512 requests of one key in flight at one gateway.

## What was tried
Letting debtors have half of the window while the grant is at its greatest only moved the boundary: 84% were prompt, and not 77%. A key that is busy cannot be told from one that is greedy, except by what its shard can bear.

## Test
`a_busy_key_is_served_as_before_once_its_burst_is_over`, in `node/tests/protocols/after_a_burst.rs`, is expected to fail. The test before it shows that the same traffic is served if there was no burst.
