# 2623. `reconcile set` refuses the keys that `reconcile waits` lists

## Who found it
An independent test: `operators/reconcile_refuses_the_keys_that_it_lists`.

## How it showed
A program computed a key outside its role's range. No file could raise that key's flag, and a returned loan was fined.

## Cause
Ranges bind only what clients send, but every cell was read by the ranged type.

## The fix
A key, an identity or a value that fails its range is read again without it. It is then taken if the cluster stores it or a workflow waits for it, and otherwise with `--exact-keys`.

## The test
`a_key_or_a_value_that_the_program_computes_may_be_outside_its_range`, and `what_only_an_earlier_version_has_is_shown_restored_and_reconciled`, in `earlier_versions.rs`.

## Wrong guesses
Dropping the ranges altogether is simpler. But a range is what catches a damaged key in most programs, and what lets spaces around a cell be trimmed.
