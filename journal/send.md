# Importing a file

**The problem.** Tried as a new user would, an import took a script of one's own: 200,000 items in 116 s. A backfill took another, and counted totals twice.

**The rule.** A row is a request, and nothing else. The checker has already shown that a repeat is harmless, so the command needs no protocol and no memory.

| Question | Choice | Not chosen |
| --- | --- | --- |
| Going on after a kill | Send all again. `--from-line` is the user's own word. | A file of progress. After a restore it would skip rows that the cluster has forgotten, and after an edit of the input it would skip the wrong ones. |
| Order | Rows with one `once` key go in turn, since a `fold` shows their order. Merges go in any. | One at a time: about 100 rows a second. |
| A row that may have run | It is *unknown*, and stays out of the rejects, which invite a correction. That is 410, 500, and any refusal after a 504 unless a `once` speaks for both attempts. | |
| Rejects | JSON lines, which no spreadsheet runs as formulas. | CSV with a guard before `=`, which would change the value when it is sent again. |
| CSV | A splitter of 25 lines, over lines that can be looked at again. | The `csv` crate reports no stray quote, swallows the rest of the file into one cell, and cannot go back. |
| Which state an export is of | `--export-of`, which lines of that shape must have. | A new field in every export's lines; a guess from their types. |
| Totals | Follow each parameter through the flow. An element of a set and a key of a map are fixed. Any other exported value may change, so it can be no amount or identity. | Refusing only `Counter`s: `count(set)` and a `Max` count twice just as well. |

## Wrong guesses
- A file of rejects could at first be sent as it was. But a reject has lost what made it doubtful: `tea,1,000` came back as `qty` 1. It is now refused until its `_error` is deleted.
- `--from-line` at first emptied the file of rejects, and so lost those of the first run.
- `--each` at first copied the whole line for each element, which is quadratic if the line has two long arrays.

## Files as people save them
Two samples were written again in 103 ways. None was misread. Two ordinary forms were rejected, and are now read: a space after every separator, and `12.0`.
`1.000`, `1,000`, `1.2E+03`, and spaces around one free text are still rejected by line, since each can be read in two ways.

## Speed
The file has 2 million rows and 102 MB, with a byte order mark, semicolons, quotes, CR LF and 20 bad rows. Each row is a `restock`, which goes through Raft.
The cluster of `up` and the command had 8 cores between them, of a host that was shared, with a load of 70 to 470 on 32 cores.

| | Wall | The command's CPU | Its peak memory |
| --- | --- | --- | --- |
| One thread sends | 65.0 s | 55.9 s | 104 MB |
| Four threads, after a run that was killed at 3 s | 24.8 s | 79.6 s | 118 MB |
| The same, for 2 million prices | 21.6 s | 70.4 s | 65 MB |
| With the two changes below, in the tests' build, which optimises less | 26.6 s | 73.0 s | 140 MB |

The export then had exactly the file's 1,999,980 keys and 5,000,385,081 units. The runtime also changed after the first row, so each step was timed again by itself, in turn, on 400,000 rows:

| Change | Before | After |
| --- | --- | --- |
| Two threads, with connections of their own | 21.5 and 19.1 s | 8.2 and 7.5 s |
| Four | | 4.2 and 4.0 s |
| Answers gather for 1 ms | 43,000 waits; 5.8 and 5.9 s | 8,000 waits; 4.7 and 5.6 s |
| New rows go before the connections' tasks | 4.8 and 5.0 s in the kernel | 1.4 and 1.1 s, and no gain in wall time |

The guess was that the kernel's time went to waking threads. It went to a write for nearly every request, because a worker ran its connections between new rows.
The command still costs more than the nodes do, about 30 µs a row, spread thinly over `hyper` and `h2`. An HTTP/2 client of our own would cut that, and was not worth its code.

| Also timed | |
| --- | --- |
| One row | 0.02 s |
| A dry run of the whole file, in the tests' build | 9.4 s of CPU |
| 40,000 workflows on 200 keys | 7.9 s |
| 100,000 elements into one key; a backfill of 121,000 from three keys | 8.6 s; 11.4 s |
| One client beside an import: the median add, and the slowest of 197 | 4.2 and 15 ms, against 1.0 and 4.5 alone |
| 400,000 rows while one gateway is frozen, and a replica and another gateway are killed | 19.5 s, with exact counts. The frozen gateway's rows wait out their 12 s |
