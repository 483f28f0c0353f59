# An import that guesses nothing

**The problem.** Independent tests of [`send`](send.md) found that it stored a key's older row over its newer one, called a paid row rejected, and misread cells and its own rejects. Those are bugs 2670 to 2677.

**The rule.** What the command needs to know of a row, it computes from the program. What it cannot compute, it does the slow way or refuses by line.

| Question | Choice | Not chosen |
| --- | --- | --- |
| Which rows wait for each other | Those that share the computed key of a `once` or a fold. Each key is given out in the file's order, so a row with several cannot deadlock. | The `once`'s key alone: `once id at Desk[id]` with `last` at an account would have no order. The keys of a `take` too: a checkout reads those from its cart, so all would go singly. |
| A fold that only adds | It has no order, unless another step looks at it. | Ordering it, which would send a sum under one key a row at a time. |
| A key that cannot be computed | Rows go one at a time. None is rejected unless it surely has an earlier row's key. | Taking all rows to have one key, which [rejected whole files](bugs/2821-send-rejected-rows-that-shared-no-key.md). |
| A fold after `early` | The next row of that key is rejected. | Waiting for the workflow, which may take days, and which `--url` cannot see. A warning, after which the older value may still be stored. |
| A bad row, with later ones that fold at its key | Those are rejected with it. | Sending them, after which the corrected row would come last. |
| Whether an answer is the `once`'s | The flow says, by status and code. | A header from gateways, which would touch every request's path. |
| A second run's doubt | A refusal that data or a setting decides, on the way to an effect, is always unknown. | A file that remembers doubts, which a kill or a second machine would lack. |

## What is left
- A reject whose key cannot be read, or which the program refuses, holds back no later row.
- A second run takes `full`, or a proxy's 4xx, for a reject, although a merge of a killed run may still arrive. This comes from reading.
- An export's lines do not name their state, so `--export-of` is believed.

## Files as people save them
A CSV file and a file of JSON lines were written again in 122 ways, and sent to a server that printed each body. None was misread. Dates are texts, and went as they were typed.
Spaces around a free text, and `1.2E+03`, are still rejected by line.

## Speed
The file has a million rows of `sku,id,qty`, with 200,000 keys of which a few are far busier than the rest. `restock` is one increment. `choose` has a `once` and a `last`, both at `lower(sku)`.
Release builds of 0.6.0 and of this change ran alternately, three times each, on 32 shared cores with a load of 60 to 110. The figures are the command's own CPU time in seconds, user and system, from `wait4`.
Rows were sent with `--url` to an nginx that answers 200. No cluster was timed.

| | 0.6.0 | Now | Ratio of the means |
| --- | --- | --- | --- |
| `restock`, sent | 44.5, 52.0, 44.0 | 47.7, 44.0, 48.6 | 1.00 |
| `choose`, sent | 43.9, 50.8, 43.1 | 48.7, 45.6, 50.0 | 1.05 |
| `restock`, `--dry-run` | 4.09, 3.64, 3.94 | 2.26, 2.50, 2.32 | 0.61 |
| `choose`, `--dry-run` | 3.72, 3.66, 3.45 | 3.55, 2.84, 3.77 | 0.94 |
| `choose`, JSON lines, `--dry-run` | 2.66, 3.68, 3.48 | 2.64, 2.68, 3.94 | 0.94 |

Runs of one build differ by up to a fifth when they send, so those two ratios are rough. By medians they are 1.07 and 1.11.

## Wrong guesses
Computing a key was thought to cost nothing beside parsing. The first dry runs were 13%, 39% and 24% slower than 0.6.0's, in the table's order.
Most of a row's time went to small allocations. The request is now written without a tree of JSON, a text with no rule is not parsed again, and a line's names are decoded once. These were not timed apart.
