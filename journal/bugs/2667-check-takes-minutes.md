# 2667. `becalm check` took minutes on a program of 21 KB

## How it showed
By an independent test. 250 requests ended in one flow with 55 `wait`s, and the check had not ended after 30 s of CPU.

## Cause
Each `wait` asked for the program's erasures, which walked every step of every request. So did each `erase`, to find its `once`. Shared flows multiply both factors.

## Fix
The erasures are found once, as the program is resolved. A path remembers its own `once`. `Flow::all_steps` no longer copies each arm's list into its parent's.

## Test
`many_requests_that_share_a_long_flow_are_checked` has that program, and one with `erase`s. No test asserts on speed, but with the old code it ran for minutes.

## What is left
The same flow in 3,000 requests is refused as too large after a second, but takes about 500 MB by then, where the reference says 200. A limit on steps would stop texts that have served, so none was added.
