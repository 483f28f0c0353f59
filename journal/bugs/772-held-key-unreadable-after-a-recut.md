# 772. A key that a seal was holding could not be read after a split or a merge

## How it showed
The manual said so, and so weakened promise P17. While a payment was stuck, its cart stayed unreadable.

## Cause
Which frozen keys a replica is mute for is known only in its memory, so an heir was mute for all, as after a restart.

## Fix
A source that retires lists the others in its tail (`Meta::Unmuted`). An heir believes the list until it first serves. The entries of spilled keys are good only for the hashes of the source that vouched for them, or a merge would unmute the keys of another source that had restarted.

## Test
The two tests of splits and merges in `node/tests/protocols/spilled_keys.rs`.

## Cost
One tombstone in each checkpoint.
