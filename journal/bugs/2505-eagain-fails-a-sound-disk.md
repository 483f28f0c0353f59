# 2505. One EAGAIN of `io_submit` fails a sound disk

## Who found it
An independent test: `reported/eagain_of_io_submit_fails_a_sound_disk`.

## How it showed
The replica gave its disk up, and acknowledged nothing until it was restarted.

## Cause
A refusal to queue a write was reported as that write's failure.

## The fix
Whatever was not queued is written with plain calls, whose errors are the disk's.

## The test
`writes_that_the_system_refuses_to_queue_are_made_all_the_same`, in `net/src/os/aio.rs`.
