# 1427. A new leader that lacked a call's key let workflows take their holds

## How it showed
By reading: [bug 413](413-overwritten-key-stops-all-calls.md) admits it. Those workflows kept their holds until an operator mended the secret.

## Cause
A leader learnt which requests call with holds only from workflows that had come to their calls.

## Fix
The compiler lists, for each service, each `once` whose workflow may call it with holds. A leader that lacks the key holds such a request back, unless a rehearsal shows that its first call is another, or none.

## Test
`a_new_leader_that_lacks_a_calls_key_lets_no_workflow_take_its_holds`, in `protocols/secrets.rs`, was expected to fail.

## Cost
A request whose way depends on stored values still gets 504, although it might have ended before its call. Only taking its holds would show that.
A workflow that calls another service first is still held back only once one has been seen to go on to this.
