# 252. Commands that ran at once failed, and blamed the `admin_key`

## How it showed
A developer ran 64 `becalm cancel` commands at once. Half of them failed with "another name, or another `admin_key`".

## Cause
A node has one challenge, which each command uses up. A request was tried three times, and then the key was blamed.

## Fix
The key is blamed only if the node refuses a request and its challenge is still the same. If that has changed, the request is repeated after a random pause, for 10 s and at least 300 times, and the error then names the real reason (`operate/src/admin.rs`).

## Test
`commands_that_run_at_once_do_not_refuse_one_another`, in `cli/tests/examples/operations.rs`. It fails with the old commands.

## Cost
Something at a node's address that refuses every request, with a new challenge each time, holds a command up for 10 s or more.

## Review
A tester found that 10 s alone was too little on two overloaded cores, in two rounds of eight, which would have made the test fail by chance. Hence the 300 times.
