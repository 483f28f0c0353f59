# 2504. A killed node's write could land after its successor's

## Who found it
An independent reading of the code. It was never reproduced.

## How it showed
It did not. An asynchronous write of the log or the anchor might still be on its way when the data folder's lock was given back.

## Cause
The lock was on another file than those that are written.

## The fix
Each file that is written directly has a shared lock. A write keeps its open file, and so that lock, until it has ended. A start takes and gives back the locks of the anchor and of every file of the log before it reads any.

## The test
`a_start_waits_for_the_writes_of_an_earlier_process_to_its_anchor_and_its_log`, in `folder_tests.rs`. An open file stands for the write.

## Cost
One system call for each new file of the log.
