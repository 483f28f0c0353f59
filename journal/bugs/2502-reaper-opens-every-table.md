# 2502. The reaper opens every table that a merge has replaced

## Who found it
An independent reading of the code.

## How it showed
It was not seen on a cluster. A merge of all tables can replace thousands, and the process could run out of files, which fails a checkpoint or a read.

## Cause
Images kept to 32 files by a limit of their own, and the store had none.

## The fix
The reaper holds at most 64 files, whoever gives them. The images' limit is gone.

## The test
`only_so_many_files_are_held_at_once`, in `reaper.rs`.

## Cost
The space of further files is freed at once, which can slow the log's syncs for a moment on a disk that is told of freed blocks.
