# 2600. `reconcile set` went on raising flags after `resume`

## How it showed
An independent test resumed a cluster while `reconcile set` was held up by its output. About 4,000 more flags were raised.

## Cause
The node that takes a batch of flags can check the hold only of its own shard, and the command sent the list of holds that it had begun with.

## Fix
The flag's own replicas decide. Each refuses a `MergeIfHeld` unless its shard is held, and the line then says `not_held`.

The first fix had the command ask each held shard again before each batch, which left a batch that was in flight at the resumption. That question is gone.

## Test
`a_flag_is_raised_only_while_its_own_shard_is_held` now also raises one through another shard after the resumption.

## Cost
One more kind of message. A flag that one replica has taken just before the resumption spreads to the others, though its line may say `not_held`.
