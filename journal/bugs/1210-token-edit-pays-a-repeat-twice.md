# 1210: an edit that takes a parameter from `sub` lets a repeat pay twice

**Open.** It was found by independent testing of clients and connectors. [Its test](../../verify/bugs/clients/token_edit_pays_a_repeat_twice.py) is expected to fail.

- **Effect twice.** It takes the edit that docs/edits.md lists as "Take a parameter from a signed token", and a client whose name in the body is not its `sub`. That is usual, since most providers' `sub` is an opaque number.
- Promise: P124, a repeat under another version "takes effect once, and gets the first answer".
- Seen: the edit needs no `--accept-repeats`. The same bytes give two charges under two keys, and two receipts. It showed in 2 of 2 runs. The control passes.
- Cause: `Meanings::request` (crates/compiler/edits/src/meaning.rs:57) knows a parameter by its first name alone, and not by where it comes from. So neither the clause of the `once` nor `hazards` (repeats.rs) sees a change.
- This had been suspected before.
- Direction: ask for `--accept-repeats` when a parameter that reaches a `once` or a merge moves to a claim. The stored clause must stay as it is.
