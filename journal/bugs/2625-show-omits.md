# 2625. `show` omits what a rollback serves

## Who found it
An independent test: `operators/show_omits_what_a_rollback_serves`.

## How it showed
After the rollback of an edit that retired a state and a request, `show` succeeded without either.

## Cause
It took the newest version for the only one. So did `export`, `old-tags` and `reconcile waits`.

## The fix
They use [the versions that can still act](../acting-versions.md).

## The test
`what_only_an_earlier_version_has_is_shown_restored_and_reconciled`, in `earlier_versions.rs`.
