# 2600. `reconcile set` went on raising flags after `resume`

## How it showed
An independent test resumed a cluster while `reconcile set` was held up by its output. About 4,000 more flags were raised.

## Cause
The node that takes a batch of flags can check the hold only of its own shard, and the command sent the list of holds that it had begun with.

## Fix
The command asks each held shard again before each batch of flags. It cannot choose a replica by the key, since it lacks the seed that places keys. A batch that is in flight at the resumption is still raised.

## Test
None of the project's own.

## Cost
One more request for a status, for each held shard and 400 flags.
