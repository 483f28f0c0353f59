# 51. Workflows at a threshold go on minutes late

**This is still open, and no fix has been made.**

## How it showed
400 workflows with some data in hand waited for one flag, and their clients left. When it was set 70 s later, some had not gone on after another 75 s.

## Cause
Nothing wakes a suspended workflow. The pause between looks at it grows with its wait and with its size, and has no ceiling (`leader/suspended.rs`).

## A direction
A ceiling alone would let many large workflows take all of a leader's time. They need to be woken by the key that they wait for.

## Test
`suspended_workflows_go_on_within_a_minute_of_their_threshold`, in `node/tests/protocols/known_issues.rs`, is expected to fail.
