# 2595. A wait began only when its flag had been read

## How it showed
An independent test began waits of 60 s in an outage of their flags' replicas, which lasted 50 s. They ended 54 s late.

## Cause
The flow gave the length of a wait only when a read had fallen short.

## Fix
The emitted code also works out the length before the first read, on a budget apart, and ignores an error there. So what a flow costs, and where it fails, stay as they were. The deadline is logged before that read.
Journals of earlier releases replay as they are. The simulator's check now counts a wait from its first read, even if that was never answered.

## Test
`a_wait_counts_from_its_beginning_…`, in `protocols/deadlines.rs`.

## Cost
A wait whose data is there at once now logs a deadline too, of about 12 bytes, and its group then logs its time once a second. Nothing waits for those entries.
