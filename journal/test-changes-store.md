# Tests that changed with the pace of checkpoints and the cheaper commit

| Test | What changed | Why it is as strict |
| --- | --- | --- |
| The two tests of `Throttle`, in `disk/src/throttle.rs` | The rate is given to `spend`, and not to `new`. The first names 32 MiB/s, since `SLOWEST` is now half of that | The rates, the bytes and the limits are the same |
| The log's model in `disk/src/tests.rs`, and the fuzz target `log` | `release` no longer deletes, so they delete the surplus after it | The same files go at the same point |
| The crash tests of a purge, of a kill and of failing calls | They also run with `Mount::Joint` | Only cases were added |
| `the_disk_fills_up_at_every_write_and_the_work_goes_on_when_there_is_space` | Its body is a function, which a new test shares | It tries the same writes |
| `faults/disk.c` and `bench/troubled_disk.c` | They also catch `io_submit` | A write that is made in that way would otherwise escape their faults |
