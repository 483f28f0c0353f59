# 681. A call could be sent after its time limit

## How it showed
By reading, and then with a mock service.

## Cause
The loop served connections before it checked time limits. So a process that was paused while it connected sent the call on waking, however late, and then reported no response.

## Fix
The clock is read just before a call is written.

## What it cost
One reading of the clock for each call.

## Test
`a_call_whose_connection_is_made_after_its_time_limit_is_not_sent`.
