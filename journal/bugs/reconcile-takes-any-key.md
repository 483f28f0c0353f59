# A reconciliation took any well-formed key on trust

## How it showed
A spreadsheet made `17` of the item `0017`. `counters` printed `17,0,`, `lower` said `unchanged`, `resume` passed, and five sold units were on sale.
`bar`, `sealed`, `erase` and `set` would likewise have corrected the wrong key, and succeeded.

## Cause
[Bug 1160](1160-reconcile-misreads-a-file.md) concluded that no reader can see lost zeros. That is true of the file alone, but the cluster has `0017`, and has never had `17`.

## Fix
Before it changes anything, each of those commands reads the keys of one replica of each shard, and compares its file's keys, and the identities of `bar`, with them.
An unknown key may only have been forgotten, so it gets a warning. The file is refused if a cell:

- is what a spreadsheet makes of a stored key that the file lacks, even if the cell is a key too;
- is unknown, and differs from such a key only in case, spaces or quotes;
- is unknown, and is a number that is shorter than a stored one with leading zeros, or has been rounded to 15 digits;
- is unknown, and is in a row of totals;
- is unknown, and is a date, a formatted number, an error value or misread text, in a pattern that no stored key has.

The last three also find a changed key that was wholly forgotten, as most of those for `bar` are. `answers` already refused anything but 32 hex digits.

| Option | Why not |
| --- | --- |
| Refuse every unknown key | Most lines of a true file for `bar` are unknown, so the waiver would become a habit. |
| Only warn | A warning among thousands of forgotten keys is not read. |
| Ask the cluster about each cell, and about its likely originals | There is no end to the originals of `17`, or of `TEA`. |
| Take the keys from an export | That waits for frozen keys, and a held shard refuses to read what can be erased. |

## Test
`reconcile/damage.rs`, and `each_command_refuses_a_key_that_a_spreadsheet_has_changed_…` on real processes.

## Cost
Each command reads one replica of each shard, which was not measured on a large store. A true key that looks changed needs `--exact-keys`, or to be written as a JSON string.
A cell that is changed into another plausible key, like none that is stored, still gets only the warning.

Files for `counters`, its `--increments` and `lower` were also rewritten in 172 ways in which people and spreadsheets save them. Each gave the same result, or was refused.
