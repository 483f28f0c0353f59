# 92. A surge leaves some kinds of request far less than their share

**This is still open.** No answer is wrong, and the shards stay fully used.

## How it showed
In the simulator's surges, each kind of request must keep 30% of its rate, and all together 70%, counting none for more than its rate before.

| Seeds | What is kept |
| --- | --- |
| `oddments` 0, 12 and 18 | `mark`, which has four steps, keeps under a quarter. |
| Quillmart 24 | `item`, which has two, keeps 29 to 31%. In sixteen other surges it keeps 37% or more. |
| `limits.calm` 11 and 59 | 65 to 69% in all, although more requests are answered than before the surge. |

## Cause
A request queues anew at each step, and a surge lets only some through at each. In `limits.calm`, workflows take three times their share of a shard: their leader has credits of its own there, and their steps never expire.

## What was tried
Putting every later step first starves the requests that have only that step ([an earlier attempt](../simulating-overload.md#a-wrong-guess)). So does putting every second one first: `restock` fell to 11%.
With one in eight, the worst kind kept 46% in seventeen of Quillmart's surges. That number only suits that traffic, so it was not kept. One random rank for all of a request's steps, as in DAGOR, has not been tried.

## Test
`a_request_of_several_steps_keeps_its_share_in_a_surge`, in `sim-tests/tests/overload.rs`, is expected to fail.
