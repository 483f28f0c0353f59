# 412. One digest named the effects of four different transfers

## How it showed
Twelve transfers stopped after their credits, in a new ledger of four shards. They were listed under only five pairs of a number and a digest. One pair stood for four transfers, between eight different accounts.
So `cancel --abandon` with another shard's node would end another transfer, and release its debit although nobody had undone its credit.

## Cause
The digest of [342](342-cancel-ends-what-was-not-listed.md) covered only steps and numbers. Each shard counts those from its Raft term, and shards that were founded together have the same term.

## Fix
The digest also covers the request's `once`, key and identity.

## Test
`a_digest_does_not_name_another_request_that_has_the_same_number_elsewhere`.

## Cost
None. No digest is stored. A plain `cancel` still names only a node and a number.
