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
The cluster of `up` and the command had 8 cores between them, of a host that was shared, with a load of 70 to 100 on 32 cores.

| | Wall | The command's CPU | Its peak memory |
| --- | --- | --- | --- |
| One thread sends | 65.0 s | 55.9 s | 104 MB |
