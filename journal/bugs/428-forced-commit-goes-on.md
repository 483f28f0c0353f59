# 428. A commit that only a deposed leader had logged sold units twice

## How it showed
By reading, and then in scripted tests. A leader that was cut off heard that its take was granted, and logged a commit. Its successor gave up and released the units, which another request bought. The shard was recovered from the first, which told its client that it had them too.
With a seal, the key's replicas were asked. But if they had been recovered too, and had forgotten another request's seal, both requests were told that they had sealed the key, before an operator could mark it.

## Cause
A pending commit counted as begun, so the hold let it go on. Its takes were not confirmed, since a counter cannot tell an earlier copy of that commit from a release.

## Fix
Such a commit goes on at once only if its key is sealed by that very decision. Otherwise its keys must still be frozen for it, and its takes be held or committed, which a counter's deduplication record now tells from released. It then waits until the shard is resumed. It is left to an operator if a hold is lost, its request is barred, or its key is marked.
A commit that directly follows a call, an increment or another settlement is not doubted. That step began only once all before it was committed, and comes out the same for every leader. So Quillmart and `ledger` never wait.

## Test
`protocols/forced_commits.rs`.

## Cost
One more kind of stored record. A survivor cannot tell a deposed leader's entries from those whose commit it had yet to hear of, so commits that were really made wait too. The first version of the fix had no such record, and would have left all of those to an operator.
That still happens if the counter has dropped the record, about a second after the workflow ended, or if the workflow had been suspended with its take. Its request is then answered with 500 `abandoned`.
If the key's replicas have forgotten the other seal, and the operator does not mark the key, two requests are still told that they sealed it.
