# 2590. An attempt that had run was told 410

## How it showed
An independent test kept answers for a second, and cut a gateway off for 8 s. Ten of ten presses were sent once, counted, and told `expired`, which says that the attempt stored nothing.

## Cause
A gateway turned a later copy's 410 into 504 only if the program had an `erase`. An answer can also expire while its attempt is still being sent again.

## Fix
The 410 of any later copy is in doubt, in every program (`caller/leader_exchange.rs`). A condition on lifetimes would not do, since the gateway may serve another version than the leader.

## Test
`an_attempt_whose_replies_are_lost_until_its_answer_has_expired_…`, in `protocols/expiry.rs`.

## Cost
A true repeat of an expired request gets 504 if its gateway had to send it twice, and 410 at its next attempt.
